#pragma once

#include <algorithm>

#include "base/units.h"

namespace varve::log {

// Decides when the entries that wait for no tick leave. A batch costs the cluster as much CPU time
// as dozens of entries, so it waits until it has most of the entries that their clients keep
// outstanding. A single client at queue depth 1 never waits. See journal/write-path.md.
// Performs no I/O and reads no clock. Thread: one event loop.
class BatchPacer {
 public:
  explicit BatchPacer(Duration max_delay) : max_delay_(max_delay) {}

  void record_append(MonotonicTime now) {
    if (unsent_count_++ == 0) oldest_unsent_time_ = now;
    ++outstanding_count_;
  }
  // Returns how many of the batch's entries count as recorded ones.
  size_t record_send(size_t batch_entry_count) {
    // Nothing joined this entry, so a burst has ended and the next entry should not wait again.
    if (unsent_count_ == 1)
      smoothed_outstanding_count_ =
          std::min<double>(smoothed_outstanding_count_, outstanding_count_);
    const size_t entry_count = std::min(batch_entry_count, unsent_count_);
    unsent_count_ -= entry_count;
    return entry_count;
  }
  // entry_count is a result of record_send.
  void record_acknowledgement(size_t entry_count) {
    if (entry_count == 0) return;
    smoothed_outstanding_count_ +=
        (static_cast<double>(outstanding_count_) - smoothed_outstanding_count_) / smoothing_divisor;
    outstanding_count_ -= entry_count;
  }

  // Returns when the unsent entries are due: after the log's smoothed_latency, which lets the
  // clients of the batch in flight join, within a quarter and the whole of max_delay.
  MonotonicTime get_send_time(Duration smoothed_latency) const {
    if (unsent_count_ == 0) return MonotonicTime::max();
    if (unsent_count_ >= get_target_count()) return MonotonicTime::min();
    return oldest_unsent_time_ + std::clamp(smoothed_latency, max_delay_ / 4, max_delay_);
  }

 private:
  static constexpr int smoothing_divisor = 4;
  static constexpr size_t efficient_entry_count = 64;

  // With more than two efficient batches outstanding, it is better to overlap their stages.
  size_t get_target_count() const {
    if (smoothed_outstanding_count_ > 2 * efficient_entry_count) return efficient_entry_count;
    return static_cast<size_t>(smoothed_outstanding_count_ * 9 / 10);
  }

  Duration max_delay_;
  size_t unsent_count_ = 0;
  size_t outstanding_count_ = 0;  // Appended, and not yet durable.
  double smoothed_outstanding_count_ = 0;
  MonotonicTime oldest_unsent_time_;
};

}  // namespace varve::log
