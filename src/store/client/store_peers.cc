#include "store/client/store_peers.h"

#include "base/metrics.h"
#include "base/safety_rule.h"

namespace varve::store {
namespace {

constexpr size_t min_suspect_limit = 4;
constexpr size_t peers_per_suspect = 64;

}  // namespace

StorePeers::StorePeers(meta::NodeContext context, PlacementView& placement,
                       const StoreClientOptions& options)
    : context_(context), placement_(placement), options_(options) {}

Task<Status> StorePeers::put(Request request, std::vector<EncodedObject> objects) {
  BufferChain payload = encode_object_list(std::move(objects));
  const size_t size = get_total_size(payload);
  const Result<Buffer> response = co_await call(request, get_peer(request.node_id).writes, size,
                                                put_objects_method, std::move(payload));
  co_return response.status();
}

Task<Result<std::vector<bool>>> StorePeers::probe(Request request, std::vector<Hash> hashes) {
  // A look-up can cost the node a page read, so each hash is charged far more than its size.
  constexpr uint64_t window_bytes_per_hash = 512;
  BufferChain payload{encode_hash_list(hashes)};
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer response,
                            co_await call(request, get_peer(request.node_id).writes,
                                          hashes.size() * window_bytes_per_hash,
                                          probe_objects_method, std::move(payload)));
  co_return parse_presence_list(response, hashes.size());
}

Task<Result<std::vector<EncodedObject>>> StorePeers::get(Request request,
                                                         std::vector<Hash> hashes) {
  BufferChain payload{encode_hash_list(hashes)};
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer response,
                            co_await call(request, get_peer(request.node_id).reads, hashes.size(),
                                          get_objects_method, std::move(payload)));
  co_return parse_object_list(response);
}

bool StorePeers::is_responsive(NodeId id, Channel Peer::* channel) const {
  const meta::NodeRecord* const record = context_.membership.find_node(id);
  if (record == nullptr || record->state() != meta::NODE_STATE_UP) return false;
  const auto peer = peers_.find(id);
  return peer == peers_.end() || !(peer->second.*channel).is_suspected;
}

bool StorePeers::are_many_peers_suspected() const {
  const size_t count = std::ranges::count_if(
      peers_, [](const auto& entry) { return entry.second.writes.is_suspected; });
  return count >= min_suspect_limit + peers_.size() / peers_per_suspect;
}

Duration StorePeers::get_hedge_delay(const Channel& channel) const {
  return std::clamp(channel.latency_multiple * channel.mean_latency + 4 * channel.latency_deviation,
                    channel.min_hedge_delay,
                    std::max(channel.min_hedge_delay, options_.max_hedge_delay));
}

Task<Result<Buffer>> StorePeers::call(const Request& request, Channel& channel, uint64_t unit_count,
                                      rpc::Method method, BufferChain payload) {
  std::optional<MonotonicTime> send_time;
  TaskGroup hedge_timeout_task;
  if (request.handle_hedge_timeout)
    hedge_timeout_task.spawn(detect_hedge_timeout(request, channel, send_time));
  const Semaphore::Permit permit = co_await channel.window.acquire(unit_count);
  send_time = context_.runtime.get_monotonic_time();
  Result<Buffer> response = co_await exchange_messages(request, method, std::move(payload));
  if (response.ok()) {
    channel.last_response_time = context_.runtime.get_monotonic_time();
    channel.last_acknowledged_send_time = *send_time;
    // TCP's estimator (RFC 6298). The bound keeps one pause from inflating later delays.
    const Duration latency =
        std::min(channel.last_response_time - *send_time, 2 * get_hedge_delay(channel));
    const Duration error = latency - channel.mean_latency;
    channel.mean_latency += error / 8;
    channel.latency_deviation += (std::chrono::abs(error) - channel.latency_deviation) / 4;
  } else if (!absl::IsFailedPrecondition(response.status()) &&
             !absl::IsResourceExhausted(response.status())) {
    suspect_node(request.node_id, channel);
  }
  co_return response;
}

