#pragma once

#include <array>

#include "base/units.h"

namespace varve::disk {

// Counts durations in buckets whose bounds differ by at most a quarter, from 4 us to about 4 min.
class LatencyHistogram {
 public:
  void add_duration(Duration duration);
  LatencyHistogram& operator+=(const LatencyHistogram& other);
  // Interpolates within a bucket. Returns zero for an empty histogram.
  Duration get_quantile(double fraction) const;

 private:
  std::array<uint32_t, 100> counts_{};
};

// Measures how long the requests of one disk took during the past 5 to 10 s. It has no timer, reads
// no clock, and does not allocate.
class LatencyMeter {
 public:
  struct Summary {
    LatencyHistogram reads;
    LatencyHistogram writes;
    double queue_depth = 0;         // The mean number of requests in progress.
    double throttled_fraction = 0;  // Of the time.
  };

  void record_completion(bool is_write, MonotonicTime arrival_time, MonotonicTime now);
  // A limit delays a request from now until end_time. Overlapping delays count once.
  void record_throttling(MonotonicTime now, MonotonicTime end_time);

  Summary get_summary(MonotonicTime now);

 private:
  struct Window {
    LatencyHistogram reads;
    LatencyHistogram writes;
    Duration latency_sum{};
    Duration throttled_duration{};
  };

  void advance_window(MonotonicTime now);
  void count_throttling_until(MonotonicTime time);

  MonotonicTime window_start_;
  Window previous_;
  Window current_;
  // The part of the current delay that is not counted yet.
  MonotonicTime throttling_start_;
  MonotonicTime throttling_end_;
};

}  // namespace varve::disk
