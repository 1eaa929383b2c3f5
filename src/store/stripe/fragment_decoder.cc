#include "store/stripe/fragment_decoder.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/cross_thread.h"
#include "store/stripe/stripe_format.h"

namespace varve::store {

void FragmentDecoder::register_handlers(StoreService& service, rpc::RpcServer& server) {
  service.register_handler(server, decode_fragment_method,
                           std::bind_front(&FragmentDecoder::handle_request, this));
}

Task<Result<EncodedObject>> FragmentDecoder::decode_fragment(FragmentId id,
                                                             const StripeInventory& inventory) {
  const NodeId node_id = select_decoding_node(inventory);
  ++pending_counts_[node_id];
  const absl::Cleanup decrement_count = [&] { --pending_counts_[node_id]; };
  if (node_id != context_.node_id) {
    Result<EncodedObject> record = co_await decode_remotely(node_id, id, inventory);
    if (record.ok()) co_return record;
  }
  co_return co_await decode_locally(id, inventory);
}

NodeId FragmentDecoder::select_decoding_node(const StripeInventory& inventory) {
  const auto draw_rank = [&](NodeId id) {
    return std::tuple(pending_counts_[id], context_.runtime.get_random(), id);
  };
  auto best_rank = draw_rank(context_.node_id);
  for (const FragmentCopy& copy : inventory.copies) {
    if (peers_.is_writable(copy.node_id)) best_rank = std::min(best_rank, draw_rank(copy.node_id));
  }
  return std::get<NodeId>(best_rank);
}

Task<Result<EncodedObject>> FragmentDecoder::decode_locally(FragmentId id,
                                                            const StripeInventory& inventory) {
  VARVE_CO_ASSIGN_OR_RETURN(const StripeGroup* group, placement_.get_table()->find_group(id));
  const StripeCode code = group->code;
  const FragmentClient::Request request{.priority = Priority::repair};
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer fragment,
                            co_await fragments_.load_fragment(request, id, code, inventory));
  co_return co_await run_in_worker([id, code, fragment]() -> Result<EncodedObject> {
    if (id.index < code.data_count) VARVE_RETURN_IF_ERROR(verify_data_fragment(id, fragment));
    return create_fragment_record(id, fragment);
  });
}

Task<Result<EncodedObject>> FragmentDecoder::decode_remotely(NodeId node_id, FragmentId id,
                                                             const StripeInventory& inventory) {
  const Hash key = encode_fragment_key(id);
  BufferChain payload{Buffer::copy_from(get_object_bytes(key)),
                      encode_array(std::vector(inventory.copies.begin(), inventory.copies.end()))};
  const StorePeers::Request request{.node_id = node_id, .priority = Priority::repair};
  VARVE_CO_ASSIGN_OR_RETURN(
      Buffer fragment,
      co_await peers_.exchange_messages(request, decode_fragment_method, std::move(payload)));
  if (is_fragment_intact(key, fragment)) co_return create_fragment_record(id, std::move(fragment));
  co_return make_error(StatusCode::kDataLoss, "node_id={} sent a damaged fragment_key={}", node_id,
                       format_hash(key));
}

Task<Result<BufferChain>> FragmentDecoder::handle_request(StoreService::Request& request) {
  ByteReader reader(request.payload);
  const auto key = reader.read<Hash>();
  if (!reader.is_valid() || !is_fragment_key(key)) {
    co_return absl::InvalidArgumentError("the request does not begin with a fragment key");
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto copies,
                            parse_array<FragmentCopy>(request.payload.slice(sizeof(key))));
  const StripeInventory inventory{.copies = {copies.begin(), copies.end()}};
  VARVE_CO_ASSIGN_OR_RETURN(EncodedObject record,
                            co_await decode_locally(decode_fragment_key(key), inventory));
  co_return BufferChain{std::move(record.bytes)};
}

}  // namespace varve::store
