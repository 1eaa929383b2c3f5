#pragma once

#include "runtime/scheduler.h"
#include "runtime/task.h"
#include "store/engine/local_store_types.h"

namespace varve::store {

// Makes the reads of scrubs and compaction yield to client I/O. While the node is busy, they read
// small steps one at a time, and pause for a multiple of each step's latency. So a client request
// waits behind one step at most, and the rate falls as the device's queue grows.
// Thread: owned by one event loop.
class BackgroundPacer {
 public:
  explicit BackgroundPacer(const LocalStoreOptions& options) : options_(options) {}

  void record_client_request() { last_request_time_ = get_time(); }
  bool is_log_busy() const { return is_recent(options_.get_last_append_time()); }
  bool is_busy() const { return is_recent(last_request_time_) || is_log_busy(); }

  uint64_t get_step_size(uint64_t idle_step_size) const {
    return is_busy() ? std::min(idle_step_size, options_.busy_step_size) : idle_step_size;
  }
  // Follows the read of a step that began at start_time.
  Task<> yield_after_step(MonotonicTime start_time) const {
    if (!is_busy()) co_return;
    co_await sleep_for(std::min((get_time() - start_time) * options_.busy_pause_factor, max_pause));
  }

 private:
  // Keeps a stall of the device or of the process from being multiplied.
  static constexpr Duration max_pause = 250ms;

  static MonotonicTime get_time() { return Scheduler::get_current().get_monotonic_time(); }
  bool is_recent(MonotonicTime time) const { return time + options_.busy_period > get_time(); }

  const LocalStoreOptions& options_;
  MonotonicTime last_request_time_ = MonotonicTime::min();
};

}  // namespace varve::store
