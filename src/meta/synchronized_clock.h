#pragma once

#include "base/sequence_lock.h"
#include "meta/clock_messages.pb.h"
#include "meta/cluster_clock.h"
#include "meta/membership.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace varve::meta {

inline constexpr rpc::Method sample_clock_method{0x0101};
inline constexpr const char* uptime_key = "clock/uptime";

struct ClockOptions {
  Duration sample_interval = 5s;
  Duration initial_sample_interval = 50ms;  // Until the clock is synchronized.
  Duration sample_timeout = 300ms;
  size_t reference_node_count = 7;
  // The nodes of the configuration. Those that have not registered yet count as unresponsive.
  size_t configured_node_count = 0;
  int64_t slew_divisor = 2000;  // The clock gains or loses at most one part in this many.
  Duration uptime_persist_interval = 10s;
  // Uptime stops this far beyond its persisted value, which bounds how much nodes can disagree.
  Duration max_unpersisted_uptime = 15s;
};

// The ClusterClock of one node. All nodes sample the same few reference nodes, at their
// control_address. journal/cluster-time.md has the reasoning.
// Invariants: once synchronized, wall_time never steps. uptime never decreases, never depends on a
// wall clock, and never exceeds the time for which at least one node has run.
// Thread: owned by the control loop; any thread may call get_time.
class SynchronizedClock : public ClusterClock {
 public:
  // server listens on the node's control_address, and is destroyed before this clock.
  SynchronizedClock(NodeId node_id, Runtime& runtime, MetaStore& meta, rpc::RpcClient& rpc,
                    Membership& membership, rpc::RpcServer& server, ClockOptions options = {});

  ClusterTime get_time(MonotonicTime monotonic_time) const override;

  // Returns once the clock has read the persisted uptime and has adopted either a running peer's
  // time or a median that the unresponsive hosts cannot change by more than a second. Until then
  // readings may step, so a node awaits this before it accepts writes or expires history.
  Task<> wait_until_synchronized();
  bool is_synchronized() const { return is_synchronized_; }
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
    std::optional<Duration> cluster_offset;  // Present if the peer is synchronized.
  };

  Task<Result<ClockSampleResponse>> handle_sample_request();
  Task<> sample_periodically();
  std::vector<NodeId> select_reference_nodes() const;
  Task<std::optional<Sample>> sample_node(NodeId id);
  bool is_median_reliable(std::vector<Duration> host_offsets, size_t reference_count) const;
  void apply_samples(const std::vector<std::optional<Sample>>& samples);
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
  bool is_synchronized_ = false;
  Condition became_synchronized_;
  PrefixWatcher uptime_watcher_;
  TaskGroup tasks_;
};

}  // namespace varve::meta
