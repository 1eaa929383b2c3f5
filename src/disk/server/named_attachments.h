#pragma once

#include "disk/ownership/owned_stream.h"
#include "disk/protocol/owner_protocol.pb.h"
#include "exports/export_provider.h"

// The owner's side of `disk attach`, `disk detach` and `disk unblock`. The caller holds the disk's
// operation_mutex.
namespace varve::disk {

Task<Status> attach_disk(OwnedStream& stream, OwnedDisk& disk, OwnerRequest::Attach request,
                         meta::OperationGuard guard, OwnerResponse& response);
Task<Status> detach_disk(OwnedStream& stream, OwnedDisk& disk, OwnerRequest::Detach request,
                         meta::OperationGuard guard, OwnerResponse& response);
Task<Status> clear_direct_client_fence(OwnedStream& stream, OwnedDisk& disk,
                                       meta::OperationGuard guard);

}  // namespace varve::disk
