#include "store/client/store_peers.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "store/protocol/stripe_protocol.h"

namespace varve::store {

namespace {

// Per event loop. More reads gain from the batches of the store's loop, which also keeps them from
// filling the device's queue.
constexpr size_t max_direct_read_count = 8;
// A range counts as one more object in flight for each multiple of this size.
constexpr uint64_t range_unit_size = 256 * kibibyte;
// A slow device and a stalled one differ only in whether they complete a write.
constexpr Duration write_stall_timeout = 1min;
constexpr Duration write_ping_interval = 1s;
constexpr Duration read_progress_interval = 1s;
// Bounds the wait for a node that completes only the reads of others.
constexpr Duration read_stall_timeout = 1min;
// More slow nodes than this are not explained by faults.
constexpr size_t max_faulty_node_count = 2;

// Hedging diverts these from a failed node, so their timeout matters only if no other one is left.
bool is_hedged_write(const StorePeers::Request& request, rpc::Method method) {
  return request.handle_hedge_timeout && !is_background(request.priority) &&
         !is_read_method(method);
}

bool is_large_read(const StorePeers::Request& request) {
  return request.response_size >= min_large_read_size && request.priority == Priority::client;
}

// A put has a request for every node, so in a large cluster some request is nearly always late, and
// each of its fallback nodes then writes to etcd. Only a put that may delay a client's write is
// worth that after a short delay (journal/bench/measurements/fleet-with-stripes.md).
Duration compute_min_fallback_delay(const StorePeers::Request& request, size_t node_count) {
  constexpr Duration delay_per_node = 15ms;
  constexpr Duration max_delay = 1500ms;
  if (request.priority == Priority::client && request.object_class == ObjectClass::block) return {};
  return std::min<Duration>(delay_per_node * node_count, max_delay);
}

}  // namespace

StorePeers::StorePeers(meta::NodeContext context, PlacementView& placement,
                       const StoreClientOptions& options, OffsetRecorder* offset_recorder)
    : context_(context),
      placement_(placement),
      options_(options),
      offset_recorder_(offset_recorder) {}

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

// With a fixed timeout, every retry over a slow link or to a slow device would fail again.
Task<Result<Buffer>> StorePeers::call_until_stalled(NodeId id, std::string address,
                                                    rpc::Method method, BufferChain body) {
  Peer& peer = get_peer(id);
  const MonotonicTime send_time = context_.runtime.get_monotonic_time();
  const auto position = peer.writes.send_times.insert(peer.writes.send_times.end(), send_time);
  const absl::Cleanup remove_send_time = [&] { peer.writes.send_times.erase(position); };
  std::optional<Result<Buffer>> response;
  Condition has_response;
  TaskGroup tasks;
  tasks.spawn(store_result(context_.rpc.call(address, method, std::move(body), Duration::max()),
                           response, has_response));
  const auto send_rpc_ping = [&]() -> Task<> {
    (co_await context_.rpc.call(address, rpc::ping_method, {}, write_ping_interval)).IgnoreError();
  };
  for (MonotonicTime progress_time = send_time; !response;) {
    if (co_await has_response.wait_for(write_ping_interval) || response) break;
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    if (peer.writes.last_acknowledged_send_time <= send_time)
      progress_time = std::max(progress_time, peer.writes.last_response_time);
    if (now - progress_time >= write_stall_timeout) {
      co_return make_error(StatusCode::kDeadlineExceeded,
                           "store node_id={} has completed no write for {} s, so a put timed out",
                           id, write_stall_timeout / 1s);
    }
    // A ping without a response makes the connection fail, unless it receives a report of progress.
    if (now - peer.writes.last_response_time >= write_ping_interval) tasks.spawn(send_rpc_ping());
  }
  co_return *std::move(response);
}

Task<Result<Buffer>> StorePeers::call_until_reads_stall(NodeId id, std::string address,
                                                        rpc::Method method, BufferChain body) {
  Peer& peer = get_peer(id);
  const MonotonicTime send_time = context_.runtime.get_monotonic_time();
  std::optional<Result<Buffer>> response;
  Condition has_response;
  TaskGroup tasks;
  tasks.spawn(
      store_result(context_.rpc.call(std::move(address), method, std::move(body), Duration::max()),
                   response, has_response));
  const Duration interval = std::min(read_progress_interval, options_.request_timeout);
  for (MonotonicTime progress_time = send_time; !response;) {
    if (co_await has_response.wait_for(interval) || response) break;
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    if (peer.reads.last_acknowledged_send_time <= send_time)
      progress_time = std::max(progress_time, peer.reads.last_response_time);
    const bool is_queue_advancing = now <= peer.read_progress_time + 2 * read_progress_interval &&
                                    is_rule_enforced("store.read_waits_in_advancing_queue");
    if (now - progress_time >=
        (is_queue_advancing ? read_stall_timeout : options_.request_timeout)) {
      co_return make_error(StatusCode::kDeadlineExceeded,
                           "store node_id={} has completed no earlier read for {} ms", id,
                           (now - progress_time) / 1ms);
    }
    if (now < peer.progress_request_time + read_progress_interval) continue;
    peer.progress_request_time = now;
    ping_tasks_.spawn(send_ping(id));
  }
  co_return *std::move(response);
}

// Only requests that overlap this one count, so a former partition or pause has no effect.
bool StorePeers::is_as_slow(const Channel& channel, MonotonicTime send_time) const {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  const Duration min_latency = (now - send_time) / 2;
  return (!channel.send_times.empty() && now - channel.send_times.front() >= min_latency) ||
         (channel.last_response_time > send_time &&
          channel.last_response_time - channel.last_acknowledged_send_time >= min_latency);
}

bool StorePeers::are_most_writes_as_slow(MonotonicTime send_time) const {
  const size_t slow_count = std::ranges::count_if(
      peers_, [&](const auto& entry) { return is_as_slow(entry.second.writes, send_time); });
  return 2 * slow_count > placement_.get_table()->members.size();
}

// Unlike a put, a read involves few nodes of a large cluster, so those that respond decide too.
bool StorePeers::are_most_reads_as_slow(MonotonicTime send_time) const {
  size_t slow_count = 0, responding_count = 0, slow_responding_count = 0;
  for (const auto& [id, peer] : peers_) {
    const bool is_slow = is_as_slow(peer.reads, send_time);
    const bool is_responding = peer.reads.last_response_time > send_time;
    slow_count += is_slow ? 1 : 0;
    responding_count += is_responding ? 1 : 0;
    slow_responding_count += is_slow && is_responding ? 1 : 0;
  }
  return slow_count > std::max(max_faulty_node_count, placement_.get_table()->members.size() / 2) ||
         slow_responding_count > std::max(max_faulty_node_count, responding_count / 2);
}

// A direct read has no timeout and reveals no table version, so it cannot be the last resort.
bool StorePeers::may_read_directly(const Request& request, uint64_t unit_count) {
  return request.node_id == context_.node_id && plan_direct_reads_ &&
         request.handle_hedge_timeout &&
         get_peer(request.node_id).reads.window.get_used_count() + unit_count <=
             max_direct_read_count;
}

Task<Result<std::vector<EncodedObject>>> StorePeers::get(Request request,
                                                         std::vector<Hash> hashes) {
  request.response_size = hashes.size() * block_size;
  std::vector<DirectRead> direct_reads;
  if (may_read_directly(request, hashes.size())) direct_reads = plan_direct_reads_(hashes);
  return read(std::move(request), get_objects_method, encode_hash_list(hashes), hashes.size(),
              std::move(direct_reads));
}

Task<Result<std::vector<EncodedObject>>> StorePeers::read_ranges(Request request,
                                                                 std::vector<RecordRange> ranges) {
  for (const RecordRange& range : ranges) request.response_size += range.size;
  const uint64_t unit_count = ranges.size() + request.response_size / range_unit_size;
  std::vector<DirectRead> direct_reads;
  if (may_read_directly(request, unit_count)) {
    std::vector<Hash> keys(ranges.size());
    std::ranges::transform(ranges, keys.begin(), &RecordRange::key);
    direct_reads = plan_direct_reads_(keys);
    if (direct_reads.size() != ranges.size()) direct_reads.clear();
    for (size_t index = 0; index < direct_reads.size(); ++index) {
      direct_reads[index].range = ranges[index];
    }
  }
  return read(std::move(request), read_ranges_method, encode_array(ranges), unit_count,
              std::move(direct_reads));
}

Task<Result<std::vector<EncodedObject>>> StorePeers::read(Request request, rpc::Method method,
                                                          Buffer payload, uint64_t unit_count,
                                                          std::vector<DirectRead> direct_reads) {
  request.priority = std::max(request.priority, options_.read_priority);
  const auto read_or_ask_store = [&]() -> Task<Result<std::vector<EncodedObject>>> {
    if (!direct_reads.empty()) {
      if (auto records = co_await perform_direct_reads(std::move(direct_reads)))
        co_return *std::move(records);
    }
    BufferChain chain;
    chain.reserve(2);  // For the message header.
    chain.push_back(std::move(payload));
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer response,
                              co_await exchange_messages(request, method, std::move(chain)));
    co_return parse_object_list(response);
  };
  // A read that yields to clients takes as long as a put, which says nothing about their reads.
  const bool is_awaited = request.priority == Priority::client;
  Peer& peer = get_peer(request.node_id);
  co_return co_await track_exchange(request, is_awaited ? peer.reads : peer.writes,
                                    unit_count * (is_awaited ? 1 : block_size),
                                    read_or_ask_store());
}

