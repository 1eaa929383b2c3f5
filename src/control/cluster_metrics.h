#pragma once

#include <set>

#include "base/metrics.h"
#include "control/status.pb.h"

namespace varve::control {

// The varve_cluster_* gauges. Only the controller exports them: destruction sets them to NaN, so
// that a former controller reports no stale value.
class ClusterMetrics {
 public:
  ClusterMetrics() = default;
  ClusterMetrics(const ClusterMetrics&) = delete;
  ~ClusterMetrics();

  void export_status(const admin::ClusterStatus& status);
  void export_referenced_bytes(uint64_t referenced_bytes);

 private:
  void set_gauge(const std::string& name, const std::string& help, double value,
                 const prometheus::Labels& labels = {});

  std::set<prometheus::Gauge*> gauges_;
};

}  // namespace varve::control
