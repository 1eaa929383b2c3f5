#include "disk/fold/skipped_disks.h"

#include <spdlog/spdlog.h>

#include "disk/catalog/disk_point.h"
#include "disk/fold/entry_copy.h"

namespace varve::disk {

namespace {

constexpr Duration min_retry_delay = 1s;
constexpr Duration max_retry_delay = 30s;
// Lets the controller delete an abandoned or replaced copy before the next one takes log space.
constexpr Duration copy_retry_delay = 15s;

bool is_skipped(const OwnedDisk& disk) { return disk.fold_failure.is_skipped && !disk.is_closed(); }

// Until a copy succeeds the disk is folded like any other, since only that frees its log space.
Task<Status> copy_or_include_disk(StreamState& stream, std::shared_ptr<OwnedDisk> disk) {
  FoldFailure& failure = disk->fold_failure;
  if (stream.context.runtime.get_monotonic_time() >= failure.next_copy_time) {
    const Status status = co_await copy_unfolded_entries(stream, disk);
    if (status.ok()) co_return status;
    if (absl::IsAborted(status)) {
      co_return make_error(StatusCode::kUnavailable, "{}, and its entries were not copied: {}",
                           failure.error, status);
    }
    spdlog::warn("cannot copy the entries that cannot be folded disk={} error={}",
                 disk->record.value.name(), status);
    failure.next_copy_time = stream.context.get_deadline(copy_retry_delay);
  }
  failure.is_skipped = false;
  co_return Status();
}

// A failure leaves the former copy in place, so it does not fail the fold.
Task<> repair_copy(StreamState& stream, std::shared_ptr<OwnedDisk> disk) {
  FoldFailure& failure = disk->fold_failure;
  if (stream.context.runtime.get_monotonic_time() < failure.next_repair_time) co_return;
  if (!(co_await has_impaired_copy(stream.context, *disk)).value_or(false)) co_return;
  if (const Status status = co_await copy_unfolded_entries(stream, disk); !status.ok()) {
    spdlog::warn("cannot repair the copy of the entries that cannot be folded disk={} error={}",
                 disk->record.value.name(), status);
  }
  failure.next_repair_time = stream.context.get_deadline(copy_retry_delay);
}

}  // namespace

Status record_fold_failure(OwnedDisk& disk, const Status& status) {
  FoldFailure& failure = disk.fold_failure;
  const MonotonicTime now = Runtime::get_current().get_monotonic_time();
  if (failure.error.ok()) failure.first_time = now;
  failure.retry_time = now + std::clamp(now - failure.first_time, min_retry_delay, max_retry_delay);
  failure.error =
      make_error(status.code(), "disk '{}' needs a missing object: {}",
                 format_qualified_name(disk.record.value.name(), disk.record.value.id()), status);
  disk.admission.awaits_missing_object = true;
  return failure.error;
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
    const SequenceNumber visible_sequence = disk->unfolded.get_visible_sequence();
    if (!is_skipped(*disk) || visible_sequence <= disk->unfolded.get_folded_sequence()) continue;
    if (visible_sequence > disk->fold_failure.copied_sequence) {
      VARVE_CO_RETURN_IF_ERROR(co_await copy_or_include_disk(stream, disk));
    } else {
      co_await repair_copy(stream, disk);
    }
  }
  co_return Status();
}

Status check_skipped_entries(const FoldCut& cut) {
  for (const auto& [disk_id, disk_cut] : cut.disks) {
    const FoldFailure& failure = disk_cut.disk->fold_failure;
    if (is_skipped(*disk_cut.disk) && disk_cut.last_sequence > failure.copied_sequence) {
      return failure.error;
    }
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
