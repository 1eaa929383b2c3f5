#pragma once

#include "checker/history_checker.h"

namespace varve {

struct SimulationReport {
  checker::CheckSummary checked;
  bool has_stripes = false;
  size_t fault_count = 0;
  uint64_t reclaimed_bytes = 0;
  uint64_t event_count = 0;
  uint64_t trace_digest = 0;
};

// Runs the whole cluster under workloads and faults that are drawn from seed, heals it, checks that
// it makes progress and repairs itself, and checks the recorded history.
Result<SimulationReport> run_simulation(uint64_t seed);

}  // namespace varve
