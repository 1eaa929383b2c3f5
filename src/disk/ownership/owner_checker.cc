#include "disk/ownership/owner_checker.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "disk/ownership/owner_decision.h"
#include "log/writer_activity.h"
#include "meta/cluster/service_check.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

bool is_alive(std::optional<OwnerState> state) {
  return state == OwnerState::alive || state == OwnerState::alive_with_idle_disk;
}

}  // namespace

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
  OwnerObservations observed{.min_timeout =
                                 std::max(min_timeout, Duration(stream.lease_period_ns()))};
  const Duration step = observed.get_step();
  // The probe gets at least one step, however long the caller has waited.
  const MonotonicTime start_time =
      context_.get_deadline(-std::min(unresponsive_duration, observed.min_timeout - step));

  std::optional<Result<ProbeResponse>> probe;
  std::optional<health::ServiceVerdict> services;
  Condition has_result;
  TaskGroup probes;
  TaskGroup service_checks;
  // A probe is small and uses one port, so its response does not prove that the owner can work.
  if (node_id != context_.node_id && (!asks_other_servers || context_.health.is_slow(node_id)) &&
      is_rule_enforced("disk.takeover_checks_services")) {
    service_checks.spawn(
        store_result(meta::check_services(context_, node_id), services, has_result));
  }
  const auto has_response = [&] { return probe && probe->ok(); };
  std::optional<OwnerState> state;
  for (MonotonicTime check_time = context_.get_deadline(step); !state;) {
    if (probes.empty()) {
      probes.spawn(store_result(
          probe_stream(context_, stream_id, stream, disk_id, observed.get_max_timeout()), probe,
          has_result));
    }
    while (!has_response() && co_await has_result.wait_until(check_time)) {
    }
    observed.takeover_timeout = context_.health.get_takeover_timeout(node_id, base_timeout);
    const MonotonicTime query_deadline = context_.get_deadline(2 * step);
    // The early queries open the connections that a recovery needs.
    observed.is_writer_active =
        has_response() || co_await log::is_writer_active(context_, stream_id, stream, 2 * step);
    if (has_response()) {
      observed.response = **probe;
      if (is_alive(decide_owner_state(observed))) co_await service_checks.wait_until_empty();
    }
    observed.is_refusing = probe && absl::IsUnavailable(probe->status());
    probe.reset();
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    const meta::NodeRecord* node = context_.membership.find_node(node_id);
    observed.is_down = node != nullptr && node->state() != meta::NODE_STATE_UP;
    observed.has_blocked_service = services && !services->blocked_services.empty();
    observed.elapsed_time = now - start_time;
    observed.has_query_timed_out = now >= query_deadline;
    if (observed.has_query_timed_out) observed.contact_delay = observed.elapsed_time;
    const MonotonicTime deadline = start_time + compute_response_timeout(observed);
    if (asks_other_servers && !observed.response && observed.is_writer_active && now >= deadline) {
      observed.is_reachable_indirectly =
          co_await is_reachable_indirectly(stream_id, stream, observed.min_timeout);
      // The response arrived during the indirect probes.
      if (!observed.is_reachable_indirectly && has_response()) continue;
    }
    state = decide_owner_state(observed);
    check_time = now < deadline ? std::min(now + step, deadline) : now + step;
  }
  if (state == OwnerState::unreachable || state == OwnerState::unresponsive) {
    spdlog::info(
        "event=owner_failed node_id={} stream_id={} waited_ms={} is_refusing={} stall_ms={} "
        "has_blocked_service={}",
        node_id, stream_id, observed.elapsed_time / 1ms, observed.is_refusing,
        observed.response ? Duration(observed.response->stall_ns()) / 1ms : 0,
        observed.has_blocked_service);
  }
  co_return *state;
}

}  // namespace varve::disk
