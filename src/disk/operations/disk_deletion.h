#pragma once

#include "disk/disk_server.h"

namespace varve::disk {

// A temporary disk is dropped at once; a disk or an image stays restorable for its retention.
Task<Status> delete_disk(DiskServer& server, std::string name, bool is_forced);
Task<Status> undelete_disk(ServerContext& context, std::string name);
// Removes the record of a deleted disk before its retention ends.
Task<Status> purge_disk(ServerContext& context, std::string name);

}  // namespace varve::disk