void StorePeers::defer_responses(size_t pending_count, size_t batch_size, NodeId destination) {
  constexpr size_t min_pending_count = 48;
  constexpr Duration max_delay = 400us;
  if (pending_count < std::max(min_pending_count, 4 * batch_size)) return;
  const Duration latency =
      context_.health.get_smoothed_latency(destination, health::RequestKind::get);
  context_.runtime.defer_events_until(context_.runtime.get_monotonic_time() +
                                      std::min(latency / 10, max_delay));
}

Task<Status> StorePeers::publish_durable_offset(Request request) {
  request.awaits_publication = true;
  co_return (co_await exchange_messages(request, probe_objects_method, {})).status();
}

Task<Result<Buffer>> StorePeers::write(Request request, rpc::Method method, BufferChain payload,
                                       uint64_t byte_count) {
  co_return co_await call(request, get_peer(request.node_id).writes, byte_count, method,
                          std::move(payload));
}

absl::flat_hash_set<NodeId> StorePeers::list_writable_nodes() const {
  absl::flat_hash_set<NodeId> ids;
  for (const auto& [id, member] : placement_.get_table()->members) {
    if (is_writable(id)) ids.insert(id);
  }
  return ids;
}

bool StorePeers::is_writable(NodeId id) const {
  const meta::NodeRecord* const record = context_.membership.find_node(id);
  return record != nullptr && record->state() == meta::NODE_STATE_UP &&
         context_.health.is_healthy(id, health::RequestKind::put);
}

