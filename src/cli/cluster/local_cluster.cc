#include "cli/cluster/local_cluster.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <thread>

#include "cli/cluster/cluster_status.h"
#include "cli/cluster/local_etcd.h"
#include "cli/local_gateway.h"
#include "cli/output.h"
#include "meta/journal/seal_file.h"
#include "runtime/uring_runtime.h"

namespace varve::cli {
namespace {

constexpr uint32_t default_node_count = 5;
constexpr uint32_t node_port_stride = 8;
constexpr uint64_t local_cache_bytes = 512 * mebibyte;
constexpr Duration start_timeout = 120s;
constexpr Duration stop_timeout = 60s;
// How long a cluster that already serves may take to become healthy, for example while it repairs.
constexpr Duration health_grace_period = 2s;
// A cluster that resumes has a ready node after this time, unless something is wrong.
constexpr Duration etcd_check_delay = 3s;
constexpr const char* gateway_process_name = "gateway";

Result<node::HostFile> lock_cluster(const node::Path& directory) {
  return node::acquire_file_lock(node::get_process_lock_path({.directory = directory}, "command"));
}

Result<node::ClusterConfig> load_local_config(const node::Path& path) {
  VARVE_ASSIGN_OR_RETURN(node::ClusterConfig config, node::load_cluster_config(path));
  if (!config.is_local()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the cluster in '{}' was not created by `varve cluster up`; start and stop "
                      "its nodes on their hosts",
                      config.directory.string());
  }
  return config;
}

node::ClusterConfig create_local_config(const node::Path& directory, uint16_t base_port) {
  node::ClusterConfig config{.directory = directory,
                             .cluster_id = node::generate_cluster_id(),
                             .local_base_port = base_port,
                             .is_plaintext = true,
                             .allow_purge = true,
                             .cache_bytes = local_cache_bytes};
  for (const EtcdMember& member : list_local_etcd_members(base_port)) {
    config.etcd_endpoints.push_back(member.get_client_url());
  }
  return config;
}

Status apply_settings(const LocalClusterSettings& settings, node::ClusterConfig& config) {
  if (settings.base_port.value_or(config.local_base_port) != config.local_base_port) {
    return make_error(StatusCode::kInvalidArgument,
                      "the cluster in '{}' uses --base-port {}, which cannot change",
                      config.directory.string(), config.local_base_port);
  }
  // A smaller count than the cluster has changes nothing: only `node remove` takes a node away.
  const size_t node_count =
      settings.node_count.value_or(config.nodes.empty() ? default_node_count : 0);
  for (uint32_t number = 1; config.nodes.size() < node_count; ++number) {
    if (config.find_node(NodeId{number}) != nullptr) continue;
    node::NodeConfig node =
        config.nodes.empty() ? node::NodeConfig{.host = "127.0.0.1"} : config.nodes.back();
    node.id = NodeId{number};
    node.port = config.local_base_port + (number - 1) * node_port_stride;
    node.data_directories = {config.directory / node::get_node_name(node.id)};
    config.nodes.push_back(std::move(node));
  }
  config.has_erasure_coding = settings.has_erasure_coding.value_or(config.has_erasure_coding);
  config.retention = settings.retention.value_or(config.retention);
  for (node::NodeConfig& node : config.nodes) {
    node.server_thread_count = settings.server_thread_count.value_or(node.server_thread_count);
    node.capacity_bytes = settings.node_capacity_bytes.value_or(node.capacity_bytes);
  }
  return {};
}

std::vector<LocalProcess> list_node_processes(const node::ClusterConfig& config) {
  std::vector<LocalProcess> processes;
  processes.reserve(config.nodes.size());
  for (const node::NodeConfig& node : config.nodes)
    processes.emplace_back(config, node::get_node_name(node.id));
  return processes;
}

size_t count_running(const std::vector<LocalProcess>& processes) {
  return std::ranges::count_if(processes,
                               [](const auto& process) { return process.find_pid().has_value(); });
}

std::vector<std::string> list_node_addresses(const node::NodeConfig& node) {
  std::vector<std::string> addresses;
  addresses.reserve(node::node_port_count);
  for (uint16_t offset = 0; offset < node::node_port_count; ++offset) {
    addresses.push_back(node.get_address(node::Service{offset}));
  }
  return addresses;
}

Task<Status> start_node(const node::ClusterConfig& config, const node::Path& config_path,
                        const node::NodeConfig& node, LocalProcess& process) {
  return process.start({get_executable_path(), "node", "run", "--cluster", config_path, "--id",
                        fmt::to_string(node.id)},
                       config.directory, list_node_addresses(node));
}

const admin::NodeStatus& find_node_status(const admin::ClusterStatus& status, NodeId id) {
  const auto node = std::ranges::find(status.nodes(), get_value(id), &admin::NodeStatus::id);
  return node == status.nodes().end() ? admin::NodeStatus::default_instance() : *node;
}

class ClusterStarter {
 public:
  ClusterStarter(const node::ClusterConfig& config, node::Path config_path)
      : config_(config),
        config_path_(std::move(config_path)),
        etcd_(config),
        nodes_(list_node_processes(config)) {}

