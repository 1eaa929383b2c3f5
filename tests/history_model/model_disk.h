#pragma once

#include "history/disk_history.h"
#include "simulator/random.h"

namespace varve::history {

// Lower ids have contents of eight bytes, which cannot be in a stripe.
inline constexpr uint64_t first_whole_block_content_id = uint64_t{1} << 63;

// The contents of a disk: the hash of every block that is not all zero.
struct ModelState {
  uint64_t size_bytes = 0;
  std::map<uint64_t, Hash> blocks;
};

// A tiny object that represents a data block. Content zero is the all-zero block.
Buffer create_model_block(uint64_t content_id);
Hash get_model_hash(uint64_t content_id);

// Pages and intervals of a few elements, so that small tests build deep trees and stacks.
inline constexpr PageGeometry tiny_page_geometry{
    .hashes_per_page = 4, .hash_pages_per_leaf = 2, .tree_fanout = 3, .chunk_bytes = 400};
inline constexpr HistoryOptions tiny_history_options{
    .max_overlay_update_count = 40, .max_overlay_chunk_count = 8, .min_hashes_per_chunk_page = 2};

// A DiskHistory beside a plain model of every state that it has had. Entries are queued by the
// add functions, and take effect in the DiskHistory with prepare_fold and apply_fold.
class ModelDisk {
 public:
  // Each flushes writer. A clone of an image_id other than zero is that image.
  static Task<Result<std::unique_ptr<ModelDisk>>> create_empty(
      HistoryContext& context, uint64_t size_bytes, meta::ClusterTime now,
      store::ObjectWriter& writer, HistoryOptions options = tiny_history_options);
  Task<Result<std::unique_ptr<ModelDisk>>> create_clone(SequenceNumber sequence,
                                                        meta::ClusterTime now,
                                                        store::ObjectWriter& writer,
                                                        DiskId image_id = {});

  ModelDisk(HistoryContext& context, HistoryOptions options, ModelState state)
      : context_(context), options_(options), states_{std::move(state)} {}

  // The blocks get consecutive contents from first_content_id, or all content zero.
  void add_write(WallTime time, uint64_t offset, uint64_t length, uint64_t first_content_id);
  void add_trim(WallTime time, uint64_t offset, uint64_t length, uint64_t edge_content_id);
  void add_resize(WallTime time, uint64_t size_bytes);
  // sequence is folded and retained.
  void add_restore(WallTime time, SequenceNumber sequence);
  // Contents are drawn below content_count, so a small one makes them recur.
  void add_random_entry(WallTime time, simulator::Random& random, uint64_t content_count);

  // Runs the merge that is due, if any, for the next fold to install. Returns whether there was
  // one.
  Task<Result<bool>> run_merge(store::ObjectWriter& writer);
  // Flushes writer and returns the new head's hash. It may be repeated before apply_fold.
  Task<Result<Hash>> prepare_fold(meta::ClusterTime now, Duration retention,
                                  store::ObjectWriter& writer);
  void apply_fold();
  // Both steps, under epoch zero.
  Task<Status> fold_entries(meta::ClusterTime now, Duration retention);
  // Folds and merges until neither is due.
  Task<Status> run_maintenance(meta::ClusterTime now, Duration retention);
  Task<Status> reopen_history();

  // Compares the state at sequence, read through reader, with the model.
  Task<Status> verify_state(HistoryContext& reader, SequenceNumber sequence) const;
  Task<Status> verify_map(const BlockMap& map, SequenceNumber sequence) const;
  // Verifies every retained state and entry with an empty cache, and reads all their blocks.
  Task<Status> verify_history(store::ObjectStore& store) const;

  const DiskHistory& get_history() const { return *history_; }
  const DiskHead& get_head() const { return history_->get_head(); }
  const ModelState& get_state(SequenceNumber sequence) const {
    return states_.at(get_value(sequence));
  }
  const HistoryEntry& get_entry(SequenceNumber sequence) const {
    return entries_.at(get_value(sequence) - 1);
  }
  SequenceNumber draw_retained_sequence(simulator::Random& random) const;

  ImagePredicate is_image_live = [](DiskId /*image_id*/) { return true; };

 private:
  static Task<Result<std::unique_ptr<ModelDisk>>> open_new_head(std::unique_ptr<ModelDisk> disk,
                                                                Checkpoint checkpoint,
                                                                meta::ClusterTime now,
                                                                store::ObjectWriter& writer,
                                                                DiskId image_id);
  HistoryEntry& add_entry(WallTime time, Operation operation, uint64_t offset, uint64_t length);
  void set_block(HistoryEntry& entry, uint64_t block, uint64_t content_id);
  Task<Status> verify_entries(HistoryContext& reader) const;

  HistoryContext& context_;
  HistoryOptions options_;
  std::unique_ptr<DiskHistory> history_;
  std::vector<ModelState> states_;  // By sequence.
  std::vector<HistoryEntry> entries_;
  std::vector<uint64_t> unfolded_content_ids_;
  std::map<SequenceNumber, SequenceNumber> restore_sources_;
  std::optional<MergeResult> merge_;
  HistoryUpdate update_;
};

}  // namespace varve::history
