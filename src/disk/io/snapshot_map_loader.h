#pragma once

#include <map>

#include "history/block_map.h"
#include "history/disk_head.h"
#include "runtime/semaphore.h"

namespace varve::disk {

// Opens the block maps of past states for the NBD clients of one server thread, in bounded memory.
// The maps of one state share its overlay. Thread: the event loop of context.
class SnapshotMapLoader {
 public:
  // A disk may have this many distinct overlays whatever other disks use.
  static constexpr size_t reserved_overlay_count = 2;

  SnapshotMapLoader(history::HistoryContext& context, uint64_t max_overlay_bytes)
      : context_(context), max_overlay_bytes_(max_overlay_bytes) {}

  // kUnavailable if the state needs another overlay, the total would exceed max_overlay_bytes, and
  // the disk has reserved_overlay_count already. Another thread may have space for it.
  Task<Result<std::unique_ptr<history::BlockMap>>> open_block_map(DiskId disk_id,
                                                                  history::DiskHead head,
                                                                  SequenceNumber sequence);

 private:
  // A history never changes, so every head of a disk yields the same overlay for these.
  struct OverlayKey {
    DiskId disk_id{};
    SequenceNumber checkpoint_sequence{};
    SequenceNumber sequence{};

    auto operator<=>(const OverlayKey&) const = default;
  };
  // Its runs expire together, with the last block map or look-up that uses them.
  struct Overlay {
    std::vector<std::weak_ptr<const history::OverlayRun>> runs;
    uint64_t size_bytes = 0;
  };

  std::shared_ptr<Semaphore> get_load_slots(DiskId disk_id);
  // Replaces the runs of stack with those of an open overlay, or else records them.
  Status share_overlay(const OverlayKey& key, history::MapStack& stack);

  history::HistoryContext& context_;
  const uint64_t max_overlay_bytes_;
  std::map<DiskId, std::weak_ptr<Semaphore>> load_slots_;
  std::map<OverlayKey, Overlay> overlays_;
};

}  // namespace varve::disk
