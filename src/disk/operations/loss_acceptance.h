#pragma once

#include "disk/catalog/disk_record.pb.h"
#include "disk/state/server_context.h"
#include "meta/change_claim.h"

// What an administrator can give up after the cluster has lost more than two nodes.
namespace varve::disk {

// A fenced stream of which acknowledged entries may have no copy left.
struct LostStream {
  StreamId id{};
  std::vector<std::string> disk_names;  // Those that may have entries in it.
};

Task<Result<std::vector<LostStream>>> find_lost_streams(ServerContext& context);

// Ends the stream before its first missing batch. The next owner of each of its disks drops the
// entries that follow the gap, and fences the disk's attachments. Has no effect on a stream that
// has lost nothing.
Task<Status> end_lost_stream(ServerContext& context, StreamId id, meta::ChangeClaim claim);

// Removes the record of a live disk without reading its history, which may be damaged. Its owner is
// fenced, so that owner's other disks fail over.
Task<Status> discard_disk_record(ServerContext& context, DiskId id, meta::ChangeClaim claim);

// Fences the stream that owns the disk, if one does, so that the caller may write the record.
Task<Status> fence_owner(ServerContext& context, const DiskRecord& record);

}  // namespace varve::disk