Task<Result<Buffer>> StorePeers::call(const Request& request, Channel& channel, uint64_t unit_count,
                                      rpc::Method method, BufferChain payload) {
  return track_exchange(request, channel, unit_count,
                        exchange_messages(request, method, std::move(payload)));
}

template <typename T>
Task<Result<T>> StorePeers::track_exchange(const Request& request, Channel& channel,
                                           uint64_t unit_count, Task<Result<T>> exchange) {
  std::optional<MonotonicTime> send_time;
  TaskGroup hedge_timeout_task;
  if (request.handle_hedge_timeout && !is_background(request.priority))
    hedge_timeout_task.spawn(detect_hedge_timeout(request, channel, send_time));
  std::optional<Semaphore::Permit> permit = channel.window.try_acquire(unit_count);
  if (!permit) permit = co_await channel.window.acquire(unit_count);
  send_time = context_.runtime.get_monotonic_time();
  const bool is_read = channel.kind == health::RequestKind::get;
  const auto position = is_read ? channel.send_times.insert(channel.send_times.end(), *send_time)
                                : channel.send_times.end();
  const absl::Cleanup remove_send_time = [&] {
    if (is_read) channel.send_times.erase(position);
  };
  Result<T> response = co_await exchange;
  if (response.ok()) {
    channel.last_response_time = context_.runtime.get_monotonic_time();
    channel.last_acknowledged_send_time = *send_time;
    // Scans would otherwise raise the hedge delay of every read.
    if (!is_large_read(request)) {
      context_.health.record_response(request.node_id, channel.kind, *send_time);
    }
  } else if (absl::IsResourceExhausted(response.status())) {
    // A node can refuse repair while it has space for clients.
    if (request.priority != Priority::repair) record_headroom(request.node_id, 0);
  } else if (!absl::IsFailedPrecondition(response.status())) {
    suspect_node(request.node_id, channel.kind, *send_time);
  }
  co_return response;
}

