#include "disk/catalog/history_quota.h"

#include "base/project_name.h"
#include "base/safety_rule.h"

namespace varve::disk {
namespace {

// Writes are only throttled until the quota is exceeded by this fraction of it.
constexpr uint64_t throttling_margin_divisor = 10;

}  // namespace

std::string get_history_verdict_key(std::string_view project_name) {
  return fmt::format("{}{}", history_verdict_key_prefix, project_name);
}

uint64_t count_history_bytes(const history::DiskHead& head) {
  return (head.totals - head.oldest_totals).stored_block_count * block_size;
}

uint64_t count_changed_bytes(const history::WriteTotals& totals) {
  return totals.stored_block_count * block_size + totals.zeroed_bytes;
}

uint64_t estimate_snapshot_bytes(std::vector<SnapshotRecord> snapshots, const DiskRecord& disk,
                                 uint64_t oldest_sequence, uint64_t oldest_changed_bytes) {
  std::erase_if(snapshots, [&](const SnapshotRecord& snapshot) {
    return snapshot.sequence() >= oldest_sequence;
  });
  std::ranges::sort(snapshots, {}, &SnapshotRecord::sequence);
  SnapshotRecord& oldest_state = snapshots.emplace_back();
  oldest_state.set_sequence(oldest_sequence);
  oldest_state.set_changed_bytes(oldest_changed_bytes);
  oldest_state.set_last_restore_sequence(disk.last_restore_sequence());
  uint64_t byte_count = 0;
  for (size_t index = 0; index + 1 < snapshots.size(); ++index) {
    const SnapshotRecord& snapshot = snapshots[index];
    const SnapshotRecord& next = snapshots[index + 1];
    if (next.sequence() == snapshot.sequence()) continue;
    // A restore can replace every block without writing one.
    const uint64_t replaced_bytes = next.last_restore_sequence() > snapshot.sequence()
                                        ? UINT64_MAX
                                        : next.changed_bytes() - snapshot.changed_bytes();
    byte_count += std::min(snapshot.private_bytes(), replaced_bytes);
  }
  return byte_count;
}

std::optional<HistoryVerdict> compute_history_verdict(const Quota& quota,
                                                      std::span<const DiskUsageRow* const> rows) {
  const uint64_t max_bytes = quota.max_history_bytes();
  uint64_t total_bytes = 0;
  uint64_t read_only_bytes = 0;
  uint64_t writable_count = 0;
  for (const DiskUsageRow* row : rows) {
    total_bytes += row->history_bytes();
    if (!row->is_deleted() && !row->is_image()) {
      ++writable_count;
    } else if (is_rule_enforced("disk.deleted_disks_lower_the_share")) {
      read_only_bytes += row->history_bytes();
    }
  }
  if (max_bytes == 0 || total_bytes <= max_bytes) return std::nullopt;
  HistoryVerdict verdict;
  verdict.set_share_bytes(subtract_saturating(max_bytes, read_only_bytes) /
                          std::max<uint64_t>(writable_count, 1));
  verdict.set_refuses_writes(total_bytes - max_bytes > max_bytes / throttling_margin_divisor);
  for (const DiskUsageRow* row : rows) {
    if (!row->is_deleted() && row->snapshot_bytes() > 0 &&
        row->history_bytes() >= verdict.share_bytes()) {
      verdict.add_exceeding_disk_ids(row->disk_id());
    }
  }
  std::ranges::sort(*verdict.mutable_exceeding_disk_ids());
  return verdict;
}

bool is_restricted_by(const HistoryVerdict& verdict, const DiskRecord& disk,
                      const history::DiskHead& head, WallTime now) {
  const HistoryAllowance& allowance = disk.history_allowance();
  if (head.totals.stored_block_count < allowance.end_block_count() &&
      now < WallTime(Duration(allowance.end_time_ns()))) {
    return false;
  }
  return count_history_bytes(head) >= verdict.share_bytes() ||
         std::ranges::binary_search(verdict.exceeding_disk_ids(), disk.id());
}

Task<> record_restore(meta::MetaStore& meta, DiskRecord& disk, history::HistoryPosition position,
                      WallTime now) {
  disk.set_last_restore_sequence(get_value(position.sequence));
  if (now < WallTime(Duration(disk.history_allowance().end_time_ns())) &&
      is_rule_enforced("disk.one_allowance_per_retention")) {
    co_return;
  }
  // A new disk or clone has stored nothing, so creating disks yields no allowances.
  uint64_t block_count = divide_rounding_up(disk.size_bytes(), block_size);
  if (is_rule_enforced("disk.allowance_is_at_most_stored_bytes"))
    block_count = std::min(block_count, position.totals.stored_block_count);
  if (block_count == 0) co_return;
  const Result<meta::KeyValue> verdict =
      co_await meta.get(get_history_verdict_key(get_project_name(disk.name())));
  // A failed read must fail neither the restore nor the writes after it.
  if (verdict.ok() && !verdict->exists()) co_return;
  HistoryAllowance& allowance = *disk.mutable_history_allowance();
  allowance.set_end_block_count(position.totals.stored_block_count + block_count);
  allowance.set_end_time_ns(
      (now + Duration(disk.settings().retention_ns())).time_since_epoch().count());
  // Shortening the retention for the restore must not bring the next allowance forward.
  for (const RetentionHold& hold : disk.retention_holds())
    allowance.set_end_time_ns(std::max(allowance.end_time_ns(), hold.end_time_ns()));
}

}  // namespace varve::disk
