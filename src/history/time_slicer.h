#pragma once

#include "runtime/runtime.h"
#include "runtime/semaphore.h"

namespace varve::history {

// Gives any number of background tasks one shared slice of each loop iteration of their event loop.
// Unlike Runtime::should_yield, it grants the slice even when foreground work has made the loop
// iteration overdue, so folds and merges keep up under load. Thread: one event loop.
class TimeSlicer {
 public:
  static constexpr Duration slice_duration = 150us;

  // Await this between steps of at most about slice_duration.
  Task<> yield_if_due() {
    std::optional<Semaphore::Permit> permit = queue_.try_acquire();
    if (!permit) permit = co_await queue_.acquire();
    Runtime& runtime = Runtime::get_current();
    if (runtime.get_monotonic_time() > slice_end_ || runtime.should_inject_fault("history.yield")) {
      co_await runtime.wait_for_next_iteration();
      slice_end_ = runtime.get_monotonic_time() + slice_duration;
    }
  }

 private:
  Semaphore queue_{1};
  MonotonicTime slice_end_;
};

}  // namespace varve::history
