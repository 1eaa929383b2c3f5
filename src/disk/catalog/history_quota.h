#pragma once

#include "disk/catalog/catalog.h"
#include "disk/catalog/project_record.pb.h"
#include "history/history_queries.h"

// The quota on a project's history. The controller sums what the project retains, and publishes a
// HistoryVerdict while that is too much. Each owner applies its cached copy to its own disks, so no
// write waits for etcd. Nothing here shortens history.
namespace varve::disk {

inline constexpr const char* history_verdict_key_prefix = "history_verdicts/";

std::string get_history_verdict_key(std::string_view project_name);

// What the retained entries have written, before deduplication and compression.
uint64_t count_history_bytes(const history::DiskHead& head);
// Returns the totals after the entry at sequence, which is in the window of head.
Task<Result<history::WriteTotals>> read_totals(history::HistoryContext& context,
                                               const history::DiskHead& head,
                                               SequenceNumber sequence);
// The difference of two results bounds the data that the entries in between have replaced.
uint64_t count_changed_bytes(const history::WriteTotals& totals);
// Returns the fields of a RestoredState that depend only on the state at sequence of head, which is
// checkpoint.
Task<Result<RestoredState>> describe_restored_state(history::HistoryContext& context,
                                                    const history::DiskHead& head,
                                                    SequenceNumber sequence,
                                                    const history::Checkpoint& checkpoint);
// Returns the last retained restore of disk that has led to the state at sequence, or else
// sequence.
SequenceNumber find_last_equal_state(const DiskRecord& disk, SequenceNumber sequence,
                                     SequenceNumber oldest_sequence);
// Adds state to the bounded list of disk, and drops the states whose restores have expired.
// changed_bytes is as of its restore.
void add_restored_state(DiskRecord& disk, RestoredState state, uint64_t changed_bytes,
                        SequenceNumber oldest_sequence);
// Bounds the data that only the snapshots and the restored states from before the disk's oldest
// state retain.
uint64_t estimate_snapshot_bytes(std::vector<SnapshotRecord> snapshots, const DiskRecord& disk,
                                 uint64_t oldest_sequence, uint64_t oldest_changed_bytes);

// rows are those of all disks and images of the project. Returns nothing within the quota.
std::optional<HistoryVerdict> compute_history_verdict(const Quota& quota,
                                                      std::span<const DiskUsageRow* const> rows);
bool is_restricted_by(const HistoryVerdict& verdict, const DiskRecord& disk,
                      const history::DiskHead& head, WallTime now);

// Returns the allowance of disk after the restore in place that has led to new_head. While the
// project has a verdict, the disk gets one of its size, unless it has had one within its retention.
Task<HistoryAllowance> compute_history_allowance(meta::MetaStore& meta, const DiskRecord& disk,
                                                 const history::DiskHead& new_head, WallTime now);

}  // namespace varve::disk
