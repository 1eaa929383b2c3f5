#pragma once

#include <optional>

#include "base/result.h"
#include "base/units.h"
#include "runtime/semaphore.h"

namespace varve::api {

// The share of one node's API that one project gets. Thread: one event loop.
class ProjectLimiter {
 public:
  static constexpr size_t max_running_request_count = 8;
  static constexpr size_t max_waiting_request_count = 128;
  static constexpr Duration max_wait_duration = 1min;
  // Each change leaves about 1 KiB in etcd for an hour.
  static constexpr double changes_per_second = 10;
  static constexpr double max_change_burst = 5000;
  static constexpr size_t max_running_operation_count = 64;

  // The errors of both have the HTTP status 429.
  Task<Result<Semaphore::Permit>> admit_request();
  // weight counts the disks that the change names.
  Status admit_change(MonotonicTime now, size_t weight, size_t running_operation_count);

 private:
  Semaphore slots_{max_running_request_count};
  size_t waiting_count_ = 0;
  double change_allowance_ = max_change_burst;
  std::optional<MonotonicTime> allowance_time_;
};

}  // namespace varve::api
