#pragma once

#include <set>

#include "store/placement/node_holdings.h"
#include "store/placement/redundancy_ledger.h"

namespace varve::store {

struct StoreNodeStatus {
  bool is_usable() const { return is_responsive && !report.inventory().has_failed_device(); }

  // False if the node did not respond; report then has only its inventory and stripes, from etcd.
  bool is_responsive = false;
  StoreReport report;
  uint32_t owned_partition_count = 0;
  // Held partitions that the node has yet to copy to their owners, or to hand off.
  uint32_t pending_partition_count = 0;
  // The node is draining, and neither owns nor holds a partition.
  bool is_drained = false;
  std::string failure_domain;  // The table has it only for the nodes that are not lost.
};

struct StoreStatus {
  TableVersion table_version{};
  // Sums over the responsive nodes that are not lost.
  uint64_t stored_bytes = 0, live_bytes = 0, unique_bytes = 0, object_copy_count = 0;
  uint64_t capacity_bytes = 0, available_bytes = 0;
  // Zero only if every object has three copies on nodes that are up.
  uint32_t under_replicated_partition_count = 0;
  PartitionSet under_replicated_partitions;
  // Partitions with outstanding repair, rebalancing or handoff.
  uint32_t pending_partition_count = 0;
  // Partitions and stripe groups whose objects may depend on one failure domain until that work
  // ends.
  uint32_t single_domain_partition_count = 0;
  // Estimates of that work. The time is that of the slowest node, and unknown until it has a rate.
  uint64_t remaining_repair_bytes = 0;
  std::optional<uint64_t> remaining_repair_seconds;
  // Stripe groups that may lack fragments, and those with any outstanding work. The counts of
  // partitions include them.
  uint32_t degraded_group_count = 0, pending_group_count = 0;
  // Nothing is under-replicated. Until the refilled nodes have recorded that in etcd, their
  // partitions still count as under-replicated.
  bool is_repair_complete = false;
  // At least three nodes accept puts.
  bool is_writable = false;
  // Partitions and stripe groups of which some objects may need a node that is unusable or lost.
  size_t unreadable_partition_count = 0;
  // Every object stays readable if any this many further nodes are destroyed.
  int spare_loss_count = partition_code.parity_count;
  std::set<NodeId> last_copy_holders;  // The removal of each may lose data.
  // The nodes, lost ones included, whose last start left out a failed device.
  std::set<NodeId> excluded_device_node_ids;
  std::set<NodeId> returned_device_node_ids;  // See InventoryRecord.has_returned_device.
  // Includes the losses and removals that the controller has yet to record.
  RedundancyLedger ledger;
  // ledger would suspect a loss of objects also without the precautionary losses of upgraded nodes.
  bool suspects_real_loss = false;
  // One line for each condition that repair is waiting for.
  std::vector<std::string> blocking_conditions;
  std::map<NodeId, StoreNodeStatus> nodes;  // The table's members.
};

// nodes has is_responsive and report of each member of table, and of the lost nodes that may still
// return. holdings are parsed from those reports. Read table and its ledger after the reports.
StoreStatus compute_store_status(const PartitionTable& table, RedundancyLedger ledger,
                                 const ClusterHoldings& holdings,
                                 std::map<NodeId, StoreNodeStatus> nodes);

}  // namespace varve::store
