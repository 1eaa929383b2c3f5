#pragma once

#include <absl/container/inlined_vector.h>

#include "base/ids.h"
#include "base/units.h"

namespace varve::log {

// Chooses the period of a stream's batches from its load. Ticks are the multiples of the period in
// cluster time, and each period divides the next longer one, so the batches of all streams reach a
// log node together and share a sync. Only cost depends on the phase. See
// journal/log/decisions/acknowledgement-path.md. At a few entries per period, a fast log pairs
// entries instead, which sends hardly more batches and halves their wait
// (journal/log/decisions/paired-entries.md). Performs no I/O and reads no clock. Thread: one event
// loop.
class TickSchedule {
 public:
  explicit TickSchedule(Duration max_period) : max_period_(max_period) {}

  // For each entry that may wait for a tick.
  void record_entry(DiskId disk_id, uint64_t payload_size);
  void update_period(MonotonicTime now, Duration log_latency);

  // True while an entry waits for the next one, for at most get_pairing_timeout().
  bool is_pairing() const { return is_pairing_; }
  Duration get_pairing_timeout() const { return max_period_ * 3 / 4; }
  // True while entries wait for ticks. It excludes is_pairing().
  bool is_periodic() const { return period_ > Duration::zero(); }
  // The result is positive. Precondition: is_periodic().
  Duration get_delay_to_next_tick(WallTime cluster_time) const {
    return period_ - cluster_time.time_since_epoch() % period_;
  }

 private:
  static constexpr size_t min_fleet_disk_count = 4;

  Duration max_period_;
  Duration period_{};
  bool is_pairing_ = false;
  MonotonicTime sample_start_time_;
  uint64_t entry_count_ = 0;
  uint64_t payload_bytes_ = 0;
  absl::InlinedVector<DiskId, min_fleet_disk_count> disk_ids_;  // The sample's first distinct ones.
};

}  // namespace varve::log
