#pragma once

#include "store/client/manifest_reader.h"

namespace varve::store {

// Reads some blocks of a data fragment without the garbage between them.
// Thread: owned by one event loop.
class SurvivorReader {
 public:
  SurvivorReader(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                 FragmentClient::Request request)
      : peers_(peers), request_(std::move(request)), fragments_(context, placement, peers) {}

  // Returns the verified blocks of entries, which are of one fragment and in ascending order. If a
  // holder does not yield them, it reads or decodes the whole fragment.
  Task<Result<std::vector<EncodedObject>>> read_blocks(StripeManifest entries, StripeCode code,
                                                       StripeInventory inventory);

 private:
  Task<Result<std::vector<EncodedObject>>> read_from_holder(const StripeManifest& entries,
                                                            NodeId holder_id);

  StorePeers& peers_;
  const FragmentClient::Request request_;
  FragmentClient fragments_;
};

}  // namespace varve::store
