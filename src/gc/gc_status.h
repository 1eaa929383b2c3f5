#pragma once

#include <array>

#include "base/ids.h"
#include "base/metrics.h"
#include "runtime/scheduler.h"

namespace varve::gc {

enum class GcPhase { idle, waiting, expiring, marking, sweeping };

// What one coordinator has done of the running cycle, or else of the last one.
struct GcStatus {
  void set_phase(GcPhase new_phase, MonotonicTime now) {
    phase_durations[get_value(phase)] += now - std::exchange(phase_start_time, now);
    phase = new_phase;
    get_gauge("varve_gc_phase", "0 idle, 1 waiting, 2 expiring, 3 marking, 4 sweeping")
        .Set(static_cast<double>(phase));
  }
  int64_t get_milliseconds(GcPhase ended_phase) const {
    return phase_durations[get_value(ended_phase)] / 1ms;
  }

  GcPhase phase = GcPhase::idle;
  MonotonicTime phase_start_time;
  std::array<Duration, get_value(GcPhase::sweeping) + 1> phase_durations{};
  uint64_t task_count = 0;
  uint64_t finished_task_count = 0;  // Includes those that earlier coordinators ran.
};

}  // namespace varve::gc
