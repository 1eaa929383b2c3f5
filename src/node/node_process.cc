#include "node/node_process.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>

#include "base/background_log.h"
#include "meta/etcd/etcd_identity.h"
#include "meta/etcd/etcd_store.h"
#include "meta/journal/recovery_record.h"
#include "node/allocator.h"
#include "node/configured_options.h"
#include "node/crash_report.h"
#include "node/credential_expiry.h"
#include "node/data_directory.h"
#include "node/device_label.h"
#include "node/device_registry.h"
#include "node/metrics_server.h"
#include "node/node.h"
#include "node/process_restart.h"
#include "node/stalled_process.h"
#include "runtime/combinators.h"
#include "runtime/loop_thread.h"
#include "runtime/socket_address.h"
#include "store/server/refill_guard.h"

namespace varve::node {
namespace {

constexpr Duration peer_ping_timeout = 2s;
// A mount with the option `nofail` may end after the start of the node's service.
constexpr Duration mount_timeout = 30s;
constexpr Duration mount_poll_interval = 200ms;
constexpr uint64_t rusage_block_size = 512;
constexpr uint32_t server_threads_per_upload_thread = 4;

// The nodes of a local cluster share the processors.
size_t count_processors(const ClusterConfig& config) {
  cpu_set_t processors;
  sched_getaffinity(0, sizeof(processors), &processors);
  return CPU_COUNT(&processors) / (config.is_local() ? config.nodes.size() : 1);
}

// Every role has loops of its own.
uint32_t choose_server_thread_count(const ClusterConfig& config, const NodeConfig& node) {
  if (node.server_thread_count != 0) return node.server_thread_count;
  return std::clamp<size_t>(count_processors(config) / 2, 1, 16);
}

uint32_t choose_store_thread_count(const ClusterConfig& config, const NodeConfig& node) {
  if (node.store_thread_count != 0) return node.store_thread_count;
  return std::clamp<size_t>(count_processors(config) / 4, 1, 8);
}

// Debian maps a host's own name to 127.0.1.1, whereas other hosts resolve it to an interface.
Result<bool> is_own_name_on_loopback(const std::string& host) {
  const std::string address = format_address(host, 0);
  if (resolve_address(address, NameLookup::forbidden).ok()) return false;
  VARVE_ASSIGN_OR_RETURN(const auto candidates, resolve_address(address, NameLookup::allowed));
  return varve::format_address(candidates.front()) == "127.0.1.1:0";
}

void describe_process(const NodeConfig& node, WallTime credential_expiry,
                      admin::NodeReport& report) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  report.set_pid(getpid());
  report.set_credential_expiry_ns(credential_expiry.time_since_epoch().count());
  report.set_cpu_seconds(absl::ToDoubleSeconds(absl::DurationFromTimeval(usage.ru_utime) +
                                               absl::DurationFromTimeval(usage.ru_stime)));
  report.set_device_bytes_written(usage.ru_oublock * rusage_block_size);
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  report.set_resident_bytes(resident_page_count * getpagesize());
  for (const Path& directory : node.data_directories) report.add_data_directories(directory);
}

Task<Status> check_health(Node& node) {
  VARVE_CO_ASSIGN_OR_RETURN(const admin::NodeReport report, co_await node.collect_report());
  if (report.wait_reasons().empty()) co_return Status();
  co_return make_error(StatusCode::kUnavailable, "{}", fmt::join(report.wait_reasons(), "; "));
}

// Owns what the Node takes from the operating system.
class NodeProcess {
 public:
  NodeProcess(const ClusterConfig& config, NodeConfig node)
      : config_(config), devices_(std::move(node)) {}

