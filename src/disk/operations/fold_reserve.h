#pragma once

#include "disk/state/server_context.h"

namespace varve::disk {

// On a full cluster, new metadata takes the space that folds need for acknowledged writes. Running
// owners fold at once, but a failed one's writes wait for a takeover. So each command that adds a
// head first awaits this. It returns at once unless the store is full, and fails with
// kFailedPrecondition, naming a disk, if such writes are still unfolded after some seconds.
Task<Status> wait_for_folds_of_failed_owners(ServerContext& context);

}  // namespace varve::disk
