#include "control/slow_node_detector.h"

#include <spdlog/spdlog.h>

#include "control/control_methods.h"
#include "control/node_lifecycle.h"
#include "health/link_load.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr size_t max_suspect_count = 4;
// The reports of one round arrive within this time.
constexpr Duration dispatch_delay = 30ms;
constexpr Duration request_timeout = 3s;
// Shortly before the observers of a slow node respond.
constexpr Duration report_refresh_delay = 300ms;
// A slow node is healthy again after this many fast measurements in a row, one second apart.
constexpr int fast_measurement_count = 5;

}  // namespace

// A new controller continues from the verdict of the previous one.
SlowNodeDetector::SlowNodeDetector(meta::NodeContext context)
    : context_(context), slow_nodes_(context.health.get_verdict().slow_nodes) {
  update_verdict();
  for (const NodeId node_id : std::set(slow_nodes_)) tasks_.spawn(monitor_node(node_id));
  tasks_.spawn(dispatch_suspicions());
}

Task<Result<health::ExchangeResponse>> SlowNodeDetector::exchange_with_node(NodeId node_id,
                                                                            Duration timeout) {
  const MonotonicTime send_time = context_.runtime.get_monotonic_time();
  auto report = co_await call_control_node<health::ExchangeResponse>(
      context_, node_id, exchange_health_method, verdict_, timeout);
  if (absl::IsUnimplemented(report.status())) report = health::ExchangeResponse();
  if (!report.ok()) {
    reports_.erase(node_id);
    co_return report;
  }
  // These round trips reveal a slow node that gets no other request.
  context_.health.record_response(node_id, health::RequestKind::ping, send_time);
  reports_[node_id] = *report;
  for (const uint32_t suspect_id : report->suspected_node_ids()) {
    ++suspicion_counts_[NodeId{suspect_id}];
    has_suspicion_.notify_all();
  }
  co_return report;
}

// A node with a blocked service is avoided and evacuated like a slow one.
void SlowNodeDetector::update_verdict() {
  verdict_ = health::compute_verdict(reports_, slow_nodes_);
  for (const auto& [node_id, services] : services_.get_blocked_services()) {
    if (!slow_nodes_.contains(node_id)) verdict_.add_slow_node_ids(get_value(node_id));
    for (const health::Service service : services) {
      health::BlockedService& entry = *verdict_.add_blocked_services();
      entry.set_node_id(get_value(node_id));
      entry.set_service(service);
    }
  }
}

Task<> SlowNodeDetector::dispatch_suspicions() {
  while (true) {
    while (suspicion_counts_.empty()) co_await has_suspicion_.wait();
    co_await sleep_for(dispatch_delay);
    std::multimap<size_t, NodeId, std::greater<>> suspects;
    for (const auto& [node_id, count] : std::exchange(suspicion_counts_, {})) {
      const meta::NodeRecord* node = context_.membership.find_node(node_id);
      if (node != nullptr && node->state() == meta::NODE_STATE_UP) suspects.emplace(count, node_id);
    }
    for (const auto& [count, node_id] : suspects) services_.check_suspect(node_id);
    for (const auto& [count, node_id] : suspects) {
      if (monitored_nodes_.size() >= slow_nodes_.size() + max_suspect_count) break;
      if (!monitored_nodes_.contains(node_id)) tasks_.spawn(monitor_node(node_id));
    }
  }
}

Task<> SlowNodeDetector::monitor_node(NodeId node_id) {
  monitored_nodes_.insert(node_id);
  health::DelayEpisode episode{.node_id = node_id};
  while (!slow_nodes_.contains(node_id)) {
    const std::optional<Duration> round_trip = co_await measure_node(node_id);
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    if (!round_trip) delay_history_.add_transient_episode(episode, now);
    if (!round_trip || health::is_cluster_overloaded(reports_) ||
        slow_nodes_.size() >= health::get_max_slow_node_count(reports_.size())) {
      break;
    }
    ++episode.measurement_count;
    episode.max_round_trip = std::max(episode.max_round_trip, *round_trip);
    episode.has_dominant_traffic = health::has_dominant_traffic(reports_, node_id);
    if (!delay_history_.is_node_slow(episode, now)) continue;
    delay_history_.add_evacuation(episode, now);
    spdlog::warn("event=node_slow node_id={} round_trip_ms={} measurement_count={}", node_id,
                 episode.max_round_trip / 1ms, episode.measurement_count);
    slow_nodes_.insert(node_id);
    publish_verdict();
  }
  bool is_verdict_confirmed = false;
  for (int fast_count = 0; slow_nodes_.contains(node_id);) {
    co_await sleep_for(1s);
    const bool is_slow = (co_await measure_node(node_id)).has_value();
    is_verdict_confirmed |= is_slow;
    fast_count = is_slow ? 0 : fast_count + 1;
    if (fast_count < fast_measurement_count) continue;
    if (!is_verdict_confirmed && episode.measurement_count > 0) {
      episode.measurement_count += 2;  // It may have lasted through the first second of sleep.
      delay_history_.add_transient_episode(episode, context_.runtime.get_monotonic_time());
    }
    spdlog::info("event=node_no_longer_slow node_id={}", node_id);
    slow_nodes_.erase(node_id);
    publish_verdict();
  }
  monitored_nodes_.erase(node_id);
}

Task<std::optional<Duration>> SlowNodeDetector::measure_node(NodeId node_id) {
  TaskGroup refresh;
  refresh.spawn(refresh_report(node_id));
  const std::vector<NodeId> observer_ids = select_observers(node_id);
  std::vector<Task<Result<health::CompareResponse>>> calls;
  for (const NodeId observer_id : observer_ids) {
    health::CompareRequest request;
    request.set_suspected_node_id(get_value(node_id));
    for (const NodeId other_id : observer_ids) {
      if (other_id != observer_id) request.add_reference_node_ids(get_value(other_id));
    }
    calls.push_back(call_control_node<health::CompareResponse>(
        context_, observer_id, compare_latency_method, request, request_timeout));
  }
  const auto responses = co_await wait_for_all(std::move(calls));
  std::vector<Duration> round_trips;
  for (const Result<health::CompareResponse>& response : responses) {
    if (response.ok() && response->is_slow()) round_trips.emplace_back(response->round_trip_ns());
  }
  if (round_trips.size() < 2 || health::is_link_busy(reports_, node_id)) co_return std::nullopt;
  co_return std::ranges::min(round_trips);
}

// The report then has the node's traffic during the measurement.
Task<> SlowNodeDetector::refresh_report(NodeId node_id) {
  co_await sleep_for(report_refresh_delay);
  co_await send_verdict(node_id);
}

std::vector<NodeId> SlowNodeDetector::select_observers(NodeId node_id) const {
  std::vector<NodeId> candidate_ids;
  for (const auto& [id, report] : reports_) {
    if (!slow_nodes_.contains(id)) candidate_ids.push_back(id);
  }
  return health::select_observers(std::move(candidate_ids), node_id);
}

Task<> SlowNodeDetector::send_verdict(NodeId node_id) {
  (co_await exchange_with_node(node_id, request_timeout)).IgnoreError();
}

void SlowNodeDetector::publish_verdict() {
  update_verdict();
  for (const auto& [node_id, node] : context_.membership.get_nodes()) {
    if (!node.is_removed()) tasks_.spawn(send_verdict(node_id));
  }
}

}  // namespace varve::control
