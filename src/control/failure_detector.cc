#include "control/failure_detector.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "control/node_lifecycle.h"
#include "health/device_monitor.h"
#include "runtime/combinators.h"

namespace varve::control {

Task<FailureDetector::Responses> FailureDetector::poll_all_nodes(
    std::function<Task<bool>(NodeId)> poll_node) {
  Responses responses;
  std::vector<Task<bool>> pings;
  for (const auto& [id, node] : context_.membership.get_nodes()) {
    if (node.is_removed()) continue;
    responses[id] = false;
    pings.push_back(poll_node(id));
  }
  const std::vector<bool> results = co_await wait_for_all(std::move(pings));
  auto result = results.begin();
  for (auto& [id, has_responded] : responses) has_responded = *result++;
  co_return responses;
}

bool FailureDetector::is_majority(const Responses& responses) const {
  int balance = 0;
  for (const auto& [id, has_responded] : responses) {
    const meta::NodeRecord* node = context_.membership.find_node(id);
    if (has_responded) {
      ++balance;
    } else if (node != nullptr && node->state() != meta::NODE_STATE_LOST) {
      --balance;
    }
  }
  return balance > 0;
}

Task<bool> FailureDetector::can_reach_majority() {
  co_return is_majority(co_await poll_all_nodes(
      [this](NodeId id) { return ping_node(context_, id, options_.ping_timeout); }));
}

meta::NodeState FailureDetector::decide_state(meta::NodeState recorded_state,
                                              Duration unresponsive_duration) const {
  if (unresponsive_duration == Duration::zero()) return meta::NODE_STATE_UP;
  if (unresponsive_duration >= options_.lost_after) return meta::NODE_STATE_LOST;
  if (unresponsive_duration >= options_.down_after && recorded_state == meta::NODE_STATE_UP)
    return meta::NODE_STATE_DOWN;
  return recorded_state;
}

Task<> FailureDetector::record_log_state(NodeId id, Duration fault_duration) {
  const meta::NodeRecord* node = context_.membership.find_node(id);
  if (node == nullptr) co_return;
  // A recovery that does not wait for this log trusts the other members, which may be rolled back.
  const bool has_timed_out = fault_duration >= options_.lost_after ||
                             !is_rule_enforced("control.failed_log_is_lost_after_timeout");
  const bool is_lost = fault_duration > Duration::zero() && (has_timed_out || node->is_log_lost());
  if (is_lost == node->is_log_lost()) co_return;
  const Status status = co_await set_log_lost(context_.meta, id, is_lost);
  spdlog::info("event=log_state node_id={} is_lost={} result=\"{}\"", id, is_lost, status);
}

Task<> FailureDetector::detect_failures() {
  std::map<NodeId, Duration> unresponsive_durations;
  std::map<NodeId, Duration> log_fault_durations;
  std::map<NodeId, bool> has_log_faults;  // By each node that has responded in this round.
  SlowNodeDetector slow_nodes(context_);
  ServiceMonitor& services = slow_nodes.get_service_monitor();
  const auto exchange_health = [&](NodeId id) -> Task<bool> {
    const auto report = co_await slow_nodes.exchange_with_node(id, options_.ping_timeout);
    if (!report.ok()) co_return false;
    has_log_faults[id] = std::ranges::any_of(report->devices(), health::is_failed_log_device);
    for (const health::DeviceReport& device : report->devices()) {
      if (Duration(device.pending_ns()) < options_.lost_after) continue;
      if (device.has_log() && !device.has_store()) continue;
      unresponsive_durations[id] = options_.lost_after;
      co_return false;
    }
    co_return true;
  };
  while (true) {
    const MonotonicTime start_time = context_.runtime.get_monotonic_time();
    co_await sleep_for(options_.ping_interval);
    const Responses responses = co_await poll_all_nodes(std::ref(exchange_health));
    slow_nodes.update_verdict();
    services.check_next_nodes();
    // A longer round means that this process was paused.
    const Duration round_duration = std::min(context_.runtime.get_monotonic_time() - start_time,
                                             options_.ping_interval + options_.ping_timeout);
    for (const auto& [id, has_log_fault] : std::exchange(has_log_faults, {})) {
      Duration& duration = log_fault_durations[id];
      duration = has_log_fault ? duration + round_duration : Duration::zero();
      co_await record_log_state(id, duration);
    }
    // Without this, a controller that is cut off from the nodes would declare all of them lost.
    const bool counts_unresponsiveness =
        is_majority(responses) || !is_rule_enforced("control.count_unresponsiveness_with_majority");
    for (const auto& [id, has_responded] : responses) {
      if (!has_responded && !counts_unresponsiveness) continue;
      if (has_responded && services.is_awaiting_first_check(id)) continue;
      Duration& duration = unresponsive_durations[id];
      if (services.get_blocked_services().contains(id) &&
          is_rule_enforced("control.blocked_service_is_a_failure")) {
        // The check has confirmed the failure already.
        duration = std::max(duration + round_duration, options_.down_after);
      } else if (has_responded) {
        duration = Duration::zero();
      } else if (duration < options_.lost_after && services.is_reached_by_observers(id) &&
                 is_rule_enforced("control.cut_link_loses_no_node")) {
        duration = std::min(duration + round_duration, options_.down_after);
      } else {
        duration += round_duration;
      }
      if (!has_responded) services.check_suspect(id);
      const meta::NodeRecord* node = context_.membership.find_node(id);
      if (node == nullptr || node->is_removed()) continue;
      const meta::NodeState state = decide_state(node->state(), duration);
      if (state == node->state()) continue;
      const Status status = co_await set_node_state(context_.meta, id, state);
      spdlog::info("event=node_state node_id={} state={} result=\"{}\"", id,
                   meta::NodeState_Name(state), status);
    }
  }
}

}  // namespace varve::control
