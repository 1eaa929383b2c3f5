#include "gc/gc_schedule.h"

#include <algorithm>

namespace varve::gc {

namespace {

// Garbage waits for at most a sixteenth of the retention, as it does for a checkpoint. Short cycles
// run twice as often, so that a node which misses one still stays within that bound.
constexpr int min_cycles_per_retention = 16;
constexpr int max_cycles_per_retention = 32;
constexpr int pause_per_cycle_duration = 4;
constexpr Duration failure_retry_delay = 1min;

}  // namespace

std::string_view find_cycle_reason(const GcScheduleOptions& options, const GcBaseline& baseline,
                                   const UsageByNode& usage) {
  if (baseline.age < options.min_interval) return {};
  uint64_t baseline_bytes = 0;
  uint64_t stored_bytes = 0;
  bool has_free_space_halved = false;
  for (const auto& [id, current] : usage) {
    const auto previous = baseline.usage.find(id);
    const bool was_full = previous != baseline.usage.end() && previous->second.is_full();
    // If the last cycle did not help, collection takes at most half of the time.
    if (current.is_full() && (!was_full || baseline.age >= baseline.duration)) return "full";
    if (previous == baseline.usage.end()) continue;
    baseline_bytes += previous->second.stored_bytes();
    stored_bytes += current.stored_bytes();
    has_free_space_halved |= current.available_bytes() < previous->second.available_bytes() / 2;
  }
  if (has_free_space_halved) return "free_space";
  const auto min_growth_bytes =
      std::max(options.min_growth_bytes,
               static_cast<uint64_t>(static_cast<double>(baseline_bytes) * options.growth_ratio));
  if (stored_bytes >= baseline_bytes + min_growth_bytes) return "growth";
  if (baseline.has_failed && baseline.age >= std::max(failure_retry_delay, baseline.duration)) {
    return "retry";
  }
  const Duration interval = std::clamp(pause_per_cycle_duration * baseline.duration,
                                       options.retention / max_cycles_per_retention,
                                       options.retention / min_cycles_per_retention);
  return baseline.age >= std::min(interval, options.max_interval) ? "interval" : "";
}

}  // namespace varve::gc