  Status run_process() {
    const StalledProcess predecessor = get_stalled_process().value_or(StalledProcess());
    if (predecessor.pid != 0) release_process_memory(predecessor.pid);
    VARVE_RETURN_IF_ERROR(acquire_process_lock());
    VARVE_ASSIGN_OR_RETURN(runtime_, UringRuntime::create());
    meta::EtcdOptions record_options = make_etcd_options(config_.etcd_endpoints, {});
    record_options.key_prefix = fmt::format("/varve/{}.recovery/", config_.cluster_id);
    record_options.required_key.clear();
    VARVE_ASSIGN_OR_RETURN(create_recovery_record_store_, connect_to_etcd(record_options));
    VARVE_RETURN_IF_ERROR(devices_.exclude_failed_devices(predecessor.stalled_directories));
    VARVE_RETURN_IF_ERROR(check_claimed_directories());
    const std::vector<Path> directories = node_.list_device_directories();
    const meta::Seal seal = runtime_->run(
        meta::load_seal(runtime_->get_file_system(), {directories.begin(), directories.end()}));
    VARVE_RETURN_IF_ERROR(set_recovery_count(seal.recovery_count));
    VARVE_ASSIGN_OR_RETURN(tls_, load_tls_context(config_));
    if (tls_ != nullptr) {
      runtime_->run(control::refuse_saved_names(runtime_->get_file_system(),
                                                {directories.begin(), directories.end()},
                                                tls_->get_revocations()));
    }
    VARVE_RETURN_IF_ERROR(runtime_->run(exclude_unmounted_devices()));
    VARVE_RETURN_IF_ERROR(acquire_locks());
    VARVE_RETURN_IF_ERROR(probe_required_devices());
    VARVE_ASSIGN_OR_RETURN(
        NodeOptions options,
        make_node_options(config_, devices_, choose_server_thread_count(config_, node_)));
    VARVE_RETURN_IF_ERROR(runtime_->run(check_empty_store(options.store.local_store)));
    options.recovery_count = recovery_count_;
    options.log.handover = get_log_handover();
    // The other half remains for the start, before the whole node counts as lost.
    if (can_replace_stalled_process()) options.max_device_stall = config_.lost_after / 2;
    VARVE_ASSIGN_OR_RETURN(options.listens_on_wildcard, is_own_name_on_loopback(node_.host));
    const std::string metrics_host = options.listens_on_wildcard ? wildcard_host : node_.host;
    VARVE_ASSIGN_OR_RETURN(NodeEnvironment environment, create_environment(options));
    spdlog::info("event=node_starting node_id={} pid={} roles={} server_threads={}", node_.id,
                 getpid(), fmt::join(node_.roles, ","), environment.server_runtimes.size());
    Node node(std::move(options), std::move(environment));
    const auto metrics_server = MetricsServer::start(
        format_address(metrics_host, node_.port + get_value(Service::metrics)), tls_.get(),
        [&] { return run_on(*runtime_, tasks_, [&node] { return check_health(node); }); });
    runtime_->post([this, &node] { tasks_.spawn(remove_unused_confirmation(node)); });
    const Status status =
        metrics_server.ok() ? runtime_->run(node.wait_for_failure()) : metrics_server.status();
    spdlog::error("event=node_stopped node_id={} error=\"{}\"", node_.id, status);
    if (meta::is_superseded_error(status)) {
      for (const Path& directory : node_.list_device_directories()) {
        const Status mark_status = mark_device_superseded(directory);
        if (!mark_status.ok()) spdlog::error("event=mark_failed error=\"{}\"", mark_status);
      }
    }
    if (const auto& stalled = node.get_stalled_directories(); !stalled.empty()) {
      restart_stalled_process({stalled.begin(), stalled.end()});
    } else if (absl::IsAborted(status) &&
               (node.is_ready() || node.is_etcd_rebuilt() || node.has_log_device_returned())) {
      restart_process(node.get_log_handover(), /*extends_backoff=*/!node.has_log_device_returned());
    }
    flush_log();
    std::_Exit(EXIT_FAILURE);
  }

 private:
  // This precedes join_etcd, which would take another node's files for this node's local state.
  Status check_claimed_directories() const {
    for (const Path& directory : node_.list_device_directories()) {
      if (!is_data_directory_claimed(directory)) continue;
      VARVE_RETURN_IF_ERROR(claim_data_directory(directory, config_.cluster_id, node_.id).status());
    }
    return {};
  }

  // This precedes the claims, which would write below the mount point of a missing device.
  Task<Status> exclude_unmounted_devices() {
    std::vector<Path> directories = node_.list_device_directories();
    std::erase_if(directories, is_data_directory_claimed);
    if (directories.empty()) co_return Status();
    VARVE_CO_RETURN_IF_ERROR(co_await join_newest_etcd());
    const std::unique_ptr<meta::MetaStore> meta = create_meta_store_();
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<UnmountedDevice> unmounted_devices,
                              co_await find_unmounted_devices(*meta, node_.id, directories));
    for (const auto& [directory, fault] : unmounted_devices) {
      const Status status = devices_.exclude_unmounted_device(directory, fault);
      if (status.ok()) continue;
      (co_await record_start_error(*meta, node_.id, fault)).IgnoreError();
      co_return status;
    }
    if (!unmounted_devices.empty()) co_await restart_after_late_mount(unmounted_devices);
    co_return Status();
  }

