#pragma once

#include "disk/state/history_restriction.h"
#include "disk/state/rate_limiter.h"
#include "runtime/semaphore.h"

namespace varve::disk {

// The state that admission keeps for each disk.
struct DiskAdmission {
  RateLimiter rate_limiter;
  HistoryRestriction history_restriction;
  // Held by a read whose patches take more memory than the buffer space that it was charged.
  Semaphore fragmented_read_mutex{1};
  uint64_t in_flight_bytes = 0;        // Sequenced and not yet durable, as the Backlog counts them.
  bool awaits_missing_object = false;  // See FoldFailure.
  bool awaits_handover = false;  // Its writes take the log, since a reference prevents a handover.
  uint64_t finish_tag = 0;       // Of its last write in the fair queue.
  // It has used as much of the reserve as this exceeds the AdmissionController's reserve clock.
  uint64_t reserve_tag = 0;
  // The time at which the guaranteed rate has paid for all its writes.
  MonotonicTime guarantee_used_until;
  // When the latest requested fold of a rate-limited disk began, or is to begin.
  MonotonicTime requested_fold_time = MonotonicTime::min();
};

}  // namespace varve::disk
