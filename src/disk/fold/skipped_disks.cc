#include "disk/fold/skipped_disks.h"

#include <spdlog/spdlog.h>

#include "disk/catalog/disk_point.h"
#include "disk/fold/compat/entry_copy.h"
#include "disk/fold/stored_entries.h"

namespace varve::disk {

namespace {

constexpr Duration min_retry_delay = 1s;
constexpr Duration max_retry_delay = 30s;
// The error of a fold reaches the callers of all disks of the stream, whatever their project. Only
// FoldFailure::error names the disk and the object.
constexpr const char* missing_object_message = "a disk of the same server needs a missing object";

bool is_skipped(const OwnedDisk& disk) { return disk.fold_failure.is_skipped && !disk.is_closed(); }

}  // namespace

Status record_fold_failure(OwnedDisk& disk, const Status& status) {
  FoldFailure& failure = disk.fold_failure;
  const MonotonicTime now = Runtime::get_current().get_monotonic_time();
  if (failure.error.ok()) {
    failure.first_time = now;
    spdlog::warn("fold needs a missing object disk={} error={}", disk.record.value.name(), status);
  }
  failure.retry_time = now + std::clamp(now - failure.first_time, min_retry_delay, max_retry_delay);
  failure.error =
      make_error(status.code(), "disk '{}' needs a missing object: {}",
                 format_qualified_name(disk.record.value.name(), disk.record.value.id()), status);
  disk.admission.awaits_missing_object = true;
  return {status.code(), missing_object_message};
}

MonotonicTime get_next_retry_time(const StreamState& stream) {
  MonotonicTime time = MonotonicTime::max();
  for (const auto& [disk_id, disk] : stream.disks) {
    if (!disk->fold_failure.error.ok() && !disk->is_closed())
      time = std::min(time, disk->fold_failure.retry_time);
  }
  return time;
}

Task<Status> select_skipped_disks(StreamState& stream, bool may_retry) {
  std::vector<std::shared_ptr<OwnedDisk>> disks;
  for (const auto& [disk_id, disk] : stream.disks) {
    disk->fold_failure.is_skipped = !disk->fold_failure.error.ok();
    if (is_skipped(*disk)) disks.push_back(disk);
  }
  const auto next_disk = std::ranges::min_element(
      disks, {}, [](const auto& disk) { return disk->fold_failure.retry_time; });
  if (may_retry && next_disk != disks.end() &&
      (*next_disk)->fold_failure.retry_time <= stream.context.runtime.get_monotonic_time()) {
    (*next_disk)->fold_failure.is_skipped = false;
  }
  for (const std::shared_ptr<OwnedDisk>& disk : disks) {
    const SequenceNumber safe_sequence =
        std::max(disk->unfolded.get_folded_sequence(), get_stored_sequence(disk->record.value));
    if (!is_skipped(*disk) || disk->unfolded.get_visible_sequence() <= safe_sequence) continue;
    if (!stream.context.membership.has_version(meta::ClusterVersion::v3)) {
      const MarkReferences mark_references = [&](GcEpoch gc_epoch) {
        return mark_unfolded_references(stream, *disk, gc_epoch);
      };
      VARVE_CO_RETURN_IF_ERROR(co_await update_entry_copy(stream, disk, mark_references));
      continue;
    }
    if (const Status status = co_await store_unfolded_entries(stream, disk); !status.ok()) {
      // Only a fold of the disk itself may fit, or the objects that it needs may have returned.
      if (absl::IsResourceExhausted(status)) {
        disk->fold_failure.is_skipped = false;
        continue;
      }
      co_return make_error(StatusCode::kUnavailable, "{}, and its entries were not stored: {}",
                           missing_object_message, status);
    }
  }
  co_return Status();
}

Status check_skipped_entries(const FoldCut& cut) {
  for (const auto& [disk_id, disk_cut] : cut.disks) {
    const OwnedDisk& disk = *disk_cut.disk;
    const SequenceNumber safe_sequence =
        std::max(get_stored_sequence(disk.record.value), disk.fold_failure.copy.last_sequence);
    if (is_skipped(disk) && disk_cut.last_sequence > safe_sequence)
      return {disk.fold_failure.error.code(), missing_object_message};
  }
  return {};
}

void record_skipped_entries(const FoldCut& cut) {
  for (const auto& [disk_id, disk_cut] : cut.disks) {
    if (is_skipped(*disk_cut.disk))
      disk_cut.disk->fold_failure.skipped_sequence = disk_cut.last_sequence;
  }
}

void resume_retried_disk(StreamState& stream) {
  for (const auto& [disk_id, disk] : stream.disks) {
    if (disk->fold_failure.error.ok() || disk->fold_failure.is_skipped) continue;
    disk->fold_failure.error = {};
    disk->admission.awaits_missing_object = false;
    disk->changed.notify_all();
  }
}

}  // namespace varve::disk
