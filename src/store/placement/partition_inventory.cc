#include "store/placement/partition_inventory.h"

namespace varve::store {

std::string get_inventory_key(NodeId id) {
  return fmt::format("{}{}", inventory_key_prefix, get_value(id));
}

Result<PartitionInventory> parse_inventory(const InventoryRecord& record) {
  const int count = record.partitions_size();
  if (record.synchronized_versions_size() != count || record.loss_versions_size() != count ||
      (record.restart_versions_size() != count && record.restart_versions_size() != 0) ||
      (count > 0 && std::ranges::max(record.partitions()) >= partition_count)) {
    return make_error(StatusCode::kDataLoss, "the partition inventory of node_id={} are malformed",
                      record.node_id());
  }
  PartitionInventory inventory;
  for (int index = 0; index < count; ++index) {
    InventoryEntry inventory_entry{TableVersion{record.synchronized_versions(index)},
                                   TableVersion{record.loss_versions(index)}};
    if (record.restart_versions_size() > 0) {
      inventory_entry.restart_version = TableVersion{record.restart_versions(index)};
    }
    inventory.emplace_hint(inventory.end(), record.partitions(index), inventory_entry);
  }
  return inventory;
}

void serialize_inventory(const PartitionInventory& inventory, InventoryRecord& record) {
  for (const auto& [partition, inventory_entry] : inventory) {
    record.add_partitions(partition);
    record.add_synchronized_versions(get_value(inventory_entry.synchronized_version));
    record.add_loss_versions(get_value(inventory_entry.loss_version));
  }
}

}  // namespace varve::store
