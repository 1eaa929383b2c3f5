#include "store/controller/table_update.h"

#include "store/controller/group_assignment.h"
#include "store/controller/partition_assignment.h"
#include "store/placement/ledger_update.h"

namespace varve::store {

namespace {

// What the holders of one partition have published.
struct HolderSummary {
  uint32_t loss_count = 0;  // Departures and losses that the table lacks.
  bool has_unrecorded_restart = false;
  bool is_repairing = false;     // After the last loss that the table has.
  bool has_lost_holder = false;  // A node that left an earlier table.
};

std::vector<HolderSummary> summarize_holders(const PartitionTable& table,
                                             const std::map<NodeId, TableMember>& next_members,
                                             const ClusterHoldings& holdings) {
  std::vector<HolderSummary> summaries(partition_count);
  for (const auto& [id, node] : holdings) {
    const bool is_member = next_members.contains(id);
    const bool is_lost = !is_member && !table.members.contains(id);
    for (const auto& [partition, inventory_entry] : node.partitions) {
      const PartitionEntry& entry = table.entries[partition];
      HolderSummary& summary = summaries[partition];
      summary.has_lost_holder |= is_lost;
      if (is_lost) continue;
      if (!is_member || inventory_entry.has_unrecorded_loss(entry)) ++summary.loss_count;
      summary.is_repairing |= inventory_entry.synchronized_version < entry.loss_version;
      summary.has_unrecorded_restart |= inventory_entry.has_unrecorded_restart(entry);
    }
  }
  return summaries;
}

}  // namespace

std::optional<PartitionTable> compute_next_table(const PartitionTable& table,
                                                 std::map<NodeId, TableMember> members,
                                                 const ClusterHoldings& holdings,
                                                 BlockLayout layout,
                                                 const std::set<NodeId>& full_ids,
                                                 const BlockedPartitions& blocked) {
  const bool is_first_table = table.version == TableVersion{};
  if (is_first_table && members.size() < copy_count) return std::nullopt;
  PartitionTable next = table;
  next.version = get_next(table.version);
  next.members = std::move(members);
  if (next.members != table.members) assign_partitions(next, full_ids);
  if (blocked.partitions.any()) move_blocked_partitions(next, blocked);
  next.layout = layout;
  assign_stripe_groups(table, next, full_ids, blocked);

  const std::vector<HolderSummary> summaries = summarize_holders(table, next.members, holdings);
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    const PartitionEntry& previous_entry = table.entries[partition];
    PartitionEntry& entry = next.entries[partition];
    HolderSummary holders = summaries[partition];
    // A repair has ended without the copies for which there was no owner.
    const uint32_t min_lost_count =
        holders.loss_count +
        (is_first_table ? 0 : std::ranges::count(previous_entry.owners, NodeId{}));
    if (previous_entry.has_unassigned_slot() && previous_entry.owners != entry.owners &&
        !is_first_table) {
      holders.loss_count = std::max(holders.loss_count, 1U);
    }
    if (holders.loss_count > 0) {
      entry.loss_version = next.version;
      // After the loss of every copy, no repair is complete while a lost holder may return.
      const bool is_incomplete =
          holders.is_repairing || (holders.has_lost_holder && entry.lost_copy_count >= copy_count);
      entry.lost_copy_count = std::max(
          min_lost_count, holders.loss_count + (is_incomplete ? entry.lost_copy_count : 0));
    }
    if (entry != previous_entry) entry.change_version = next.version;
    if (holders.has_unrecorded_restart) entry.restart_version = next.version;
  }
  if (next.members == table.members && next.entries == table.entries && layout == table.layout &&
      next.groups == table.groups) {
    return std::nullopt;
  }
  return next;
}

PlacementUpdate compute_placement_update(const PartitionTable& table,
                                         std::optional<RedundancyLedger> ledger,
                                         std::map<NodeId, TableMember> members,
                                         const ClusterHoldings& holdings, BlockLayout layout,
                                         const std::set<NodeId>& full_ids,
                                         const BlockedPartitions& blocked) {
  std::optional<PartitionTable> next =
      compute_next_table(table, std::move(members), holdings, layout, full_ids, blocked);
  if (ledger) {
    record_debts(*ledger, table, next ? *next : table, holdings);
    clear_repaired_debts(*ledger, table, next ? *next : table, holdings);
  }
  // A node that reports a loss may also have brought fragments back. Only a new version makes the
  // members of a group compare again, and so restore the stripes that have become decodable.
  const bool has_new_loss = std::ranges::any_of(holdings, [&](const auto& node) {
    return table.members.contains(node.first) && !table.groups.empty() &&
           std::ranges::count(node.second.losses, table.version, &ReportedLoss::table_version) > 0;
  });
  if (!next && (has_new_loss || (ledger && ledger->get_last_event_version() > table.version))) {
    next.emplace(table).version = get_next(table.version);
  }
  if (ledger) ledger->table_version = next ? next->version : table.version;
  return {std::move(next), std::move(ledger)};
}

}  // namespace varve::store
