#pragma once

#include "disk/state/server_context.h"
#include "runtime/semaphore.h"

namespace varve::disk {

// Flushes and expires the history of every disk for which that is due: through its owner, or by
// compare-and-swap if it has none. Drops the deleted disks whose retention has ended, and abandoned
// temporary disks. A disk that cannot be processed now keeps its history until the next call.
// pass_mutex keeps the two kinds of pass from undoing each other's compare-and-swaps.
Task<Status> expire_all_history(ServerContext& context, Semaphore& pass_mutex);
// Does the same for only those disks without an owner of which something has expired. It takes
// 5 ms per disk of the catalog, and writes nothing unless it finds one.
Task<Status> expire_unowned_history(ServerContext& context, Semaphore& pass_mutex);

}  // namespace varve::disk
