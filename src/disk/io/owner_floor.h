#pragma once

#include "disk/ownership/owned_stream.h"
#include "exports/floor.h"

// The owner's side of floors (docs/groups.md). Thread: the stream's event loop.
namespace varve::disk {

// Returns the disk's last timestamp, for a client to pass on to the owners of its other disks.
exports::Floor make_floor(const LocalDisk& local);

// Makes floor a lower bound of the disk's later timestamps. A floor that is over max_clock_error
// ahead of this node's clock is recorded as a FloorLead; if it lacks its checksum, it is ignored
// instead, and the result is false.
bool apply_floor(const LocalDisk& local, exports::Floor floor);

}  // namespace varve::disk
