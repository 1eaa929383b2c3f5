#include "log/confirmation_schedule.h"

#include <algorithm>
#include <utility>

namespace varve::log {
namespace {

constexpr int smoothing_divisor = 16;
// One pause must not distort the estimates for long.
constexpr Duration max_sample = 10ms;
// Reads that arrive closer together count as one arrival, since they share a round anyway.
constexpr Duration min_arrival_interval = 20us;
constexpr uint64_t initial_measured_round_count = uint64_t{2} * smoothing_divisor;
constexpr uint64_t rounds_per_sample = 16;
// The loop's other input can wait as long as a round that is not measured.
constexpr Duration max_silent_round_duration = 1ms;

void update_average(Duration& average, Duration sample) {
  average += (std::min(sample, max_sample) - average) / smoothing_divisor;
}

}  // namespace

bool ConfirmationSchedule::should_start_round(MonotonicTime now, MonotonicTime batch_reply_time) {
  if (const Duration interval = now - std::exchange(last_arrival_time_, now);
      interval >= min_arrival_interval) {
    update_average(arrival_interval_, interval);
  }
  if (!oldest_arrival_time_) oldest_arrival_time_ = now;
  const MonotonicTime next_round_end_time = now + arrival_interval_ + round_duration_;
  return *oldest_arrival_time_ + read_duration_ <= std::min(batch_reply_time, next_round_end_time);
}

void ConfirmationSchedule::record_read_duration(Duration duration) {
  update_average(read_duration_, duration);
}

bool ConfirmationSchedule::should_measure_round() {
  ++round_count_;
  return round_count_ <= initial_measured_round_count || round_count_ % rounds_per_sample == 0 ||
         round_duration_ > max_silent_round_duration;
}

void ConfirmationSchedule::record_round_duration(Duration duration) {
  update_average(round_duration_, duration);
}

void ConfirmationSchedule::record_batch(MonotonicTime reply_time) {
  if (oldest_arrival_time_ && reply_time < *oldest_arrival_time_ + read_duration_)
    oldest_arrival_time_.reset();
}

}  // namespace varve::log
