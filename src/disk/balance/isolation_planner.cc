#include "disk/balance/isolation_planner.h"

#include <algorithm>
#include <optional>

#include "disk/protocol/thread_assignment.h"

namespace varve::disk {

namespace {

constexpr double min_source_utilization = 0.15;
constexpr double min_dominant_cost_fraction = 2.0 / 3;
// The cost of an idle disk decays, but never reaches zero.
constexpr double min_neighbor_cost = 1;

// Returns the highest cost of the other disks that a disk can meet on node, or nullopt if node
// cannot take one. Another node counts as a whole, or plan_node_moves could undo the move.
std::optional<double> compute_destination_cost(const LoadResponse& node, bool is_source_node) {
  std::optional<double> max_thread_cost;
  double node_cost = 0;
  for (const ThreadLoad& thread : node.threads()) {
    node_cost += thread.total_cost();
    const bool is_busy = thread.utilization() > high_utilization;
    if (!is_source_node && (is_busy || has_backlog(thread))) return std::nullopt;
    if (!is_busy) max_thread_cost = std::max(max_thread_cost.value_or(0), thread.total_cost());
  }
  return is_source_node || !max_thread_cost ? max_thread_cost : node_cost;
}

std::optional<NodeId> choose_destination(const std::map<NodeId, LoadResponse>& loads,
                                         const std::vector<DiskMove>& planned_moves,
                                         NodeId source_node_id, double max_cost) {
  std::optional<NodeId> destination;
  for (const auto& [node_id, load] : loads) {
    if (std::ranges::count(planned_moves, node_id, &DiskMove::destination) > 0) continue;
    const std::optional<double> cost = compute_destination_cost(load, node_id == source_node_id);
    if (!cost || *cost >= max_cost) continue;
    destination = node_id;
    max_cost = *cost;
  }
  return destination;
}

}  // namespace

std::vector<DiskMove> IsolationPlanner::plan_moves(const std::map<NodeId, LoadResponse>& loads,
                                                   MonotonicTime now) {
  std::erase_if(move_times_,
                [&](const auto& entry) { return now - entry.second >= min_move_interval; });
  std::vector<DiskMove> moves;
  for (const auto& [node_id, load] : loads) {
    for (const ThreadLoad& thread : load.threads()) {
      if (thread.movable_disks().empty() ||
          (thread.utilization() < min_source_utilization && !thread.is_congested())) {
        continue;
      }
      const DiskLoad& disk = *std::ranges::max_element(thread.movable_disks(), {}, &DiskLoad::cost);
      const DiskId disk_id{disk.disk_id()};
      const double neighbor_cost = thread.total_cost() - disk.cost();
      if (disk.cost() < min_dominant_cost_fraction * thread.total_cost() ||
          neighbor_cost < min_neighbor_cost || move_times_.contains(disk_id)) {
        continue;
      }
      if (const auto destination = choose_destination(loads, moves, node_id, neighbor_cost / 2)) {
        moves.push_back({disk_id, *destination});
        move_times_[disk_id] = now;
      }
    }
  }
  return moves;
}

}  // namespace varve::disk
