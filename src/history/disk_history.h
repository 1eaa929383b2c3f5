#pragma once

#include "history/block_map.h"
#include "history/disk_head.h"
#include "history/layer_merge.h"
#include "meta/cluster_clock.h"
#include "store/client/object_writer.h"

namespace varve::history {

struct HistoryOptions {
  // The overlay is flushed as a layer at this many block updates or chunks, with jitter.
  uint64_t max_overlay_update_count = 64 * kibibyte;
  uint64_t max_overlay_chunk_count = 128;
  // The mean is twice this. Shorter pages share more, and take more reads.
  size_t min_hashes_per_chunk_page = 16;
};

// Everything that one fold changes in one disk.
struct HistoryChange {
  // Consecutive, following the head's last_sequence; possibly none.
  std::vector<HistoryEntry> entries;
  AttachmentState attachments;
  // Installed only if its inputs are still in the stack.
  std::optional<MergeResult> merge;
  meta::ClusterTime now;
  RetentionPolicy retention;
  // The open interval is closed for its age only once it has expired, which saves space.
  bool defers_checkpoint = false;
};

// A prepared change. It takes effect when head_hash has been published as a root.
struct HistoryUpdate {
  Hash head_hash;
  DiskHead head;
  MapStack stack;
};

// The folded state of one disk, as its owner keeps it. Thread: one event loop.
class DiskHistory {
 public:
  // Loads the head and its overlay.
  static Task<Result<std::unique_ptr<DiskHistory>>> open(HistoryContext& context, Hash head_hash,
                                                         HistoryOptions options);

  DiskHistory(HistoryContext& context, HistoryUpdate state, HistoryOptions options);

  const DiskHead& get_head() const { return head_; }
  const Hash& get_head_hash() const { return head_hash_; }
  const BlockMap& get_block_map() const { return block_map_; }

  // Adds the chunks, a checkpoint if one is due, and the new head to writer, and expires history.
  // It does not modify this object, so a failed fold drops the result and prepares again.
  Task<Result<HistoryUpdate>> prepare_update(HistoryChange change,
                                             store::ObjectWriter& writer) const;
  // update is the result of the latest prepare_update.
  void apply_update(HistoryUpdate update);

  // True if an update without entries would flush the overlay, expire history, or record that
  // retention is longer than before.
  bool is_maintenance_due(meta::ClusterTime now, RetentionPolicy retention) const;
  // True if an update without entries would expire history, even with defers_checkpoint.
  bool has_expired_history(meta::ClusterTime now, RetentionPolicy retention) const;
  // The layers of an image for which is_image_live holds are left alone.
  std::optional<MergePlan> plan_merge(const ImagePredicate& is_image_live =
                                          [](DiskId /*image_id*/) { return true; }) const;

 private:
  HistoryContext& context_;
  HistoryOptions options_;
  Hash head_hash_;
  DiskHead head_;
  BlockMap block_map_;
};

// Adds the head of a new disk or image whose first_sequence is checkpoint, and returns its hash.
// For an image, pass its image_id: that merges its newest layers, and marks all as shared with its
// clones.
Task<Result<Hash>> create_disk_head(HistoryContext& context, Checkpoint checkpoint,
                                    meta::ClusterTime now, store::ObjectWriter& writer,
                                    DiskId image_id = {}, SequenceNumber first_sequence = {});

}  // namespace varve::history
