#include "control/space_checks.h"

#include "base/parse.h"
#include "store/placement/space_budget.h"

namespace varve::control {
namespace {

std::set<NodeId> list_draining_nodes(const ClusterObservation& observation) {
  std::set<NodeId> ids;
  for (const auto& [id, record] : observation.nodes) {
    if (record.is_draining()) ids.insert(id);
  }
  return ids;
}

std::string describe_forecast(const store::SpaceForecast& forecast) {
  return fmt::format("the data needs {} on {} nodes, which have {} beside the space for writes",
                     format_size(forecast.needed_bytes), forecast.node_count,
                     format_size(forecast.usable_bytes));
}

}  // namespace

Status check_space_for_drain(const ClusterObservation& observation, NodeId id) {
  VARVE_RETURN_IF_ERROR(observation.store);
  std::set<NodeId> departing_ids = list_draining_nodes(observation);
  if (!observation.store->nodes.contains(id) || !departing_ids.insert(id).second) return {};
  const auto forecast = store::forecast_space(*observation.store, departing_ids);
  if (!forecast || forecast->does_fit()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "without node {}, {}; add a node, or free space and run `cluster gc`", id,
                    describe_forecast(*forecast));
}

std::optional<std::string> find_space_warning(const ClusterObservation& observation) {
  if (!observation.store.ok()) return std::nullopt;
  const std::set<NodeId> draining_ids = list_draining_nodes(observation);
  const auto is_departing = [](const auto& entry) {
    const meta::NodeRecord& node = entry.second;
    return node.is_draining() || (node.state() == meta::NODE_STATE_LOST && !node.is_removed());
  };
  if (const auto forecast = store::forecast_space(*observation.store, draining_ids);
      forecast && !forecast->does_fit() && std::ranges::any_of(observation.nodes, is_departing)) {
    return fmt::format("repair and drains stop early: {}; add a node, or free space",
                       describe_forecast(*forecast));
  }
  // With four nodes, only one loss leaves enough for any repair.
  for (const size_t loss_count : {2, 1}) {
    const auto forecast = store::forecast_space(*observation.store, draining_ids, loss_count);
    if (!forecast) continue;
    if (forecast->does_fit()) break;
    return fmt::format("the repair of {} would not fit: {}; add a node, or free space",
                       loss_count == 2 ? "two lost nodes" : "one more lost node",
                       describe_forecast(*forecast));
  }
  return std::nullopt;
}

}  // namespace varve::control
