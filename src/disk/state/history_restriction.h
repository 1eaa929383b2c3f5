#pragma once

#include "base/operation.h"
#include "base/units.h"

namespace varve::disk {

// What the history quota of its project currently does to the writes of one disk.
struct HistoryRestriction {
  bool is_active() const { return max_bytes_per_second != 0; }
  bool refuses(Operation operation) const {
    return refuses_writes && operation == Operation::write;
  }

  uint64_t max_bytes_per_second = 0;  // Zero without a restriction.
  bool refuses_writes = false;
  MonotonicTime next_write_time;
};

}  // namespace varve::disk
