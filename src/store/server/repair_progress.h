#pragma once

#include <algorithm>
#include <optional>

#include "base/metrics.h"
#include "base/units.h"

namespace varve::store {

inline prometheus::Counter& get_repaired_bytes_counter() {
  return get_counter("varve_store_repaired_bytes_total",
                     "Bytes sent for repair, handoff and rebalancing.");
}

// Estimates of outstanding repair and rebalancing.
struct RepairProgress {
  // Adds work that runs concurrently.
  void add_progress(const RepairProgress& other) {
    remaining_bytes += other.remaining_bytes;
    remaining_time = std::max(remaining_time, other.remaining_time);
  }

  uint64_t remaining_bytes = 0;            // To be sent between nodes.
  std::optional<Duration> remaining_time;  // Unknown until some of the work is done.
};

// The rate of about the last minute of work.
class RepairRate {
 public:
  void record_work(uint64_t byte_count, Duration duration) {
    const double decay = 60.0s / (60s + duration);
    byte_count_ = byte_count_ * decay + static_cast<double>(byte_count);
    duration_ = duration_ * decay + duration;
  }

  RepairProgress estimate_progress(uint64_t remaining_bytes) const {
    if (byte_count_ < 1 || remaining_bytes == 0) return {remaining_bytes, std::nullopt};
    const Seconds time = duration_ * (static_cast<double>(remaining_bytes) / byte_count_);
    return {remaining_bytes, duration_cast<Duration>(std::min<Seconds>(time, 365 * 24h))};
  }

 private:
  using Seconds = std::chrono::duration<double>;

  double byte_count_ = 0;
  Seconds duration_{};
};

}  // namespace varve::store
