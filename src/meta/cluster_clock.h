#pragma once

#include "base/units.h"

namespace varve::meta {

// A reading of the two clocks that must both agree before history expires.
struct ClusterTime {
  // The median of the nodes' clocks, which only slews while the cluster runs.
  WallTime wall_time;
  // How long the cluster has run, from a persisted counter that never runs ahead of real time.
  Duration uptime{};
};

// Thread: shared by all event loops of a node.
class ClusterClock {
 public:
  virtual ~ClusterClock() = default;

  // monotonic_time is a current reading of Runtime::get_monotonic_time.
  virtual ClusterTime get_time(MonotonicTime monotonic_time) const = 0;
};

}  // namespace varve::meta
