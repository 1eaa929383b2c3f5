#pragma once

#include "base/ids.h"
#include "base/units.h"

namespace varve::meta {

// A reading of the two clocks that must both agree before history expires.
struct ClusterTime {
  // The median of the nodes' clocks, which only slews while the cluster runs.
  WallTime wall_time;
  // How long the cluster has run, from a persisted counter that never runs ahead of real time.
  Duration uptime{};
};

inline constexpr Duration stamped_disk_report_interval = 1s;

// Thread: shared by all event loops of a node.
class ClusterClock {
 public:
  virtual ~ClusterClock() = default;

  // monotonic_time is a current reading of Runtime::get_monotonic_time.
  virtual ClusterTime get_time(MonotonicTime monotonic_time) const = 0;

  // Must precede each reading that becomes a timestamp of the disk, by at most
  // stamped_disk_report_interval, since an error of this clock is recorded only for reported disks.
  // preceding_timestamp is the disk's last one.
  virtual void report_stamped_disk(DiskId /*disk_id*/, WallTime /*preceding_timestamp*/) const {}
};

}  // namespace varve::meta
