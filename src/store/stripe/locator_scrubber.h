#pragma once

#include "store/engine/local_store.h"
#include "store/stripe/fragment_client.h"

namespace varve::store {

// A locator is in none of these if a node that could tell is down.
struct LocatorCheck {
  std::vector<Hash> readable_keys;
  std::vector<Hash> dropped_keys;
  std::vector<Hash> undecodable_keys;  // Their stripes need a lost node.
};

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

  // Checks all local locators.
  Task<Status> scrub_locators();
  Task<Result<LocatorCheck>> check_locators(std::vector<Hash> keys);
  // True if the last check of key's fragment could not show it readable. Such a locator is no
  // evidence that its block exists.
  bool is_unconfirmed(const Hash& key) const {
    return unconfirmed_fragments_.contains(decode_locator_key(key).fragment_id);
  }

 private:
  enum class FragmentState : uint8_t { unknown, absent_from_member, readable, undecodable, lost };
  using FragmentStates = std::map<FragmentId, FragmentState>;

  Task<> ask_members(const PartitionTable& table, FragmentStates& states);
  // Asks all nodes for ids, which are ascending and of one group.
  Task<Status> search_group(const PartitionTable& table, std::span<const FragmentId> ids,
                            FragmentStates& states);

  LocalStore& store_;
  PlacementView& placement_;
  StorePeers& peers_;
  FragmentClient fragments_;
  uint64_t check_count_ = 0;
  std::map<FragmentId, uint64_t> unconfirmed_fragments_;  // With check_count_ at their last check.
};

}  // namespace varve::store
