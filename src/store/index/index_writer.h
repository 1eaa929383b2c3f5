#pragma once

#include "runtime/task_group.h"
#include "store/index/index_state.h"
#include "store/index/run_writer.h"
#include "store/pack/pack_table.h"

namespace varve::store {

struct IndexSize {
  uint64_t file_bytes = 0;
  uint64_t memory_bytes = 0;  // Without the filters that the FilterCache counts.
  uint64_t entry_count = 0;
  size_t max_shard_run_count = 0;
};

// Adds entries to the index, writes memtables out as runs, merges runs, and keeps the manifest.
// Invariants: a memtable is frozen only between packs, so a restart replays whole packs. The pack
// table is saved before each manifest, so a restart revives no object whose entry was left out.
class IndexWriter {
 public:
  IndexWriter(const LocalStoreOptions& options, StoreFiles& files, PackTable& table,
              IndexState& state);

  // Loads the saved runs, or resets the index if the manifest is missing or damaged, or covers
  // first_unknown_pack, the first pack that the table lacks.
  Task<Status> load(PackId first_unknown_pack);
  // load leaves a shard empty if one of its runs is missing or damaged. The caller then inserts the
  // entries of those shards for all packs before get_first_unindexed_pack, and ends the
  // restoration.
  bool has_lost_shards() const { return !lost_shards_.empty(); }
  bool is_in_lost_shard(const Hash& hash) const {
    return lost_shards_.contains(get_partition(hash) / state_.partitions_per_shard);
  }
  Task<> end_restoration();
  // Durably empties the index, so that all packs must be replayed.
  Task<Status> reset();
  PackId get_first_unindexed_pack() const { return first_unindexed_pack_; }

  // entry.location is live, and newer than every location that was inserted earlier.
  void insert(const IndexEntry& entry);
  void prefetch(const Hash& hash) const { state_.active_memtable->prefetch(hash); }
  // Reports that pack_id and all earlier packs are closed and inserted.
  void finish_pack(PackId pack_id);
  // Waits while flushes or merges lag, or returns the error that holds them up.
  Task<Status> wait_for_capacity();
  // Forgets the errors of a full device, and retries the flush or merge at once.
  void resume_after_freeing_space();
  // Rewrites the runs if many of their entries are dead.
  Task<Status> purge_dead_entries();
  const IndexSize& get_run_size() const { return run_size_; }
  uint64_t get_memory_bytes() const;

 private:
  // It runs on a helper loop, and owns what it reads.
  using RunSource = std::function<Task<Status>(RunWriter&)>;

  Task<Status> load_runs(PackId first_unknown_pack);
  // After the rollback of one device, several directories can have a file of the same id.
  Task<Result<std::vector<RunFile>>> list_run_files();
  Task<Status> remove_run_file(RunFile file);
  Task<Status> remove_unused_runs(std::vector<RunFile> files);
  // Returns null if source adds no entry.
  Task<Result<std::shared_ptr<IndexRun>>> write_run(uint32_t shard_index, uint64_t max_entry_count,
                                                    RunSource source);
  // Has the manifest saved in the background. Waits for that only while saves are quick, since the
  // table that precedes it takes gigabytes during the sweep of a large store.
  Task<Status> request_manifest();
  Task<> run_manifest_save(Future<Status> outcome);
  Task<Status> save_manifest();
  void publish_change();
  bool is_restoring() const { return restoration_end_ != PackId{}; }

  Task<> run_flushes();
  Task<Status> flush_memtable();
  Task<> run_merges();
  bool is_merge_due() const;
  // The reserves cover the output of only one merge, so further ones need ample free space.
  bool can_start_merge(uint32_t shard_index) const;
  IndexRuns select_next_merge() const;
  // Requires a merge slot and can_start_merge.
  Task<Status> replace_runs(IndexRuns inputs);
  Task<Status> purge_shard(uint32_t shard_index);
  Task<> pause_after_error();

  const LocalStoreOptions& options_;
  StoreFiles& files_;
  PackTable& table_;
  IndexState& state_;
  RunId next_run_id_{1};
  PackId first_unindexed_pack_{};
  PackId first_active_pack_{};  // The frozen memtable ends before it.
  size_t active_pack_count_ = 0;
  absl::flat_hash_set<uint32_t> lost_shards_;
  // If not zero, the lost shards' entries of the packs before it are not all in runs. The loaded
  // manifest then stays, so that a restart finds the same shards lost.
  PackId restoration_end_{};
  std::vector<RunFile> obsolete_runs_;  // Removed after the next manifest is durable.
  std::vector<RunFile> unsynced_runs_;  // Their directory entries may not be durable.
  IndexSize run_size_;
  std::optional<Future<Status>> queued_manifest_save_;      // It has not read the runs yet.
  MonotonicTime manifest_deadline_ = MonotonicTime::max();  // Of the running save.
  Status flush_status_;
  Status merge_status_;
  Condition has_freed_space_;
  Semaphore flush_mutex_{1};
  Semaphore merge_slots_{state_.helpers.get_concurrency()};
  std::set<uint32_t> merging_shards_;
  Semaphore manifest_mutex_{1};
  TaskGroup tasks_;
};

}  // namespace varve::store
