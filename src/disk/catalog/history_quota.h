#pragma once

#include "disk/catalog/catalog.h"
#include "disk/catalog/project_record.pb.h"
#include "history/disk_head.h"

// The quota on a project's history. The controller sums what the project retains, and publishes a
// HistoryVerdict while that is too much. Each owner applies its cached copy to its own disks, so no
// write waits for etcd. Nothing here shortens history.
namespace varve::disk {

inline constexpr const char* history_verdict_key_prefix = "history_verdicts/";

std::string get_history_verdict_key(std::string_view project_name);

// What the retained entries have written, before deduplication and compression.
uint64_t count_history_bytes(const history::DiskHead& head);
// The difference of two results bounds the data that the entries in between have replaced.
uint64_t count_changed_bytes(const history::WriteTotals& totals);
// Bounds the data that only the snapshots from before the disk's oldest state retain.
uint64_t estimate_snapshot_bytes(std::vector<SnapshotRecord> snapshots, const DiskRecord& disk,
                                 uint64_t oldest_sequence, uint64_t oldest_changed_bytes);

// rows are those of all disks and images of the project. Returns nothing within the quota.
std::optional<HistoryVerdict> compute_history_verdict(const Quota& quota,
                                                      std::span<const DiskUsageRow* const> rows);
bool is_restricted_by(const HistoryVerdict& verdict, const DiskRecord& disk,
                      const history::DiskHead& head, WallTime now);

// Updates disk for the restore in place that has just led to position. While the project has a
// verdict, the disk gets an allowance of its size, unless it has had one within its retention.
Task<> record_restore(meta::MetaStore& meta, DiskRecord& disk, history::HistoryPosition position,
                      WallTime now);

}  // namespace varve::disk
