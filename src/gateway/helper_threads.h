#pragma once

#include "nbd/batch_transport.h"
#include "runtime/loop_thread.h"

namespace varve::gateway {

// The threads that take TCP and TLS off a gateway's event loop while that is saturated. None exists
// before then, so a small gateway pays nothing. Thread: that loop.
class HelperThreads {
 public:
  HelperThreads(Runtime& runtime, size_t max_thread_count)
      : runtime_(runtime), max_thread_count_(max_thread_count) {}

  // An nbd::HelperChooser.
  std::optional<nbd::HelperLoop> choose_helper();

 private:
  bool is_loop_saturated();

  Runtime& runtime_;
  size_t max_thread_count_;
  MonotonicTime sample_start_time_;
  Duration initial_busy_time_{};  // At sample_start_time_.
  size_t choice_count_ = 0;
  std::vector<std::unique_ptr<LoopThread>> threads_;
};

}  // namespace varve::gateway
