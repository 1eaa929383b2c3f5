#pragma once

#include "store/client/fragment_client.h"
#include "store/server/store_node_options.h"
#include "store/server/store_service.h"
#include "store/server/transfer_window.h"

namespace varve::store {

// Decodes lost fragments for repair, each on one of its sources. Decoding receives data_count times
// the lost bytes, and in a large cluster only a few nodes replace a lost one, so their links would
// bound the repair. Each source sends one fragment, its own or the result, and is equally likely to
// decode. So limiting what a node receives also limits what it sends.
// Thread: owned by one event loop.
class FragmentDecoder {
 public:
  FragmentDecoder(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                  StorePeers& peers, const StoreNodeOptions& options)
      : context_(context),
        store_(store),
        placement_(placement),
        peers_(peers),
        pacer_(options.stripe_repair_rate),
        fragments_(context, placement, peers) {}

  void register_handlers(StoreService& service, rpc::RpcServer& server);
  // Lets the rate follow the clients' latency. Call it about twice a second.
  void sample_client_latency();
  // Returns the record of id. The blocks of a data fragment are verified.
  Task<Result<EncodedObject>> decode_fragment(FragmentId id, const StripeInventory& inventory);

 private:
  // In order of preference.
  using Sources = std::span<const FragmentCopy>;

  NodeId select_decoding_node(Sources sources);
  Task<Result<EncodedObject>> decode_locally(FragmentId id, Sources sources);
  Task<Result<EncodedObject>> decode_remotely(NodeId node_id, FragmentId id, Sources sources);
  Task<Result<Buffer>> get_source(FragmentId id, const StripeInventory& inventory, bool may_yield);
  Task<Result<BufferChain>> handle_request(StoreService::Request& request);

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  StorePeers& peers_;
  RepairPacer pacer_;
  FragmentClient fragments_;
  std::map<NodeId, size_t> pending_counts_;
  // Log batches queue behind these transfers. It also makes the rate follow a slow or busy network
  // or device: see journal/store/decisions/repair-rate.md.
  TransferWindow busy_window_{2 * mebibyte};  // At reference_bytes_per_second.
  MonotonicTime next_transfer_time_;
};

}  // namespace varve::store
