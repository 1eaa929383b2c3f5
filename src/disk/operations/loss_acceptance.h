#pragma once

#include "disk/catalog/disk_record.pb.h"
#include "disk/state/server_context.h"
#include "meta/operation_guard.h"

// What an administrator can give up after the cluster has lost more than two nodes.
namespace varve::disk {

// Stands for the streams that a forced recovery of etcd may have lost without a trace. Any disk
// that existed before that recovery may have entries in them.
inline constexpr StreamId forced_recovery_stream_id{};

// A stream of which acknowledged entries may have no copy left, or whose sealed disks still lack
// their clones.
struct LostStream {
  StreamId id{};
  std::vector<std::string> disk_names;  // Those that may have entries in it.
  Duration writer_delay{};  // For this long, a writer that is cut off could still acknowledge.
};

// Fences each stream that has lost a segment and whose writer has ended.
Task<Result<std::vector<LostStream>>> find_lost_streams(ServerContext& context);

// Seals the disks of each stream, and ends it before its first missing batch. The next owner of
// each disk drops the entries that follow the gap. Unless are_hosts_off, it first waits until no
// writer can acknowledge any more. Has no effect on a stream that has lost nothing.
Task<Status> end_lost_streams(ServerContext& context, std::vector<StreamId> ids, bool are_hosts_off,
                              meta::OperationGuard guard);

// Returns false if the disk's head exists. Otherwise removes its record, or fails with
// kFailedPrecondition if a running owner has the head in memory, or the disk has a snapshot.
Task<Result<bool>> discard_disk_with_lost_head(ServerContext& context, DiskId id,
                                               meta::OperationGuard guard);

// Removes the record of a live disk without reading its history, which may be damaged. Its owner is
// fenced, so that owner's other disks fail over.
Task<Status> discard_disk_record(ServerContext& context, DiskId id, meta::OperationGuard guard);

// Fences the stream that owns the disk, if one does, so that the caller may write the record.
Task<Status> fence_owner(ServerContext& context, const DiskRecord& record);

}  // namespace varve::disk