Task<> StorePeers::detect_hedge_timeout(const Request& request, Channel& channel,
                                        const std::optional<MonotonicTime>& send_time) {
  const MonotonicTime creation_time = context_.runtime.get_monotonic_time();
  Duration min_delay = channel.min_hedge_delay;
  if (channel.kind == health::RequestKind::put) {
    min_delay = std::max(
        min_delay, compute_min_fallback_delay(request, placement_.get_table()->members.size()));
  }
  const Duration delay = context_.runtime.should_inject_fault("store.early_hedge")
                             ? 1us
                             : context_.health.get_hedge_delay(request.node_id, channel.kind,
                                                               min_delay, channel.latency_multiple);
  const auto is_healthy = [&] { return context_.health.is_healthy(request.node_id, channel.kind); };
  // A request that waits for the window is late only if the requests ahead of it are.
  co_await sleep_for(delay);
  while (!send_time && is_healthy()) co_await sleep_for(channel.min_hedge_delay);
  if (send_time && is_large_read(request)) {
    co_await wait_for_transfer(request, channel, *send_time, delay);
  }
  // A request is not late while the node works through earlier ones: all nodes have a queue during
  // a burst or on slow devices, and hedging would only lengthen it.
  for (std::optional<MonotonicTime> start_time = send_time; start_time;) {
    co_await sleep_until(*start_time + delay);
    co_await context_.runtime.wait_for_end_of_iteration();  // The response may have been received.
    const bool is_queue_advancing = channel.last_response_time > *start_time &&
                                    channel.last_acknowledged_send_time <= *send_time + delay;
    start_time = is_queue_advancing ? std::optional(channel.last_response_time) : std::nullopt;
  }
  // The cause is then the load. A hedge reads several fragments, and a suspicion makes all later
  // reads do so, which would keep the devices overloaded.
  while (channel.kind == health::RequestKind::get &&
         are_most_reads_as_slow(send_time.value_or(creation_time)) &&
         is_rule_enforced("store.overload_is_not_hedged")) {
    const Duration age = context_.runtime.get_monotonic_time() - send_time.value_or(creation_time);
    co_await sleep_for(std::max(channel.min_hedge_delay, age / 8));
  }
  // A late put becomes one message per fallback node, which is dozens in a large cluster. If many
  // nodes are late at once, the cause is this node or the network, and those messages would prolong
  // it.
  const MonotonicTime deadline =
      context_.runtime.get_monotonic_time() + health::PeerHealth::max_hedge_delay;
  while (channel.kind == health::RequestKind::put && is_healthy() &&
         context_.health.are_many_nodes_suspected(channel.kind) &&
         context_.runtime.get_monotonic_time() < deadline) {
    co_await sleep_for(channel.min_hedge_delay);
  }
  static prometheus::Counter& timed_out_requests =
      get_counter("varve_store_late_requests_total", "Store requests that were hedged.");
  timed_out_requests.Increment();
  if (send_time) suspect_node(request.node_id, channel.kind, *send_time);
  // The cause is then this node's link or the load, and a fallback node would only add traffic.
  const MonotonicTime start_time = send_time.value_or(creation_time);
  while (channel.kind == health::RequestKind::put && are_most_writes_as_slow(start_time))
    co_await sleep_for(channel.min_hedge_delay);
  request.handle_hedge_timeout();
}

