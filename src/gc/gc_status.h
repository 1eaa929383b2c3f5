#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace varve::gc {

enum class GcPhase { idle, waiting, expiring, marking, sweeping };

// The figures of one cycle. Objects and bytes are counted over all copies.
struct GcSummary {
  GcEpoch epoch{};
  Duration duration{};
  uint64_t root_count = 0;
  uint64_t mark_count = 0;
  uint32_t mark_task_count = 0;
  uint32_t finished_mark_task_count = 0;
  uint32_t swept_node_count = 0;
  uint64_t retained_object_count = 0;
  uint64_t deleted_object_count = 0;
  uint64_t deleted_bytes = 0;
  uint64_t reclaimed_bytes = 0;  // By compaction.
  // One line for each node that kept its garbage, and for a failed expiry.
  std::vector<std::string> warnings;
};

struct GcStatus {
  GcPhase phase = GcPhase::idle;
  GcSummary progress;  // Of the running cycle.
  std::optional<GcSummary> last_summary;
  Status last_error;  // Ok if the last cycle succeeded.
};

}  // namespace varve::gc
