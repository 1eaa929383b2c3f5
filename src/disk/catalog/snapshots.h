#pragma once

#include "disk/catalog/catalog.h"

// The etcd records of snapshots. A snapshot is a root until it has been deleted for its disk's
// retention, or until the disk's record is removed.
namespace varve::disk {

inline constexpr const char* snapshot_key_prefix = "snapshots/";

// A deleted snapshot is stored under the name NAME:ID, which frees NAME.
std::string get_snapshot_key(DiskId disk_id, std::string_view name);

// A deleted snapshot lasts for the longest retention that its disk has had since the deletion. Its
// stored end is that of the deletion, and this raises it to the current one.
void update_end_time(SnapshotRecord& snapshot, const DiskRecord& disk);

// Includes the deleted ones, with their stored ends, and every change that has completed. Oldest
// first.
Task<Result<std::vector<SnapshotRecord>>> list_snapshots(meta::MetaStore& meta, DiskId disk_id);
// name is NAME or NAME:ID. If no live snapshot matches, returns the most recently deleted one.
Task<Result<SnapshotRecord>> find_snapshot(meta::MetaStore& meta, DiskRecord disk,
                                           std::string name);

Task<Status> delete_snapshot(meta::MetaStore& meta, DiskId disk_id, std::string name,
                             meta::ClusterTime now, meta::OperationGuard guard);
// The controller's removal of the deleted snapshots whose retention has ended, and of the snapshots
// whose disk has no record.
Task<Status> remove_expired_snapshots(meta::MetaStore& meta, meta::ClusterTime now);

// Moves each snapshot whose name the target lacks. Both disks have the same name, and the target's
// history begins after the source's last sequence.
Task<Status> move_snapshots(meta::MetaStore& meta, DiskId source_id, DiskId target_id,
                            meta::OperationGuard guard);

}  // namespace varve::disk
