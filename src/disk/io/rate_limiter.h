#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"
#include "disk/disk_record.pb.h"

namespace varve::disk {

// Enforces a disk's IOPS and bandwidth limits by the generic cell rate algorithm: each request
// advances the time at which the disk's allowance is used up. Idle time earns a burst of 100 ms or
// of one request. A new limiter has no burst, and no request starts before it is paid for, so a
// client gains nothing by moving its disk to another limiter.
class RateLimiter {
 public:
  static bool has_limits(const DiskSettings& settings) {
    return settings.max_iops() != 0 || settings.max_bytes_per_second() != 0;
  }

  // Accounts for a request and returns the time at which it may start. share_count limiters divide
  // the limits equally.
  MonotonicTime schedule_request(const DiskSettings& settings, uint64_t payload_size,
                                 MonotonicTime now, uint64_t share_count = 1) {
    return std::max(consume(requests_used_until_, share_count, settings.max_iops(), now),
                    consume(bytes_used_until_, payload_size * share_count,
                            settings.max_bytes_per_second(), now));
  }

  // Forgets all requests after a change of the limits. Those that wait must be scheduled again.
  void reset_allowance() {
    requests_used_until_ = bytes_used_until_ = MonotonicTime::min();
    ++reset_count_;
  }
  uint64_t get_reset_count() const { return reset_count_; }

 private:
  static MonotonicTime consume(std::optional<MonotonicTime>& used_until, uint64_t amount,
                               uint64_t rate, MonotonicTime now) {
    if (rate == 0) return now;
    const auto cost = std::chrono::round<Duration>(
        std::min<std::chrono::duration<double>>(1.0s * amount / rate, 24h));
    used_until = std::max(used_until.value_or(now), now - std::max<Duration>(cost, 100ms)) + cost;
    return *used_until;
  }

  std::optional<MonotonicTime> requests_used_until_;
  std::optional<MonotonicTime> bytes_used_until_;
  uint64_t reset_count_ = 0;
};

}  // namespace varve::disk
