#pragma once

#include "store/placement/partition_inventory.h"

namespace varve::store {

using GroupSet = std::bitset<max_stripe_group_count>;

// See LossRecord.
struct ReportedLoss {
  TableVersion table_version{};
  PartitionSet partitions{};
  GroupSet groups{};
  bool is_total = false;
};

// What one store node has stated in an InventoryRecord.
struct NodeHoldings {
  static Result<NodeHoldings> parse(const InventoryRecord& record, const StripeReport& stripes);

  // Whether the statements about stripes hold for the present members of group.
  bool has_current_statement(const StripeGroup& group) const {
    return stripe_table_version >= group.change_version;
  }

  PartitionInventory partitions;
  std::vector<ReportedLoss> losses;
  bool has_excluded_device = false;
  bool has_returned_device = false;
  bool is_last_loss_precautionary = false;
  // See StripeReport.
  TableVersion stripe_table_version{};
  GroupSet incomplete_groups, narrowing_groups, moving_groups, awaiting_groups, undecodable_groups;
};

// Has the members of a table, and the lost nodes that may return. Any other node is gone for good.
using ClusterHoldings = std::map<NodeId, NodeHoldings>;

LossRecord serialize_loss(const ReportedLoss& loss);

}  // namespace varve::store
