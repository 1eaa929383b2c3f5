#pragma once

#include "runtime/runtime.h"

namespace varve::gateway {

// Delays the retries of all disks of a gateway, so that together they load the cluster like a few
// disks, and not in step with other gateways. Each success ends two delays, so the disks resume
// within a few round trips once the cluster serves them again. Thread: one event loop.
class RetryPacer {
 public:
  explicit RetryPacer(Runtime& runtime) : runtime_(runtime) {}

  // attempt_count is the number of the caller's failed attempts.
  Task<> wait_before_retry(size_t attempt_count);
  void record_success();

 private:
  Runtime& runtime_;
  size_t waiter_count_ = 0;
  IntrusiveList<Waiter> waiters_;
};

}  // namespace varve::gateway
