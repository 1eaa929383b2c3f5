#pragma once

#include <optional>

#include "base/units.h"

namespace varve::backup {

// What S3 tolerates between a client's clock and its own.
inline constexpr Duration max_clock_skew = 15min;

// Combines the clocks of the cluster, the bucket's server and this host, any one of which may be
// wrong. A reading advances with the monotonic clock. Thread: one event loop.
class BackupClock {
 public:
  // Call each as soon as the response with time has arrived.
  void record_cluster_time(WallTime time);
  void record_server_time(WallTime time);

  // For locks. Without a reading of cluster time, returns the later of the other two.
  WallTime get_median_time() const;
  // Returns cluster time, which also stamps the writes, or the host's if both other clocks
  // contradict it. Without a reading of it, returns the earlier of the other two.
  WallTime get_time() const;

 private:
  // From the monotonic clock.
  std::optional<Duration> cluster_offset_;
  std::optional<Duration> server_offset_;
};

}  // namespace varve::backup
