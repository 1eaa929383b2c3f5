#include "store/server/repair_pacer.h"

#include <algorithm>

namespace varve::store {

namespace {

// A repair pauses between the pages of its groups.
constexpr Duration max_pause = 10s;
// About two minutes, so that the baseline includes the load that the lost node has left.
constexpr size_t max_baseline_sample_count = 240;
constexpr double recent_sample_count = 4;
constexpr double decrease_factor = 0.8, increase_factor = 1.1;

}  // namespace

void RepairPacer::record_work(MonotonicTime now, double source_bytes) {
  target_bytes_per_second_ = std::max<double>(source_bytes / (options_.repair_duration / 1.0s),
                                              options_.min_target_bytes_per_second);
  work_time_ = now;
}

void RepairPacer::record_latency(MonotonicTime now, Duration latency) {
  const double seconds = latency / 1.0s;
  recent_seconds_ += (seconds - recent_seconds_) / recent_sample_count;
  if (work_time_ < now - max_pause) {
    bytes_per_second_ = options_.min_target_bytes_per_second;
    if (latency == Duration()) return;
    baseline_sample_count_ = std::min(baseline_sample_count_ + 1, max_baseline_sample_count);
    baseline_seconds_ +=
        (seconds - baseline_seconds_) / static_cast<double>(baseline_sample_count_);
    return;
  }
  const bool is_too_slow =
      baseline_seconds_ > 0 && recent_seconds_ > options_.max_latency_ratio * baseline_seconds_;
  bytes_per_second_ =
      std::clamp(bytes_per_second_ * (is_too_slow ? decrease_factor : increase_factor),
                 options_.min_rate_ratio * target_bytes_per_second_, target_bytes_per_second_);
}

}  // namespace varve::store
