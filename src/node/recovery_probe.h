#pragma once

#include "node/host_files.h"
#include "runtime/task.h"

namespace varve::node {

// Returns once the directory of a failed device is a node's and has passed its probes for several
// seconds. They run on a thread that lasts as long as the process, since one may never return.
Task<> wait_until_device_recovers(Path directory);

}  // namespace varve::node