// Smaller requests overtake a large read, and hedging it multiplies the load that has delayed it.
// So it has time in proportion to its size, for as long as the node responds to anything.
Task<> StorePeers::wait_for_transfer(const Request& request, const Channel& channel,
                                     MonotonicTime send_time, Duration hedge_delay) {
  const MonotonicTime deadline =
      send_time + hedge_delay +
      request.response_size / min_large_read_size * channel.min_hedge_delay;
  while (context_.runtime.get_monotonic_time() < deadline) {
    if (channel.last_response_time + hedge_delay <= context_.runtime.get_monotonic_time()) {
      const Request ping{.node_id = request.node_id, .priority = Priority::repair};
      auto exchange = exchange_messages(ping, probe_objects_method, {});
      if (!(co_await run_with_timeout(hedge_delay, std::move(exchange))).ok()) break;
    }
    co_await sleep_for(channel.min_hedge_delay);
  }
}

Task<Result<Buffer>> StorePeers::exchange_messages(const Request& request, rpc::Method method,
                                                   BufferChain payload) {
  const meta::NodeRecord* const record = context_.membership.find_node(request.node_id);
  if (record == nullptr) {
    co_return make_error(StatusCode::kUnavailable, "store node_id={} is unknown", request.node_id);
  }
  StoreRequestHeader header{
      .is_metadata = request.object_class == ObjectClass::metadata,
      // A node of the previous release returns no offset, so it must publish its own.
      .awaits_publication = request.awaits_publication || request.priority != Priority::repair,
      .table_version = request.table_version,
      // Without the epoch, a node that has not observed a cycle yet would sweep the objects.
      .gc_epoch = is_rule_enforced("store.requests_carry_epoch") ? request.gc_epoch : GcEpoch{},
      .node_id = request.node_id,
      .priority = request.priority,
      .flags = request.awaits_publication ? uint8_t{} : uint8_t{accepts_offset_flag}};
  std::optional<meta::ReadNumber> read_number;
  if (request.priority == Priority::client && request.response_size > 0) {
    header.flags |= accepts_seal_token_flag;
    read_number = context_.seal_tokens.record_request(request.node_id);
  }
  BufferChain message = encode_store_message(header, std::move(payload));
  Task<Result<Buffer>> exchange =
      is_hedged_write(request, method)
          ? call_until_stalled(request.node_id, record->store_address(), method, std::move(message))
      : is_read_method(method) ? call_until_reads_stall(request.node_id, record->store_address(),
                                                        method, std::move(message))
                               : context_.rpc.call(record->store_address(), method,
                                                   std::move(message), options_.request_timeout);
  const Result<Buffer> body = co_await exchange;
  VARVE_CO_RETURN_IF_ERROR(body.status());
  co_return process_response(request, *body, read_number);
}

Result<Buffer> StorePeers::process_response(const Request& request, const Buffer& body,
                                            std::optional<meta::ReadNumber> read_number) {
  VARVE_ASSIGN_OR_RETURN(auto response, parse_store_message<StoreResponseHeader>(body));
  const StoreResponseHeader& header = response.header;
  Peer& peer = get_peer(request.node_id);
  if (const ProcessId previous_id = std::exchange(peer.process_id, header.process_id);
      previous_id != ProcessId{} && previous_id != header.process_id) {
    ++peer.restart_count;
    ++total_restart_count_;
  }
  if (read_number) {
    context_.seal_tokens.record_response(request.node_id, *read_number,
                                         meta::SealToken{header.seal_token});
  }
  peer.is_busy = header.is_busy != 0;
  peer.has_excluded_device = (header.flags & excluded_device_flag) != 0;
  if ((header.flags & read_queue_advances_flag) != 0)
    peer.read_progress_time = context_.runtime.get_monotonic_time();
  record_headroom(request.node_id, header.headroom_bytes);
  placement_.observe_version(header.table_version);
  if (header.is_table_stale != 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "store node_id={} refused table_version={}, since it knows version={}",
                      request.node_id, request.table_version, header.table_version);
  }
  if ((header.flags & has_offset_flag) == 0) return std::move(response.payload);
  ByteReader reader(response.payload);
  const auto offset = reader.read<ResponseOffset>();
  if (!reader.is_valid()) {
    return make_error(StatusCode::kInvalidArgument, "store response of size={} lacks its offset",
                      body.size());
  }
  if (offset_recorder_ != nullptr) {
    offset_recorder_->observe_offset({request.node_id, offset.shard_index},
                                     {header.process_id, offset.offset});
  }
  return response.payload.slice(sizeof(offset));
}

