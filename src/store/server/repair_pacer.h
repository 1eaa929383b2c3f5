#pragma once

#include "base/units.h"

namespace varve::store {

struct RepairPacerOptions {
  // The decoding of a lost node's fragments should take this long.
  Duration repair_duration = 4h;
  // A node that has less to do repairs at this rate.
  double min_target_bytes_per_second = 120e6;
  // The rate falls while the clients' latency exceeds that before the repair by this factor.
  double max_latency_ratio = 1.25;
  // It falls to this part of the target at most, since the cause may not be the repair.
  double min_rate_ratio = 0.25;
};

// Decides how many bytes per second a busy node reads to decode lost fragments.
// Performs no I/O and reads no clock.
class RepairPacer {
 public:
  explicit RepairPacer(RepairPacerOptions options) : options_(options) {}

  // Says that this node decodes now, and would read source_bytes in the repair of one lost node.
  void record_work(MonotonicTime now, double source_bytes);
  // latency is that of the slowest client writes, or zero if it is unknown. Call it about twice a
  // second, also while nothing is repaired.
  void record_latency(MonotonicTime now, Duration latency);
  double get_bytes_per_second() const { return bytes_per_second_; }

 private:
  const RepairPacerOptions options_;
  double target_bytes_per_second_ = options_.min_target_bytes_per_second;
  double bytes_per_second_ = options_.min_target_bytes_per_second;
  MonotonicTime work_time_ = MonotonicTime::min();
  double baseline_seconds_ = 0;
  double recent_seconds_ = 0;
  size_t baseline_sample_count_ = 0;
};

}  // namespace varve::store
