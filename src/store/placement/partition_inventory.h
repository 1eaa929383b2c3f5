#pragma once

#include "store/placement/partition_table.h"
#include "store/placement/store_records.pb.h"

namespace varve::store {

inline constexpr const char* inventory_key_prefix = "store/holdings/";
std::string get_inventory_key(NodeId id);

// The state of one partition of which a node may hold objects.
struct InventoryEntry {
  // The node has yet to copy its objects to the current owners.
  bool needs_synchronization(const PartitionEntry& entry) const {
    return synchronized_version < entry.get_required_version();
  }
  // The node may have objects that another holder has lost.
  bool needs_repair(const PartitionEntry& entry) const {
    return synchronized_version < std::max(entry.loss_version, entry.restart_version);
  }
  // The node has lost objects, and the table has not made the other holders repeat their copying.
  bool has_unrecorded_loss(const PartitionEntry& entry) const {
    return loss_version != TableVersion{} && loss_version >= entry.loss_version;
  }
  bool has_unrecorded_restart(const PartitionEntry& entry) const {
    return restart_version != TableVersion{} && restart_version >= entry.restart_version;
  }
  // After a loss or a restart, any holder may have objects that are left with fewer than three
  // copies.
  bool is_damaged(const PartitionEntry& entry) const {
    return has_unrecorded_loss(entry) || has_unrecorded_restart(entry) || needs_repair(entry);
  }
  // The node, whose id is given, has work left in the partition.
  bool is_pending(const PartitionEntry& entry, NodeId id) const {
    return is_damaged(entry) || needs_synchronization(entry) || !entry.has_owner(id);
  }

  TableVersion synchronized_version{};
  TableVersion loss_version{};
  TableVersion restart_version{};  // Only a node of the previous release reports it.
};

using PartitionInventory = std::map<PartitionIndex, InventoryEntry>;

Result<PartitionInventory> parse_inventory(const InventoryRecord& record);
// Appends inventory to the lists of record.
void serialize_inventory(const PartitionInventory& inventory, InventoryRecord& record);

}  // namespace varve::store
