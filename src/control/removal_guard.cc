#include "control/removal_guard.h"

#include "base/safety_rule.h"

namespace varve::control {
namespace {

// The controller takes over the streams of a dead server after 5 s, and their folds follow.
constexpr Duration max_fold_wait = 20s;
constexpr Duration fold_poll_interval = 500ms;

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
  return std::ranges::any_of(observation.log->streams, [&](const ObservedStream& stream) {
    return log::may_hold_last_copy(stream.record, id, nodes, observation.log->log_nodes);
  });
}

// No record in etcd covers the copies of an unfolded write, so a node that has lost them in a
// rollback reports nothing. Only the write's server can tell, or else its fold. Returns a node
// other than id that has restarted during the life of a stream for which neither has done so.
std::optional<NodeId> find_unverified_restart(const ClusterObservation& observation, NodeId id) {
  if (!is_rule_enforced("control.removal_awaits_unverified_writes")) return std::nullopt;
  const auto store_node = observation.store->nodes.find(id);
  const bool may_hold_blocks =
      !observation.nodes.at(id).store_address().empty() &&
      (store_node == observation.store->nodes.end() || !store_node->second.is_drained);
  // After a move, the server that reports an entry is not the writer of its stream.
  const bool has_degraded_entries = std::ranges::any_of(
      observation.reports, [](const auto& report) { return report.second.has_degraded_entries(); });
  for (const auto& [record, creation_revision, lacks_writer] : observation.log->streams) {
    const std::vector<NodeId> holder_ids =
        log::list_distinct_nodes(log::list_batch_holders(record));
    if (holder_ids.empty() || (!may_hold_blocks && std::ranges::count(holder_ids, id) == 0))
      continue;
    if (!lacks_writer && !has_degraded_entries &&
        observation.reports.contains(NodeId{record.node_id()})) {
      continue;
    }
    for (const auto& [node_id, start_revision] : observation.log->start_revisions) {
      if (node_id != id && start_revision > creation_revision) return node_id;
    }
  }
  return std::nullopt;
}

// Returns kUnavailable if a takeover, a fold or another read of etcd may yet permit the removal.
Status evaluate_removal(const ClusterObservation& observation, NodeId id, bool is_forced) {
  const auto node = observation.nodes.find(id);
  const bool is_running = observation.reports.contains(id);
  if (node == observation.nodes.end() || node->second.is_removed() || (is_forced && !is_running)) {
    return {};
  }
  for (const Status& status : {observation.store.status(), observation.log.status()}) {
    if (status.ok()) continue;
    return make_error(StatusCode::kUnavailable,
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
  if (!has_last_object && !may_hold_last_batch_copy(observation, id)) {
    const std::optional<NodeId> restarted_id = find_unverified_restart(observation, id);
    if (!restarted_id) return {};
    return make_error(
        StatusCode::kUnavailable,
        "node {} may hold the last copy of some unfolded writes, since node {} has "
        "restarted and no fold has verified their other copies; {}",
        id, *restarted_id,
        is_running ? "wait for the fold" : "start it, or pass --force if its data is gone");
  }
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

Status convert_to_refusal(const Status& status) {
  return status.ok() ? status : absl::FailedPreconditionError(status.message());
}

}  // namespace

Status check_removal(const ClusterObservation& observation, NodeId id, bool is_forced) {
  return convert_to_refusal(evaluate_removal(observation, id, is_forced));
}

Task<Status> check_removal(StatusCollector& status_collector, NodeId id, bool is_forced) {
  Runtime& runtime = Runtime::get_current();
  const MonotonicTime deadline = runtime.get_monotonic_time() + max_fold_wait;
  while (true) {
    const Result<ClusterObservation> observation =
        co_await status_collector.observe_current_state();
    if (!observation.ok() &&
        (!is_transient_error(observation.status()) || runtime.get_monotonic_time() >= deadline))
      co_return observation.status();
    const Status status = observation.ok() ? evaluate_removal(*observation, id, is_forced)
                                           : absl::UnavailableError(observation.status().message());
    if (!absl::IsUnavailable(status) || runtime.get_monotonic_time() >= deadline)
      co_return convert_to_refusal(status);
    co_await sleep_for(fold_poll_interval);
  }
}

}  // namespace varve::control
