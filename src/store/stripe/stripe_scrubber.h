#pragma once

#include "store/client/range_reader.h"
#include "store/server/stripe_repairer.h"

namespace varve::store {

// The part of a scrub that concerns a node's fragments, whose records' checksums the scrub of the
// packs has verified. Thread: owned by one event loop.
class StripeScrubber {
 public:
  StripeScrubber(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                 StorePeers& peers, StripeRepairer& repairer);

  // Verifies every hash in the data fragments and a random range of each parity fragment. Drops
  // the wrong fragments, which repair then replaces, and adds their count to response.
  Task<Status> scrub_fragments(StoreScrubResponse& response);

 private:
  Task<Status> scrub_group(GroupIndex group_index, StoreScrubResponse& response);
  // Returns whether the fragment was wrong, and has been dropped.
  Task<Result<bool>> scrub_fragment(const StripeGroup& group, Hash key);
  Task<bool> is_fragment_plausible(const StripeGroup& group, FragmentId id, Buffer fragment);

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  StripeRepairer& repairer_;
  FragmentClient fragments_;
  RangeReader ranges_;
};

}  // namespace varve::store
