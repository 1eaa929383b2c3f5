#include "runtime/device_scheduler.h"

#include <absl/cleanup/cleanup.h>

namespace varve {

Task<DeviceScheduler::Permit> DeviceScheduler::acquire(Priority priority, uint64_t byte_count) {
  if (!is_contended(priority)) co_return Permit();
  const absl::Cleanup wake_other_classes = [this] { has_changed_.notify_all(); };
  const Semaphore::Permit position = co_await queue_.enter_queue(priority);
  queue_.raise_virtual_time(priority, get_client_virtual_time());
  // Another class may be waiting because this one was earlier until now.
  has_changed_.notify_all();
  while (true) {
    const Duration pause = queue_.get_virtual_time(priority) - pause_virtual_time_;
    const MonotonicTime start_time = queue_.is_next(priority)
                                         ? pause_start_time_ + std::max(pause, Duration{})
                                         : MonotonicTime::max();
    if (loop_.get_monotonic_time() >= start_time) break;
    co_await has_changed_.wait_until(start_time);
  }
  pause_virtual_time_ = get_client_virtual_time();
  const MonotonicTime now = loop_.get_monotonic_time();
  pause_start_time_ = now + max_step_duration;
  co_return Permit(this, {priority, now, byte_count});
}

Duration DeviceScheduler::compute_charge(const StepFinisher& step, Duration duration) const {
  if (step.byte_count == 0) return duration;
  const Duration max_pause =
      Duration(Duration(1s).count() * step.byte_count / options_.min_repair_bytes_per_second) -
      duration;
  const auto get_weight = [](Priority priority) {
    return int64_t{priority_weights[static_cast<size_t>(priority)]};
  };
  const int64_t weight = get_weight(step.priority);
  return std::clamp(max_pause * weight / get_weight(Priority::client),
                    duration * weight / (get_weight(Priority::repair) * max_repair_boost),
                    duration);
}

void DeviceScheduler::finish_step(const StepFinisher& step) {
  const Duration duration =
      std::min(loop_.get_monotonic_time() - step.start_time, max_step_duration);
  queue_.charge_duration(step.priority, compute_charge(step, duration));
  // After max_step_duration, another step may have begun.
  if (duration < max_step_duration) pause_start_time_ = step.start_time + duration;
  has_changed_.notify_all();
}

Duration DeviceScheduler::get_client_virtual_time() const {
  return pause_virtual_time_ + std::max(loop_.get_monotonic_time() - pause_start_time_, Duration{});
}

void DeviceScheduler::record_request(Priority priority) {
  if (priority == Priority::client) last_client_time_ = loop_.get_monotonic_time();
  if (priority == Priority::fold) last_fold_time_ = loop_.get_monotonic_time();
}

bool DeviceScheduler::is_contended(Priority priority) const {
  if (priority == Priority::client) return false;
  if (priority == Priority::compaction && is_compaction_urgent_) return false;
  MonotonicTime last_time = std::max(last_client_time_, options_.get_last_append_time());
  if (priority > Priority::fold) last_time = std::max(last_time, last_fold_time_);
  return last_time + options_.contention_period > loop_.get_monotonic_time();
}

}  // namespace varve
