#pragma once

#include <map>

#include "control/admin.pb.h"
#include "meta/cluster/node_context.h"
#include "runtime/semaphore.h"

namespace varve::api {

// Bounds the records that outlast their disks, in a project with a quota of disks: groups, and the
// snapshots of deleted disks. The counts are hints, since the limits only protect etcd.
// Thread: the event loop of context.
class RecordLimits {
 public:
  // A group of live disks has one of its own, so max_disk_count of them always fit.
  static constexpr uint64_t max_extra_group_count = 1000;
  static constexpr uint64_t max_deleted_disk_snapshot_count = 100'000;

  explicit RecordLimits(meta::NodeContext context) : context_(context) {}

  // Returns kResourceExhausted if step would add such a record beyond its limit.
  Task<Status> check_step(std::string project_name, const admin::Change& step);

 private:
  struct SnapshotCount {
    uint64_t value = 0;
    std::optional<MonotonicTime> time;
    Semaphore mutex{1};
  };

  Task<Result<uint64_t>> count_snapshots_of_deleted_disks(std::string project_name);

  meta::NodeContext context_;
  std::map<std::string, SnapshotCount> snapshot_counts_;  // By project name.
};

}  // namespace varve::api
