#pragma once

#include "runtime/condition.h"
#include "store/index/helper_pool.h"
#include "store/index/index_budget.h"
#include "store/index/index_memtable.h"
#include "store/index/index_run.h"

namespace varve::store {

// The contents of the index. IndexWriter changes them, and IndexReader searches them.
// Invariant: unless is_damaged is set, every live location is in a memtable or a run.
struct IndexState {
  IndexState(const LocalStoreOptions& options, IndexOptions options_of_index)
      : index_options(std::move(options_of_index)),
        helpers(index_options.helper_loops),
        cache{.max_page_count = options.index_cache_bytes / index_page_size},
        active_memtable(create_memtable(options)),
        shards(options.index_shard_count),
        partitions_per_shard(partition_count / options.index_shard_count) {}

  static std::unique_ptr<Memtable> create_memtable(const LocalStoreOptions& options) {
    return std::make_unique<Memtable>(options.memtable_entry_count,
                                      Runtime::get_current().get_random());
  }
  const IndexRuns& get_runs(PartitionIndex partition) const {
    return shards[partition / partitions_per_shard];
  }
  KeyRange get_shard_range(uint32_t shard_index) const {
    const PartitionIndex first = shard_index * partitions_per_shard;
    return KeyRange::from_partitions(first, first + partitions_per_shard - 1);
  }
  // Requests a rebuild if status is the failure of a page read.
  void check_read(const Status& status) {
    if (!absl::IsDataLoss(status)) return;
    is_damaged = true;
    has_changed.notify_all();
  }

  const IndexOptions index_options;
  HelperPool helpers;
  IndexPageCache cache;
  FilterCache filter_cache;
  std::unique_ptr<Memtable> active_memtable;
  std::shared_ptr<const Memtable> frozen_memtable;  // Set while it is written out.
  std::vector<IndexRuns> shards;
  const uint32_t partitions_per_shard;
  // Grows when entries leave the memtables, so that a search of the earlier runs is incomplete.
  uint64_t generation = 0;
  // Set from the discovery of a damaged run to the end of the rebuild.
  bool is_damaged = false;
  // If set, it is called with each new entry, except during a rebuild.
  std::function<void(const IndexEntry&)> observe_insertion;
  Condition has_changed;
};

}  // namespace varve::store
