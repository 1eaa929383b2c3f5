#pragma once

#include "base/units.h"
#include "log/log_node_options.h"

namespace varve::node {

// Replaces this process with a new run of its command line, as after a crash. Returns on failure.
// extends_backoff makes get_min_restart_uptime grow.
void restart_process(const log::LogHandover& handover = {}, bool extends_backoff = true);
// What the previous run has passed to restart_process.
log::LogHandover get_log_handover();

// Zero at first. It grows with each restart, so that a device that keeps failing causes few.
Duration get_min_restart_uptime();

}  // namespace varve::node
