#pragma once

#include "store/placement/partition_inventory.h"

namespace varve::store {

// Returns the successor of table for members, or nullopt if it needs none. inventory has an element
// for each node that has published its inventory and may still hold objects. Thread: any; it is
// pure computation.
std::optional<PartitionTable> compute_next_table(
    const PartitionTable& table, std::map<NodeId, TableMember> members,
    const std::map<NodeId, PartitionInventory>& inventory,
    BlockLayout layout = BlockLayout::replicas);

}  // namespace varve::store
