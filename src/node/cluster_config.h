#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "node/host_files.h"
#include "rpc/tls.h"

// The contents of cluster.toml, which docs/configuration.md describes.
namespace varve::node {

inline constexpr const char* config_file_name = "cluster.toml";
inline constexpr uint16_t default_node_port = 10809;
inline constexpr uint32_t max_server_thread_count = 256;
inline constexpr uint32_t max_store_thread_count = 16;

// The offset of each service's port from NodeConfig::port.
enum class Service : uint16_t { nbd, control, server, log, store, metrics, api };
inline constexpr uint16_t node_port_count = 7;

struct NodeConfig {
  NodeId id{};
  std::string host;
  uint16_t port = default_node_port;
  std::string failure_domain;  // Empty makes the node a failure domain of its own.
  std::vector<std::string> roles = {"server", "log", "store"};
  std::vector<Path> data_directories;
  Path log_device_directory;         // Empty puts the log into the first data directory.
  uint32_t server_thread_count = 0;  // Zero derives it from the number of processors.
  uint32_t store_thread_count = 0;   // Likewise.
  uint64_t capacity_bytes = 0;       // Zero is the size of the file systems.

  std::string get_address(Service service) const;
  Path get_log_directory() const;
  // The data directories, and log_device_directory if it is set.
  std::vector<Path> list_device_directories() const;
  std::vector<std::string> get_store_directories() const;
  bool has_role(std::string_view role) const;
  bool operator==(const NodeConfig&) const = default;
};

inline constexpr Duration default_recompression_age = 12h;

struct ClusterConfig {
  // The directory of the file. The paths below are absolute once the file has been read.
  Path directory;

  std::string cluster_id;
  uint16_t local_base_port = 0;  // Not zero for a cluster that `cluster up` manages.
  NodeId default_node_id{};
  std::vector<std::string> etcd_endpoints;
  std::vector<NodeConfig> nodes;

  bool is_plaintext = false;
  Path credentials_directory;
  Path etcd_credentials_directory;
  std::vector<std::string> revoked_credentials;  // Names.

  Duration retention = 72h;
  bool allow_purge = false;
  // Stores new blocks in stripes, which take about half the space of three copies. A file without
  // the key means false; see journal/store/decisions/default-layout.md.
  bool has_erasure_coding = true;
  Duration lost_after = 5min;
  Duration gc_interval = 6h;  // An upper bound. Zero disables automatic collection.
  // Collection compresses the blocks that it copies with zstd if they are at least this old, which
  // the saved space repays from then on; see journal/store/decisions/recompression.md. Zero
  // disables it.
  Duration recompression_age = default_recompression_age;
  Duration max_fold_delay = 10s;
  std::optional<uint64_t> cache_bytes{};  // By default it follows the memory of each node.
  uint64_t max_nbd_connection_count = 16384;
  // No write waits for a tick, which halves the median latency of writes. It is off because it
  // takes 9% more CPU time at 700 writes/s per node, and 25% at 2,800 small ones. Turn it on if the
  // nodes have processors and device flushes to spare; see
  // journal/log/decisions/ticks-or-latency.md.
  bool has_low_write_latency = false;

  bool is_local() const { return local_base_port != 0; }
  const NodeConfig* find_node(NodeId id) const;
  // Of the nodes with the server role, which serve NBD and the admin API.
  std::vector<std::string> list_server_addresses(Service service) const;
  bool operator==(const ClusterConfig&) const = default;
};

// path is the file, or the directory that holds it.
Path find_config_file(const Path& path);
Result<ClusterConfig> load_cluster_config(const Path& path);
// Relative paths in text resolve against the directory of file_path.
Result<ClusterConfig> parse_cluster_config(std::string_view text, const Path& file_path);
Status validate_cluster_config(const ClusterConfig& config);
// Paths inside config.directory are written as relative paths, so that the directory can move.
std::string format_cluster_config(const ClusterConfig& config);
Status save_cluster_config(const ClusterConfig& config);

// The file names are those that QEMU and libnbd expect in a client's certificate directory.
rpc::TlsFiles get_tls_files(const Path& credentials_directory);
// Returns null for a plaintext cluster.
Result<std::unique_ptr<rpc::TlsContext>> load_tls_context(const ClusterConfig& config);
// A node's record has only the first of the two addresses.
std::string derive_api_address(std::string_view nbd_address);
// Brackets an IPv6 host.
std::string format_address(std::string_view host, uint32_t port);
// Locked by the running process of a member of a local cluster, such as "node-1" or "etcd-1".
Path get_process_lock_path(const ClusterConfig& config, std::string_view member_name);
std::string generate_cluster_id();
std::string get_node_name(NodeId id);

}  // namespace varve::node
