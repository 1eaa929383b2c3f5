#include "store/placement/stripe_status.h"

#include <set>

#include "store/placement/space_budget.h"

namespace varve::store {

namespace {

double compute_expansion(StripeCode code) {
  return static_cast<double>(code.get_width()) / code.data_count;
}

// Returns the only node outside the failure domain of all others, if it has no space for the copy
// of every block that it must hold.
std::optional<NodeId> find_undersized_single_node(const PartitionTable& table,
                                                  const StoreStatus& status) {
  std::map<std::string_view, std::vector<NodeId>> domains;
  size_t node_count = 0;
  for (const auto& [id, member] : table.members) {
    if (member.is_draining) continue;
    domains[member.failure_domain].push_back(id);
    ++node_count;
  }
  if (domains.size() != 2 || node_count <= copy_count) return std::nullopt;
  for (const auto& [domain, ids] : domains) {
    const StoreNodeStatus& node = status.nodes.at(ids.front());
    if (ids.size() > 1 || !node.is_responsive) continue;
    const uint64_t usable_bytes = node.report.live_bytes() + node.report.available_bytes();
    if (node.report.is_full() || usable_bytes < status.unique_bytes) return ids.front();
  }
  return std::nullopt;
}

// Assumes the worst: that all stored bytes are in the most efficient of those groups.
std::string describe_narrowing(const PartitionTable& table, const std::set<GroupIndex>& indexes,
                               const StoreStatus& status) {
  double old_expansion = copy_count;
  StripeCode new_code{1, copy_count - 1};
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    const StripeGroup& group = table.groups[index];
    if (indexes.contains(index))
      old_expansion = std::min(old_expansion, compute_expansion(group.code));
    if (table.layout == BlockLayout::stripes && !table.needs_narrowing(group) &&
        group.code.get_width() > new_code.get_width()) {
      new_code = group.code;
    }
  }
  const double growth = std::max(compute_expansion(new_code) / old_expansion - 1, 0.0);
  const auto needed_bytes = static_cast<uint64_t>(growth * static_cast<double>(status.live_bytes));
  std::set<NodeId> draining_ids;
  for (const auto& [id, member] : table.members) {
    if (member.is_draining) draining_ids.insert(id);
  }
  const std::optional<SpaceForecast> forecast = forecast_space(status, draining_ids);
  const bool has_space = (!forecast || forecast->does_fit()) &&
                         needed_bytes < status.available_bytes &&
                         !find_undersized_single_node(table, status);
  return fmt::format(
      "{} stripe groups have too few nodes or failure domains, so collection copies their blocks "
      "into a narrower code, which needs up to {} more bytes; {}",
      indexes.size(), needed_bytes, has_space ? "that fits" : "that may not fit, so add a node");
}

// Returns the groups in which node has work left, or of which it cannot say.
GroupSet list_pending_groups(const PartitionTable& table, const StoreNodeStatus& node,
                             const NodeHoldings& holdings) {
  GroupSet groups = holdings.incomplete_groups | holdings.moving_groups | holdings.narrowing_groups;
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    if (!node.is_usable() || !holdings.has_current_statement(table.groups[index]))
      groups.set(index);
  }
  return groups;
}

// Returns the members that have yet to compare the group. They may have lost put marks in a
// rollback, or have restarted with the previous release.
NodeList list_unverified_members(const PartitionTable& table, GroupIndex index,
                                 const ClusterHoldings& holdings) {
  NodeList ids;
  for (const NodeId id : table.groups[index].members) {
    if (!table.members.contains(id)) continue;
    const NodeHoldings& node = holdings.at(id);
    if (node.incomplete_groups[index] || !node.has_current_statement(table.groups[index])) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace

void add_stripe_status(const PartitionTable& table, const ClusterHoldings& holdings,
                       RedundancySummary& summary, StoreStatus& status) {
  GroupSet pending_groups, narrowing_groups;
  for (auto& [id, node] : status.nodes) {
    const GroupSet node_groups = list_pending_groups(table, node, holdings.at(id));
    node.pending_partition_count += node_groups.count();
    node.is_drained &= node_groups.none();
    pending_groups |= node_groups;
    if (node.is_usable()) narrowing_groups |= holdings.at(id).narrowing_groups;
  }
  std::set<GroupIndex> narrowing_indexes;
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    const GroupLedger& ledger = status.ledger.get_group(index);
    if (ledger.is_empty) continue;
    const auto group = PlacementGroup::from_stripe_group(table, index, ledger);
    const Redundancy redundancy = summary.add_group(group);
    const NodeList unverified_ids = list_unverified_members(table, index, holdings);
    summary.add_unverified_nodes(group, unverified_ids);
    if (!redundancy.missing_ids.empty() || !unverified_ids.empty()) ++status.degraded_group_count;
    if (!redundancy.awaited_ids.empty()) ++status.unreadable_partition_count;
    if (table.groups[index].exceeds_domain_limit || summary.may_depend_on_one_domain(group)) {
      ++status.single_domain_partition_count;
    }
    if (narrowing_groups[index]) narrowing_indexes.insert(index);
    // The controller has yet to record the end of the work, unless that awaits an absent node.
    if ((!ledger.debts.empty() || table.needs_narrowing(table.groups[index])) &&
        evaluate_redundancy(group).awaited_ids.empty()) {
      pending_groups.set(index);
    }
    for (const Debt& debt : ledger.debts) {
      if (!debt.is_missing()) status.nodes.at(debt.node_id).is_drained = false;
    }
  }
  if (!narrowing_indexes.empty()) {
    status.blocking_conditions.push_back(describe_narrowing(table, narrowing_indexes, status));
  }
  if (const std::optional<NodeId> id = find_undersized_single_node(table, status)) {
    status.blocking_conditions.push_back(
        fmt::format("store node {} is the only one outside the failure domain of the others, and "
                    "has no space for a copy of every block, so add a node to its domain",
                    *id));
  }
  status.pending_group_count = pending_groups.count();
  status.under_replicated_partition_count += status.degraded_group_count;
  status.pending_partition_count += status.pending_group_count;
}

}  // namespace varve::store
