#pragma once

#include "base/units.h"

namespace varve::health {

// Bounds the bytes in flight on a path of unknown rate, so that they queue for about
// max_queue_delay. The bound also covers the path's latency without a queue, so a long round trip
// costs no throughput. It grows only while it is used, and at most doubles in one round trip.
// Performs no I/O and reads no clock. See journal/disk/decisions/windows-from-measured-delay.md.
class AdaptiveWindow {
 public:
  struct Options {
    uint64_t min_size = 0;
    uint64_t initial_size = 0;
    uint64_t max_size = 0;
    Duration max_queue_delay{};
  };

  explicit AdaptiveWindow(Options options);

  // in_flight_bytes were in flight when the transfer began, and include its size.
  void record_transfer(uint64_t size, uint64_t in_flight_bytes, Duration latency);

  uint64_t get_size() const { return size_; }
  // Of a transfer that begins with in_flight_bytes. It is too high if the window is not used fully.
  Duration estimate_latency(uint64_t in_flight_bytes) const;

 private:
  void set_size(double size);

  const Options options_;
  uint64_t size_ = 0;
  Duration base_latency_{};  // Without a queue. Zero before the first transfer.
};

}  // namespace varve::health
