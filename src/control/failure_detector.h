#pragma once

#include <map>

#include "control/slow_node_detector.h"
#include "meta/cluster/node_context.h"

namespace varve::control {

struct FailureDetectorOptions {
  Duration ping_interval = 500ms;
  Duration ping_timeout = 1s;
  Duration down_after = 2s;
  Duration lost_after = 5min;
};

// Exchanges health reports with all nodes, and records them as up, down or lost. A node is also
// lost once a device of its store has been stalled, or one of its services blocked, for lost_after.
// Its log alone is lost once the log's device has not worked for lost_after.
// One that only this node cannot reach is down, but not lost. Invariants: unresponsiveness counts
// only while this node runs and reaches a majority of the nodes that are not lost, so neither its
// own pause nor its own isolation makes another node lost. Thread: the control loop.
class FailureDetector {
 public:
  FailureDetector(meta::NodeContext context, FailureDetectorOptions options)
      : context_(context), options_(options) {}

  // Pings once, and records nothing.
  Task<bool> can_reach_majority();
  // Never returns. Each call starts with every unresponsive duration at zero.
  Task<> detect_failures();
  void set_lost_after(Duration lost_after) { options_.lost_after = lost_after; }

 private:
  using Responses = std::map<NodeId, bool>;

  Task<Responses> poll_all_nodes(std::function<Task<bool>(NodeId)> poll_node);
  bool is_majority(const Responses& responses) const;
  meta::NodeState decide_state(meta::NodeState recorded_state,
                               Duration unresponsive_duration) const;
  // fault_duration is zero if the device of the node's log works.
  Task<> record_log_state(NodeId id, Duration fault_duration);

  meta::NodeContext context_;
  FailureDetectorOptions options_;
};

}  // namespace varve::control
