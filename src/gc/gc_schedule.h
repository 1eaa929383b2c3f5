#pragma once

#include "gc/gc_options.h"
#include "gc/gc_records.pb.h"

// Decides when a cycle is worth its marks. It performs no I/O. A reason is empty if no cycle is
// due.
namespace varve::gc {

using UsageList = google::protobuf::RepeatedPtrField<GcUsage>;

// What is known of the last cycle.
struct GcBaseline {
  Duration get_duration() const {
    return Duration(summary.end_time_ns() - summary.start_time_ns());
  }

  Duration age{};  // Since it ended.
  GcSummary summary;
  GcDamageReport damage;
};

// What the heads and the store nodes say now.
struct GcEstimate {
  uint64_t reference_count = 0;
  uint64_t object_count = 0;        // Over all copies.
  bool is_history_expired = false;  // The estimate has done that without an error.
};

inline constexpr std::string_view narrowing_reason = "narrowing";
inline constexpr std::string_view free_space_reason = "free_space";

uint64_t count_unrecoverable_fragments(const UsageList& usage);

// True if there are suspect partitions that no cycle has checked, or if is_repeat_due.
bool is_check_due(const GcDamageReport& damage, bool is_repeat_due);

// The reasons that need no estimate. has_lost_copies says that a node has lost a copy, or has
// restarted and so may have, since the last cycle began.
std::string_view find_immediate_reason(const GcScheduleOptions& options, const GcBaseline& baseline,
                                       const UsageList& usage, bool has_lost_copies);

// False if the cycle ran to its end, freed a negligible share of the bytes, and left nodes full.
bool may_free_more_space(const GcSummary& cycle);
// How long cycles that free nothing are repeated while writes wait for space.
Duration get_shortage_timeout(const GcScheduleOptions& options);

Duration get_estimate_interval(const GcScheduleOptions& options);
// Returns the objects that a cycle is expected to free, counting each once.
uint64_t estimate_garbage_count(const GcSummary& last_cycle, const GcEstimate& estimate);
std::string_view find_estimated_reason(const GcScheduleOptions& options, const GcBaseline& baseline,
                                       const GcEstimate& estimate);

}  // namespace varve::gc