  // A start without a device rebuilds the store's index, and so does the next one with it.
  static Task<> restart_after_late_mount(std::vector<UnmountedDevice> devices) {
    spdlog::info("event=waiting_for_mounts device_count={}", devices.size());
    for (Duration duration{}; duration < mount_timeout; duration += mount_poll_interval) {
      co_await sleep_for(mount_poll_interval);
      if (std::ranges::any_of(devices, is_data_directory_claimed, &UnmountedDevice::directory))
        restart_process(get_log_handover(), /*extends_backoff=*/false);
    }
  }

  // This precedes the Node, which would answer probes, register as up, supersede the former
  // directories and record the loss of its log before its store refused the start.
  Task<Status> check_empty_store(store::LocalStoreOptions options) {
    FileSystem& file_system = runtime_->get_file_system();
    if (!node_.has_role("store")) co_return Status();
    if (!co_await store::has_empty_store_directory(file_system, options)) co_return Status();
    VARVE_CO_RETURN_IF_ERROR(co_await join_newest_etcd());
    const std::unique_ptr<meta::MetaStore> meta = create_meta_store_();
    VARVE_CO_RETURN_IF_ERROR(co_await check_devices(*meta, node_));
    const std::string& directory = options.directories.front();
    // A refusal asks the operator to create a file in it.
    VARVE_CO_RETURN_IF_ERROR(co_await file_system.create_directories(directory));
    const Status status =
        co_await store::admit_empty_store(*meta, file_system, node_.id, directory);
    if (!status.ok())
      (co_await record_start_error(*meta, node_.id, std::string(status.message()))).IgnoreError();
    co_return status;
  }

  // A confirmation that this start did not need must not permit a later one.
  Task<> remove_unused_confirmation(const Node& node) const {
    if (!(co_await node.wait_until_ready()).ok()) co_return;
    for (const std::string& directory : node_.get_store_directories()) {
      const Status status =
          co_await runtime_->get_file_system().remove_file(store::get_confirmation_path(directory));
      if (status.ok() || absl::IsNotFound(status)) continue;
      spdlog::warn("event=confirmation_removal_failed error=\"{}\"", status);
    }
  }

  // This precedes the Node, which would answer probes and register as up before its first write
  // failed. A node that a supervisor restarts would then never reach lost_after.
  Status probe_required_devices() const {
    for (const Path& directory : node_.list_device_directories()) {
      VARVE_RETURN_IF_ERROR(probe_data_directory(directory));
      VARVE_RETURN_IF_ERROR(check_sector_size(directory / "identity"));
    }
    return {};
  }

  Status acquire_process_lock() {
    if (config_.is_local()) {
      VARVE_ASSIGN_OR_RETURN(HostFile lock, acquire_file_lock(get_process_lock_path(
                                                config_, get_node_name(node_.id))));
      locks_.push_back(std::move(lock));
    }
    return {};
  }

  Status acquire_locks() {
    for (const Path& directory : node_.list_device_directories()) {
      VARVE_ASSIGN_OR_RETURN(HostFile lock,
                             claim_data_directory(directory, config_.cluster_id, node_.id));
      locks_.push_back(std::move(lock));
    }
    VARVE_RETURN_IF_ERROR(check_directories_are_distinct(node_.list_device_directories()));
    for (const std::string& directory : node_.get_store_directories()) {
      VARVE_RETURN_IF_ERROR(wait_for_earlier_file_operations(directory));
    }
    if (!node_.has_role("log")) return {};
    return wait_for_earlier_file_operations(node_.get_log_directory());
  }

  meta::EtcdOptions make_etcd_options(std::vector<std::string> endpoints,
                                      meta::RecoveryCount count) const {
    const std::string suffix = count == meta::RecoveryCount{} ? "" : fmt::format(".{}", count);
    meta::EtcdOptions options{.endpoints = std::move(endpoints),
                              .key_prefix = fmt::format("/varve/{}{}/", config_.cluster_id, suffix),
                              .recovery_count = count,
                              .required_key = meta::get_identity_key(node_.id)};
    if (!config_.is_plaintext) options.tls = get_tls_files(config_.etcd_credentials_directory);
    return options;
  }

