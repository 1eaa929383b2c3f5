#include "log/tick_schedule.h"

namespace varve::log {
namespace {

constexpr int periods_per_sample = 16;
// Ticks stop at half of this.
constexpr double min_entries_per_period = 2;
// Above this size the fixed cost of a batch is small, and its transfer adds to the latency.
constexpr double max_bytes_per_period = 256 * kibibyte;
constexpr int max_period_divisor = 4;

}  // namespace

void TickSchedule::update_period(MonotonicTime now) {
  const Duration sample_duration = now - sample_start_time_;
  if (sample_duration <= periods_per_sample * max_period_) return;
  const double period_fraction = 1.0 * max_period_ / sample_duration;
  const double entry_count = period_fraction * static_cast<double>(entry_count_);
  const double byte_count = period_fraction * static_cast<double>(payload_bytes_);
  int divisor = 1;
  while (divisor < max_period_divisor && byte_count > divisor * max_bytes_per_period) divisor *= 2;
  const double min_entry_count = min_entries_per_period / (is_periodic() ? 2 : 1);
  period_ = entry_count >= min_entry_count ? max_period_ / divisor : Duration::zero();
  sample_start_time_ = now;
  entry_count_ = payload_bytes_ = 0;
}

}  // namespace varve::log
