#pragma once

#include <deque>

#include "base/ids.h"
#include "health/adaptive_window.h"

namespace varve::disk {

// The bound on a stream's bytes that are not yet durable. The log is first in, first out, so they
// delay every later write. The bound therefore follows the measured delay of the log.
// Performs no I/O and reads no clock.
class LogWindow {
 public:
  explicit LogWindow(uint64_t max_size);

  uint64_t get_size() const { return window_.get_size(); }

  // in_flight_bytes include the entry's size.
  void record_entry(BatchNumber batch, uint64_t size, uint64_t in_flight_bytes, MonotonicTime now);
  void record_durable_batch(BatchNumber batch, MonotonicTime now);

 private:
  struct Batch {
    BatchNumber number{};
    uint64_t size = 0;
    // Both at its last entry.
    uint64_t in_flight_bytes = 0;
    MonotonicTime submit_time{};
  };

  health::AdaptiveWindow window_;
  std::deque<Batch> batches_;
};

}  // namespace varve::disk
