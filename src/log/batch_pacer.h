#pragma once

#include <algorithm>

#include "base/units.h"

namespace varve::log {

// Decides when a batch that is not full leaves. A batch costs the cluster as much CPU time as
// dozens of entries, so it waits until it has most of the entries that the clients usually keep
// outstanding. A single client at queue depth 1 never waits. See journal/write-path.md.
// Performs no I/O and reads no clock. Thread: one event loop.
class BatchPacer {
 public:
  explicit BatchPacer(Duration max_delay) : max_delay_(max_delay) {}

  void record_append(MonotonicTime now) {
    if (unsent_count_++ == 0) oldest_unsent_time_ = now;
    ++outstanding_count_;
  }
  void record_read(MonotonicTime now) { read_time_ = now; }
  void record_send(size_t entry_count, MonotonicTime now) {
    const Duration delay = std::min(now - oldest_unsent_time_, max_delay_);
    smoothed_delay_ += (delay - smoothed_delay_) / smoothing_divisor;
    // Nothing joined this entry, so a burst has ended and the next entry should not wait again.
    if (unsent_count_ == 1)
      smoothed_outstanding_count_ =
          std::min<double>(smoothed_outstanding_count_, outstanding_count_);
    unsent_count_ -= entry_count;
  }
  void record_acknowledgement(size_t entry_count) {
    smoothed_outstanding_count_ +=
        (static_cast<double>(outstanding_count_) - smoothed_outstanding_count_) / smoothing_divisor;
    outstanding_count_ -= entry_count;
  }

  // Returns when the unsent entries are due: after the log's usual_latency, which lets the clients
  // of the batch in flight join, within a quarter and the whole of max_delay. Precondition: there
  // are some.
  MonotonicTime get_send_time(Duration usual_latency) const {
    if (unsent_count_ >= get_target_count()) return MonotonicTime::min();
    return oldest_unsent_time_ + std::clamp(usual_latency, max_delay_ / 4, max_delay_);
  }

  // Returns how long input may accumulate unread without making the batch late. It is zero unless
  // several more entries are expected, since only then a wake-up is saved, and no read is likely
  // to be in progress.
  Duration get_input_delay(Duration usual_latency, MonotonicTime now) const {
    if (now < read_time_ + read_duration) return {};
    if (unsent_count_ == 0 || unsent_count_ + min_coalesced_count > get_target_count()) return {};
    return std::min({smoothed_delay_ / 2, usual_latency / 3, max_input_delay});
  }

 private:
  static constexpr int smoothing_divisor = 4;
  static constexpr size_t efficient_entry_count = 64;
  static constexpr size_t min_coalesced_count = 3;
  static constexpr Duration read_duration = 1ms;
  // New reads and acknowledgements wait too.
  static constexpr Duration max_input_delay = 500us;

  // With more than two efficient batches outstanding, it is better to overlap their stages.
  size_t get_target_count() const {
    if (smoothed_outstanding_count_ > 2 * efficient_entry_count) return efficient_entry_count;
    return static_cast<size_t>(smoothed_outstanding_count_ * 9 / 10);
  }

  Duration max_delay_;
  size_t unsent_count_ = 0;
  size_t outstanding_count_ = 0;  // Appended, and not yet durable.
  double smoothed_outstanding_count_ = 0;
  Duration smoothed_delay_{};  // Of a batch's oldest entry.
  MonotonicTime oldest_unsent_time_;
  MonotonicTime read_time_;
};

}  // namespace varve::log
