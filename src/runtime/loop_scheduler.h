#pragma once

#include <absl/cleanup/cleanup.h>

#include "runtime/share_queue.h"

namespace varve {

// Gives all long computations of an event loop one slice of each iteration, even if other work has
// made that overdue, and divides the slices among their classes. Thread: that event loop.
class LoopScheduler {
 public:
  static constexpr Duration slice_duration = 150us;

  Task<> yield_if_due(Priority priority);
  // Slices are 16 times as long until the result is destroyed. On a busy loop, a computation that
  // stalled clients wait for would otherwise get a tenth of the time or less.
  [[nodiscard]] auto lengthen_slices() {
    ++long_slice_request_count_;
    return absl::Cleanup([this] { --long_slice_request_count_; });
  }

 private:
  ShareQueue queue_;
  Priority slice_priority_ = Priority::client;
  Duration slice_virtual_time_{};
  MonotonicTime slice_end_;
  uint64_t slice_iteration_number_ = 0;
  size_t long_slice_request_count_ = 0;
};

}  // namespace varve
