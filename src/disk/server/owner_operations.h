#pragma once

#include "disk/ownership/owned_stream.h"
#include "disk/protocol/owner_protocol.pb.h"

namespace varve::disk {

// Performs request on a disk that this thread owns. Operations on one disk run one at a time.
// Returns kAborted, having changed nothing, if the disk has left. The task must not be cancelled,
// except at shutdown.
Task<Result<OwnerResponse>> perform_owner_request(LocalDisk local, OwnerRequest request);

}  // namespace varve::disk
