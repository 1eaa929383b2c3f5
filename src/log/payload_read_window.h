#pragma once

#include "health/adaptive_window.h"
#include "runtime/scheduler.h"
#include "runtime/semaphore.h"

namespace varve::log {

// The reads of recovered payloads of one thread. Their responses share the link and the connections
// of that thread's appends and heartbeats, so a fold requests only as much as arrives within a
// fraction of the lease. A client's read counts, but never waits. Thread: one event loop.
class PayloadReadWindow {
 public:
  // One read, which is in flight until it is destroyed.
  class Transfer {
   public:
    Transfer(PayloadReadWindow& window, uint64_t size)
        : window_(window), size_(size), in_flight_bytes_(window.in_flight_bytes_ += size) {}
    Transfer(const Transfer&) = delete;
    ~Transfer() {
      window_.in_flight_bytes_ -= size_;
      window_.has_completion_.notify_all();
    }

    Duration estimate_latency() const { return window_.bound_.estimate_latency(in_flight_bytes_); }
    void record_success() {
      window_.bound_.record_transfer(size_, in_flight_bytes_,
                                     Scheduler::get_current().get_monotonic_time() - start_time_);
    }

   private:
    PayloadReadWindow& window_;
    const uint64_t size_;
    const uint64_t in_flight_bytes_;
    const MonotonicTime start_time_ = Scheduler::get_current().get_monotonic_time();
  };

  // Returns the size of the read that the caller may start before it suspends. Callers take turns.
  Task<uint64_t> wait_for_capacity() {
    const Semaphore::Permit turn = co_await turn_mutex_.acquire();
    while (in_flight_bytes_ >= bound_.get_size()) co_await has_completion_.wait();
    co_return bound_.get_size() / 4;
  }

 private:
  health::AdaptiveWindow bound_{{.min_size = 128 * kibibyte,
                                 .initial_size = 256 * kibibyte,
                                 .max_size = 16 * mebibyte,
                                 .max_queue_delay = 25ms}};
  uint64_t in_flight_bytes_ = 0;
  Semaphore turn_mutex_{1};
  Condition has_completion_;
};

}  // namespace varve::log
