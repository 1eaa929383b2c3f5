#include "disk/fold/head_publication.h"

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
  change.retention = get_retention_policy(disk.record.value, change.now);
  VARVE_CO_ASSIGN_OR_RETURN(heads_.at(disk.get_id()).update,
                            co_await disk.history->prepare_update(std::move(change), writer_));
  co_return co_await writer_.flush_if_full();
}

Buffer HeadPublication::encode_table() const {
  StreamTable table;
  for (const auto& [disk_id, disk] : stream_.disks) {
    const auto head = heads_.find(disk_id);
    table.set_head(
        disk_id, disk->get_epoch(),
        head == heads_.end() ? disk->history->get_head_hash() : head->second.update->head_hash);
  }
  return table.encode();
}

Task<Result<meta::Revision>> HeadPublication::commit(BatchNumber folded_through,
                                                     meta::Transaction transaction) {
  constexpr int max_attempt_count = 8;
  const log::FoldPoint fold_point{folded_through, writer_.add_object(encode_table())};
  VARVE_CO_RETURN_IF_ERROR(co_await writer_.flush());
  for (int attempt_count = 1;; ++attempt_count) {
    meta::Transaction attempt = transaction;
    // A cycle that began after the puts has not marked their objects, and its roots lack them.
    if (is_rule_enforced("disk.fold_requires_gc_epoch")) {
      meta::require_gc_epoch(attempt, writer_.get_gc_epoch());
    }
    std::optional lock(co_await stream_.head_commit_mutex.acquire());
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
