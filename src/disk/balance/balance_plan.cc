#include "disk/balance/balance_plan.h"

#include <algorithm>
#include <set>

#include "disk/protocol/thread_assignment.h"

namespace varve::disk {

namespace {

// A move pauses its disk for two etcd commits, so it must be worth that.
constexpr double min_moved_utilization = 0.005;
constexpr double min_utilization_gap = 0.1;

// These are relative to the mean cost of a node.
constexpr double max_uncongested_node_cost = 1.4;
constexpr double max_congested_node_cost = 0.3;
constexpr double max_destination_cost = 1.3;
constexpr double target_node_cost = 1.1;
constexpr double min_moved_cost = 0.005;
constexpr double congestion_cost_factor = 1.5;
// A congested node sheds at least this share of its own cost.
constexpr double min_moved_cost_fraction = 0.25;
// Below this sum over its threads, an uncongested node is left alone however uneven the load is.
constexpr double min_loaded_utilization = 0.3;

struct NodeLoad {
  double get_weighted_cost(double removed_cost = 0) const {
    return (cost - removed_cost) * (is_congested ? congestion_cost_factor : 1);
  }

  double get_target_cost(double mean_cost) const {
    if (!is_congested) return target_node_cost * mean_cost;
    return std::min(target_node_cost * mean_cost / congestion_cost_factor,
                    (1 - min_moved_cost_fraction) * cost);
  }
  bool is_overloaded(double mean_cost) const {
    if (is_congested) return cost > max_congested_node_cost * mean_cost;
    return cost > max_uncongested_node_cost * mean_cost && utilization >= min_loaded_utilization;
  }

