#pragma once

#include <optional>

#include "base/units.h"

namespace varve::log {

// Decides whether a read starts a round of heartbeats when it arrives. It need not if a batch, or
// the round of a later read, is expected to confirm it before its data is ready. A wrong estimate
// costs that read one round trip. See journal/log/decisions/confirming-reads.md. Performs no I/O
// and reads no clock. Thread: one event loop.
class ConfirmationSchedule {
 public:
  // Records the arrival of a read. batch_reply_time is when the members are expected to have
  // accepted the next batch, or MonotonicTime::max().
  bool should_start_round(MonotonicTime now, MonotonicTime batch_reply_time);
  // duration is the time from a read's arrival until its data was ready.
  void record_read_duration(Duration duration);
  void record_round_start() { oldest_arrival_time_.reset(); }
  // Called at the start of each round. The replies of a measured round must wake the loop at once.
  bool should_measure_round();
  void record_round_duration(Duration duration);
  // A batch has left, and the members are expected to have accepted it at reply_time.
  void record_batch(MonotonicTime reply_time);

 private:
  // Moving averages.
  Duration read_duration_{};
  Duration round_duration_{};
  Duration arrival_interval_{};
  uint64_t round_count_ = 0;
  MonotonicTime last_arrival_time_;
  // Of the reads that nothing in flight is expected to confirm in time.
  std::optional<MonotonicTime> oldest_arrival_time_;
};

}  // namespace varve::log
