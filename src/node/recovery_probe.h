#pragma once

#include <functional>

#include "node/host_files.h"

namespace varve::node {

// Probes the directory of a failed device once a second, on a thread of its own that lasts as long
// as the process. The result never blocks, and returns true while the directory is a node's and
// passes its probes.
std::function<bool()> start_recovery_probe(Path directory);

}  // namespace varve::node
