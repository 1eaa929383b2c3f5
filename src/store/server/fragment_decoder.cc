#include "store/server/fragment_decoder.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/cross_thread.h"
#include "store/protocol/stripe_format.h"
#include "store/server/repair_sources.h"

namespace varve::store {

namespace {
constexpr double reference_bytes_per_second = 120e6;
}  // namespace

// The appends of this node's streams stand for client writes. Their smoothed latency and four
// deviations approximate a high percentile. The median over the peers ignores a slow one.
void FragmentDecoder::sample_client_latency() {
  std::vector<Duration> latencies;
  for (const auto& [id, record] : context_.membership.get_nodes()) {
    if (record.state() != meta::NODE_STATE_UP) continue;
    const Duration latency = context_.health.get_hedge_delay(id, health::RequestKind::append,
                                                             Duration(), /*latency_multiple=*/1);
    if (latency > Duration()) latencies.push_back(latency);
  }
  std::ranges::sort(latencies);
  pacer_.record_latency(context_.runtime.get_monotonic_time(),
                        latencies.empty() ? Duration() : latencies[latencies.size() / 2]);
}

void FragmentDecoder::register_handlers(StoreService& service, rpc::RpcServer& server) {
  service.register_handler(server, decode_fragment_method,
                           std::bind_front(&FragmentDecoder::handle_request, this));
}

Task<Result<EncodedObject>> FragmentDecoder::decode_fragment(FragmentId id,
                                                             const StripeInventory& inventory) {
  const PartitionTable& table = *placement_.get_table();
  VARVE_CO_ASSIGN_OR_RETURN(const StripeGroup* group, table.find_group(id));
  std::vector sources(inventory.copies.begin(), inventory.copies.end());
  const auto is_responsive = [&](const FragmentCopy& copy) {
    return peers_.is_writable(copy.node_id);
  };
  const std::span responsive(sources.begin(),
                             std::ranges::partition(sources, is_responsive).begin());
  select_repair_sources(table, *group, context_.runtime.get_random(), responsive);
  const NodeId node_id = select_decoding_node(
      responsive.first(std::min<size_t>(responsive.size(), group->code.data_count)));
  if (node_id != context_.node_id) {
    ++pending_counts_[node_id];
    const absl::Cleanup decrement_count = [&] { --pending_counts_[node_id]; };
    Result<EncodedObject> record = co_await decode_remotely(node_id, id, sources);
    if (record.ok()) co_return record;
  }
  co_return co_await decode_locally(id, sources);
}

NodeId FragmentDecoder::select_decoding_node(Sources sources) {
  std::tuple<size_t, uint64_t, NodeId> best_rank(SIZE_MAX, 0, context_.node_id);
  for (const auto& [index, id] : sources) {
    best_rank = std::min(best_rank, {pending_counts_[id], context_.runtime.get_random(), id});
  }
  return std::get<NodeId>(best_rank);
}

Task<Result<Buffer>> FragmentDecoder::get_source(FragmentId id, const StripeInventory& inventory,
                                                 bool may_yield) {
  const FragmentClient::Request request{.priority = Priority::repair};
  if (!may_yield || !store_.is_busy()) {
    co_return co_await fragments_.get_fragment(request, id, inventory);
  }
  const Semaphore::Permit slot = co_await busy_window_.acquire(
      std::max(pacer_.get_bytes_per_second() / reference_bytes_per_second, 0.5));
  co_await sleep_until(next_transfer_time_);
  const MonotonicTime start_time = context_.runtime.get_monotonic_time();
  VARVE_CO_ASSIGN_OR_RETURN(Buffer fragment,
                            co_await fragments_.get_fragment(request, id, inventory));
  busy_window_.record_size(fragment.size());
  next_transfer_time_ = std::max(next_transfer_time_, start_time) +
                        Duration(1s) * static_cast<int64_t>(fragment.size()) /
                            static_cast<int64_t>(pacer_.get_bytes_per_second());
  co_return fragment;
}

Task<Result<EncodedObject>> FragmentDecoder::decode_locally(FragmentId id, Sources sources) {
  VARVE_CO_ASSIGN_OR_RETURN(const StripeGroup* group, placement_.get_table()->find_group(id));
  const StripeCode code = group->code;
  const StripeInventory inventory{.copies = {sources.begin(), sources.end()}};
  // The lost node is taken to have held as much as this one, and all members share the decoding.
  pacer_.record_work(context_.runtime.get_monotonic_time(),
                     static_cast<double>(store_.get_usage().live_bytes) * code.data_count /
                         static_cast<double>(placement_.get_table()->members.size()));
  // A stripe that lacks several fragments is repaired at full speed.
  const bool may_yield = inventory.count_fragments() + 1 >= code.get_width();
  const FragmentGetter get_fragment = [&](FragmentId source_id) {
    return get_source(source_id, inventory, may_yield);
  };
  Result<Buffer> copy = absl::NotFoundError("no source has the fragment");
  if (inventory.has_fragment(id.index)) copy = co_await get_fragment(id);
  if (!copy.ok()) {
    std::vector<FragmentIndex> indexes(sources.size());
    std::ranges::transform(sources, indexes.begin(), &FragmentCopy::index);
    copy = co_await decode_from_sources(id, code, std::move(indexes), get_fragment);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer fragment, std::move(copy));
  co_return co_await run_in_worker([id, code, fragment]() -> Result<EncodedObject> {
    if (id.index < code.data_count) VARVE_RETURN_IF_ERROR(verify_data_fragment(id, fragment));
    return create_fragment_record(id, fragment);
  });
}

Task<Result<EncodedObject>> FragmentDecoder::decode_remotely(NodeId node_id, FragmentId id,
                                                             Sources sources) {
  const Hash key = encode_fragment_key(id);
  BufferChain payload{Buffer::copy_from(get_object_bytes(key)),
                      encode_array(std::vector(sources.begin(), sources.end()))};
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
  VARVE_CO_ASSIGN_OR_RETURN(const auto sources,
                            parse_array<FragmentCopy>(request.payload.slice(sizeof(key))));
  VARVE_CO_ASSIGN_OR_RETURN(EncodedObject record,
                            co_await decode_locally(decode_fragment_key(key), sources));
  co_return BufferChain{std::move(record.bytes)};
}

}  // namespace varve::store
