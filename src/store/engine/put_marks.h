#pragma once

#include "store/engine/unused_keys.h"

namespace varve::store {

// Carries the marks of puts and probes, which the PackTable holds, through restarts. Only a mark on
// an old location, one that existed when the node learned of the epoch, costs a record: a later
// process counts all others as marked.
// Invariant: unless the directory is rolled back, is_marked holds for every object that a put or
// probe has confirmed since the epoch was observed, in any process.
class PutMarks {
 public:
  PutMarks(StoreFiles& files, PackTable& table, const SpaceManager& space)
      : table_(table), file_(files, space, 0) {}

  // Call it once, when the table is recovered.
  Task<> load();
  // No record refers to this pack or a later one.
  PackId get_first_unnamed_pack() const;
  // No earlier process knew of an epoch after start_revision.
  void set_start_revision(GcEpoch start_revision);
  // A newer epoch clears all marks.
  void observe_epoch(GcEpoch epoch);
  // Counts every object as marked until an epoch after this one, which saves the records.
  void mark_all(GcEpoch epoch);
  // A rollback has lost marks of epoch. Like mark_all, but has_mark is not affected.
  void record_rollback(GcEpoch epoch);
  UnusedKeys& get_unused_keys() { return unused_keys_; }

  void mark(const Location& location);
  // A put or probe awaits this before it is confirmed.
  Task<Status> wait_until_durable();
  bool is_marked(const Location& location) const { return are_all_marked() || has_mark(location); }
  // Omits the marks that a rollback has lost. The holders of a stripe restore those for each other,
  // and would otherwise spread a mark to every stripe of this node's groups.
  bool has_mark(const Location& location) const {
    return table_.get_epoch() <= all_marked_epoch_ || table_.is_marked(location);
  }
  bool are_all_marked() const {
    return table_.get_epoch() <= std::max(all_marked_epoch_, rollback_epoch_);
  }
  // Covers every put and probe that has returned. Only a rollback or damage makes a restart lower
  // it.
  PutMarkPosition get_position() const { return durable_position_; }

 private:
  static constexpr GcEpoch every_epoch{INT64_MAX};

  Task<bool> load_record(MarkRecordKind kind, MarkFile::Words words);
  PutMarkPosition get_newest_position() const {
    return {table_.get_epoch(), are_all_marked() ? UINT64_MAX : marked_count_};
  }
  uint32_t get_old_object_count(PackId pack_id) const;
  bool is_old(const Location& location) const;
  void restart_file();
  void append_epoch_record();

  PackTable& table_;
  // In this and earlier epochs, every object counts as marked.
  GcEpoch all_marked_epoch_ = every_epoch;
  GcEpoch rollback_epoch_{};
  // All objects are old in the packs through last_old_pack_, and these many in later ones.
  PackId last_old_pack_{};
  std::map<PackId, uint32_t> old_object_counts_;
  std::vector<uint64_t> unsaved_locations_;
  uint64_t marked_count_ = 0;  // The old locations that were marked in this epoch.
  PutMarkPosition durable_position_;
  MarkFile file_;
  UnusedKeys unused_keys_{file_};
};

}  // namespace varve::store
