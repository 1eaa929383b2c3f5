#pragma once

#include <set>

#include "store/engine/mark_file.h"
#include "store/engine/mark_filter.h"
#include "store/engine/paged_mark_filters.h"
#include "store/index/index_reader.h"

namespace varve::store {

// A digest of what a mark task walks, so equal ids in one epoch represent equal marks.
enum class MarkTaskId : uint64_t {};
// Random, and replaced by each restart, which loses the marks that no end marker follows.
enum class SubscriptionId : uint64_t {};

// Clears the filters in a worker thread. A block count of zero yields no filter.
Task<MarkFilters> allocate_filters(std::vector<uint64_t> block_counts, uint64_t salt);

// What a node has of the walk of one cycle.
struct Subscription {
  uint64_t get_salt() const { return get_value(id); }

  GcEpoch epoch{};
  SubscriptionId id{};
  PartitionSet partitions;
  std::set<MarkTaskId> finished_task_ids;
  bool is_complete = false;            // It has the marks of every task of the cycle.
  std::vector<uint64_t> block_counts;  // Of each partition's filter; zero if it has none.
  MarkFilters filters;        // By partition; those that are in memory. The others are paged.
  uint64_t filter_bytes = 0;  // Of filters.
  SweepResult sweep_progress;
};

// Receives the marks of one cycle's walk, and carries them through restarts. They are facts about
// fixed roots, so any prefix of the file is valid, also after a rollback.
// Invariant: a task is in finished_task_ids only if the filters have all its marks, or hold them
// back for their file. A complete subscription holds none back.
// The methods return kAborted once a newer epoch has begun or the cycle has ended, and
// kFailedPrecondition without a subscription. Thread: owned by one event loop.
class SavedMarks {
 public:
  SavedMarks(StoreFiles& files, IndexState& index_state, const IndexReader& index,
             const SpaceManager& space)
      : index_options_(index_state.index_options),
        index_(index),
        space_(space),
        file_(files, space, 1),
        paged_filters_(files, space, index_state.helpers) {}

  // Loads the file in the background. Call it once.
  void start_loading() { loader_.spawn(load()); }
  Task<> wait_until_loaded() { return loader_.wait_until_empty(); }
  // Ends the cycles of epoch and all earlier ones.
  void end_cycle(GcEpoch epoch);

  // Returns the subscription of epoch, which is to partitions unless it exists already.
  // If not all filters fit in memory, those of preferred_partitions come first.
  Task<Result<std::shared_ptr<const Subscription>>> subscribe(
      GcEpoch epoch, PartitionSet partitions, PartitionSet preferred_partitions = {});
  // Ignores the marks of other partitions.
  Task<Status> add_marks(SubscriptionId id, MarkFile::Words marks);
  // The end marker: every mark of the task has been added under id. Returns when they are saved.
  Task<Status> finish_task(SubscriptionId id, MarkTaskId task_id);
  // Says that task_ids are all tasks of the cycle. Fails unless each has its end marker.
  Task<Status> complete_marks(GcEpoch epoch, std::vector<MarkTaskId> task_ids);

  // Returns whether the walk of epoch has reached mark, or nullopt if no filter in memory tells.
  std::optional<bool> find_mark(GcEpoch epoch, Mark mark) const;
  void prefetch_mark(Mark mark) const;
  // Returns which marks the paged filters of epoch exclude. It may read a page for each.
  Task<std::vector<bool>> find_unreached_paged_marks(GcEpoch epoch, std::vector<Mark> marks);
  // These take a complete subscription. The first returns only the filters that are paged.
  Task<Result<MarkFilters>> load_paged_filters(std::shared_ptr<const Subscription> subscription,
                                               PartitionSet partitions);
  Task<Status> read_filter(std::shared_ptr<const Subscription> subscription,
                           PartitionIndex partition, uint64_t offset, MutableByteSpan destination);
  Result<std::shared_ptr<const Subscription>> get_complete_subscription(GcEpoch epoch) const;
  Task<Status> save_sweep_progress(GcEpoch epoch, SweepResult progress);
  uint64_t get_memory_bytes() const {
    return (subscription_ ? subscription_->filter_bytes : 0) + paged_filters_.get_memory_bytes();
  }

 private:
  Task<> load();
  Task<bool> load_record(MarkRecordKind kind, MarkFile::Words words);
  // Returns false if the cycle has ended.
  Task<bool> create_subscription(GcEpoch epoch, PartitionSet partitions,
                                 PartitionSet preferred_partitions);
  // Applies a record to subscription_. Returns false if it is malformed or its cycle has ended.
  bool apply_record(MarkRecordKind kind, MarkFile::Words words);
  void apply_and_append(MarkRecordKind kind, MarkFile::Words words);
  uint64_t compute_max_memory_bytes() const;
  Status check_epoch(GcEpoch epoch) const;
  Status check_id(SubscriptionId id) const;

  const IndexOptions& index_options_;
  const IndexReader& index_;
  const SpaceManager& space_;
  GcEpoch ended_epoch_{};
  std::shared_ptr<Subscription> subscription_;
  MarkFile file_;
  PagedMarkFilters paged_filters_;
  Semaphore subscribe_mutex_{1};
  TaskGroup loader_;
  TaskGroup releases_;
};

}  // namespace varve::store
