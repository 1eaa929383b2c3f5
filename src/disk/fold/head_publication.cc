#include "disk/fold/head_publication.h"

#include <algorithm>
#include <ranges>

#include "base/safety_rule.h"
#include "disk/catalog/retention_holds.h"
#include "disk/catalog/stream_table.h"
#include "meta/gc_epoch.h"

namespace varve::disk {

HeadPublication::~HeadPublication() {
  for (const auto& [disk_id, head] : heads_) head.disk->end_head_change();
}

void HeadPublication::add_disk(OwnedDisk& disk) {
  disk.begin_head_change();
  heads_[disk.get_id()].disk = stream_.disks.at(disk.get_id());
}

Task<std::optional<history::MergeResult>> HeadPublication::take_finished_merge(OwnedDisk& disk) {
  if (!disk.merge.get_finished()) co_return std::nullopt;
  const FinishedMerge& merge = *disk.merge.get_finished();
  heads_.at(disk.get_id()).installs_merge = true;
  // A merge whose layers have been collected is dropped, and planned again.
  if (!(co_await merge.writer->renew(writer_.get_gc_epoch())).ok()) co_return std::nullopt;
  writer_.add_stored_objects(merge.writer->get_stored_hashes());
  co_return merge.result;
}

Task<Status> HeadPublication::prepare_head(OwnedDisk& disk,
                                           std::vector<history::HistoryEntry> entries,
                                           history::AttachmentState attachments) {
  history::HistoryChange change{.entries = std::move(entries),
                                .attachments = std::move(attachments),
                                .defers_checkpoint = uses_expiry_reserve_};
  change.merge = co_await take_finished_merge(disk);
  change.now = stream_.context.get_cluster_time();
  change.retention = stream_.get_retention_policy(disk, change.now);
  PendingHead& head = heads_.at(disk.get_id());
  if (disk.history->has_expired_history(change.now, change.retention))
    head.expiring_change = change;
  VARVE_CO_ASSIGN_OR_RETURN(head.update,
                            co_await disk.history->prepare_update(std::move(change), writer_));
  co_return co_await writer_.flush_if_full();
}

bool HeadPublication::has_outdated_expiry(const PendingHead& head) const {
  if (!head.expiring_change) return false;
  const history::RetentionPolicy& applied = head.expiring_change->retention;
  const history::RetentionPolicy current =
      stream_.get_retention_policy(*head.disk, head.expiring_change->now);
  return current.duration > applied.duration || current.hold_timestamp < applied.hold_timestamp;
}

Task<Status> HeadPublication::cancel_outdated_expiries() {
  for (auto& [disk_id, head] : heads_) {
    if (!has_outdated_expiry(head)) continue;
    history::HistoryChange change = *std::exchange(head.expiring_change, std::nullopt);
    change.retention.hold_timestamp = WallTime::min();
    table_hash_.reset();
    VARVE_CO_ASSIGN_OR_RETURN(
        head.update, co_await head.disk->history->prepare_update(std::move(change), writer_));
  }
  co_return Status();
}

Task<Result<Hash>> HeadPublication::store_table_and_lock(std::optional<Semaphore::Permit>& lock) {
  const auto is_outdated = [this](const PendingHead& head) { return has_outdated_expiry(head); };
  do {
    lock.reset();
    VARVE_CO_RETURN_IF_ERROR(co_await cancel_outdated_expiries());
    if (!table_hash_) table_hash_ = writer_.add_object(encode_table());
    VARVE_CO_RETURN_IF_ERROR(co_await writer_.prepare_publication());
    lock.emplace(co_await stream_.head_commit_mutex.acquire(StreamState::exclusive_unit_count));
  } while (std::ranges::any_of(std::views::values(heads_), is_outdated));
  co_return *table_hash_;
}

Buffer HeadPublication::encode_table() const {
  StreamTable table;
  for (const auto& [disk_id, disk] : stream_.disks) {
    const auto head = heads_.find(disk_id);
    // The disk may have been handed over, and have returned, since this fold selected it.
    const bool has_new_head =
        head != heads_.end() &&
        (head->second.disk == disk || !is_rule_enforced("disk.returned_disk_keeps_its_head"));
    table.set_head(disk_id, disk->get_epoch(),
                   has_new_head ? head->second.update->head_hash : disk->history->get_head_hash());
  }
  return table.encode();
}

Task<Result<meta::Revision>> HeadPublication::commit(BatchNumber folded_through,
                                                     meta::Transaction transaction) {
  constexpr int max_attempt_count = 8;
  for (int attempt_count = 1;; ++attempt_count) {
    std::optional<Semaphore::Permit> lock;
    VARVE_CO_ASSIGN_OR_RETURN(const Hash table_hash, co_await store_table_and_lock(lock));
    const log::FoldPoint fold_point{folded_through, table_hash};
    meta::Transaction attempt = transaction;
    // A cycle that began after the puts has not marked their objects, and its roots lack them.
    if (is_rule_enforced("disk.fold_requires_gc_epoch")) {
      meta::require_gc_epoch(attempt, writer_.get_gc_epoch());
    }
    const Result<meta::Revision> revision = co_await stream_.writer->commit(attempt, fold_point);
    if (revision.ok()) co_await install_heads();
    lock.reset();
    if (!absl::IsAborted(revision.status()) || attempt_count == max_attempt_count) {
      co_return revision;
    }
    VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch gc_epoch,
                              co_await meta::read_gc_epoch(stream_.context.meta));
    VARVE_CO_RETURN_IF_ERROR(co_await writer_.renew(std::max(gc_epoch, writer_.get_gc_epoch())));
  }
}

Task<> HeadPublication::install_heads() {
  for (auto& [disk_id, head] : heads_) {
    head.disk->apply_update(std::move(*head.update));
    if (head.installs_merge) head.disk->merge.clear_finished();
    co_await yield_if_due(Priority::fold);
  }
}

}  // namespace varve::disk
