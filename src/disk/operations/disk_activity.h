#pragma once

#include "disk/protocol/disk_activity.pb.h"
#include "history/disk_head.h"
#include "rpc/method.h"
#include "runtime/task.h"

namespace varve::disk {

class DiskServer;

// Served on NodeRecord::server_address: ActivityRequest, ActivityResponse.
inline constexpr rpc::Method activity_method{0x0410};

// Returns the space of a disk, without load and clients. Reads no object.
DiskActivity summarize_head(const history::DiskHead& head);
// Describes the disks of one server thread from memory.
Task<ActivityResponse> list_disk_activities(DiskServer& server, ActivityRequest request);

}  // namespace varve::disk
