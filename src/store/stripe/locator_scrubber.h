#pragma once

#include "store/engine/local_store.h"
#include "store/stripe/fragment_client.h"

namespace varve::store {

// Drops the local locators whose stripes can never yield their blocks. An owner that was down
// during a compaction keeps such locators. So does the loss of too many fragments, which they would
// hide from the check of references. Thread: owned by one event loop.
class LocatorScrubber {
 public:
  LocatorScrubber(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                  StorePeers& peers)
      : store_(store),
        placement_(placement),
        peers_(peers),
        fragments_(context, placement, peers) {}

  Task<Status> scrub_locators();

 private:
  using KeysByFragment = std::map<FragmentId, std::vector<Hash>>;

  Task<Status> scrub_batch(KeysByFragment locator_keys);

  LocalStore& store_;
  PlacementView& placement_;
  StorePeers& peers_;
  FragmentClient fragments_;
};

}  // namespace varve::store
