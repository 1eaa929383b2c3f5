#include "disk/state/latency_meter.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace varve::disk {
namespace {

constexpr Duration window_length = 5s;
constexpr Duration histogram_unit = 4us;
constexpr size_t buckets_per_octave = 4;

// A bucket is selected by the position of the highest bit of unit_count, and by the next two bits.
size_t get_bucket_index(uint64_t unit_count) {
  const int shift = std::max(static_cast<int>(std::bit_width(unit_count)) - 3, 0);
  return shift * buckets_per_octave + (unit_count >> shift);
}

Duration get_bucket_start(size_t index) {
  const size_t shift = std::max<size_t>(index / buckets_per_octave, 1) - 1;
  return histogram_unit * static_cast<int64_t>((index - shift * buckets_per_octave) << shift);
}

}  // namespace

void LatencyHistogram::add_duration(Duration duration) {
  const size_t index = get_bucket_index(std::max(duration, Duration()) / histogram_unit);
  ++counts_[std::min(index, counts_.size() - 1)];
}

LatencyHistogram& LatencyHistogram::operator+=(const LatencyHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
  return *this;
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  double remaining_count = fraction * std::reduce(counts_.begin(), counts_.end(), 0.0);
  for (size_t index = 0; index < counts_.size(); remaining_count -= counts_[index++]) {
    if (counts_[index] == 0 || remaining_count > counts_[index]) continue;
    const Duration width = get_bucket_start(index + 1) - get_bucket_start(index);
    return get_bucket_start(index) +
           std::chrono::duration_cast<Duration>(width * remaining_count / counts_[index]);
  }
  return {};
}

void LatencyMeter::record_completion(bool is_write, MonotonicTime arrival_time, MonotonicTime now) {
  advance_window(now);
  (is_write ? current_.writes : current_.reads).add_duration(now - arrival_time);
  current_.latency_sum += now - arrival_time;
}

void LatencyMeter::record_throttling(MonotonicTime now, MonotonicTime end_time) {
  advance_window(now);
  count_throttling_until(now);
  throttling_end_ = std::max(throttling_end_, end_time);
}

LatencyMeter::Summary LatencyMeter::get_summary(MonotonicTime now) {
  advance_window(now);
  count_throttling_until(now);
  const std::chrono::duration<double> duration = now - window_start_ + window_length;
  Summary summary{.reads = previous_.reads,
                  .writes = previous_.writes,
                  .queue_depth = (previous_.latency_sum + current_.latency_sum) / duration,
                  .throttled_fraction =
                      (previous_.throttled_duration + current_.throttled_duration) / duration};
  summary.reads += current_.reads;
  summary.writes += current_.writes;
  return summary;
}

void LatencyMeter::advance_window(MonotonicTime now) {
  if (now < window_start_ + window_length) return;
  const int64_t window_count = (now - window_start_) / window_length;
  window_start_ += window_count * window_length;
  if (window_count > 1) {
    count_throttling_until(window_start_ - window_length);
    current_ = {};
  }
  count_throttling_until(window_start_);
  previous_ = current_;
  current_ = {};
}

void LatencyMeter::count_throttling_until(MonotonicTime time) {
  if (time <= throttling_start_) return;
  current_.throttled_duration +=
      std::max(std::min(time, throttling_end_) - throttling_start_, Duration());
  throttling_start_ = time;
}

}  // namespace varve::disk
