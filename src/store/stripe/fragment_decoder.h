#pragma once

#include "store/server/store_service.h"
#include "store/stripe/fragment_client.h"

namespace varve::store {

// Decodes lost fragments for repair, on this node or on another holder of their stripes. Decoding
// receives data_count times the lost bytes, and in a large cluster only a few nodes replace a lost
// one, so their links would bound the repair. Thread: owned by one event loop.
class FragmentDecoder {
 public:
  FragmentDecoder(meta::NodeContext context, PlacementView& placement, StorePeers& peers)
      : context_(context),
        placement_(placement),
        peers_(peers),
        fragments_(context, placement, peers) {}

  void register_handlers(StoreService& service, rpc::RpcServer& server);
  // Returns the record of id. The blocks of a data fragment are verified.
  Task<Result<EncodedObject>> decode_fragment(FragmentId id, const StripeInventory& inventory);

 private:
  NodeId select_decoding_node(const StripeInventory& inventory);
  Task<Result<EncodedObject>> decode_locally(FragmentId id, const StripeInventory& inventory);
  Task<Result<EncodedObject>> decode_remotely(NodeId node_id, FragmentId id,
                                              const StripeInventory& inventory);
  Task<Result<BufferChain>> handle_request(StoreService::Request& request);

  meta::NodeContext context_;
  PlacementView& placement_;
  StorePeers& peers_;
  FragmentClient fragments_;
  std::map<NodeId, size_t> pending_counts_;
};

}  // namespace varve::store