  // A node creates none of these files before it has written to etcd.
  bool has_local_state() const {
    return has_directory_entries(node_.get_log_directory()) ||
           std::ranges::any_of(node_.get_store_directories(), has_directory_entries) ||
           std::ranges::any_of(node_.list_device_directories(), is_device_recorded);
  }

  // Until this has returned at some start of the node, every other etcd request fails.
  Task<Status> join_etcd() const {
    return meta::join_etcd(make_etcd_options(config_.etcd_endpoints, recovery_count_), node_.id,
                           has_local_state(), [this] { return find_running_peer(); });
  }

  // Before the Node exists, which would restart instead, this follows each recovery of etcd.
  Task<Status> join_newest_etcd() {
    const std::unique_ptr<meta::MetaStore> store = create_recovery_record_store_();
    std::optional<meta::RecoveryCount> count =
        co_await meta::wait_for_recovery_count(*store, recovery_count_);
    while (true) {
      if (*count != recovery_count_) VARVE_CO_RETURN_IF_ERROR(set_recovery_count(*count));
      count.reset();
      std::optional<Status> status;
      Condition has_result;
      TaskGroup tasks;
      tasks.spawn(store_result(join_etcd(), status, has_result));
      tasks.spawn(store_result(
          meta::wait_for_recovery_count(*store, get_next(recovery_count_), /*logs_wait=*/false),
          count, has_result));
      while (!status && !count) co_await has_result.wait();
      if (!count) co_return *status;
    }
  }

  // No store of an earlier call may exist.
  Status set_recovery_count(meta::RecoveryCount count) {
    recovery_count_ = count;
    VARVE_ASSIGN_OR_RETURN(create_meta_store_,
                           connect_to_etcd(make_etcd_options(config_.etcd_endpoints, count)));
    return {};
  }

  Result<std::unique_ptr<meta::MetaStore>> create_recovered_store(meta::RecoveryCount count) {
    meta::EtcdOptions options = make_etcd_options(config_.etcd_endpoints, count);
    options.required_key.clear();
    VARVE_ASSIGN_OR_RETURN(recovered_store_factories_.emplace_back(), connect_to_etcd(options));
    return recovered_store_factories_.back()();
  }

  // A node with empty directories does not listen before it has joined etcd.
  Task<std::optional<NodeId>> find_running_peer() const {
    rpc::RpcClient rpc(*runtime_, tls_.get(), {.cluster_id = config_.cluster_id});
    std::vector<NodeId> ids;
    std::vector<Task<Result<Buffer>>> pings;
    for (const NodeConfig& peer : config_.nodes) {
      if (peer.id == node_.id) continue;
      ids.push_back(peer.id);
      pings.push_back(
          rpc.call(peer.get_address(Service::control), rpc::ping_method, {}, peer_ping_timeout));
    }
    const std::vector<Result<Buffer>> responses = co_await wait_for_all(std::move(pings));
    for (size_t index = 0; index < ids.size(); ++index) {
      if (responses[index].ok()) co_return ids[index];
    }
    co_return std::nullopt;
  }

  static Result<MetaStoreFactory> connect_to_etcd(const meta::EtcdOptions& options) {
    VARVE_ASSIGN_OR_RETURN(const std::shared_ptr<meta::EtcdClient> client,
                           meta::EtcdClient::create(options));
    return MetaStoreFactory([client] { return std::make_unique<meta::EtcdStore>(*client); });
  }

  Result<Runtime*> start_loop(std::string name) {
    commit_new_thread_heaps(true);
    VARVE_ASSIGN_OR_RETURN(threads_.emplace_back(), LoopThread::start(std::move(name)));
    commit_new_thread_heaps(false);
    return &threads_.back()->get_runtime();
  }

