#pragma once

#include "store/placement/redundancy.h"
#include "store/placement/store_status.h"

namespace varve::store {

// Adds what evaluate_redundancy says about each partition and stripe group to a StoreStatus.
class RedundancySummary {
 public:
  // nodes has the members of table and the lost nodes that may return.
  RedundancySummary(const PartitionTable& table, const std::map<NodeId, StoreNodeStatus>& nodes,
                    StoreStatus& status);

  // Updates spare_loss_count and last_copy_holders.
  Redundancy add_group(const PlacementGroup& group);
  // Adds the usable nodes whose removal may lose data of group if those of unverified_ids, which
  // have restarted, were rolled back unnoticed.
  void add_unverified_nodes(const PlacementGroup& group, std::span<const NodeId> unverified_ids);
  // True if the loss of one failure domain may make an object of group unreadable although a holder
  // is outside that domain. It disregards the losses that await repair.
  bool may_depend_on_one_domain(const PlacementGroup& group) const;
  // Returns the failure domain of all of ids, or null if they have several or one is removed.
  const std::string* find_common_domain(std::span<const NodeId> ids) const;

 private:
  void add_last_copy_holders(const PlacementGroup& group, std::vector<NodeId> unusable_ids,
                             bool includes_unusable_nodes);

  std::vector<NodeId> unusable_ids_;  // Members of the table.
  std::map<NodeId, std::string> domains_;
  std::set<NodeId> usable_ids_;
  StoreStatus& status_;
};

}  // namespace varve::store
