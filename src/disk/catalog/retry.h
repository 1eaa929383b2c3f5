#pragma once

#include <algorithm>

#include "base/result.h"
#include "runtime/runtime.h"

namespace varve::disk {

// A conflict, or a failure to reach a node or etcd.
inline bool is_retryable_error(const Status& status) {
  return absl::IsAborted(status) || is_transient_error(status);
}

// The objects of a head that is not pinned can be collected once a newer head has replaced it, so
// their absence calls for reading the head again.
template <typename T>
Result<T> convert_missing_to_conflict(Result<T> result) {
  if (absl::IsNotFound(result.status())) return absl::AbortedError(result.status().message());
  return result;
}

// Awaits attempt(is_retry) until it returns no retryable error. After timeout it
// returns the last error as kUnavailable. attempt may be a coroutine lambda.
template <typename Attempt, typename T = decltype(std::declval<Attempt>()(false).await_resume())>
Task<T> retry_with_backoff(Duration timeout, Attempt attempt) {
  Runtime& runtime = Runtime::get_current();
  const MonotonicTime deadline = runtime.get_monotonic_time() + timeout;
  for (int retry_count = 0;; ++retry_count) {
    T result = co_await attempt(retry_count > 0);
    const Status status = get_status(result);
    if (!is_retryable_error(status)) co_return result;
    if (runtime.get_monotonic_time() >= deadline)
      co_return absl::UnavailableError(status.message());
    co_await sleep_for(std::min<Duration>(retry_count * 10ms, 200ms));
  }
}

}  // namespace varve::disk
