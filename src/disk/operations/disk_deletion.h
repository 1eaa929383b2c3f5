#pragma once

#include "disk/server/disk_server.h"
#include "meta/operation_guard.h"

namespace varve::disk {

// A temporary disk is dropped at once; a disk or an image stays restorable for its retention.
// disk is a result of find_live_disk.
Task<Status> delete_disk(DiskServer& server, VersionedDisk disk, bool is_forced,
                         meta::OperationGuard guard);
// The disk of a writer whose gateway is down, or whose connection was lost, becomes unowned.
Task<Status> check_unowned_disk_has_no_writer(ServerContext& context, const DiskRecord& record);
Task<Status> undelete_disk(ServerContext& context, std::string name, meta::OperationGuard guard);
// Removes the record of a deleted disk before its retention ends.
Task<Status> purge_disk(ServerContext& context, std::string name, meta::OperationGuard guard);

}  // namespace varve::disk
