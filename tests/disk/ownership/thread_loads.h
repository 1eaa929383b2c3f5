#pragma once

#include <vector>

#include "disk/protocol/owner_protocol.pb.h"

namespace varve::disk {

// Adds a thread whose disks, numbered from 1, have costs.
inline void add_thread(LoadResponse& node, double utilization,
                       const std::vector<double>& costs = {}) {
  ThreadLoad& thread = *node.add_threads();
  thread.set_utilization(utilization);
  for (const double cost : costs) {
    DiskLoad& disk = *thread.add_movable_disks();
    disk.set_disk_id(thread.movable_disks_size());
    disk.set_cost(cost);
    thread.set_total_cost(thread.total_cost() + cost);
  }
}

}  // namespace varve::disk
