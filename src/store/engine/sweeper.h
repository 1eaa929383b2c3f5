#pragma once

#include <bitset>

#include "store/index/index_reader.h"

namespace varve::store {

// The node's side of one collection cycle at a time; LocalStore documents the methods.
// Invariant: an epoch has at most one subscription, so a late duplicate of a request cannot start a
// cycle that lacks marks.
class Sweeper {
 public:
  Sweeper(PackTable& table, IndexReader& index) : table_(table), index_(index) {}

  void enable_collection(GcEpoch start_revision) { start_revision_ = start_revision; }
  void observe_epoch(GcEpoch epoch);
  Status begin_cycle(GcEpoch epoch, std::span<const PartitionIndex> partitions,
                     uint32_t mark_task_count);
  Status add_marks(GcEpoch epoch, std::span<const Mark> marks);
  Status finish_mark_task(GcEpoch epoch, uint32_t mark_task_index);
  Task<Result<SweepResult>> sweep(GcEpoch epoch);
  uint64_t get_memory_bytes() const { return cycle_ ? cycle_->filter_bytes : 0; }

 private:
  struct Cycle {
    GcEpoch epoch{};
    std::bitset<partition_count> is_subscribed;
    std::array<std::optional<BloomFilter>, partition_count> filters;
    uint64_t filter_bytes = 0;
    std::vector<bool> is_mark_task_finished;
  };

  Status check_epoch(GcEpoch epoch) const;
  // Returns the cycle of epoch. Without one, no later begin_cycle for epoch succeeds.
  Result<std::shared_ptr<Cycle>> get_cycle(GcEpoch epoch);
  Task<Status> sweep_range(const Cycle& cycle, KeyRange range, SweepResult& result);
  // Removes the copies of the first object from entries, and marks as deleted all but the one
  // returned.
  const IndexEntry& take_newest_copy(std::span<const IndexEntry>& entries);
  bool is_reachable(const Cycle& cycle, const IndexEntry& entry) const;

  PackTable& table_;
  IndexReader& index_;
  std::optional<GcEpoch> start_revision_;
  GcEpoch last_closed_epoch_{};  // It and earlier epochs accept no new subscription.
  std::shared_ptr<Cycle> cycle_;
};

}  // namespace varve::store
