#pragma once

#include <deque>

#include "store/repair/object_copier.h"
#include "store/repair/repair_plan.h"
#include "store/server/store_service.h"

namespace varve::store {

// Copies a store node's partitions to their owners, or hands them off. Repair, rebalancing, the
// return of fallback copies and the comparison after a restart are all this one process.
// Invariant: it does not probe for work that cannot finish, since probes keep garbage alive.
// Thread: owned by one event loop.
class Repairer {
 public:
  Repairer(meta::NodeContext context, LocalStore& store, PlacementView& placement,
           PartitionAdmission& admission, StoreService& service, ObjectCopier& copier,
           const StoreNodeOptions& options);

  void start();
  RepairProgress estimate_progress() const {
    return rate_.estimate_progress(estimate_remaining_bytes());
  }
  // See StoreReport.spread_partitions.
  std::vector<PartitionIndex> list_spread_partitions() const;
  // See StoreReport.
  std::vector<PartitionIndex> list_refused_partitions() const;

 private:
  using Targets = std::bitset<target_count>;
  // The next hashes of one range.
  struct Transfer {
    RangeReference range;
    Targets targets;
    std::vector<Hash> hashes;
    std::optional<uint64_t> next_cursor;
  };

  // The outcome of a node in full_node_ids skips the objects for which it has no space.
  struct StepOutcomes {
    CopyOutcomes outcomes;
    std::set<NodeId> full_node_ids;
  };

  Task<> adopt_unlisted_partitions();
  Task<> repair_continuously();
  void plan_repairs(const PartitionTable& table, StoreService::WriteNumber last_write_number);
  // Returns when each range is done or has failed, or the table has changed.
  Task<> repair_ranges(const PartitionTable& table, std::vector<RangeReference> ranges);
  // Removes ranges from queue until their transfers have the hashes of one step.
  Task<std::vector<Transfer>> list_step(const PartitionTable& table,
                                        std::deque<RangeReference>& queue);
  // Returns the targets that can accept the range now, and resume at the same key.
  Targets select_targets(const PartitionEntry& entry, RangeReference range) const;
  Task<Result<Transfer>> list_transfer(RangeReference range, Targets targets, size_t max_count);
  // Returns the transfers that have succeeded for some target.
  Task<std::vector<Transfer>> run_transfers(const PartitionTable& table,
                                            std::vector<Transfer> transfers);
  Task<StepOutcomes> copy_or_confirm_objects(TableVersion version, HashesByNode hashes);
  // Advances the cursor of target, after the drops of a handoff. Returns whether it can go on.
  Task<bool> finish_transfer(const PartitionTable& table, GcEpoch epoch, const StepOutcomes& step,
                             Transfer& transfer, size_t target);
  Task<Status> drop_copies(const PartitionTable& table, GcEpoch epoch, std::vector<Hash> hashes);
  void finish_partition_if_done(PartitionIndex partition);
  bool is_release_deferred(PartitionIndex partition) const;
  uint64_t estimate_remaining_bytes() const;

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  PartitionAdmission& admission_;
  StoreService& service_;
  ObjectCopier& copier_;
  const StoreNodeOptions& options_;
  PartitionRepairs repairs_;
  // For each partition whose release is deferred, the last write that its handoff has covered.
  std::map<PartitionIndex, StoreService::WriteNumber> emptied_partitions_;
  RepairRate rate_;
  TaskGroup tasks_;
};

}  // namespace varve::store
