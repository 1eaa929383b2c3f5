#pragma once

#include <map>

#include "checker/history_checker.h"
#include "store/placement/partition_table.h"

namespace varve {

struct SimulationReport {
  checker::CheckSummary checked;
  bool has_stripes = false;
  // How often the run reached each mechanism of stripes, by name.
  std::map<std::string, uint64_t> stripe_counts;
  uint64_t no_space_reply_count = 0;
  size_t fault_count = 0;
  uint64_t reclaimed_bytes = 0;
  uint64_t event_count = 0;
  uint64_t trace_digest = 0;
};

// Runs the whole cluster under workloads and faults that are drawn from seed, heals it, checks that
// it makes progress and repairs itself, and checks the recorded history. By default the
// layout is drawn too.
Result<SimulationReport> run_simulation(uint64_t seed,
                                        std::optional<store::BlockLayout> layout = {});

}  // namespace varve
