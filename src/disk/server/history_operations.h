#pragma once

#include "disk/ownership/owned_stream.h"
#include "disk/protocol/owner_protocol.pb.h"
#include "meta/operation_guard.h"

// Operations that add entries to a disk's history without the log: the etcd transaction that
// publishes the new head makes them durable and atomic. The caller holds disk.operation_mutex, has
// blocked writes, and has folded every entry. kUnknown means that the owner was fenced during that
// transaction, so that the operation may have taken effect.
namespace varve::disk {

Task<Status> restore_disk(OwnedStream& stream, OwnedDisk& disk, SequenceNumber sequence,
                          meta::OperationGuard guard);
Task<Status> resize_disk(OwnedStream& stream, OwnedDisk& disk, uint64_t size_bytes,
                         meta::OperationGuard guard);
// Returns how many entries of the range it applied. Like a restore, it fences every attachment.
Task<Result<uint64_t>> replay_entries(OwnedStream& stream, OwnedDisk& disk,
                                      OwnerRequest::Replay request, meta::OperationGuard guard);

// Returns an error unless entry of another disk can be replayed onto target.
Status check_replayable(const history::HistoryEntry& entry, const DiskRecord& target);

}  // namespace varve::disk
