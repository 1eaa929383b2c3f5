#pragma once

#include "disk/server/disk_server.h"

namespace varve::disk {

// Counts the deleted ones too.
inline constexpr size_t max_snapshot_count_per_disk = 1000;

// Creates the snapshot name of the disk of source, at its point.
Task<Result<SnapshotRecord>> create_disk_snapshot(DiskServer& server, DiskVersion source,
                                                  std::string name, meta::OperationGuard guard);
// Creates the snapshot name of every member at one cut of their current states, in one transaction.
Task<Result<std::vector<SnapshotRecord>>> create_group_snapshot(DiskServer& server,
                                                                std::string group_name,
                                                                std::string name,
                                                                std::optional<WallTime> time,
                                                                meta::OperationGuard guard);

}  // namespace varve::disk
