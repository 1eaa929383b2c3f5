#include "gc/gc_schedule.h"

#include <algorithm>

#include "store/placement/partition_table.h"

namespace varve::gc {

namespace {

// History outlives its retention by at most a sixteenth.
constexpr int estimates_per_retention = 16;
// A cycle that is not expected to free much waits this many times as long as the last one took.
constexpr int pause_per_cycle_duration = 10;
// Faults can make the next cycle this many times as long as the last.
constexpr double min_cycles_until_full = 3;
constexpr Duration min_repeat_interval = 1min;

std::string_view find_space_reason(const GcScheduleOptions& options, const GcBaseline& baseline,
                                   const UsageList& usage) {
  const UsageList& previous_usage = baseline.summary.final_usage();
  uint64_t previous_bytes = 0;
  uint64_t live_bytes = 0;
  bool is_space_short = false;
  for (const GcUsage& current : usage) {
    const auto previous = std::ranges::find(previous_usage, current.node_id(), &GcUsage::node_id);
    const bool was_full = previous != previous_usage.end() && previous->is_full();
    // If the last cycle did not help, collection takes at most half of the time.
    if (current.is_full() && (!was_full || baseline.age >= baseline.get_duration())) return "full";
    if (previous == previous_usage.end()) continue;
    previous_bytes += previous->live_bytes();
    live_bytes += current.live_bytes();
    // The free space has halved, or at this rate it lasts for only a few cycles.
    const double age_multiple = std::max<double>(
        1.0, min_cycles_until_full * (baseline.get_duration() / 1.0s) /
                 (std::max<Duration>({baseline.age, baseline.get_duration() / 8, 1s}) / 1.0s));
    const uint64_t used_bytes = subtract_saturating(previous->free_bytes(), current.free_bytes());
    is_space_short |=
        age_multiple * static_cast<double>(used_bytes) > static_cast<double>(current.free_bytes());
  }
  if (is_space_short) return free_space_reason;
  // References to shared blocks can hide garbage from the estimate.
  const auto min_growth_bytes =
      std::max(options.min_growth_bytes_per_node * std::max(usage.size(), 4),
               static_cast<uint64_t>(static_cast<double>(previous_bytes) * options.growth_ratio));
  return live_bytes >= previous_bytes + min_growth_bytes ? "growth" : "";
}

}  // namespace

uint64_t count_unrecoverable_fragments(const UsageList& usage) {
  uint64_t count = 0;
  for (const GcUsage& node : usage) count += node.unrecoverable_fragment_count();
  return count;
}

bool is_check_due(const GcDamageReport& damage, bool is_repeat_due) {
  const bool is_suspicion_new = damage.disks().empty() && damage.check_error().empty();
  return !damage.suspect_partitions().empty() && (is_suspicion_new || is_repeat_due);
}

std::string_view find_immediate_reason(const GcScheduleOptions& options, const GcBaseline& baseline,
                                       const UsageList& usage, bool has_lost_copies) {
  if (baseline.summary.has_ended_early()) return free_space_reason;
  const std::string_view space_reason = find_space_reason(options, baseline, usage);
  // While space runs out, a pause only adds to the garbage that the next cycle must overtake.
  if (baseline.age < options.min_interval && space_reason != free_space_reason) return {};
  if (!space_reason.empty()) return space_reason;
  if (std::ranges::any_of(usage, &GcUsage::needs_narrowing)) return narrowing_reason;
  const Duration pause = pause_per_cycle_duration * baseline.get_duration();
  const uint64_t unrecoverable_count = count_unrecoverable_fragments(usage);
  has_lost_copies |= unrecoverable_count > 0 &&
                     unrecoverable_count != baseline.summary.unrecoverable_fragment_count();
  if (has_lost_copies && baseline.age >= pause) return "loss";
  const bool is_repeat_due = baseline.age >= std::max(pause, min_repeat_interval);
  if (is_check_due(baseline.damage, is_repeat_due)) return "check";
  return !baseline.summary.warnings().empty() && is_repeat_due ? "retry" : "";
}

bool may_free_more_space(const GcSummary& cycle) {
  constexpr uint64_t live_bytes_per_negligible_byte = 100;
  uint64_t live_bytes = 0;
  for (const GcUsage& node : cycle.final_usage()) live_bytes += node.live_bytes();
  return cycle.has_ended_early() || std::ranges::none_of(cycle.final_usage(), &GcUsage::is_full) ||
         cycle.deleted_bytes() > live_bytes / live_bytes_per_negligible_byte;
}

// The first cycle keeps the stripes that the last puts have used. History that expires while
// writes may wait is worth waiting for too.
Duration get_shortage_timeout(const GcScheduleOptions& options) {
  constexpr Duration min_timeout = 2s, max_awaited_retention = 1min;
  return min_timeout + (options.retention < max_awaited_retention ? options.retention : Duration());
}

Duration get_estimate_interval(const GcScheduleOptions& options) {
  return std::clamp(options.retention / estimates_per_retention, options.min_interval,
                    options.max_interval);
}

// Each new object was referenced once, so those that added no reference have replaced others.
uint64_t estimate_garbage_count(const GcSummary& last_cycle, const GcEstimate& estimate) {
  const uint64_t surviving_count =
      subtract_saturating(last_cycle.initial_object_count(), last_cycle.deleted_object_count());
  const uint64_t new_count =
      subtract_saturating(estimate.object_count, surviving_count) / store::copy_count;
  return subtract_saturating(new_count + last_cycle.reference_count(), estimate.reference_count);
}

std::string_view find_estimated_reason(const GcScheduleOptions& options, const GcBaseline& baseline,
                                       const GcEstimate& estimate) {
  if (estimate.reference_count < options.negligible_mark_count) return "interval";
  const uint64_t garbage_count = estimate_garbage_count(baseline.summary, estimate);
  if (garbage_count * options.max_marks_per_garbage_object >= estimate.reference_count) {
    return "garbage";
  }
  // However little it is, expired data does not stay for ever.
  const Duration pause = pause_per_cycle_duration * baseline.get_duration();
  return baseline.age >= std::max(options.retention, pause) ? "age" : "";
}

}  // namespace varve::gc
