#pragma once

#include <cstdint>

#include "base/metrics.h"

namespace varve::gc {

enum class GcPhase { idle, waiting, expiring, marking, sweeping };

// What one coordinator has done of the running cycle, or else of the last one.
struct GcStatus {
  void set_phase(GcPhase new_phase) {
    phase = new_phase;
    get_gauge("varve_gc_phase", "0 idle, 1 waiting, 2 expiring, 3 marking, 4 sweeping")
        .Set(static_cast<double>(phase));
  }

  GcPhase phase = GcPhase::idle;
  uint64_t task_count = 0;
  uint64_t finished_task_count = 0;  // Includes those that earlier coordinators ran.
};

}  // namespace varve::gc
