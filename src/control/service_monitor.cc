#include "control/service_monitor.h"

#include <spdlog/spdlog.h>

#include "health/verdict.h"

namespace varve::control {
namespace {

constexpr size_t max_suspect_count = 8;
// The rotation checks each node within this many rounds.
constexpr size_t max_rotation_round_count = 16;
// A node that nobody suspects nearly always passes its check with the first observer.
constexpr Duration rotation_hedge_delay = 50ms;
constexpr Duration min_check_interval = 500ms;
constexpr Duration success_lifetime = 5s;

}  // namespace

ServiceMonitor::ServiceMonitor(meta::NodeContext context, std::function<void()> handle_change)
    : context_(context), handle_change_(std::move(handle_change)) {
  for (const auto& [node_id, node] : context_.membership.get_nodes()) {
    if (node.is_removed() || node.state() == meta::NODE_STATE_UP) continue;
    unchecked_nodes_.insert(node_id);
    start_check(node_id);
  }
}

void ServiceMonitor::check_suspect(NodeId node_id) {
  if (monitored_nodes_.size() < blocked_services_.size() + max_suspect_count) start_check(node_id);
}

void ServiceMonitor::check_next_nodes() {
  const auto& nodes = context_.membership.get_nodes();
  for (size_t count = 0; count * max_rotation_round_count < nodes.size(); ++count) {
    auto next = nodes.upper_bound(last_rotated_id_);
    if (next == nodes.end()) next = nodes.begin();
    last_rotated_id_ = next->first;
    if (!next->second.is_removed()) start_check(next->first, rotation_hedge_delay);
  }
}

bool ServiceMonitor::is_reached_by_observers(NodeId node_id) const {
  const auto entry = success_times_.find(node_id);
  return entry != success_times_.end() &&
         context_.runtime.get_monotonic_time() - entry->second < success_lifetime;
}

void ServiceMonitor::start_check(NodeId node_id, Duration hedge_delay) {
  if (monitored_nodes_.insert(node_id).second) tasks_.spawn(monitor_node(node_id, hedge_delay));
}

Task<> ServiceMonitor::monitor_node(NodeId node_id, Duration hedge_delay) {
  do {
    const MonotonicTime start_time = context_.runtime.get_monotonic_time();
    apply_verdict(node_id,
                  co_await meta::check_services(context_, node_id, std::exchange(hedge_delay, {})));
    unchecked_nodes_.erase(node_id);
    co_await sleep_until(start_time + min_check_interval);
    const meta::NodeRecord* const node = context_.membership.find_node(node_id);
    if (node == nullptr || node->is_removed()) blocked_services_.erase(node_id);
  } while (blocked_services_.contains(node_id));
  monitored_nodes_.erase(node_id);
}

void ServiceMonitor::apply_verdict(NodeId node_id, const health::ServiceVerdict& verdict) {
  if (verdict.working_services.size() == health::all_services.size()) {
    success_times_[node_id] = context_.runtime.get_monotonic_time();
  } else {
    success_times_.erase(node_id);
  }
  const auto entry = blocked_services_.find(node_id);
  const bool is_known = entry != blocked_services_.end();
  // More nodes than this have a common cause, which their repair would not remove.
  const size_t max_count = health::get_max_slow_node_count(context_.membership.get_nodes().size());
  if (!is_known && (verdict.blocked_services.empty() || blocked_services_.size() >= max_count))
    return;
  health::ServiceSet services = verdict.blocked_services;
  if (is_known) {
    for (const health::Service service : entry->second) {
      if (!verdict.working_services.contains(service)) services.insert(service);
    }
    if (services == entry->second) return;
  }
  std::string names;
  for (const health::Service service : services)
    names += fmt::format("{}{}", names.empty() ? "" : ", ", health::get_service_name(service));
  spdlog::warn("event=blocked_services_changed node_id={} services=\"{}\"", node_id, names);
  if (services.empty()) {
    blocked_services_.erase(node_id);
  } else {
    blocked_services_[node_id] = std::move(services);
  }
  handle_change_();
}

}  // namespace varve::control
