#include "control/cluster_metrics.h"

#include <algorithm>
#include <cmath>

namespace varve::control {

ClusterMetrics::~ClusterMetrics() {
  for (prometheus::Gauge* gauge : gauges_) gauge->Set(NAN);
}

void ClusterMetrics::set_gauge(const std::string& name, const std::string& help, double value,
                               const prometheus::Labels& labels) {
  prometheus::Gauge& gauge = get_gauge("varve_cluster_" + name, help, labels);
  gauge.Set(value);
  gauges_.insert(&gauge);
}

void ClusterMetrics::export_referenced_bytes(uint64_t referenced_bytes) {
  set_gauge("referenced_bytes", "The folded data before deduplication and compression",
            referenced_bytes);
}

void ClusterMetrics::export_status(const admin::ClusterStatus& status) {
  for (const char* health : {"ok", "degraded", "unavailable"}) {
    set_gauge("health", "1 for the current health", status.health() == health ? 1 : 0,
              {{"health", health}});
  }
  for (const char* state : {"up", "down", "draining", "lost"}) {
    const auto has_state = [&](const admin::NodeStatus& node) {
      return node.state() == state && !node.is_removed();
    };
    set_gauge("nodes", "Nodes that are not removed, by state",
              std::ranges::count_if(status.nodes(), has_state), {{"state", state}});
  }
  set_gauge("etcd_members_down", "etcd members that do not respond",
            std::ranges::count(status.etcd_members(), false, &admin::EtcdMemberStatus::is_up));
  const auto get_disk_total = [&](double total) {
    return status.lacks_disk_totals() ? NAN : total;
  };
  const auto get_store_total = [&](double total) {
    return status.lacks_store_totals() ? NAN : total;
  };
  set_gauge("disks", "Disks that are not deleted", get_disk_total(status.disk_count()));
  set_gauge("logical_bytes", "The sizes of all disks and images",
            get_disk_total(status.logical_bytes()));
  set_gauge("stored_bytes", "Bytes in the block store over all copies",
            get_store_total(status.stored_bytes()));
  set_gauge("unique_bytes", "One copy of the stored objects",
            get_store_total(status.unique_bytes()));
  set_gauge("capacity_bytes", "The capacity of the block store",
            get_store_total(status.capacity_bytes()));
  set_gauge("available_bytes", "Free space of the block store",
            get_store_total(status.available_bytes()));
  set_gauge("unfolded_bytes", "Acknowledged bytes that are only in the log",
            status.unfolded_bytes());
  set_gauge("under_replicated_partitions", "Partitions with fewer than three live copies",
            status.under_replicated_partitions());
  set_gauge("pending_partitions", "Partitions with outstanding repair or rebalancing",
            status.pending_partitions());
}

}  // namespace varve::control
