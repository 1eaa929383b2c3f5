#pragma once

#include "disk/ownership/owned_stream.h"
#include "disk/protocol/owner_protocol.pb.h"

// The reading of disks for one pass of select_cut.
namespace varve::disk {

inline constexpr Duration max_cut_hold_duration = 1s;

// Reads those disks of request that stream owns. The first pass also keeps the readings valid, as
// far as this owner can: later writes get timestamps above the time of request or, without a time,
// wait for the second pass. Returns kAborted if the stream may have a successor.
Task<Result<OwnerResponse>> read_owned_disks(std::shared_ptr<OwnedStream> stream,
                                             OwnerRequest::ReadCut request);

// record is unowned, and head is its head.
Task<Result<CutReading>> read_unowned_disk(ServerContext& context, DiskRecord record,
                                           history::DiskHead head, OwnerRequest::ReadCut request);

}  // namespace varve::disk
