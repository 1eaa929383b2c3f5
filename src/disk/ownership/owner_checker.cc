#include "disk/ownership/owner_checker.h"

#include <spdlog/spdlog.h>

#include "health/peer_health.h"
#include "log/writer_activity.h"
#include "runtime/combinators.h"

namespace varve::disk {

Task<OwnerState> OwnerChecker::check_owner(StreamId stream_id, log::StreamRecord stream,
                                           DiskId disk_id) {
  return run_check(stream_id, std::move(stream), disk_id, context_.options.owner_timeout, {},
                   /*asks_other_servers=*/true);
}

Task<OwnerState> OwnerChecker::check_suspected_owner(StreamId stream_id, log::StreamRecord stream,
                                                     Duration unresponsive_duration) {
  const auto [entry, is_new] = shared_checks_.try_emplace(stream_id);
  const Future<OwnerState> result = entry->second;
  if (is_new) {
    tasks_.spawn(run_shared_check(stream_id,
                                  run_check(stream_id, std::move(stream), {}, {},
                                            unresponsive_duration, /*asks_other_servers=*/false),
                                  result));
  }
  return result.wait_for_value();
}

Task<> OwnerChecker::run_shared_check(StreamId stream_id, Task<OwnerState> check,
                                      Future<OwnerState> result) {
  result.set_value(co_await check);
  shared_checks_.erase(stream_id);
}

Task<bool> OwnerChecker::is_reachable_indirectly(StreamId stream_id, log::StreamRecord stream,
                                                 Duration timeout) {
  ProbeRequest request;
  request.set_stream_id(get_value(stream_id));
  request.set_thread_index(stream.thread_index());
  request.set_relay_to_node_id(stream.node_id());
  std::vector<Task<Result<ProbeResponse>>> probes;
  for (const NodeId node_id : list_successors(context_, NodeId{stream.node_id()})) {
    if (node_id == context_.node_id) continue;
    probes.push_back(
        call_server_node<ProbeResponse>(context_, node_id, probe_method, request, timeout));
  }
  const auto responses = co_await wait_for_all(std::move(probes));
  co_return std::ranges::any_of(responses, [&](const Result<ProbeResponse>& response) {
    return response.ok() && response->is_stream_alive() && !response->lacks_etcd() &&
           Duration(response->stall_ns()) < timeout;
  });
}

Task<OwnerState> OwnerChecker::run_check(StreamId stream_id, log::StreamRecord stream,
                                         DiskId disk_id, Duration min_timeout,
                                         Duration unresponsive_duration, bool asks_other_servers) {
  const NodeId node_id{stream.node_id()};
  // A writer lengthens its lease where the log is slow. It sends heartbeats accordingly.
  // An overload is then already part of the lease, so its factor applies to base_timeout.
  const Duration base_timeout = std::max(min_timeout, context_.options.stream.lease_period);
  min_timeout = std::max(min_timeout, Duration(stream.lease_period_ns()));
  const Duration max_timeout = health::PeerHealth::max_timeout_factor * min_timeout;
  const Duration step = min_timeout / 4;
  // The probe gets at least one step, however long the caller has waited.
  const MonotonicTime start_time =
      context_.get_deadline(-std::min(unresponsive_duration, min_timeout - step));

  std::optional<Result<ProbeResponse>> probe;
  Condition is_probe_finished;
  TaskGroup probes;
  bool is_refusing = false;
  // Since then the log's members have responded. Until then, this node may have been cut off.
  MonotonicTime contact_time = start_time;
  for (MonotonicTime check_time = context_.get_deadline(step);;) {
    if (probes.empty()) {
      probes.spawn(store_result(probe_stream(context_, stream_id, stream, disk_id, max_timeout),
                                probe, is_probe_finished));
    }
    while (!(probe && probe->ok()) && co_await is_probe_finished.wait_until(check_time)) {
    }
    const Duration timeout =
        std::max(min_timeout, context_.health.get_takeover_timeout(node_id, base_timeout));
    const MonotonicTime query_deadline = context_.get_deadline(2 * step);
    // The early queries open the connections that a recovery needs.
    const bool is_active = (probe && probe->ok()) ||
                           co_await log::is_writer_active(context_, stream_id, stream, 2 * step);
    if (probe && probe->ok()) {
      const ProbeResponse& response = **probe;
      if (!response.is_stream_alive()) co_return OwnerState::stream_ended;
      // A writer that lacks a quorum first tries to roll to other members.
      if (Duration(response.stall_ns()) >= std::max(timeout, max_timeout / 2)) break;
      co_return response.is_disk_idle() ? OwnerState::alive_with_idle_disk : OwnerState::alive;
    }
    // An overloaded owner responds late, but does not refuse connections.
    is_refusing = probe && absl::IsUnavailable(probe->status());
    probe.reset();
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    // The controller, which reaches a majority, has had no response for seconds either.
    const meta::NodeRecord* node = context_.membership.find_node(node_id);
    const bool is_down = node != nullptr && node->state() != meta::NODE_STATE_UP;
    const MonotonicTime deadline = start_time + (is_refusing ? 2 * step
                                                 : is_down   ? min_timeout
                                                             : timeout);
    if (asks_other_servers && is_active && now >= deadline &&
        co_await is_reachable_indirectly(stream_id, stream, min_timeout)) {
      co_return OwnerState::alive;
    }
    if (probe && probe->ok()) continue;  // The response arrived during the indirect probes.
    const bool has_query_timed_out = now >= query_deadline;
    if (has_query_timed_out) contact_time = now;
    const MonotonicTime active_deadline =
        (has_query_timed_out ? start_time : contact_time) + max_timeout;
    if (now >= (is_active ? active_deadline : deadline)) break;
    check_time = now < deadline ? std::min(now + step, deadline) : now + step;
  }
  spdlog::info("event=owner_failed node_id={} stream_id={} waited_ms={} is_refusing={} stall_ms={}",
               node_id, stream_id, (context_.runtime.get_monotonic_time() - start_time) / 1ms,
               is_refusing, probe && probe->ok() ? Duration((*probe)->stall_ns()) / 1ms : 0);
  co_return is_refusing ? OwnerState::unreachable : OwnerState::unresponsive;
}

}  // namespace varve::disk
