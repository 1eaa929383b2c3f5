#pragma once

#include <algorithm>

#include "base/units.h"

namespace varve {

// Recognizes traffic that is nothing but one client that sends each write as soon as the previous
// one is acknowledged. Waking sleeping threads is a third of that client's latency, and the
// processors are otherwise idle, so the loops on its path poll. See
// journal/log/measurements/write-path.md. Performs no I/O and reads no clock. Thread: one event
// loop.
class SerialWriterDetector {
 public:
  // Returns until when the loop should poll.
  MonotonicTime record_arrival(size_t entry_count, MonotonicTime now) {
    outstanding_count_ += entry_count;
    const bool is_serial = outstanding_count_ == 1 && now - arrival_time_ <= max_period;
    score_ = is_serial ? std::min(score_ + 1, max_score) : score_ / 2;
    arrival_time_ = now;
    return score_ >= max_score / 2 ? now + max_period : MonotonicTime::min();
  }
  void record_completion(size_t entry_count) { outstanding_count_ -= entry_count; }

 private:
  // A slower client or device would gain less than a fifth.
  static constexpr Duration max_period = 1ms;
  // Polling starts after half as many serial writes, and survives a single late one.
  static constexpr int max_score = 32;

  size_t outstanding_count_ = 0;
  int score_ = 0;
  MonotonicTime arrival_time_;
};

}  // namespace varve
