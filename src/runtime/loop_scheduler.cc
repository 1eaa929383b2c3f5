#include "runtime/loop_scheduler.h"

#include "runtime/runtime.h"

namespace varve {

Task<> LoopScheduler::yield_if_due(Priority priority) {
  Runtime& runtime = Runtime::get_current();
  const bool is_forced = runtime.should_inject_fault("runtime.yield");
  if (!is_forced && queue_.empty() && !runtime.is_iteration_overdue()) co_return;

  const auto is_slice_used_up = [&] { return runtime.get_monotonic_time() > slice_end_; };
  const auto has_slice_begun = [&] {
    return slice_iteration_number_ == runtime.get_iteration_number();
  };
  const Semaphore::Permit position = co_await queue_.enter_queue(priority);
  if (!is_forced && slice_priority_ == priority && !is_slice_used_up()) co_return;
  queue_.raise_virtual_time(priority, slice_virtual_time_);
  do {
    co_await runtime.wait_for_next_iteration();
  } while (!queue_.is_next(priority) || (has_slice_begun() && is_slice_used_up()));

  const Duration duration = slice_duration * (long_slice_request_count_ > 0 ? 16 : 1);
  if (!has_slice_begun()) slice_end_ = runtime.get_monotonic_time() + duration;
  slice_iteration_number_ = runtime.get_iteration_number();
  slice_priority_ = priority;
  slice_virtual_time_ = queue_.get_virtual_time(priority);
  queue_.charge_duration(priority, duration);
}

}  // namespace varve