  NodeId node_id{};
  double cost = 0;
  double utilization = 0;
  bool is_congested = false;
  bool has_backlog = false;
  bool was_recently_slow = false;
  std::multimap<double, DiskLoad, std::greater<>> movable_disks;
  std::set<uint64_t> gateway_ids;
};

// Returns the nodes in descending order of their weighted cost.
std::vector<NodeLoad> sum_node_loads(const std::map<NodeId, LoadResponse>& loads) {
  std::vector<NodeLoad> nodes;
  for (const auto& [node_id, load] : loads) {
    NodeLoad& node = nodes.emplace_back(NodeLoad{.node_id = node_id});
    for (const ThreadLoad& thread : load.threads()) {
      node.cost += thread.total_cost();
      node.utilization += thread.utilization();
      node.is_congested |= thread.is_congested();
      node.has_backlog |= has_backlog(thread);
      node.was_recently_slow |= thread.was_recently_slow();
      for (const DiskLoad& disk : thread.movable_disks())
        node.movable_disks.emplace(disk.cost(), disk);
      node.gateway_ids.insert(thread.gateway_ids().begin(), thread.gateway_ids().end());
    }
  }
  std::ranges::sort(nodes, {}, [](const NodeLoad& node) {
    return std::pair(-node.get_weighted_cost(), node.node_id);
  });
  return nodes;
}

struct Destination {
  NodeId node_id{};
  double utilization = 0;
  bool may_be_slow = false;
};

bool is_busy(const ThreadLoad& thread) { return thread.utilization() > high_utilization; }

// Lists, for each node, the thread that ThreadAssignment gives the next disk.
std::vector<Destination> list_destinations(const std::map<NodeId, LoadResponse>& loads) {
  std::vector<Destination> destinations;
  for (const auto& [node_id, load] : loads) {
    const auto thread = std::ranges::find_if_not(load.threads(), is_busy);
    if (thread == load.threads().end() || has_backlog(*thread)) continue;
    destinations.push_back({node_id, thread->utilization(),
                            thread != load.threads().begin() || thread->was_recently_slow()});
  }
  return destinations;
}

}  // namespace

std::vector<DiskMove> plan_disk_moves(const std::map<NodeId, LoadResponse>& loads,
                                      size_t max_move_count) {
  std::multimap<double, std::pair<NodeId, const ThreadLoad*>, std::greater<>> sources;
  for (const auto& [node_id, load] : loads) {
    for (const ThreadLoad& thread : load.threads()) {
      if (is_busy(thread) && thread.total_cost() > 0)
        sources.emplace(thread.utilization(), std::pair(node_id, &thread));
    }
  }
  std::vector<Destination> destinations = list_destinations(loads);
  std::vector<DiskMove> moves;
  if (destinations.empty()) return moves;

  for (const auto& [initial_utilization, source_entry] : sources) {
    const auto [source_node_id, source] = source_entry;
    // A thread of the same node adds no network traffic. Another node with a busy thread may be a
    // slow machine, however idle its next thread is.
    const auto rank_destination = [&](const Destination& destination) {
      const bool is_local =
          destination.node_id == source_node_id && destination.utilization < high_utilization / 2;
      return std::tuple(!is_local, destination.may_be_slow, destination.utilization);
    };
    double utilization = initial_utilization;
    for (const DiskLoad& disk : source->movable_disks()) {
      if (utilization <= high_utilization || moves.size() == max_move_count) break;
      const double share = initial_utilization * disk.cost() / source->total_cost();
      Destination& destination = *std::ranges::min_element(destinations, {}, rank_destination);
      if (share < min_moved_utilization ||
          destination.utilization + share + min_utilization_gap > utilization - share) {
        continue;
      }
      moves.push_back({DiskId{disk.disk_id()}, destination.node_id});
      destination.utilization += share;
      utilization -= share;
    }
  }
  return moves;
}

std::vector<DiskMove> plan_node_moves(const std::map<NodeId, LoadResponse>& loads,
                                      size_t max_move_count) {
  std::vector<NodeLoad> nodes = sum_node_loads(loads);
  // Congestion of many nodes at once has a common cause, which moves would only prolong.
  const size_t congested_count = std::ranges::count(nodes, true, &NodeLoad::is_congested);
  if (congested_count > std::max<size_t>(2, nodes.size() / 4)) return {};
  double mean_cost = 0;
  double mean_utilization = 0;
  for (const NodeLoad& node : nodes) {
    mean_cost += node.cost / static_cast<double>(nodes.size());
    mean_utilization += node.utilization / static_cast<double>(nodes.size());
  }
  // A slow machine has a low cost once it has shed disks, but its threads are still busy.
  // After an evacuation, only its past distinguishes it from a fast, idle one.
  const auto rank_destination = [&](const NodeLoad& node) {
    return std::tuple(node.has_backlog, node.was_recently_slow,
                      std::max(node.cost * mean_utilization, node.utilization * mean_cost),
                      node.cost);
  };
  std::vector<DiskMove> moves;
  for (NodeLoad& source : nodes) {
    if (!source.is_overloaded(mean_cost)) continue;
    const double target_cost = source.get_target_cost(mean_cost);
    for (const auto& [cost, disk] : source.movable_disks) {
      if (source.cost <= target_cost || cost < min_moved_cost * mean_cost ||
          moves.size() == max_move_count) {
        break;
      }
      // The requests of one gateway share messages only if they go to the same node.
      NodeLoad& destination = *std::ranges::min_element(nodes, {}, [&](const NodeLoad& node) {
        const bool is_preferred = !node.has_backlog && !node.was_recently_slow &&
                                  node.cost + cost <= mean_cost &&
                                  node.gateway_ids.contains(disk.gateway_id());
        return std::pair(!is_preferred, rank_destination(node));
      });
      if (destination.has_backlog || &destination == &source ||
          destination.cost + cost >
              std::max(source.get_weighted_cost(cost),
                       source.is_congested ? max_destination_cost * mean_cost : 0)) {
        continue;
      }
      moves.push_back({DiskId{disk.disk_id()}, destination.node_id});
      if (disk.gateway_id() != 0) destination.gateway_ids.insert(disk.gateway_id());
      destination.cost += cost;
      source.cost -= cost;
    }
  }
  return moves;
}

}  // namespace varve::disk
