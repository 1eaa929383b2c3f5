#include "log/tick_schedule.h"

#include <algorithm>

namespace varve::log {
namespace {

constexpr int periods_per_sample = 16;
// Ticks start at this rate, and stop at half of it, or at three quarters if pairing follows.
constexpr double min_entries_per_period = 4;
// If many disks write to this stream, entries wait from this rate on, and until half of it.
constexpr double min_fleet_entries_per_period = 1;
// Above either value the fixed cost of a batch is small, so the period is halved.
constexpr double max_entries_per_period = 40;
constexpr double max_bytes_per_period = 256 * kibibyte;
constexpr int max_period_divisor = 4;

}  // namespace

void TickSchedule::record_entry(DiskId disk_id, uint64_t payload_size) {
  ++entry_count_;
  payload_bytes_ += payload_size;
  if (disk_ids_.size() < min_fleet_disk_count && std::ranges::count(disk_ids_, disk_id) == 0)
    disk_ids_.push_back(disk_id);
}

void TickSchedule::update_period(MonotonicTime now, Duration log_latency) {
  const Duration sample_duration = now - sample_start_time_;
  if (sample_duration <= periods_per_sample * max_period_) return;
  const double period_fraction = 1.0 * max_period_ / sample_duration;
  const double entry_count = period_fraction * static_cast<double>(entry_count_);
  const double byte_count = period_fraction * static_cast<double>(payload_bytes_);
  int divisor = 1;
  const double load =
      std::max(entry_count / max_entries_per_period, byte_count / max_bytes_per_period);
  while (divisor < max_period_divisor && load > divisor) divisor *= 2;
  const bool has_many_disks = disk_ids_.size() == min_fleet_disk_count;
  const bool was_waiting = is_periodic() || (is_pairing_ && has_many_disks);
  const double min_entry_count =
      (has_many_disks ? min_fleet_entries_per_period : min_entries_per_period) /
      (was_waiting ? 2 : 1);
  const bool should_wait = entry_count >= min_entry_count;
  // The other streams are likely to be as busy, and a slow device needs their batches together.
  is_pairing_ = should_wait && has_many_disks && log_latency < max_period_ / 2 &&
                entry_count < min_entries_per_period * (is_periodic() ? 0.75 : 1);
  period_ = should_wait && !is_pairing_ ? max_period_ / divisor : Duration::zero();
  sample_start_time_ = now;
  entry_count_ = payload_bytes_ = 0;
  disk_ids_.clear();
}

}  // namespace varve::log
