#pragma once

#include <algorithm>

#include "base/units.h"
#include "disk/disk_record.pb.h"

namespace varve::disk {

// Enforces a disk's IOPS and bandwidth limits, with a burst of 100 ms, by the generic cell rate
// algorithm: each request advances the time at which the disk's allowance is used up.
class RateLimiter {
 public:
  static bool has_limits(const DiskSettings& settings) {
    return settings.max_iops() != 0 || settings.max_bytes_per_second() != 0;
  }

  // Accounts for a request and returns the time at which it may start.
  MonotonicTime schedule_request(const DiskSettings& settings, uint64_t payload_size,
                                 MonotonicTime now) {
    return std::max(consume(requests_used_until_, 1, settings.max_iops(), now),
                    consume(bytes_used_until_, payload_size, settings.max_bytes_per_second(), now));
  }

  // Forgets all requests after a change of the limits. Those that wait must be scheduled again.
  void reset_allowance() {
    requests_used_until_ = bytes_used_until_ = {};
    ++reset_count_;
  }
  uint64_t get_reset_count() const { return reset_count_; }

 private:
  static MonotonicTime consume(MonotonicTime& used_until, uint64_t amount, uint64_t rate,
                               MonotonicTime now) {
    if (rate == 0) return now;
    const MonotonicTime start_time = std::max(used_until, now - 100ms);
    used_until = start_time + Duration(amount * std::nano::den / rate);
    return start_time;
  }

  MonotonicTime requests_used_until_;
  MonotonicTime bytes_used_until_;
  uint64_t reset_count_ = 0;
};

}  // namespace varve::disk
