#pragma once

#include <functional>

#include "control/control_plane.h"
#include "disk/service/disk_service.h"
#include "gc/unused_directories.h"
#include "health/device_monitor.h"
#include "log/log_node_options.h"
#include "meta/journal/recovery_coordinator.h"
#include "meta/time/synchronized_clock.h"
#include "nbd/nbd_options.h"
#include "runtime/network_traffic.h"
#include "store/server/store_node_options.h"

namespace varve::node {

inline constexpr const char* wildcard_host = "0.0.0.0";

struct NodeOptions {
  std::string cluster_id;
  // The node listens on these addresses, and has each role whose address is not empty. The server
  // role needs server_address and nbd_address.
  meta::NodeRecord record;
  // Of the other nodes of the configuration, for the time before the node has read etcd.
  std::vector<std::string> peer_control_addresses;
  // That of the stores of NodeEnvironment::create_meta_store: at least the one that is saved.
  meta::RecoveryCount recovery_count{};
  uint64_t object_cache_bytes = gibibyte;
  // The first has the store's tables and marks.
  std::vector<health::Device> devices;
  // The options of the roles omit these. With the device of its log among them, the node keeps the
  // log role, whose requests all fail: it may still hold batches, so a recovery waits for it.
  std::vector<health::ExcludedDevice> excluded_devices;
  gc::UnusedDirectories unused_directories;
  // A role that an I/O error has stopped restarts the node, but no sooner than this after its
  // start.
  Duration min_restart_uptime{};
  // A device of the store that stalls for this long restarts the node, if another one works.
  Duration max_device_stall = Duration::max();
  meta::ClockOptions clock;
  log::LogNodeOptions log;
  store::StoreNodeOptions store;
  store::StoreClientOptions store_client;
  disk::DiskServerOptions disk;
  nbd::NbdServerOptions nbd;
  control::ControlPlaneOptions control;
  bool listens_on_wildcard = false;

  bool is_log_excluded() const {
    return std::ranges::any_of(excluded_devices,
                               [](const auto& excluded) { return excluded.device.has_log; });
  }

  // The first is that of the log, if the node has one, and gets the metadata journal.
  std::vector<std::string> list_journal_directories() const {
    std::vector<std::string> directories;
    for (const health::Device& device : devices)
      directories.insert(device.has_log ? directories.begin() : directories.end(),
                         device.directory);
    return directories;
  }

  // address is one of those of record.
  std::string get_listening_address(const std::string& address) const {
    return listens_on_wildcard ? wildcard_host + address.substr(address.rfind(':')) : address;
  }
};

using MetaStoreFactory = std::function<std::unique_ptr<meta::MetaStore>()>;

// What a node takes from its process. Everything here outlives the Node. Roles may share a loop.
struct NodeEnvironment {
  Runtime& control_runtime;
  Runtime* log_runtime = nullptr;    // Required for the log role.
  Runtime* store_runtime = nullptr;  // Required for the store role.
  // Both are optional, and relieve store_runtime: of mark tasks and the collection of stripes, and
  // of the work on the index's runs and, while it is busy, of its connections.
  Runtime* collection_runtime = nullptr;
  std::vector<Runtime*> store_connection_runtimes;
  std::vector<Runtime*> server_runtimes;  // At least one for the server role.
  // At least one for the server role. They send the puts of the server threads.
  std::vector<Runtime*> upload_runtimes;
  // For the HTTP API and the work of administrative requests. The default is control_runtime.
  Runtime* admin_runtime = nullptr;
  // Called for each role and server thread, on the loop that will own the result.
  MetaStoreFactory create_meta_store;
  // Both are called on the control loop. See meta/journal/recovery_record.h.
  MetaStoreFactory create_recovery_record_store;
  meta::RecoveredStoreFactory create_recovered_store;
  const rpc::TlsContext* tls = nullptr;
  const NetworkTraffic* traffic = &process_traffic;
  // For `cluster status`, and both optional: a client of each single etcd member, by endpoint, and
  // a function that fills in the pid, directories and resource usage of the process.
  std::map<std::string, MetaStoreFactory> etcd_member_factories;
  std::function<void(admin::NodeReport&)> describe_process;
  // Optional. It is called on the control loop, and returns once etcd has the node's identity key.
  std::function<Task<Status>()> join_etcd;
  // Optional. It is called on the control loop before the node registers, and can refuse the start.
  std::function<Task<Status>(meta::MetaStore&)> check_devices;
  // Optional. Likewise, but called once this process has superseded the node's earlier ones.
  std::function<Task<Status>(meta::MetaStore&)> record_devices;
  // Optional. It is called on the control loop for each device, once the cluster has version 4.
  std::function<Task<Status>(const std::string& directory)> exclude_older_releases;
  // Required if NodeOptions::is_log_excluded. It is called on the control loop, and succeeds if the
  // next process would use that device.
  std::function<Task<Status>()> probe_excluded_log_device;
};

}  // namespace varve::node
