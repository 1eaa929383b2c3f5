#pragma once

#include "disk/io/rate_limiter.h"

namespace varve::disk {

// The state that admission keeps for each disk.
struct DiskAdmission {
  RateLimiter rate_limiter;
  uint64_t in_flight_bytes = 0;  // Sequenced and not yet durable, as the Backlog counts them.
  uint64_t finish_tag = 0;       // Of its last write in the fair queue.
  // The time at which the guaranteed rate has paid for all its writes.
  MonotonicTime guarantee_used_until;
};

}  // namespace varve::disk
