#pragma once

#include <map>

#include "base/ids.h"
#include "gc/gc_messages.pb.h"
#include "gc/gc_options.h"

namespace varve::gc {

using UsageByNode = std::map<NodeId, GcUsage>;

// What is known of the last cycle.
struct GcBaseline {
  Duration age{};       // Since it ended.
  Duration duration{};  // Zero if unknown.
  bool has_failed = false;
  UsageByNode usage;  // After it.
};

// Returns why a cycle should start now, or an empty string. It performs no I/O.
std::string_view find_cycle_reason(const GcScheduleOptions& options, const GcBaseline& baseline,
                                   const UsageByNode& usage);

}  // namespace varve::gc
