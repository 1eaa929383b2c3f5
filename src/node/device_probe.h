#pragma once

#include <chrono>
#include <optional>

#include "node/host_files.h"
#include "runtime/file_descriptor.h"

namespace varve::node {

// Runs probe_data_directory in a child process. A thread that waits for a stalled device would keep
// this process from ending or restarting. Start it while the process is small, since it forks.
class DeviceProbe {
 public:
  using Clock = std::chrono::steady_clock;

  static Result<DeviceProbe> start(const Path& directory);

  // Returns nullopt if the probe is still running at deadline. The result never changes afterwards.
  std::optional<Status> wait_for_result(Clock::time_point deadline);

 private:
  DeviceProbe(int pid, SharedDescriptor pipe) : pid_(pid), pipe_(std::move(pipe)) {}

  int pid_;
  SharedDescriptor pipe_;  // The child writes an error message to it, if any, and exits.
  std::optional<Status> result_;
};

}  // namespace varve::node