  Task<Result<admin::ClusterStatus>> start_cluster(Session& session) {
    const ProgressLine progress("Starting the cluster");
    const MonotonicTime deadline = session.runtime.get_monotonic_time() + start_timeout;
    MonotonicTime grace_deadline = MonotonicTime::max();
    MonotonicTime etcd_check_time = etcd_.has_node_data()
                                        ? session.runtime.get_monotonic_time() + etcd_check_delay
                                        : MonotonicTime::max();
    while (true) {
      // Repeated, because a process that was just killed holds its lock for a moment.
      VARVE_CO_RETURN_IF_ERROR(co_await start_stopped_members());
      co_await sleep_for(50ms);
      VARVE_CO_ASSIGN_OR_RETURN(admin::ClusterStatus status, co_await read_cluster_status(session));
      const MonotonicTime now = session.runtime.get_monotonic_time();
      VARVE_CO_ASSIGN_OR_RETURN(const bool are_nodes_ready, check_nodes(status));
      if (are_nodes_ready && (status.health() != "unavailable" || status.is_partly_available())) {
        grace_deadline = std::min(grace_deadline, now + health_grace_period);
        if (status.health() == "ok" || now > grace_deadline) {
          VARVE_CO_RETURN_IF_ERROR(co_await start_gateway(session.runtime, deadline));
          co_return status;
        }
      }
      if (now > etcd_check_time) {
        etcd_check_time = MonotonicTime::max();
        if (co_await etcd_.lacks_cluster_keys()) {
          co_return absl::FailedPreconditionError(
              "etcd is empty, although the nodes have data; run `varve cluster recover`");
        }
      }
      if (now > deadline) {
        co_return make_error(StatusCode::kDeadlineExceeded,
                             "the cluster does not serve after {} s: {}; the logs are in '{}'",
                             start_timeout / 1s, fmt::join(status.wait_reasons(), "; "),
                             (config_.directory / "logs").string());
      }
    }
  }

 private:
  Task<Status> start_stopped_members() {
    for (const LocalProcess& process : etcd_.get_processes()) {
      VARVE_CO_RETURN_IF_ERROR(process.check_running());
    }
    VARVE_CO_RETURN_IF_ERROR(co_await etcd_.start_stopped_members());
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (nodes_[index].was_started() || nodes_[index].find_pid()) continue;
      VARVE_CO_RETURN_IF_ERROR(
          co_await start_node(config_, config_path_, config_.nodes[index], nodes_[index]));
    }
    co_return Status();
  }

