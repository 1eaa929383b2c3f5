#include "store/placement/stripe_status.h"

#include <set>

namespace varve::store {

namespace {

double compute_expansion(StripeCode code) {
  return static_cast<double>(code.get_width()) / code.data_count;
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
  return fmt::format(
      "{} stripe groups have too few nodes or failure domains, so collection copies their blocks "
      "into a narrower code, which needs up to {} more bytes; {}",
      indexes.size(), needed_bytes,
      needed_bytes < status.available_bytes ? "that fits" : "that may not fit, so add a node");
}

}  // namespace

void add_stripe_status(const PartitionTable& table, StoreStatus& status) {
  std::set<GroupIndex> degraded_indexes, narrowing_indexes, pending_indexes;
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
    node.pending_partition_count += node_indexes.size();
    node.is_drained &= node_indexes.empty();
    pending_indexes.merge(node_indexes);
  }
  for (const GroupIndex index : narrowing_indexes) {
    if (index < table.groups.size() && table.groups[index].exceeds_domain_limit) {
      ++status.single_domain_partition_count;
    }
    const auto is_present = [&](NodeId id) { return table.members.contains(id); };
    if (index < table.groups.size() && std::ranges::all_of(table.groups[index].members, is_present))
      continue;
    degraded_indexes.insert(index);
  }
  if (!narrowing_indexes.empty()) {
    status.blocking_conditions.push_back(describe_narrowing(table, narrowing_indexes, status));
  }
  status.degraded_group_count = degraded_indexes.size();
  status.pending_group_count = pending_indexes.size();
  status.under_replicated_partition_count += status.degraded_group_count;
  status.pending_partition_count += status.pending_group_count;
}

}  // namespace varve::store
