#pragma once

#include <functional>

#include "base/units.h"

namespace varve {

struct DeviceSchedulerOptions {
  // Lower classes yield for this long after a request of a client or of a fold.
  Duration contention_period = 2s;
  // Bounds one read or write of a class that yields. A positive multiple of 4096.
  uint64_t step_size = 512 * kibibyte;
  // The time of the last client I/O that another event loop, that of the log, sent to the device.
  std::function<MonotonicTime()> get_last_append_time = [] { return MonotonicTime::min(); };
};

}  // namespace varve
