#include "store/placement/stripe_status.h"

#include <set>

namespace varve::store {

namespace {

double compute_expansion(StripeCode code) {
  return static_cast<double>(code.get_width()) / code.data_count;
}

// True if one failure domain may hold more fragments of a stripe than its code can lose, and a
// member is outside it. holder_ids are the nodes that have work left in group.
bool may_depend_on_one_domain(const PartitionTable& table, const StripeGroup& group,
                              std::span<const NodeId> holder_ids, bool is_narrowing) {
  std::map<std::string_view, size_t> holder_counts;
  for (const NodeId id : group.members) {
    if (table.members.contains(id)) ++holder_counts[table.members.at(id).failure_domain];
  }
  if (holder_counts.size() < 2) return false;
  // exceeds_domain_limit omits draining members, which hold their fragments until the narrowing.
  for (const auto& [domain, count] : holder_counts) {
    if (is_narrowing && count > group.code.parity_count) return true;
  }
  return std::ranges::any_of(holder_ids, [&](NodeId id) {
    return !group.has_member(id) &&
           ++holder_counts[table.members.at(id).failure_domain] > group.code.parity_count;
  });
}

// True if a stripe of the group may lack more fragments than its code can lose, until an unusable
// node or one of lost_ids returns. is_pending: some usable node has work left in the group.
bool may_be_undecodable(const PartitionTable& table, GroupIndex index, bool is_pending,
                        const std::set<NodeId>& lost_ids, const StoreStatus& status) {
  const StripeGroup& group = table.groups[index];
  // A group keeps its members after narrowing has emptied it.
  if (!is_pending && table.needs_narrowing(group)) return false;
  size_t unusable_count = 0, lost_member_count = 0, lacking_count = 0;
  for (const NodeId id : group.members) {
    if (!table.members.contains(id)) {
      lost_member_count += lost_ids.count(id);
    } else if (const StoreNodeStatus& node = status.nodes.at(id);
               !node.is_responsive || node.report.inventory().has_failed_device()) {
      ++unusable_count;
    } else {
      lacking_count += std::ranges::count(node.report.stripes().undecodable_groups(), index);
    }
  }
  // Each other lost node may have the fragments of the member that has replaced it.
  const size_t replaced_count = std::min(lacking_count, lost_ids.size() - lost_member_count);
  return unusable_count + lost_member_count + replaced_count > group.code.parity_count;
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
  const bool has_space =
      needed_bytes < status.available_bytes && !find_undersized_single_node(table, status);
  return fmt::format(
      "{} stripe groups have too few nodes or failure domains, so collection copies their blocks "
      "into a narrower code, which needs up to {} more bytes; {}",
      indexes.size(), needed_bytes, has_space ? "that fits" : "that may not fit, so add a node");
}

}  // namespace

void add_stripe_status(const PartitionTable& table, const std::set<NodeId>& lost_ids,
                       StoreStatus& status) {
  std::set<GroupIndex> degraded_indexes, narrowing_indexes, pending_indexes, single_domain_indexes;
  std::map<GroupIndex, std::vector<NodeId>> holder_ids;
  for (auto& [id, node] : status.nodes) {
    const StripeReport& report = node.report.stripes();
    const bool is_usable = node.is_responsive && !node.report.inventory().has_failed_device();
    std::set<GroupIndex> node_indexes(report.moving_groups().begin(), report.moving_groups().end());
    node_indexes.insert(report.narrowing_groups().begin(), report.narrowing_groups().end());
    node_indexes.insert(report.incomplete_groups().begin(), report.incomplete_groups().end());
    narrowing_indexes.insert(report.narrowing_groups().begin(), report.narrowing_groups().end());
    degraded_indexes.insert(report.incomplete_groups().begin(), report.incomplete_groups().end());
    for (GroupIndex index = 0; index < table.groups.size(); ++index) {
      const StripeGroup& group = table.groups[index];
      // A former holder that a member waits for may have been lost under any newer table.
      const TableVersion required_version =
          node_indexes.contains(index) ? table.version : group.change_version;
      if (is_usable && TableVersion{report.table_version()} >= required_version) continue;
      node_indexes.insert(index);
      if (group.has_member(id)) degraded_indexes.insert(index);
    }
    if (is_usable) {
      for (const GroupIndex index : node_indexes) holder_ids[index].push_back(id);
    }
    node.pending_partition_count += node_indexes.size();
    node.is_drained &= node_indexes.empty();
    pending_indexes.merge(node_indexes);
  }
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    if (may_be_undecodable(table, index, holder_ids.contains(index), lost_ids, status))
      ++status.unreadable_partition_count;
  }
  for (const auto& [index, ids] : holder_ids) {
    if (index < table.groups.size() &&
        may_depend_on_one_domain(table, table.groups[index], ids,
                                 narrowing_indexes.contains(index))) {
      single_domain_indexes.insert(index);
    }
  }
  for (const GroupIndex index : narrowing_indexes) {
    if (index < table.groups.size() && table.groups[index].exceeds_domain_limit) {
      single_domain_indexes.insert(index);
    }
    const auto is_present = [&](NodeId id) { return table.members.contains(id); };
    if (index < table.groups.size() && std::ranges::all_of(table.groups[index].members, is_present))
      continue;
    degraded_indexes.insert(index);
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
  status.single_domain_partition_count += single_domain_indexes.size();
  status.degraded_group_count = degraded_indexes.size();
  status.pending_group_count = pending_indexes.size();
  status.under_replicated_partition_count += status.degraded_group_count;
  status.pending_partition_count += status.pending_group_count;
}

}  // namespace varve::store
