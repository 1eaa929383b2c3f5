#pragma once

#include "store/repair/partition_copier.h"
#include "store/server/store_service.h"

namespace varve::store {

// Decides which partitions a store node copies to their owners, or hands off. Repair, rebalancing
// and the return of stand-in copies are all this one process.
// Invariant: it does not probe for work that cannot finish, since probes keep garbage alive.
// Thread: owned by one event loop.
class Repairer {
 public:
  Repairer(meta::NodeContext context, LocalStore& store, PlacementView& placement,
           InventoryPublisher& publisher, StoreService& service, PartitionCopier& copier,
           const StoreNodeOptions& options);

  void start();

 private:
  struct CopyState {
    PartitionCopier::Progress progress;
    bool is_done = false;
    bool lacks_space = false;
  };
  // The unfinished work for one change_version of a partition.
  struct PartitionState {
    TableVersion change_version{};
    std::array<CopyState, copy_count> copies;  // By owner slot.
    bool handoff_lacks_space = false;
  };

  Task<> adopt_unlisted_partitions();
  Task<> repair_continuously();
  std::vector<PartitionIndex> select_partitions(const PartitionTable& table) const;
  Task<Status> repair_partition(const PartitionTable& table, PartitionIndex partition,
                                StoreService::WriteNumber last_write_number);
  bool can_hand_off(const PartitionEntry& entry, const PartitionState& state) const;
  bool is_release_deferred(PartitionIndex partition) const;
  Task<bool> copy_to_owners(const PartitionTable& table, PartitionIndex partition,
                            PartitionState& state);

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  InventoryPublisher& publisher_;
  StoreService& service_;
  PartitionCopier& copier_;
  const StoreNodeOptions& options_;
  std::map<PartitionIndex, PartitionState> states_;
  TaskGroup tasks_;
};

}  // namespace varve::store