void StorePeers::record_headroom(NodeId id, uint64_t headroom_bytes) {
  // What is put on a draining node must move to the others, so its headroom counts only while
  // fewer than copy_count others are writable and puts depend on it.
  const auto& members = placement_.get_table()->members;
  if (const auto member = members.find(id); member != members.end() && member->second.is_draining) {
    const auto is_put_target = [&](const auto& entry) {
      return !entry.second.is_draining && is_writable(entry.first);
    };
    const auto target_count = static_cast<size_t>(std::ranges::count_if(members, is_put_target));
    if (target_count >= copy_count) headroom_bytes = 0;
  }
  headroom_.add_sample({id, headroom_bytes, context_.runtime.get_monotonic_time()});
}

void StorePeers::count_store_nodes_per_server() {
  size_t store_count = 0, server_count = 0;
  for (const auto& [id, record] : context_.membership.get_nodes()) {
    if (record.state() != meta::NODE_STATE_UP) continue;
    store_count += record.store_address().empty() ? 0 : 1;
    server_count += record.server_address().empty() ? 0 : 1;
  }
  store_nodes_per_server_ =
      store_count < server_count ? static_cast<double>(store_count) / server_count : 1;
}

// Asks the members in turn, so that the estimate covers all nodes of a small cluster.
Task<> StorePeers::poll_headroom() {
  constexpr int polls_per_interval = 4;
  const Duration interval = options_.headroom_poll_interval;
  for (NodeId id = context_.node_id;; co_await sleep_for(interval / polls_per_interval)) {
    count_store_nodes_per_server();
    const auto& members = placement_.get_table()->members;
    if (members.empty()) continue;
    const auto next_member = members.upper_bound(id);
    id = (next_member == members.end() ? members.begin() : next_member)->first;
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    if (!is_writable(id) || headroom_.has_sample_since(id, now - interval / 2)) continue;
    const Request request{.node_id = id, .priority = Priority::repair};
    auto exchange = exchange_messages(request, probe_objects_method, {});
    (co_await run_with_timeout(interval, std::move(exchange))).IgnoreError();
  }
}

Task<> StorePeers::open_connections() {
  constexpr size_t min_node_count = 17;
  constexpr Duration connect_interval = 10ms;
  std::set<NodeId> attempted_ids;
  while (true) {
    std::vector<NodeId> ids;
    if (placement_.get_table()->members.size() >= min_node_count) {
      for (const NodeId id : list_writable_nodes()) {
        if (attempted_ids.insert(id).second) ids.push_back(id);
      }
    }
    // Each node begins with its neighbour, so that no node accepts all connections at once.
    std::ranges::sort(ids);
    std::ranges::rotate(ids, std::ranges::upper_bound(ids, context_.node_id));
    for (const NodeId id : ids) {
      ping_tasks_.spawn(send_ping(id));
      co_await sleep_for(connect_interval);
    }
    if (ids.empty()) co_await placement_.wait_for_change();
  }
}

// A response opens the connection and shows the node's progress. A timeout fails the connection.
Task<> StorePeers::send_ping(NodeId id) { co_await ping_node(id); }

void StorePeers::suspect_node(NodeId id, health::RequestKind kind, MonotonicTime send_time) {
  context_.health.record_failure(id, kind, send_time);
  ping_tasks_.spawn(context_.health.probe_until_responsive(
      id, kind, std::bind_front(&StorePeers::ping_node, this, id)));
}

Task<bool> StorePeers::ping_node(NodeId id) {
  const Request request{.node_id = id, .priority = Priority::repair};
  if ((co_await exchange_messages(request, probe_objects_method, {})).ok()) co_return true;
  const meta::NodeRecord* const record = context_.membership.find_node(id);
  co_return record != nullptr && record->state() == meta::NODE_STATE_LOST;
}

}  // namespace varve::store
