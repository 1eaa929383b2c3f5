#pragma once

#include "base/sequence_lock.h"
#include "meta/cluster/membership.h"
#include "meta/cluster_clock.h"
#include "meta/time/change_time.h"
#include "meta/time/clock_errors.h"
#include "meta/time/stamped_disks.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace varve::meta {

inline constexpr rpc::Method sample_clock_method{0x0101};

struct ClockOptions {
  Duration sample_interval = 5s;
  Duration initial_sample_interval = 50ms;   // Until the clock is synchronized.
  Duration unverified_sample_interval = 1s;  // Then until it is verified.
  Duration sample_timeout = 300ms;
  // After this, a clock starts on the median of three hosts although it cannot verify it.
  Duration verification_timeout = 15s;
  size_t reference_node_count = 7;
  // The nodes of the configuration. Those that have not registered yet count as unresponsive.
  size_t configured_node_count = 0;
  int64_t slew_divisor = 2000;  // The clock gains or loses at most one part in this many.
  Duration uptime_persist_interval = 10s;
  // Uptime stops this far beyond its persisted value, which bounds how much nodes can disagree.
  Duration max_unpersisted_uptime = 15s;
};

// The ClusterClock of one node. All nodes sample the same few reference nodes, at their
// control_address. journal/meta/decisions/cluster-time.md has the reasoning.
// Invariants: once verified, wall_time steps only to that of most peers. Between synchronization
// and verification, and while most hosts disagree with it, a ClockErrorPeriod is open. uptime never
// decreases, never depends on a wall clock, and never exceeds the time for which at least one node
// has run. Thread: owned by the control loop; any thread may call the methods of ClusterClock.
class SynchronizedClock : public ClusterClock {
 public:
  // server listens on the node's control_address, and is destroyed before this clock.
  SynchronizedClock(NodeId node_id, Runtime& runtime, MetaStore& meta, rpc::RpcClient& rpc,
                    Membership& membership, rpc::RpcServer& server, ClockOptions options = {});

  ClusterTime get_time(MonotonicTime monotonic_time) const override;
  void report_stamped_disk(DiskId disk_id, WallTime preceding_timestamp) const override;

  // timestamp was issued before this clock was constructed. If cluster time had not reached it by
  // then, the times in between are recorded as ambiguous.
  void add_earlier_timestamp(WallTime timestamp);

  // Returns once the clock has read the persisted uptime and has adopted either a running peer's
  // time or a median that the unresponsive hosts cannot change by more than a second, or, after
  // verification_timeout, the unverified median of at least three hosts. Until then
  // readings may step, so a node awaits this before it accepts writes or expires history.
  Task<> wait_until_synchronized();
  bool is_synchronized() const { return is_synchronized_; }
  // False while the clock is synchronized to a median that it could not verify.
  bool is_verified() const { return is_verified_; }
  // Tells the operator what wait_until_synchronized waits for, with the latest readings.
  std::string describe_wait() const;

  // Persists the uptime periodically and never returns. The controller runs it while it holds that
  // role; several nodes may run it at once. Uptime stops while is_in_outage returns true.
  Task<> persist_uptime_periodically(std::function<Task<bool>()> is_in_outage = {});

 private:
  // Both clocks as functions of the monotonic time. An offset is a wall time minus monotonic time.
  struct Trajectory {
    MonotonicTime start_time;
    Duration start_offset{};
    Duration target_offset{};
    Duration start_uptime{};
    Duration persisted_uptime{};
  };
  struct Sample {
    Duration host_offset{};
    std::optional<Duration> cluster_offset;  // Present if the peer is verified.
    Duration min_lead{};  // How far the peer's cluster time is certainly ahead, or behind.
    std::optional<ClockWitness> witness{};  // Its offsets are those of this monotonic clock.
  };
  // Cluster time has read time no later than at observation_time.
  struct PastReading {
    WallTime time;
    MonotonicTime observation_time;
    bool is_verified = false;  // Otherwise it may stem from a recorded period.
  };

  Task<Result<ClockSampleResponse>> handle_sample_request();
  Task<> sample_periodically();
  std::vector<NodeId> select_reference_nodes() const;
  Task<std::optional<Sample>> sample_node(NodeId id);
  std::optional<OffsetRange> compute_median_range(std::vector<Duration> host_offsets,
                                                  size_t reference_count) const;
  void apply_samples(const std::vector<std::optional<Sample>>& samples);
  // verified_offset is a running peer's, or a median that the missing hosts cannot change.
  void advance_start(std::optional<Duration> verified_offset, Duration median_offset,
                     std::optional<OffsetRange> median_range);
  void follow_peers(const std::vector<std::optional<Sample>>& samples, Duration median_offset);
  WallTime get_previous_sample_time() const;
  void record_disagreement(OffsetRange median_range);
  std::vector<ClockWitness> select_witnesses() const;
  // Records a period for each of past_readings_ that cluster time has gone back from.
  void record_regression();
  void step_to_offset(Duration offset);
  void add_period_reading();
  void handle_uptime_snapshot(const std::vector<KeyValue>& entries);
  void raise_uptime(Duration uptime, Duration persisted_uptime);
  // Returns the current trajectory, restated to start now.
  Trajectory get_current_trajectory() const;
  ClusterTime evaluate_trajectory(const Trajectory& trajectory, MonotonicTime time) const;
  Duration get_host_offset() const;

  NodeId node_id_;
  Runtime& runtime_;
  MetaStore& meta_;
  rpc::RpcClient& rpc_;
  Membership& membership_;
  ClockOptions options_;
  SequenceLock<Trajectory> trajectory_;
  const MonotonicTime start_time_ = runtime_.get_monotonic_time();
  std::vector<NodeId> sampled_node_ids_;
  std::vector<std::optional<Sample>> samples_;  // Those of sampled_node_ids_.
  WallTime persisted_time_;                     // UptimeRecord::cluster_time_ns at the start.
  std::vector<PastReading> past_readings_;      // Until the clock is verified.
  const uint64_t process_id_ = runtime_.get_random() | 1;
  mutable StampedDisks stamped_disks_;
  bool is_synchronized_ = false;
  bool is_verified_ = false;
  ClockErrorRecorder error_recorder_{meta_};
  Condition became_synchronized_;
  PrefixWatcher uptime_watcher_;
  TaskGroup tasks_;
};

}  // namespace varve::meta
