#pragma once

#include "store/placement/partition_inventory.h"

namespace varve::store {

// Counts the members of one partition whose loss the table has passed, but whose repair is
// incomplete. lost_copy_count can be lower: an update of the table also passes a loss that was
// published between its read of the inventories and its commit.
class UnrepairedLosses {
 public:
  void add_member(const InventoryEntry& state, const PartitionEntry& entry) {
    synchronized_version_ = std::min(synchronized_version_, state.synchronized_version);
    if (state.loss_version != TableVersion{} && !state.has_unrecorded_loss(entry)) {
      loss_versions_.push_back(state.loss_version);
    }
  }
  uint32_t get_count() const {
    return std::ranges::count_if(
        loss_versions_, [this](TableVersion version) { return version >= synchronized_version_; });
  }

 private:
  TableVersion synchronized_version_{UINT32_MAX};  // The lowest.
  std::vector<TableVersion> loss_versions_;
};

}  // namespace varve::store
