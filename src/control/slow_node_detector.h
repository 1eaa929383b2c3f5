#pragma once

#include <set>

#include "control/service_monitor.h"
#include "health/delay_history.h"
#include "health/verdict.h"
#include "meta/cluster/node_context.h"
#include "runtime/task_group.h"

namespace varve::control {

// The controller's part of peer health. It collects the nodes' reports, has three observers measure
// each node that is suspected, and sends every change of the slow nodes to all nodes at once.
// It writes nothing to etcd. Thread: the control loop.
class SlowNodeDetector {
 public:
  explicit SlowNodeDetector(meta::NodeContext context);

  // Sends the verdict to a node and records its report, which is empty for an older release.
  Task<Result<health::ExchangeResponse>> exchange_with_node(NodeId node_id, Duration timeout);
  // Derives the verdict from the latest reports.
  void update_verdict();
  ServiceMonitor& get_service_monitor() { return services_; }

 private:
  Task<> dispatch_suspicions();
  // Returns once the node is neither suspected nor slow.
  Task<> monitor_node(NodeId node_id);
  // Returns the node's round trip if two observers find it slow now, and its link is not busy.
  Task<std::optional<Duration>> measure_node(NodeId node_id);
  Task<> refresh_report(NodeId node_id);
  std::vector<NodeId> select_observers(NodeId node_id) const;
  Task<> send_verdict(NodeId node_id);
  void publish_verdict();

  meta::NodeContext context_;
  health::NodeReports reports_;
  std::set<NodeId> slow_nodes_;
  health::DelayHistory delay_history_;
  health::ExchangeRequest verdict_;
  std::map<NodeId, size_t> suspicion_counts_;  // Since the last dispatch.
  std::set<NodeId> monitored_nodes_;
  Condition has_suspicion_;
  ServiceMonitor services_{context_, [this] { publish_verdict(); }};
  TaskGroup tasks_;
};

}  // namespace varve::control
