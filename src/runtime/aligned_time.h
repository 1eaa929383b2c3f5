#pragma once

#include "base/units.h"

namespace varve {

// The first multiple of interval after time. Periodic tasks that sleep until then share a wake-up.
inline MonotonicTime get_aligned_time(MonotonicTime time, Duration interval) {
  return time - time.time_since_epoch() % interval + interval;
}

}  // namespace varve
