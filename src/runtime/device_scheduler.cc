#include "runtime/device_scheduler.h"

#include <absl/cleanup/cleanup.h>

namespace varve {

// If no read has begun for this long, one may exceed the window. Should it end first, the earlier
// ones have stalled, whereas a device that is only slow ends them in order.
constexpr Duration probe_delay = 25ms;

Task<DeviceScheduler::Permit> DeviceScheduler::acquire(Priority priority, uint64_t byte_count) {
  if (priority == Priority::client) co_return Permit();
  const absl::Cleanup wake_other_classes = [this] { has_changed_.notify_all(); };
  const Semaphore::Permit position = co_await queue_.enter_queue(priority);
  queue_.raise_virtual_time(priority, virtual_time_);
  // Another class may be waiting because this one was earlier until now.
  has_changed_.notify_all();
  // Repair's duration is time at risk of a loss, so it keeps a whole step in the smallest window.
  if (priority == Priority::repair) byte_count /= options_.step_size / get_min_window();
  // Reads that do not yield are still bounded in number, or a client's would queue behind them all.
  const uint64_t cost = std::max(is_contended(priority) ? byte_count : 0, window_ / max_read_count);
  while (true) {
    const MonotonicTime stall_time = release_stalled_reads();
    const uint64_t window = window_ * device_count_;
    MonotonicTime start_time = MonotonicTime::max();
    if (in_flight_cost_ == 0 || in_flight_cost_ + cost <= window) {
      start_time = MonotonicTime::min();
    } else if (in_flight_cost_ - reads_.back().cost < window) {
      start_time = reads_.back().start_time + probe_delay;
    }
    if (!queue_.is_next(priority)) start_time = MonotonicTime::max();
    if (start_time <= loop_.get_monotonic_time()) break;
    co_await has_changed_.wait_until(std::min(start_time, stall_time));
  }
  virtual_time_ = queue_.get_virtual_time(priority);
  queue_.charge_duration(priority, Duration(cost));
  in_flight_cost_ += cost;
  co_return Permit(this, {reads_.insert(reads_.end(), {loop_.get_monotonic_time(), cost})});
}

MonotonicTime DeviceScheduler::release_stalled_reads() {
  for (Read& read : reads_) {
    const MonotonicTime stall_time = read.start_time + stall_timeout;
    if (stall_time > loop_.get_monotonic_time()) return stall_time;
    in_flight_cost_ -= std::exchange(read.cost, 0);
  }
  return MonotonicTime::max();
}

// A whole window of late reads removes a quarter of the window, and one of timely reads adds that.
void DeviceScheduler::finish_read(std::list<Read>::iterator read) {
  const uint64_t change = std::min(read->cost / device_count_, window_) / 4;
  const bool is_late = loop_.get_monotonic_time() - read->start_time > target_latency;
  window_ =
      std::clamp(is_late ? window_ - change : window_ + change, get_min_window(), get_max_window());
  for (Read& earlier_read : reads_) {
    if (earlier_read.start_time + probe_delay > read->start_time) break;
    in_flight_cost_ -= std::exchange(earlier_read.cost, 0);
  }
  in_flight_cost_ -= read->cost;
  reads_.erase(read);
  has_changed_.notify_all();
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