  Result<NodeEnvironment> create_environment(const NodeOptions& options) {
    VARVE_ASSIGN_OR_RETURN(const WallTime credential_expiry, export_credential_expiry(config_));
    NodeEnvironment environment{
        .control_runtime = *runtime_,
        .tls = tls_.get(),
        .describe_process = std::bind_front(describe_process, node_, credential_expiry)};
    environment.create_meta_store = create_meta_store_;
    environment.create_recovery_record_store = create_recovery_record_store_;
    environment.create_recovered_store =
        std::bind_front(&NodeProcess::create_recovered_store, this);
    environment.join_etcd = std::bind_front(&NodeProcess::join_etcd, this);
    environment.check_devices = [this](meta::MetaStore& meta) {
      return check_devices(meta, node_);
    };
    environment.record_devices = [this](meta::MetaStore& meta) {
      return record_devices(meta, node_);
    };
    environment.exclude_older_releases = [this](const std::string& directory) {
      return runtime_->run_blocking([directory] { return exclude_older_releases(directory); });
    };
    for (const health::ExcludedDevice& excluded : options.excluded_devices) {
      if (!excluded.device.has_log) continue;
      environment.probe_excluded_log_device = [this, directory = Path(excluded.device.directory)] {
        return runtime_->run_blocking(
            [this, directory] { return devices_.probe_excluded_device(directory); });
      };
    }
    for (const std::string& endpoint : config_.etcd_endpoints) {
      meta::EtcdOptions options = make_etcd_options({endpoint}, recovery_count_);
      options.uses_local_reads = true;
      VARVE_ASSIGN_OR_RETURN(environment.etcd_member_factories[endpoint], connect_to_etcd(options));
    }
    if (node_.has_role("store")) {
      VARVE_ASSIGN_OR_RETURN(environment.store_runtime, start_loop("varve-store"));
      const uint32_t count = choose_store_thread_count(config_, node_);
      if (count > 1) {
        VARVE_ASSIGN_OR_RETURN(environment.collection_runtime, start_loop("varve-store-gc"));
      }
      for (uint32_t index = 2; index < count; ++index) {
        VARVE_ASSIGN_OR_RETURN(environment.store_connection_runtimes.emplace_back(),
                               start_loop("varve-store-io"));
      }
    }
    const uint32_t count =
        node_.has_role("server") ? choose_server_thread_count(config_, node_) : 0;
    for (uint32_t index = 0; index < count; ++index) {
      VARVE_ASSIGN_OR_RETURN(environment.server_runtimes.emplace_back(),
                             start_loop(fmt::format("varve-server-{}", index)));
    }
    if (count > 0) {
      // Its heap stays small, so it is not committed in advance.
      VARVE_ASSIGN_OR_RETURN(threads_.emplace_back(), LoopThread::start("varve-admin"));
      environment.admin_runtime = &threads_.back()->get_runtime();
    }
    // On a lightly loaded node, a write then involves no other thread.
    if (count > 0) {
      environment.log_runtime = environment.server_runtimes.front();
    } else if (!options.record.log_address().empty()) {
      VARVE_ASSIGN_OR_RETURN(environment.log_runtime, start_loop("varve-log"));
    }
    for (uint32_t index = 0; index * server_threads_per_upload_thread < count; ++index) {
      VARVE_ASSIGN_OR_RETURN(environment.upload_runtimes.emplace_back(),
                             start_loop(fmt::format("varve-upload-{}", index)));
    }
    return environment;
  }

  const ClusterConfig& config_;
  DeviceSelection devices_;
  const NodeConfig& node_ = devices_.get_node();
  std::vector<HostFile> locks_;
  std::unique_ptr<rpc::TlsContext> tls_;
  std::unique_ptr<UringRuntime> runtime_;
  meta::RecoveryCount recovery_count_{};
  MetaStoreFactory create_meta_store_;
  MetaStoreFactory create_recovery_record_store_;
  std::vector<MetaStoreFactory> recovered_store_factories_;  // They own the clients of the stores.
  std::vector<std::unique_ptr<LoopThread>> threads_;
  TaskGroup tasks_;
};

}  // namespace

Status run_node_process(const ClusterConfig& config, NodeId id) {
  const NodeConfig* node = config.find_node(id);
  if (node == nullptr) {
    return make_error(StatusCode::kNotFound, "the configuration has no [[node]] with id={}", id);
  }
  if (config.etcd_endpoints.empty() ||
      (!config.is_plaintext && config.etcd_credentials_directory.empty())) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the configuration lacks 'etcd_endpoints' or 'etcd_credentials_directory'; "
                      "run a node from the directory that `cluster init` wrote for it: nodes/{}",
                      id);
  }
  install_crash_handler();
  configure_node_allocator();
  umask(0077);
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_level(spdlog::level::info);
  start_background_log();
  return NodeProcess(config, *node).run_process();
}

}  // namespace varve::node