Task<> StorePeers::detect_hedge_timeout(const Request& request, Channel& channel,
                                        const std::optional<MonotonicTime>& send_time) {
  const Duration delay =
      context_.runtime.should_inject_fault("store.early_hedge") ? 1us : get_hedge_delay(channel);
  // A request that waits for the window is late only if the requests ahead of it are.
  co_await sleep_for(delay);
  while (!send_time && !channel.is_suspected) co_await sleep_for(channel.min_hedge_delay);
  // A request is not late while the node works through earlier ones: all nodes have a queue during
  // a burst or on slow devices, and hedging would only lengthen it.
  const bool is_get = &channel == &get_peer(request.node_id).reads;
  for (std::optional<MonotonicTime> start_time = send_time; start_time;) {
    co_await sleep_until(*start_time + delay);
    co_await context_.runtime.wait_for_end_of_iteration();  // The response may have been received.
    const bool is_queue_advancing = channel.last_response_time > *start_time &&
                                    channel.last_acknowledged_send_time <= *send_time + delay;
    start_time = is_queue_advancing ? std::optional(channel.last_response_time) : std::nullopt;
  }
  // A late put becomes one message per stand-in, which is dozens in a large cluster. If many nodes
  // are late at once, the cause is this node or the network, and those messages would prolong it.
  const MonotonicTime deadline = context_.runtime.get_monotonic_time() + options_.max_hedge_delay;
  while (!is_get && !channel.is_suspected && are_many_peers_suspected() &&
         context_.runtime.get_monotonic_time() < deadline) {
    co_await sleep_for(channel.min_hedge_delay);
  }
  static prometheus::Counter& timed_out_requests =
      get_counter("varve_store_late_requests_total", "Store requests that were hedged.");
  timed_out_requests.Increment();
  suspect_node(request.node_id, channel);
  request.handle_hedge_timeout();
}

Task<Result<Buffer>> StorePeers::exchange_messages(const Request& request, rpc::Method method,
                                                   BufferChain payload) {
  const meta::NodeRecord* const record = context_.membership.find_node(request.node_id);
  if (record == nullptr) {
    co_return make_error(StatusCode::kUnavailable, "store node_id={} is unknown", request.node_id);
  }
  Peer& peer = get_peer(request.node_id);
  // Without the epoch, a node that has not heard of a cycle yet would sweep the request's objects.
  const StoreRequestHeader header{
      .traffic_class = request.traffic_class,
      .is_high_priority = request.is_high_priority,
      .table_version = request.table_version,
      .gc_epoch = is_rule_enforced("store.requests_carry_epoch") ? request.gc_epoch : GcEpoch{},
      .observed_progress = peer.progress,
      .node_id = request.node_id};
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer body, co_await context_.rpc.call(
                                                   record->store_address(), method,
                                                   encode_store_message(header, std::move(payload)),
                                                   options_.request_timeout));
  VARVE_CO_ASSIGN_OR_RETURN(auto response, parse_store_message<StoreResponseHeader>(body));
  if (response.header.progress.process_id != 0) peer.progress = response.header.progress;
  peer.is_busy = response.header.is_busy != 0;
  record_headroom(response.header.headroom_bytes);
  placement_.observe_version(response.header.table_version);
  if (response.header.is_table_stale != 0) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "store node_id={} refused table_version={}, since it knows version={}",
                         request.node_id, request.table_version, response.header.table_version);
  }
  co_return std::move(response.payload);
}

void StorePeers::record_headroom(uint64_t sample_bytes) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  const bool is_recent = headroom_bytes_ && now - headroom_time_ < options_.headroom_poll_interval;
  headroom_bytes_ =
      is_recent ? *headroom_bytes_ - *headroom_bytes_ / 8 + sample_bytes / 8 : sample_bytes;
  headroom_time_ = now;
}

Task<> StorePeers::poll_headroom() {
  while (true) {
    if (headroom_bytes_) co_await sleep_until(headroom_time_ + options_.headroom_poll_interval);
    if (headroom_bytes_ &&
        context_.runtime.get_monotonic_time() < headroom_time_ + options_.headroom_poll_interval) {
      continue;
    }
    const PartitionIndex partition = context_.runtime.get_random() % partition_count;
    const Request request{.node_id = placement_.get_table()->entries[partition].owners.front(),
                          .traffic_class = TrafficClass::repair};
    if (!is_writable(request.node_id) ||
        !(co_await exchange_messages(request, probe_objects_method, {})).ok()) {
      co_await sleep_for(options_.ping_interval);
    }
  }
}

void StorePeers::suspect_node(NodeId id, Channel& channel) {
  if (std::exchange(channel.is_suspected, true)) return;
  ping_tasks_.spawn(ping_until_responsive(id, channel));
}

Task<> StorePeers::ping_until_responsive(NodeId id, Channel& channel) {
  const Request request{.node_id = id, .traffic_class = TrafficClass::repair};
  // A node whose device hangs still answers pings, so it is avoided for some hedge delays at least.
  co_await sleep_for(4 * channel.min_hedge_delay);
  while (!(co_await exchange_messages(request, probe_objects_method, {})).ok()) {
    const meta::NodeRecord* const record = context_.membership.find_node(id);
    if (record != nullptr && record->state() == meta::NODE_STATE_LOST) break;
    co_await sleep_for(options_.ping_interval);
  }
  channel.is_suspected = false;
}

}  // namespace varve::store
