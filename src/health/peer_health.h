#pragma once

#include <array>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace varve::health {

// Latencies are compared only within one kind of request.
enum class RequestKind : uint8_t {
  append,  // To a log node.
  put,     // To a store node.
  get,     // To a store node.
  ping,    // Touches no device.
};
inline constexpr size_t request_kind_count = 4;

// What the controller has concluded from the observations of all nodes.
struct ClusterVerdict {
  // Their process or network is slow.
  std::set<NodeId> slow_nodes;
  // The role has a slow, stalled or failed device.
  std::set<NodeId> impaired_log_nodes;
  std::set<NodeId> impaired_store_nodes;
  std::set<NodeId> recently_fenced_nodes;
  // Writes queue on many nodes, so a late response proves little.
  bool is_overloaded = false;

  bool operator==(const ClusterVerdict&) const = default;
};

// What one process reports to the controller.
struct Observations {
  // Their requests failed, were hedged, or took far longer than those of their peers.
  std::set<NodeId> suspected_nodes;
  std::set<NodeId> recently_fenced_nodes;
  bool is_congested = false;
};

// True if latency exceeds that of the peers by more than load and noise explain.
inline bool is_latency_outlier(Duration latency, Duration peer_latency) {
  return latency > 3 * peer_latency + 8ms;
}

// The one place in a process that decides whether another node is slow or has failed. Senders
// record the outcome of their real requests, and ask where to send the next ones. While all are
// healthy it has no timer. No safety depends on any result
// (journal/control/decisions/peer-health.md). Thread: any. A call takes a lock, so make it per
// message, not per block.
class PeerHealth {
 public:
  explicit PeerHealth(Scheduler& clock) : clock_(clock) {}

  void record_response(NodeId node_id, RequestKind kind, MonotonicTime send_time);
  // The request failed, or is still pending after its hedge delay. The node is then suspected for a
  // backoff period, which doubles while the first request after each period fails too.
  void record_failure(NodeId node_id, RequestKind kind, MonotonicTime send_time);
  // Prolongs a suspicion until send_probe yields true, so that no real request has to find out.
  // It returns at once if another task probes the node already.
  Task<> probe_until_responsive(NodeId node_id, RequestKind kind,
                                std::function<Task<bool>()> send_probe);

  // False while this process suspects the node or the cluster's verdict is against it. Such a node
  // gets only the requests that no healthy node can serve.
  bool is_healthy(NodeId node_id, RequestKind kind) const;
  std::set<NodeId> list_unhealthy_nodes(RequestKind kind) const;
  // True if so many nodes are suspected that the cause is this node or the network. A hedge that
  // adds load should then wait.
  bool are_many_nodes_suspected(RequestKind kind) const;
  // Zero before the first response.
  Duration get_smoothed_latency(NodeId node_id, RequestKind kind) const;
  // The time after which a request should also go to another node: latency_multiple times the
  // smoothed latency plus four deviations, from min_delay to max_hedge_delay. For gets it is at
  // most a few times that of all nodes together.
  Duration get_hedge_delay(NodeId node_id, RequestKind kind, Duration min_delay,
                           int latency_multiple) const;
  // The time since the first failed request that no response has followed; zero if there is none.
  Duration get_unresponsive_duration(NodeId node_id, RequestKind kind) const;

  // How long an owner may be unresponsive before it is fenced. A takeover loads other nodes, so the
  // timeout grows, up to max_timeout_factor times, during an overload and with recent takeovers.
  Duration get_takeover_timeout(NodeId owner_id, Duration min_timeout) const;
  void record_takeover(NodeId owner_id);
  // Writes queue on this node now.
  void record_congestion();
  // True if several observers agree that the node is slow, so that it should own no disk.
  bool is_slow(NodeId node_id) const;

  // Reports each suspicion once.
  Observations take_observations();
  // The verdict expires unless the controller repeats it.
  void set_verdict(ClusterVerdict verdict);
  ClusterVerdict get_verdict() const;

  static constexpr Duration max_hedge_delay = 2s;
  static constexpr int max_timeout_factor = 16;

 private:
  // The requests of one kind to one node.
  struct Channel {
    Duration smoothed_latency{};
    Duration latency_deviation{};
    Duration backoff{};
    MonotonicTime suspected_until = MonotonicTime::min();
    MonotonicTime response_time = MonotonicTime::min();
    std::optional<MonotonicTime> unresponsive_since;
    bool has_unreported_failure = false;
    bool is_probed = false;

    bool is_suspected(MonotonicTime now) const { return is_probed || now < suspected_until; }
    void add_latency(RequestKind kind, Duration latency);
    Duration compute_hedge_delay(int latency_multiple) const {
      return latency_multiple * smoothed_latency + 4 * latency_deviation;
    }
  };
  using Channels = std::map<NodeId, Channel>;

  // These require mutex_.
  const Channel& get_channel(NodeId node_id, RequestKind kind) const;
  const ClusterVerdict& get_current_verdict(MonotonicTime now) const;
  std::set<NodeId> list_recent_takeovers(MonotonicTime now) const;
  void add_latency_outliers(const Channels& channels, std::set<NodeId>& outliers) const;

  Scheduler& clock_;
  mutable std::mutex mutex_;
  std::array<Channels, request_kind_count> channels_;
  Channel all_gets_;  // The latency over all nodes.
  std::map<NodeId, MonotonicTime> takeover_times_;
  MonotonicTime congested_until_ = MonotonicTime::min();
  MonotonicTime report_time_ = MonotonicTime::min();
  ClusterVerdict verdict_;
  MonotonicTime verdict_expiry_time_ = MonotonicTime::min();
};

}  // namespace varve::health
