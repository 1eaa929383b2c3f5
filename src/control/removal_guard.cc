#include "control/removal_guard.h"

namespace varve::control {
namespace {

bool may_hold_last_batch_copy(const ClusterObservation& observation, NodeId id) {
  // The controller takes seconds to mark a node down, and a removal does not wait for it.
  std::map<NodeId, meta::NodeRecord> nodes = observation.nodes;
  for (auto& [node_id, node] : nodes) {
    const auto report = observation.reports.find(node_id);
    if (report == observation.reports.end() || !report->second.is_ready() ||
        report->second.has_failed_log_device()) {
      node.set_state(meta::NODE_STATE_DOWN);
    }
  }
  return std::ranges::any_of(observation.log->streams, [&](const log::StreamRecord& stream) {
    return log::may_hold_last_copy(stream, id, nodes, observation.log->log_nodes);
  });
}

}  // namespace

Status check_removal(const ClusterObservation& observation, NodeId id, bool is_forced) {
  const auto node = observation.nodes.find(id);
  const bool is_running = observation.reports.contains(id);
  if (node == observation.nodes.end() || node->second.is_removed() || (is_forced && !is_running)) {
    return {};
  }
  for (const Status& status : {observation.store.status(), observation.log.status()}) {
    if (status.ok()) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot determine whether node {} holds the last copy of some data: {}", id,
                      status);
  }
  const bool has_last_object = observation.store->last_copy_holders.contains(id);
  if (has_last_object && observation.store->excluded_device_node_ids.contains(id)) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "node {} has started without a failed device, which may hold the last copy of some "
        "stored blocks; restore that device, or if its "
        "data is gone, drain and stop the node and pass --force",
        id);
  }
  if (has_last_object && observation.store->returned_device_node_ids.contains(id)) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "node {} has started with a returned device or with changed, damaged or older data, and "
        "may hold the last copy of some stored blocks until its repair ends; {}",
        id,
        is_running ? "drain it, or wait for the repair"
                   : "start it, or pass --force if its data is gone");
  }
  if (!has_last_object && !may_hold_last_batch_copy(observation, id)) return {};
  const char* data_name = has_last_object ? "stored blocks" : "unfolded writes";
  if (is_running) {
    return make_error(StatusCode::kFailedPrecondition,
                      "node {} is running and may hold the last copy of some {}; drain it, or wait "
                      "for the {}",
                      id, data_name, has_last_object ? "repair" : "fold");
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "node {} does not respond and may hold the last copy of some {}, since other "
                    "nodes are down or have lost data; start it or them, or pass --force if its "
                    "data is gone",
                    id, data_name);
}

Task<Status> check_removal(StatusCollector& status_collector, NodeId id, bool is_forced) {
  VARVE_CO_ASSIGN_OR_RETURN(const ClusterObservation observation,
                            co_await status_collector.observe_current_state());
  co_return check_removal(observation, id, is_forced);
}

}  // namespace varve::control