  // Returns once the gateway accepts connections.
  Task<Status> start_gateway(Runtime& runtime, MonotonicTime deadline) {
    const std::optional<node::Path> path = get_local_gateway_path(config_);
    LocalProcess gateway(config_, gateway_process_name);
    while (path && (!gateway.find_pid() || !(co_await runtime.connect(*path)).ok())) {
      VARVE_CO_RETURN_IF_ERROR(gateway.check_running());
      if (!gateway.was_started() && !gateway.find_pid()) {
        VARVE_CO_RETURN_IF_ERROR(co_await gateway.start(
            {get_executable_path(), "gateway", "--cluster", config_path_, "--listen", *path,
             "--state-dir", config_.directory / gateway_process_name},
            config_.directory, {}));
      }
      if (runtime.get_monotonic_time() > deadline) {
        co_return make_error(StatusCode::kDeadlineExceeded, "the gateway does not listen on '{}'",
                             path->string());
      }
      co_await sleep_for(10ms);
    }
    // Like every file of the cluster. A gateway also admits its group.
    if (path && chmod(path->c_str(), 0600) != 0)
      co_return absl::ErrnoToStatus(errno, fmt::format("cannot restrict '{}'", path->string()));
    co_return Status();
  }

  // Returns whether every node that this command started is ready, or is removed and has exited.
  Result<bool> check_nodes(const admin::ClusterStatus& status) {
    bool are_ready = true;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const admin::NodeStatus& node = find_node_status(status, config_.nodes[index].id);
      if (node.is_removed() && nodes_[index].was_started() && nodes_[index].find_pid())
        return false;
      if (node.is_removed() || node.report().is_ready()) continue;
      if (Status exit_status = nodes_[index].check_running(); !exit_status.ok()) {
        // A removed node exits too, which only a cluster that responds can tell apart.
        if (count_running(nodes_) < min_local_node_count || status.health() != "unavailable") {
          return exit_status;
        }
      }
      are_ready = are_ready && !nodes_[index].was_started() && nodes_[index].find_pid();
    }
    return are_ready;
  }

  const node::ClusterConfig& config_;
  node::Path config_path_;
  LocalEtcd etcd_;
  std::vector<LocalProcess> nodes_;
};

