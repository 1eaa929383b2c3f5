#include "store/placement/table_update.h"

#include "store/placement/partition_assignment.h"

namespace varve::store {

std::optional<PartitionTable> compute_next_table(
    const PartitionTable& table, std::map<NodeId, TableMember> members,
    const std::map<NodeId, PartitionInventory>& inventory) {
  const bool is_first_table = table.version == TableVersion{};
  if (is_first_table && members.size() < copy_count) return std::nullopt;
  PartitionTable next = table;
  next.version = get_next(table.version);
  next.members = std::move(members);
  if (next.members != table.members) assign_partitions(next);

  for (const auto& [id, node_inventory] : inventory) {
    const bool is_member = next.members.contains(id);
    const bool has_departed = !is_member && table.members.contains(id);
    for (const auto& [partition, inventory_entry] : node_inventory) {
      if (has_departed ||
          (is_member && inventory_entry.has_unrecorded_loss(table.entries[partition]))) {
        next.entries[partition].loss_version = next.version;
      }
    }
  }
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    const PartitionEntry& previous_entry = table.entries[partition];
    PartitionEntry& entry = next.entries[partition];
    const bool fills_vacancy =
        previous_entry.has_vacancy() && previous_entry.owners != entry.owners;
    if (fills_vacancy && !is_first_table) entry.loss_version = next.version;
    if (entry != previous_entry) entry.change_version = next.version;
  }
  if (next.members == table.members && next.entries == table.entries) return std::nullopt;
  return next;
}

}  // namespace varve::store
