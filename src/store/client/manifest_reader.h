#pragma once

#include "store/client/fragment_client.h"
#include "store/client/range_reader.h"
#include "store/protocol/stripe_format.h"

namespace varve::store {

using StripeManifest = std::vector<ManifestEntry>;

// Reads the manifests of whole stripes for collection. Thread: owned by one event loop.
class ManifestReader {
 public:
  ManifestReader(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                 FragmentClient::Request request)
      : request_(std::move(request)),
        fragments_(context, placement, peers),
        ranges_(context.runtime, placement, peers, Priority::marking) {}

  // Returns the entries of all data fragments, in order, or only of those in indexes.
  Task<Result<StripeManifest>> read_manifests(StripeId id, StripeCode code,
                                              const StripeInventory& inventory,
                                              std::bitset<max_stripe_width> indexes = ~0ULL);

 private:
  const FragmentClient::Request request_;
  FragmentClient fragments_;
  // Like the pages of a walk, manifests are too small for a device step each.
  RangeReader ranges_;
};

}  // namespace varve::store
