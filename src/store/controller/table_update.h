#pragma once

#include "store/controller/partition_assignment.h"
#include "store/placement/node_holdings.h"
#include "store/placement/redundancy_ledger.h"

// The decisions of the controller. Thread: any; they are pure computation.
namespace varve::store {

// Returns the successor of table for members, or nullopt if it needs none. The members of full_ids
// gain data only where no other can take it.
std::optional<PartitionTable> compute_next_table(const PartitionTable& table,
                                                 std::map<NodeId, TableMember> members,
                                                 const ClusterHoldings& holdings,
                                                 BlockLayout layout = BlockLayout::replicas,
                                                 const std::set<NodeId>& full_ids = {},
                                                 const BlockedPartitions& blocked = {});

// One transaction must write both.
struct PlacementUpdate {
  std::optional<PartitionTable> table;  // Absent if the table is unchanged.
  std::optional<RedundancyLedger> ledger;
};

// Like compute_next_table, and also updates the ledger of table, if it has one. holdings must be
// from one snapshot that is at least as new as table.
PlacementUpdate compute_placement_update(const PartitionTable& table,
                                         std::optional<RedundancyLedger> ledger,
                                         std::map<NodeId, TableMember> members,
                                         const ClusterHoldings& holdings, BlockLayout layout,
                                         const std::set<NodeId>& full_ids = {},
                                         const BlockedPartitions& blocked = {});

}  // namespace varve::store
