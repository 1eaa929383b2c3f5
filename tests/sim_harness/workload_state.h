#pragma once

#include <deque>

#include "checker/disk_observations.h"
#include "sim_harness/node_cluster.h"

namespace varve {

// The disk had this or an earlier sequence at some time, whose retention lasts until end_time.
struct RetainedState {
  uint64_t sequence = 0;
  Duration end_time{};
};

struct TrackedSnapshot {
  std::string name;
  uint64_t sequence = 0;
};

// A disk of the simulated cluster, with everything that the workloads have learned about it.
struct TrackedDisk {
  checker::DiskObservations observations;

  Duration retention{};  // The shortest that it ever has.
  std::vector<RetainedState> retained_states;
  std::vector<TrackedSnapshot> snapshots;  // Those that certainly exist, unless is_retired.
  bool is_image = false;
  // Its clients have stopped and its log is final, so that it may be deleted.
  bool is_retired = false;
  bool is_changing = false;  // An administrative change is in progress.
  // When each request that could take a sequence number was sent.
  std::vector<Duration> request_times;
  std::vector<int64_t> log_timestamps;  // Parallel to observations.log.
  // Grows with every event that may legitimately end an open connection through the gateway.
  uint64_t fence_count = 0;
  bool may_have_pending_fence = false;
  bool may_have_pending_retention = false;
  TaskGroup clients;

  const std::string& get_name() const { return observations.name; }
  // The last sequence number that observations.log accounts for.
  uint64_t get_audited_sequence() const {
    return get_value(
        std::max(observations.last_expired_sequence,
                 observations.log.empty() ? SequenceNumber{} : observations.log.back().sequence));
  }
};

// What the workloads of one simulation share. They all run on the driver.
struct WorkloadState {
  explicit WorkloadState(NodeCluster& node_cluster)
      : cluster(node_cluster),
        random(cluster.get_random()),
        history(cluster.get_seed()),
        codec(cluster.get_seed()) {}

  Duration get_time() const { return cluster.get_time(); }
  // Ends the simulation. The first failure is the result.
  void report_failure(const Status& status, std::string_view context) {
    failure.Update(
        make_error(status.code(), "{}: {} (at {} ms)", context, status, get_time() / 1ms));
  }

  NodeCluster& cluster;
  simulator::Random& random;
  checker::ClientHistory history;
  checker::PayloadCodec codec;
  uint64_t next_write_id = 1;
  uint64_t next_disk_number = 1;
  uint64_t next_name_number = 1;  // Of groups and operations.
  uint64_t no_space_reply_count = 0;
  Status failure;
  std::deque<TrackedDisk> disks;  // In order of creation.
};

}  // namespace varve
