#pragma once

#include <functional>
#include <map>

#include "meta/cluster/service_check.h"
#include "runtime/task_group.h"

namespace varve::control {

// The controller's record of the services that a node's peers cannot use. It checks the nodes that
// are suspected, and all nodes in rotation, since an avoided or idle service raises no suspicion.
// Invariant: a service stays blocked until an observer has used it. Thread: the control loop.
class ServiceMonitor {
 public:
  ServiceMonitor(meta::NodeContext context, std::function<void()> handle_change);

  // Starts a check, unless the node has one, or too many nodes do.
  void check_suspect(NodeId node_id);
  // Starts the checks of one round of the failure detector.
  void check_next_nodes();

  // No set is empty.
  const std::map<NodeId, health::ServiceSet>& get_blocked_services() const {
    return blocked_services_;
  }
  // True if the node was not up at this controller's start, perhaps because of a blocked service.
  bool is_awaiting_first_check(NodeId node_id) const { return unchecked_nodes_.contains(node_id); }
  // True if observers have used all services of the node in its last check, within seconds.
  bool is_reached_by_observers(NodeId node_id) const;

 private:
  void start_check(NodeId node_id, Duration hedge_delay = {});
  // Returns once the node has no blocked service.
  Task<> monitor_node(NodeId node_id, Duration hedge_delay);
  void apply_verdict(NodeId node_id, const health::ServiceVerdict& verdict);

  meta::NodeContext context_;
  std::function<void()> handle_change_;
  std::map<NodeId, health::ServiceSet> blocked_services_;
  std::set<NodeId> monitored_nodes_;
  std::set<NodeId> unchecked_nodes_;
  std::map<NodeId, MonotonicTime> success_times_;
  NodeId last_rotated_id_{};
  TaskGroup tasks_;
};

}  // namespace varve::control
