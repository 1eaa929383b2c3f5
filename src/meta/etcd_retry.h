#pragma once

#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace varve::meta {

// The one backoff of all requests to etcd: the delay after failure_count + 1 consecutive failures.
Duration compute_retry_delay(uint64_t failure_count);

// True if etcd did not respond, or has compacted a revision that an earlier request returned.
inline bool is_outage_error(const Status& status) {
  return is_transient_error(status) || absl::IsOutOfRange(status);
}

// Sleeps for compute_retry_delay, and logs error at growing intervals.
Task<> wait_after_failure(Status error, uint64_t failure_count);

// Awaits function(), which reads etcd, until it returns no outage error. function returns a Task of
// a Status or Result, and may be a coroutine lambda.
template <typename Function, typename T = decltype(std::declval<Function>()().await_resume())>
Task<T> retry_through_outage(Function function) {
  for (uint64_t failure_count = 0;; ++failure_count) {
    T result = co_await function();
    if (!is_outage_error(get_status(result))) co_return result;
    co_await wait_after_failure(get_status(result), failure_count);
  }
}

}  // namespace varve::meta
