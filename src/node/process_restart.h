#pragma once

#include "base/units.h"
#include "log/log_node_options.h"
#include "node/host_files.h"

namespace varve::node {

// Replaces this process with a new run of its command line, as after a crash. Returns on failure.
// extends_backoff makes get_min_restart_uptime grow.
void restart_process(const log::LogHandover& handover = {}, bool extends_backoff = true);
// What the previous run has passed to restart_process.
log::LogHandover get_log_handover();

struct StalledProcess {
  int pid = 0;
  std::vector<Path> stalled_directories;
};

// Like restart_process, but the new run has another pid; see stalled_process.h.
void restart_stalled_process(const std::vector<Path>& stalled_directories);
// Returns nullopt unless restart_stalled_process has started this run.
std::optional<StalledProcess> get_stalled_process();

// Zero at first. It grows with each restart, so that a device that keeps failing causes few.
Duration get_min_restart_uptime();

}  // namespace varve::node
