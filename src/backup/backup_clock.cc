#include "backup/backup_clock.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace varve::backup {
namespace {

// Of the header Date.
constexpr Duration server_time_resolution = 1s;

Duration compute_offset(WallTime time) {
  return time.time_since_epoch() - Runtime::get_current().get_monotonic_time().time_since_epoch();
}

// Without offset, returns the host's time.
WallTime apply_offset(std::optional<Duration> offset) {
  Runtime& runtime = Runtime::get_current();
  return offset ? WallTime(runtime.get_monotonic_time().time_since_epoch() + *offset)
                : runtime.get_wall_time();
}

}  // namespace

void BackupClock::record_cluster_time(WallTime time) { cluster_offset_ = compute_offset(time); }
void BackupClock::record_server_time(WallTime time) { server_offset_ = compute_offset(time); }

WallTime BackupClock::get_median_time() const {
  const WallTime host_time = Runtime::get_current().get_wall_time();
  const WallTime server_time = apply_offset(server_offset_);
  if (!cluster_offset_) return std::max(host_time, server_time);
  return std::clamp(apply_offset(cluster_offset_), std::min(host_time, server_time),
                    std::max(host_time, server_time));
}

WallTime BackupClock::get_time() const {
  const WallTime time = apply_offset(cluster_offset_);
  if (!cluster_offset_)
    return std::min(time, apply_offset(server_offset_) + server_time_resolution);
  return abs(time - get_median_time()) > max_clock_skew ? Runtime::get_current().get_wall_time()
                                                        : time;
}

}  // namespace varve::backup
