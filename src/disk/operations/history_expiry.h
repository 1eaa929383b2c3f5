#pragma once

#include "disk/server_context.h"

namespace varve::disk {

// Flushes and expires the history of every disk for which that is due: through its owner, or by
// compare-and-swap if it has none. Drops the deleted disks whose retention has ended, and abandoned
// temporary disks. A disk that cannot be processed now keeps its history until the next call.
Task<Status> expire_all_history(ServerContext& context);

}  // namespace varve::disk
