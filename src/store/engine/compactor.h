#pragma once

#include "base/metrics.h"
#include "store/engine/hole_puncher.h"
#include "store/engine/local_store_space.h"
#include "store/engine/pack_list.h"
#include "store/pack/pack_reader.h"

namespace varve::store {

struct CompactionCandidate {
  PackId pack_id{};
  uint64_t file_size = 0;
  uint64_t live_bytes = 0;
  uint32_t live_count = 0;
};

// Returns the packs to compact, best first: all that are nearly empty, and others until at most
// max_garbage_ratio of the remaining bytes is garbage. packs is sorted by pack_id.
std::vector<PackId> select_victims(std::vector<CompactionCandidate> packs,
                                   double max_garbage_ratio);

// Returns the garbage ratio at which a compaction ends.
double select_garbage_ratio(const LocalStoreOptions& options, const StoreUsage& usage,
                            CompactionGoal goal);

// Copies the live objects of packs that hold garbage to new packs, and deletes those packs.
// Its Tasks must not be cancelled, except together with the whole store.
class Compactor {
 public:
  Compactor(const LocalStoreOptions& options, StoreFiles& files, PackTable& table,
            PackList& pack_list, HoleTokens& hole_tokens, IndexWriter& index, PackReader& reader,
            PackWriter& writer, SpaceManager& space, DeviceScheduler& device)
      : options_(options),
        files_(files),
        table_(table),
        pack_list_(pack_list),
        index_(index),
        reader_(reader),
        writer_(writer),
        space_(space),
        device_(device),
        puncher_(files, table, hole_tokens) {}

  Task<Result<CompactionResult>> compact(CompactionGoal goal);
  uint64_t get_reclaimed_bytes() const { return reclaimed_bytes_; }
  // Closes the open packs if one has a deleted object.
  Task<Status> close_pack_with_garbage();
  void add_dropped_record(const IndexEntry& entry) { puncher_.add_deleted_record(entry); }
  // No object moves and no pack is deleted while the result is held.
  Task<Semaphore::Permit> pause() { return step_mutex_.acquire(); }

 private:
  Task<Status> compact_packs(CompactionGoal goal, CompactionResult& result);
  Task<std::vector<CompactionCandidate>> list_closed_packs(bool lists_only_sparse);
  Task<std::vector<PackId>> find_victims(double max_garbage_ratio);
  Task<Result<std::vector<PackId>>> find_packs_to_erase();
  Task<Status> compact_group(std::span<const PackId> pack_ids, CompactionResult& result);
  Task<Status> delete_dead_packs(CompactionResult& result);
  Task<Status> copy_live_objects(PackId pack_id, CompactionResult& result);
  Priority adjust_share(const CompactionResult& result);
  Task<Status> relocate_objects(std::span<const IndexEntry> entries, Priority priority,
                                CommitSet& commits);
  Task<Status> delete_packs(std::vector<PackId> pack_ids, CompactionResult& result);

  const LocalStoreOptions& options_;
  StoreFiles& files_;
  PackTable& table_;
  PackList& pack_list_;
  IndexWriter& index_;
  PackReader& reader_;
  PackWriter& writer_;
  SpaceManager& space_;
  DeviceScheduler& device_;
  HolePuncher puncher_;
  uint64_t initial_live_bytes_ = 0;  // Of the running compaction.
  uint64_t reclaimed_bytes_ = 0;
  prometheus::Counter& copied_bytes_ = get_counter("varve_store_compaction_copied_bytes_total",
                                                   "Bytes that compaction has written again.");
  Semaphore run_mutex_{1};
  Semaphore step_mutex_{1};
};

}  // namespace varve::store
