#include "disk/io/snapshot_map_loader.h"

#include "history/history_index.h"

namespace varve::disk {
namespace {

// Each load holds the chunks since its checkpoint, and a private overlay.
constexpr uint64_t max_disk_load_count = 4;

}  // namespace

Task<Result<std::unique_ptr<history::BlockMap>>> SnapshotMapLoader::open_block_map(
    DiskId disk_id, history::DiskHead head, SequenceNumber sequence) {
  const std::shared_ptr<Semaphore> slots = get_load_slots(disk_id);
  const Semaphore::Permit slot = co_await slots->acquire();
  VARVE_CO_ASSIGN_OR_RETURN(const auto interval,
                            co_await history::find_interval(context_, head, sequence));
  // The layers must be those of head, since the caller's pin retains no others.
  VARVE_CO_ASSIGN_OR_RETURN(history::MapStack stack,
                            co_await history::load_stack_at(context_, head, sequence));
  if (!stack.runs.empty())
    VARVE_CO_RETURN_IF_ERROR(share_overlay({disk_id, interval->start.sequence, sequence}, stack));
  co_return std::make_unique<history::BlockMap>(context_, std::move(stack));
}

std::shared_ptr<Semaphore> SnapshotMapLoader::get_load_slots(DiskId disk_id) {
  std::erase_if(load_slots_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Semaphore> slots = load_slots_[disk_id].lock();
  if (slots == nullptr) {
    slots = std::make_shared<Semaphore>(max_disk_load_count);
    load_slots_[disk_id] = slots;
  }
  return slots;
}

Status SnapshotMapLoader::share_overlay(const OverlayKey& key, history::MapStack& stack) {
  std::erase_if(overlays_, [](const auto& entry) {
    return std::ranges::any_of(entry.second.runs, [](const auto& run) { return run.expired(); });
  });
  if (const auto entry = overlays_.find(key); entry != overlays_.end()) {
    stack.runs.clear();
    for (const auto& run : entry->second.runs) stack.runs.push_back(run.lock());
    return {};
  }
  Overlay overlay{.runs = {stack.runs.begin(), stack.runs.end()}};
  for (const auto& run : stack.runs)
    overlay.size_bytes += run->extents.get_memory_size() + run->hashes.capacity() * sizeof(Hash);
  uint64_t total_bytes = overlay.size_bytes;
  size_t disk_overlay_count = 0;
  for (const auto& [other_key, other] : overlays_) {
    total_bytes += other.size_bytes;
    if (other_key.disk_id == key.disk_id) ++disk_overlay_count;
  }
  if (total_bytes > max_overlay_bytes_ && disk_overlay_count >= reserved_overlay_count) {
    return make_error(StatusCode::kUnavailable,
                      "too many past states are open on this server thread: their block maps would "
                      "exceed max_overlay_bytes={}, and {} of them belong to this disk",
                      max_overlay_bytes_, disk_overlay_count);
  }
  overlays_.emplace(key, std::move(overlay));
  return {};
}

}  // namespace varve::disk