Status stop_processes(const std::vector<LocalProcess>& processes) {
  const auto deadline = std::chrono::steady_clock::now() + stop_timeout;
  while (count_running(processes) > 0) {
    for (const LocalProcess& process : processes) process.kill_process();
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(StatusCode::kDeadlineExceeded, "{} processes are still running after {} s",
                        count_running(processes), stop_timeout / 1s);
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

// Runs before anything is written, so that the command can be repeated with another --base-port.
Status check_new_cluster_ports(const LocalClusterSettings& settings) {
  node::ClusterConfig config =
      create_local_config({}, settings.base_port.value_or(node::default_node_port));
  VARVE_RETURN_IF_ERROR(apply_settings(settings, config));
  std::vector<std::string> addresses;
  for (const node::NodeConfig& node : config.nodes) {
    std::ranges::copy(list_node_addresses(node), std::back_inserter(addresses));
  }
  for (const EtcdMember& member : list_local_etcd_members(config.local_base_port)) {
    std::ranges::copy(member.list_addresses(), std::back_inserter(addresses));
  }
  VARVE_ASSIGN_OR_RETURN(const auto runtime, UringRuntime::create());
  return runtime->run(wait_for_free_addresses(std::move(addresses)));
}

// Nodes read the configuration when they start, so a changed setting restarts them.
Result<node::ClusterConfig> update_config(const node::Path& config_path,
                                          const LocalClusterSettings& settings) {
  node::ClusterConfig config = create_local_config(
      config_path.parent_path(), settings.base_port.value_or(node::default_node_port));
  if (node::is_existing_path(config_path)) {
    VARVE_ASSIGN_OR_RETURN(config, load_local_config(config_path));
  }
  const node::ClusterConfig previous_config = config;
  VARVE_RETURN_IF_ERROR(apply_settings(settings, config));
  if (config == previous_config) return config;
  VARVE_RETURN_IF_ERROR(node::validate_cluster_config(config));
  if (config.retention != previous_config.retention ||
      config.has_erasure_coding != previous_config.has_erasure_coding ||
      !std::equal(previous_config.nodes.begin(), previous_config.nodes.end(),
                  config.nodes.begin())) {
    VARVE_RETURN_IF_ERROR(stop_processes(list_node_processes(previous_config)));
  }
  VARVE_RETURN_IF_ERROR(node::write_private_file(config_path, node::format_cluster_config(config)));
  return config;
}

}  // namespace

Status start_local_cluster(const node::Path& path, const LocalClusterSettings& settings,
                           bool is_json) {
  const node::Path config_path = node::find_config_file(path);
  VARVE_RETURN_IF_ERROR(node::create_private_directory(config_path.parent_path()));
  VARVE_ASSIGN_OR_RETURN(const node::HostFile lock, lock_cluster(config_path.parent_path()));
  if (!node::is_existing_path(config_path)) {
    VARVE_RETURN_IF_ERROR(check_new_cluster_ports(settings));
  }
  VARVE_ASSIGN_OR_RETURN(const node::ClusterConfig config, update_config(config_path, settings));
  return run_session(config, is_json, [&](Session& session) -> Task<Status> {
    ClusterStarter starter(config, config_path);
    VARVE_CO_ASSIGN_OR_RETURN(const auto status, co_await starter.start_cluster(session));
    print_cluster_status(config, status, is_json);
    if (!is_json) print_line(fmt::format("\nexport VARVE_CLUSTER='{}'", config.directory.string()));
    co_return Status();
  });
}

Task<Status> reset_local_etcd(const node::ClusterConfig& config) {
  VARVE_CO_ASSIGN_OR_RETURN(const node::HostFile lock, lock_cluster(config.directory));
  LocalEtcd etcd(config);
  VARVE_CO_RETURN_IF_ERROR(stop_processes(etcd.get_processes()));
  VARVE_CO_RETURN_IF_ERROR(co_await etcd.start_empty_members());
  Runtime& runtime = Runtime::get_current();
  const MonotonicTime deadline = runtime.get_monotonic_time() + start_timeout;
  const node::Path config_path = config.directory / node::config_file_name;
  for (const node::NodeConfig& node : config.nodes) {
    LocalProcess process(config, node::get_node_name(node.id));
    // A node with empty directories would begin a new cluster in the empty etcd.
    const bool has_data = std::ranges::any_of(node.list_device_directories(), [](const auto& path) {
      return node::is_existing_path(meta::get_seal_path(path));
    });
    if (process.find_pid() || !has_data) continue;
    VARVE_CO_RETURN_IF_ERROR(co_await start_node(config, config_path, node, process));
    // The recovery reports a node that does not respond.
    while (process.check_running().ok() && runtime.get_monotonic_time() < deadline &&
           !(co_await runtime.connect(node.get_address(node::Service::control))).ok()) {
      co_await sleep_for(20ms);
    }
  }
  co_return Status();
}

Result<size_t> stop_local_cluster(const node::Path& path) {
  VARVE_ASSIGN_OR_RETURN(const node::ClusterConfig config, load_local_config(path));
  VARVE_ASSIGN_OR_RETURN(const node::HostFile lock, lock_cluster(config.directory));
  std::vector<LocalProcess> processes = list_node_processes(config);
  processes.emplace_back(config, gateway_process_name);
  LocalEtcd etcd(config);
  processes.insert(processes.end(), etcd.get_processes().begin(), etcd.get_processes().end());
  const size_t running_count = count_running(processes);
  VARVE_RETURN_IF_ERROR(stop_processes(processes));
  return running_count;
}

}  // namespace varve::cli
