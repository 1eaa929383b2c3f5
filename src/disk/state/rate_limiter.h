#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/units.h"
#include "disk/catalog/disk_record.pb.h"

namespace varve::disk {

// Enforces a disk's IOPS and bandwidth limits by the generic cell rate algorithm: each request
// advances the time at which the disk's allowance is used up. Idle time earns a burst of 100 ms or
// of one request. A new limiter has no burst, and no request starts before it is paid for, so a
// client gains nothing by moving its disk to another limiter.
class RateLimiter {
 public:
  // The charge of one request that waits. If it is destroyed before the request may start, and is
  // still the latest charge, it is refunded: a resent request then keeps the time that it has
  // waited. The limiter outlives it.
  class Reservation {
   public:
    Reservation(RateLimiter& limiter, uint64_t payload_size)
        : limiter_(limiter), payload_size_(payload_size) {}
    Reservation(const Reservation&) = delete;
    ~Reservation() {
      if (has_started_ || reset_count_ != limiter_.reset_count_ ||
          charge_count_ != limiter_.charge_count_)
        return;
      limiter_.requests_used_until_ = earlier_requests_used_until_;
      limiter_.bytes_used_until_ = earlier_bytes_used_until_;
    }

    // Charges the request at the first call, and again after reset_allowance.
    bool try_start(const DiskSettings& settings, MonotonicTime now) {
      if (std::exchange(reset_count_, limiter_.reset_count_) != limiter_.reset_count_) {
        earlier_requests_used_until_ = limiter_.requests_used_until_.value_or(now);
        earlier_bytes_used_until_ = limiter_.bytes_used_until_.value_or(now);
        start_time_ = limiter_.schedule_request(settings, payload_size_, now);
        charge_count_ = limiter_.charge_count_;
      }
      return has_started_ = start_time_ <= now;
    }
    MonotonicTime get_start_time() const { return start_time_; }

   private:
    RateLimiter& limiter_;
    const uint64_t payload_size_;
    std::optional<uint64_t> reset_count_;
    uint64_t charge_count_ = 0;
    MonotonicTime earlier_requests_used_until_;
    MonotonicTime earlier_bytes_used_until_;
    MonotonicTime start_time_;
    bool has_started_ = false;
  };

  static bool has_limits(const DiskSettings& settings) {
    return settings.max_iops() != 0 || settings.max_bytes_per_second() != 0;
  }

  // Accounts for a request and returns the time at which it may start.
  MonotonicTime schedule_request(const DiskSettings& settings, uint64_t payload_size,
                                 MonotonicTime now) {
    ++charge_count_;
    return std::max(consume(requests_used_until_, 1, settings.max_iops(), now),
                    consume(bytes_used_until_, payload_size, settings.max_bytes_per_second(), now));
  }

  // Forgets all requests after a change of the limits. Those that wait must be scheduled again.
  void reset_allowance() {
    requests_used_until_ = bytes_used_until_ = MonotonicTime::min();
    ++reset_count_;
  }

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
  uint64_t charge_count_ = 0;
};

}  // namespace varve::disk
