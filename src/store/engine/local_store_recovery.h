#pragma once

#include "store/engine/hole_tokens.h"
#include "store/engine/pack_list.h"
#include "store/engine/pack_writer.h"
#include "store/pack/pack_reader.h"

namespace varve::store {

// Derives the pack table and the index from the packs. It never changes a pack.
class StoreRecovery {
 public:
  StoreRecovery(StoreFiles& files, PackTable& table, PackList& pack_list, HoleTokens& hole_tokens,
                IndexWriter& index, PackReader& reader)
      : files_(files),
        table_(table),
        pack_list_(pack_list),
        hole_tokens_(hole_tokens),
        index_(index),
        reader_(reader) {}

  // Loads what was saved, replays the packs after it, and returns an unused PackId.
  Task<Result<PackId>> recover();
  // LocalStore documents it.
  Task<> check_recent_packs(PackId first_pack_id, PackId newest_pack_id);
  // Replaces the index of a running store. No object may be appended meanwhile.
  Task<Status> rebuild_index();

 private:
  // Returns the lengths of pack_files, and removes those that cannot be opened from it.
  Task<Result<PackList::PackLengths>> measure_packs(FileDirectories& pack_files);
  // Reports the packs that are missing or shorter than they were. saved_ids have a saved state.
  Task<Status> check_pack_lengths(const PackList::PackLengths& lengths,
                                  const absl::btree_set<PackId>& saved_ids);
  // Marks as deleted the holes that are newer than the loaded tables.
  Task<Status> delete_unknown_holes();
  Task<Status> delete_holes(PackId pack_id);
  // Adds a pack that the saved table lacks, and returns its live entries.
  Task<Result<std::vector<IndexEntry>>> adopt_pack(PackId pack_id, size_t directory_index);
  Task<Result<bool>> has_footer(PackId pack_id);
  Task<Status> restore_lost_shards(PackId end_pack_id);
  Task<Status> index_pack(PackId pack_id, std::vector<IndexEntry> entries);

  StoreFiles& files_;
  PackTable& table_;
  PackList& pack_list_;
  HoleTokens& hole_tokens_;
  IndexWriter& index_;
  PackReader& reader_;
};

}  // namespace varve::store
