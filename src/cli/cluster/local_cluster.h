#pragma once

#include "cli/session.h"

// A cluster whose nodes and etcd members are processes on this host, on loopback.
namespace varve::cli {

inline constexpr uint32_t min_local_node_count = 3;
inline constexpr uint32_t max_local_node_count = 120;
inline constexpr uint32_t local_port_count = 1000;

// An absent value keeps the setting of an existing cluster, or takes the default.
struct LocalClusterSettings {
  std::optional<uint32_t> node_count;
  std::optional<uint32_t> server_thread_count;
  std::optional<uint16_t> base_port;
  std::optional<Duration> retention;
  std::optional<bool> has_erasure_coding;
  std::optional<uint64_t> node_capacity_bytes;
};

// Creates or updates the configuration at path, starts every member that is not running, and prints
// the status once the cluster serves.
Status start_local_cluster(const node::Path& path, const LocalClusterSettings& settings,
                           bool is_json);
// Replaces etcd with an empty one, and starts the stopped nodes that have data, for a recovery.
Task<Status> reset_local_etcd(const node::ClusterConfig& config);
// Returns the number of processes that were running.
Result<size_t> stop_local_cluster(const node::Path& path);

}  // namespace varve::cli
