#include "node/node.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "control/admin_conversions.h"
#include "control/cluster_settings.h"
#include "control/control_methods.h"
#include "control/etcd_grant_checker.h"
#include "control/node_lifecycle.h"
#include "control/role_change.h"
#include "control/version_upgrade.h"
#include "disk/catalog/forced_revocation.h"
#include "node/cluster_config.h"
#include "node/compat/unrecorded_revocations.h"
#include "runtime/combinators.h"
#include "runtime/listen_retry.h"

namespace varve::node {
namespace {

constexpr Duration membership_retry_delay = 100ms;
// A device has recovered once it has passed its probes for this long.
constexpr Duration device_recovery_period = 5s;
constexpr Duration excluded_device_probe_interval = 1s;
// Each attempt reads the whole log, or the tables of the store.
constexpr Duration max_open_interval = 15s;
constexpr Duration log_stop_timeout = 1s;
// A change of the store's devices is expensive, so a device that is only slow is waited for.
constexpr Duration max_stall_before_restart = 20s;
constexpr Duration max_removal_delay = 15s;
constexpr std::string_view clock_phase = "waiting for the clocks";
// This many loops fetch blocks as fast as one sends them to its clients.
constexpr size_t max_sibling_count = 4;

Task<Status> probe_started_loop(NodeLoop& loop, bool is_started) {
  if (!is_started) co_return absl::UnavailableError("the node is starting");
  co_return co_await loop.call([]() -> Task<Status> { co_return Status(); });
}

// A FileSystem reports a failed device as kInternal, and a denied access as kUnavailable.
bool is_file_error(const Status& status) {
  return absl::IsInternal(status) || absl::IsUnavailable(status);
}

admin::ClusterSettings make_settings(const control::ControlPlaneOptions& options) {
  admin::ClusterSettings settings;
  settings.set_retention_ns(options.policy.default_retention.count());
  settings.set_allow_purge(options.policy.allow_purge);
  settings.set_lost_after_ns(options.controller.failure_detector.lost_after.count());
  settings.set_has_erasure_coding(options.controller.block_layout == store::BlockLayout::stripes);
  return settings;
}

nbd::NbdThread make_nbd_thread(meta::NodeContext context, exports::ExportProvider& provider,
                               std::shared_ptr<exports::GrantChecker> grants) {
  return {.runtime = context.runtime,
          .provider = provider,
          .grants = std::move(grants),
          .list_server_addresses = [context] {
            std::vector<std::string> addresses;
            for (const auto& [id, node] : context.membership.get_nodes()) {
              if (!node.nbd_address().empty() && !node.is_removed() && !node.is_draining()) {
                addresses.push_back(node.nbd_address());
              }
            }
            return addresses;
          }};
}

}  // namespace

Node::Node(NodeOptions options, NodeEnvironment environment)
    : options_(std::move(options)),
      environment_(std::move(environment)),
      object_cache_(options_.object_cache_bytes),
      control_loop_(environment_.control_runtime) {
  if (!options_.record.log_address().empty()) log_loop_.emplace(*environment_.log_runtime);
  if (!options_.record.store_address().empty()) store_loop_.emplace(*environment_.store_runtime);
  if (store_loop_ && environment_.collection_runtime != nullptr)
    collection_loop_.emplace(*environment_.collection_runtime);
  if (!options_.record.server_address().empty()) {
    admin_loop_.emplace(environment_.admin_runtime != nullptr ? *environment_.admin_runtime
                                                              : environment_.control_runtime);
    for (Runtime* runtime : environment_.server_runtimes) server_loops_.emplace_back(*runtime);
    for (Runtime* runtime : environment_.upload_runtimes) upload_loops_.emplace_back(*runtime);
    for (NodeLoop& loop : server_loops_)
      grant_cache_.add_thread(loop.get_runtime(), loop.get_tasks());
  }
  control_loop_.open_clients(environment_, options_.cluster_id, session_, nullptr);
  watch_hub_.emplace(control_loop_.get_runtime(), control_loop_.get_meta());
  metadata_journal_.emplace(options_.record, options_.recovery_count,
                            meta::MetadataJournal::Services{
                                .runtime = control_loop_.get_runtime(),
                                .meta = control_loop_.get_meta(),
                                .session = session_,
                                .floor = revision_floor_,
                                .membership = control_loop_.get_membership(),
                                .server = control_loop_.get_rpc_server(),
                                .tls = environment_.tls,
                                .cluster_id = options_.cluster_id,
                                .create_record_store = environment_.create_recovery_record_store,
                                .create_recovered_store = environment_.create_recovered_store,
                                .revoke_attachments = disk::revoke_recovered_attachments},
                            options_.list_journal_directories());
  if (options_.is_log_excluded()) metadata_journal_->exclude_journal_device();
  control_loop_.get_tasks().spawn(start_node());
}

// Tasks end first, then each layer before the layers that it uses.
Node::~Node() {
  control_loop_.cancel_tasks();
  if (admin_loop_) {
    admin_loop_->cancel_tasks();
    admin_loop_->destroy_object(api_server_);
  }
  control_loop_.destroy_object(control_plane_);
  if (admin_loop_) admin_loop_->destroy_object(remote_admin_);
  for (NodeLoop& loop : server_loops_) loop.cancel_tasks();
  for (NodeLoop& loop : upload_loops_) loop.cancel_tasks();
  if (!server_loops_.empty()) {
    server_loops_.front().destroy_object(nbd_server_);
    server_loops_.front().destroy_object(disk_service_);
  }
  if (store_loop_) {
    store_loop_->cancel_tasks();
    for (NodeLoop& loop : store_helper_loops_) loop.cancel_tasks();
    store_loop_->destroy_object(gc_service_);
    store_loop_->destroy_object(store_node_);
  }
  if (collection_loop_) {
    collection_loop_->cancel_tasks();
    collection_loop_->destroy_object(collection_peers_);
    collection_loop_->destroy_object(collection_placement_);
  }
  if (log_loop_) {
    log_loop_->cancel_tasks();
    log_loop_->destroy_object(log_node_);
  }
  control_loop_.destroy_object(revocation_receiver_);
  control_loop_.destroy_object(revocation_follower_);
  control_loop_.destroy_object(health_agent_);
  control_loop_.destroy_object(clock_);
  control_loop_.destroy_object(rollback_check_);
  control_loop_.destroy_object(watch_hub_);
  control_loop_.destroy_object(metadata_journal_);
}

Task<> Node::start_node() {
  const Status status = co_await start_roles();
  is_ready_ = status.ok();
  if (is_ready_) spdlog::info("event=node_ready node_id={}", get_id());
  start_status_.set_value(status);
}

Task<Status> Node::start_roles() {
  start_phase_ = "waiting for etcd";
  VARVE_CO_RETURN_IF_ERROR(co_await start_control_loop());

  start_phase_ = "opening its log and store";
  std::vector<Task<Status>> starts;
  if (log_loop_) starts.push_back(log_loop_->call([this] { return start_log_role(); }));
  if (store_loop_) starts.push_back(store_loop_->call([this] { return start_store_role(); }));
  for (const Status& status : co_await wait_for_all(std::move(starts))) {
    VARVE_CO_RETURN_IF_ERROR(status);
  }
  if (server_loops_.empty()) co_return Status();

  start_phase_ = clock_phase;
  co_await clock_->wait_until_synchronized();
  start_phase_ = "starting its disk server";
  VARVE_CO_RETURN_IF_ERROR(
      co_await server_loops_.front().call([this] { return start_server_role(); }));
  VARVE_CO_RETURN_IF_ERROR(co_await admin_loop_->call([this] { return open_admin_loop(); }));
  start_control_plane();
  co_return co_await admin_loop_->call([this] { return start_api_server(); });
}

Task<Status> Node::start_control_loop() {
  control_loop_.get_tasks().spawn(control::refuse_older_peers(control_loop_.get_membership(),
                                                              session_.get_incarnation_table()));
  rpc::RpcServer& server = control_loop_.get_rpc_server();
  clock_.emplace(get_id(), control_loop_.get_runtime(), control_loop_.get_meta(),
                 control_loop_.get_rpc_client(), control_loop_.get_membership(), server,
                 options_.clock);
  const auto probe_loop = [this](health::Service service) {
    NodeLoop* loop = &control_loop_;
    if (service == health::SERVICE_LOG && log_loop_) loop = &*log_loop_;
    if (service == health::SERVICE_STORE && store_loop_) loop = &*store_loop_;
    if (service == health::SERVICE_SERVER && !server_loops_.empty()) loop = &server_loops_.front();
    return probe_started_loop(*loop, is_ready_);
  };
  health_agent_.emplace(control_loop_.create_context(get_id(), *clock_, health_, seal_token_),
                        server, options_.devices, options_.excluded_devices, probe_loop,
                        *environment_.traffic);
  gc::serve_unused_directories(server, control_loop_.get_runtime(), options_.unused_directories);
  // The start itself may be waiting for the metadata journal on that device.
  if (options_.is_log_excluded())
    control_loop_.get_tasks().spawn(fail_after(watch_excluded_log_device()));
  if (environment_.tls != nullptr) {
    revocation_follower_.emplace(control_loop_.get_meta(), environment_.tls->get_revocations(),
                                 control::RevocationFollower::Options{
                                     options_.recovery_count, options_.list_journal_directories()});
    revocation_follower_->exchange_names(server, environment_.tls, options_.cluster_id,
                                         options_.peer_control_addresses);
  }
  // A server that is still starting confirms revocations too.
  if (!server_loops_.empty())
    revocation_receiver_.emplace(control_loop_.get_meta(), server, grant_cache_);
  server.register_message_handler<admin::HelloRequest>(
      control::hello_method,
      [this](const admin::HelloRequest& request) { return handle_hello(request.probes_etcd()); },
      rpc::PeerRole::admin);
  server.register_message_handler<admin::Empty>(
      control::node_report_method,
      [this](const admin::Empty& /*request*/) { return collect_report(); });
  VARVE_CO_RETURN_IF_ERROR(co_await listen_and_join_etcd());
  // The journal has no holders until nodes have registered.
  meta::MetaStore& unjournaled_meta = control_loop_.get_meta().get_unjournaled_store();
  if (environment_.check_devices)
    VARVE_CO_RETURN_IF_ERROR(co_await environment_.check_devices(unjournaled_meta));
  VARVE_CO_RETURN_IF_ERROR(co_await control::check_role_change(unjournaled_meta, options_.record));
  VARVE_CO_RETURN_IF_ERROR(co_await control::exclude_unsupported_releases(
      unjournaled_meta, control_loop_.get_rpc_client(), get_id(), options_.cluster_id));
  VARVE_CO_RETURN_IF_ERROR(co_await control::register_node(unjournaled_meta, options_.record));
  VARVE_CO_RETURN_IF_ERROR(co_await session_.register_process(control_loop_.get_meta()));
  control_loop_.get_tasks().spawn(
      fail_after(session_.wait_until_superseded(control_loop_.get_meta())));
  control_loop_.get_tasks().spawn(fail_after(rollback_check_->watch_for_rollback()));
  control_loop_.get_tasks().spawn(metadata_journal_->record_join());
  // This precedes every wait for the journal, whose holders a saved name may wrongly exclude.
  if (revocation_follower_)
    VARVE_CO_RETURN_IF_ERROR(co_await revocation_follower_->publish_and_load(get_id()));
  if (!server_loops_.empty()) {
    VARVE_CO_RETURN_IF_ERROR(co_await control::publish_settings(unjournaled_meta, get_id(),
                                                                make_settings(options_.control)));
  }
  for (const health::Device& device : options_.devices) {
    if (environment_.exclude_older_releases)
      control_loop_.get_tasks().spawn(exclude_older_releases(device.directory));
  }
  if (!environment_.record_devices) co_return Status();
  co_return co_await environment_.record_devices(control_loop_.get_meta());
}

// Peers ask for the node's progress in etcd as soon as it listens.
Task<Status> Node::listen_and_join_etcd() {
  rpc::RpcServer& server = control_loop_.get_rpc_server();
  std::vector<std::string> directories;
  directories.reserve(options_.devices.size());
  for (const health::Device& device : options_.devices) directories.push_back(device.directory);
  rollback_check_.emplace(
      get_id(),
      meta::RollbackCheck::Services{.runtime = control_loop_.get_runtime(),
                                    .floor = revision_floor_,
                                    .session = session_,
                                    .server = server,
                                    .tls = environment_.tls,
                                    .cluster_id = options_.cluster_id,
                                    .recovery_count = options_.recovery_count,
                                    .create_store = environment_.create_meta_store},
      std::move(directories));
  co_await rollback_check_->load_saved_progress();
  co_await metadata_journal_->load_files();
  VARVE_CO_RETURN_IF_ERROR(co_await start_listener(
      server, options_.get_listening_address(options_.record.control_address())));
  if (Status status = co_await metadata_journal_->wait_until_etcd_is_recovered(); !status.ok()) {
    log_handover_ = options_.log.handover;  // This process has not opened the log.
    co_return status;
  }
  control_loop_.get_tasks().spawn(fail_after(watch_for_recovery()));
  if (environment_.join_etcd) VARVE_CO_RETURN_IF_ERROR(co_await environment_.join_etcd());
  co_await rollback_check_->wait_until_etcd_is_accepted();
  co_return Status();
}

Task<Status> Node::watch_for_recovery() {
  const Status status = co_await metadata_journal_->watch_for_recovery();
  // An ordinary restart would wait for a stalled device, while the node has no etcd.
  Runtime& runtime = control_loop_.get_runtime();
  const MonotonicTime deadline = runtime.get_monotonic_time() + max_stall_before_restart;
  while (options_.max_device_stall != Duration::max()) {
    std::vector<std::string> directories = health_agent_->list_stalled_devices();
    if (directories.empty()) break;
    if (runtime.get_monotonic_time() >= deadline) {
      stalled_directories_ = std::move(directories);
      co_return status;
    }
    co_await sleep_for(excluded_device_probe_interval);
  }
  if (!log_loop_) co_return status;
  const auto stop_log = [this]() -> Task<Result<log::LogHandover>> {
    is_log_stopped_ = true;
    co_return log_node_ ? log_node_->stop_for_restart() : options_.log.handover;
  };
  log_handover_ = (co_await run_with_timeout(log_stop_timeout, log_loop_->call(stop_log)))
                      .value_or(log::LogHandover());
  co_return status;
}

// The version in etcd does not suffice: an older release changes files before it reads that, and
// reads the keys that preceded a recovery.
Task<> Node::exclude_older_releases(std::string directory) {
  meta::Membership& membership = control_loop_.get_membership();
  while (!membership.has_version(meta::ClusterVersion::v4)) co_await membership.wait_for_change();
  for (bool has_failed = false;; has_failed = true) {
    const Status status = co_await environment_.exclude_older_releases(directory);
    if (status.ok()) co_return;
    if (!has_failed) spdlog::warn("event=identity_unsaved error=\"{}\"", status);
    co_await sleep_for(device_recovery_period);
  }
}

Task<> Node::fail_after(Task<Status> task) {
  failure_.Update(co_await task);
  start_status_.set_value(failure_);
}

// Returns once the loop's view of the membership includes this node.
Task<meta::NodeContext> Node::open_loop(NodeLoop& loop) {
  loop.open_clients(environment_, options_.cluster_id, session_, &*watch_hub_);
  while (loop.get_membership().find_node(get_id()) == nullptr) {
    co_await loop.get_membership().wait_for_change(membership_retry_delay);
  }
  co_return loop.create_context(get_id(), *clock_, health_, seal_token_);
}

Task<Status> Node::start_log_role() {
  const meta::NodeContext context = co_await open_loop(*log_loop_);
  rpc::RpcServer& server = log_loop_->get_rpc_server();
  const std::string address = options_.get_listening_address(options_.record.log_address());
  if (options_.is_log_excluded()) co_return co_await serve_without_log();
  log::LogNodeOptions options = options_.log;
  // The store yields to the log only on a device that they share.
  if (std::ranges::none_of(options_.devices, [](const auto& device) {
        return device.has_log && !device.has_store;
      })) {
    options.report_append = [this](MonotonicTime time) {
      last_append_time_.store(time, std::memory_order_relaxed);
    };
  }
  auto log_node = co_await log::LogNode::open(context, server, std::move(options));
  // After an exit for this I/O error, each restart would reset the node's time toward lost_after.
  if (is_file_error(log_node.status())) {
    co_await control_loop_.call([this, error = log_node.status()]() -> Task<bool> {
      control_loop_.get_tasks().spawn(fail_after(watch_unopened_log(error)));
      co_return true;
    });
    co_return co_await serve_without_log();
  }
  VARVE_CO_ASSIGN_OR_RETURN(log_node_, std::move(log_node));
  // The received handover has been passed on, and stays true only if this process accepts no batch.
  if (is_log_stopped_) log_node_->stop_for_restart();
  const WallTime timestamp = log_node_->get_latest_scanned_timestamp();
  VARVE_CO_RETURN_IF_ERROR(co_await control_loop_.call([this, timestamp]() -> Task<Status> {
    clock_->add_earlier_timestamp(timestamp);
    co_return Status();
  }));
  co_return co_await start_listener(server, address);
}

Task<Status> Node::serve_without_log() {
  rpc::RpcServer& server = log_loop_->get_rpc_server();
  log::LogNode::refuse_requests(
      server,
      make_error(StatusCode::kUnavailable, "node {} runs without the device of its log", get_id()));
  return start_listener(server, options_.get_listening_address(options_.record.log_address()));
}

Task<Status> Node::watch_unopened_log(Status error) {
  const std::string fault = fmt::format("its log cannot be opened: {}", error);
  spdlog::error("event=log_excluded error=\"{}\"", fault);
  health_agent_->exclude_log({{.directory = options_.log.directory, .has_log = true}, fault});
  // No request reaches this server, so the log only shows that the next process can open it.
  const auto try_open_log = [this]() -> Task<Status> {
    rpc::RpcServer server(log_loop_->get_runtime(), nullptr);
    co_return get_status(co_await log::LogNode::open(
        log_loop_->create_context(get_id(), *clock_, health_, seal_token_), server, options_.log));
  };
  for (Duration delay = excluded_device_probe_interval; is_file_error(error);
       delay = std::min(2 * delay, max_open_interval)) {
    co_await sleep_for(delay);
    error = co_await log_loop_->call(try_open_log);
  }
  has_log_device_returned_ = true;
  co_return absl::AbortedError("the device of the log works again");
}

Task<Status> Node::watch_excluded_log_device() {
  for (Duration working_period{}; working_period < device_recovery_period;) {
    co_await sleep_for(excluded_device_probe_interval);
    const Status status = co_await environment_.probe_excluded_log_device();
    const bool is_working = status.ok() && health_agent_->can_restart_node();
    working_period = is_working ? working_period + excluded_device_probe_interval : Duration{};
  }
  has_log_device_returned_ = true;
  // Writes and recoveries may be waiting for this log, so min_restart_uptime does not apply.
  co_return absl::AbortedError("the device of the log works again");
}

Task<Status> Node::start_store_role() {
  const meta::NodeContext context = co_await open_loop(*store_loop_);
  rpc::RpcServer& server = store_loop_->get_rpc_server();
  store::StoreNodeOptions options = options_.store;
  for (Runtime* runtime : environment_.store_connection_runtimes)
    options.index.helper_loops.push_back(
        {runtime, &store_helper_loops_.emplace_back(*runtime).get_tasks()});
  options.local_store.scheduler.get_last_append_time = [this] { return last_append_time_.load(); };
  VARVE_CO_RETURN_IF_ERROR(co_await open_store_node(context, std::move(options)));
  const gc::GcWorker::Services worker_services =
      collection_loop_ ? co_await collection_loop_->call([this] { return open_collection_loop(); })
                       : gc::get_local_worker_services(
                             context, open_collection_client(*store_loop_, context), *store_node_);
  gc_service_.emplace(context, server, *store_node_, worker_services, options_.control.gc);
  server.add_connection_loops(environment_.store_connection_runtimes);
  co_return co_await start_listener(
      server, options_.get_listening_address(options_.record.store_address()));
}

// After an exit for an I/O error, each restart would reset the node's time toward lost_after.
Task<Status> Node::open_store_node(meta::NodeContext context, store::StoreNodeOptions options) {
  for (Duration delay = excluded_device_probe_interval;;
       delay = std::min(2 * delay, max_open_interval)) {
    auto store_node =
        co_await store::StoreNode::open(context, store_loop_->get_rpc_server(), options);
    const Status status = store_node.status();
    const bool should_retry = co_await control_loop_.call([this, status]() -> Task<bool> {
      // The next start leaves such a device out, or ends before it answers a peer.
      if (!is_file_error(status) || !health_agent_->get_probe_error().ok()) {
        health_agent_->clear_store_fault();
        co_return false;
      }
      const std::string fault = fmt::format("its store cannot be opened: {}", status);
      spdlog::error("event=store_unopened error=\"{}\"", fault);
      health_agent_->report_store_fault(fault);
      co_return true;
    });
    if (!should_retry) {
      VARVE_CO_ASSIGN_OR_RETURN(store_node_, std::move(store_node));
      co_return Status();
    }
    co_await sleep_for(delay);
  }
}

Task<gc::GcWorker::Services> Node::open_collection_loop() {
  const meta::NodeContext context = co_await open_loop(*collection_loop_);
  store::PlacementView& placement = collection_placement_.emplace(context.meta);
  co_return gc::GcWorker::Services{
      context, open_collection_client(*collection_loop_, context), placement,
      collection_peers_.emplace(context, placement, options_.store.peers)};
}

store::StoreClient& Node::open_collection_client(NodeLoop& loop, meta::NodeContext context) {
  context.rpc.add_local_server(options_.record.store_address(), store_loop_->get_rpc_server());
  store::StoreClientOptions options = options_.store_client;
  options.read_priority = Priority::marking;
  store::StoreClient& store = loop.create_store_client(context, object_cache_, options);
  store.open_connections();
  return store;
}

// The client delegates its puts to upload_loop, unless that is null.
Task<disk::DiskService::Thread> Node::open_store_client(NodeLoop& loop, NodeLoop* upload_loop) {
  const meta::NodeContext context = co_await open_loop(loop);
  if (log_loop_) {
    context.rpc.add_local_server(options_.record.log_address(), log_loop_->get_rpc_server());
  }
  if (store_loop_) {
    context.rpc.add_local_server(options_.record.store_address(), store_loop_->get_rpc_server());
  }
  store::StoreClientOptions options = options_.store_client;
  if (upload_loop == nullptr) options.read_priority = Priority::fold;
  for (uint32_t index = 0; index < upload_loops_.size(); ++index) {
    if (&upload_loops_[index] == &loop) options.client_index = index + 1;
  }
  store::StoreClient& store = loop.create_store_client(context, object_cache_, options);
  if (upload_loop == nullptr) store.open_connections();
  if (store_loop_ && upload_loop != nullptr)
    store.enable_direct_reads(store_node_->get_direct_read_planner());
  if (upload_loop != nullptr)
    store.delegate_puts(upload_loop->get_store_client(), upload_loop->get_tasks());
  co_return disk::DiskService::Thread{context, store};
}

Task<Status> Node::start_server_role() {
  for (NodeLoop& loop : upload_loops_) {
    co_await loop.call([this, &loop] { return open_store_client(loop, nullptr); });
  }
  std::vector<Task<disk::DiskService::Thread>> openings;
  openings.reserve(server_loops_.size());
  for (NodeLoop& loop : server_loops_) {
    NodeLoop* const upload_loop = &upload_loops_[openings.size() % upload_loops_.size()];
    openings.push_back(
        loop.call([this, &loop, upload_loop] { return open_store_client(loop, upload_loop); }));
  }
  const std::vector<disk::DiskService::Thread> threads = co_await wait_for_all(std::move(openings));
  // No loop uses its StoreClient before the DiskService has posted to it.
  for (size_t index = 0; index < server_loops_.size(); ++index) {
    // The first loop has the log, and reads ahead for no other.
    const size_t candidate_count = server_loops_.size() - 1;
    for (size_t distance = 0; distance < std::min(max_sibling_count, candidate_count); ++distance) {
      const size_t sibling_index = 1 + (index + distance) % candidate_count;
      if (sibling_index == index) continue;
      server_loops_[index].get_store_client().add_sibling(
          server_loops_[sibling_index].get_store_client());
    }
  }
  rpc::RpcServer& server = server_loops_.front().get_rpc_server();
  disk_service_.emplace(threads, server, options_.disk);
  VARVE_CO_RETURN_IF_ERROR(co_await start_listener(
      server, options_.get_listening_address(options_.record.server_address())));

  std::vector<nbd::NbdThread> nbd_threads;
  nbd_threads.reserve(threads.size());
  for (uint32_t index = 0; index < threads.size(); ++index) {
    const meta::NodeContext& context = threads[index].context;
    nbd_threads.push_back(make_nbd_thread(
        context, disk_service_->get_export_provider(index),
        std::make_shared<control::EtcdGrantChecker>(
            context.meta, grant_cache_, index, [context] { return context.meta.lacks_etcd(); })));
  }
  nbd::NbdServerOptions nbd_options = options_.nbd;
  nbd_options.cluster_id = options_.cluster_id;
  nbd_server_.emplace(std::move(nbd_threads), environment_.tls, nbd_options);
  co_return co_await start_listener(*nbd_server_,
                                    options_.get_listening_address(options_.record.nbd_address()));
}

Task<Status> Node::open_admin_loop() {
  remote_admin_ = disk_service_->create_remote_admin(
      co_await open_store_client(*admin_loop_, &upload_loops_.front()),
      options_.control.history_cache_bytes);
  co_return Status();
}

Task<Status> Node::start_api_server() {
  api_server_.emplace(api::Backend{
      .context = admin_loop_->create_context(get_id(), *clock_, health_, seal_token_),
      .run_query =
          [this](const admin::Query& query) {
            return control_loop_.call([this, query] { return control_plane_->run_query(query); });
          },
      .apply_change =
          [this](const admin::ChangeRequest& request, const std::string& peer_name) {
            return control_loop_.call(
                [=, this] { return control_plane_->apply_change(request, peer_name); });
          },
      .is_controller =
          [this] {
            return control_loop_.call(
                [this]() -> Task<bool> { co_return control_plane_->is_controller(); });
          },
      .tls = environment_.tls,
      .cluster_id = options_.cluster_id,
      .nbd_address = options_.record.nbd_address()});
  return start_listener(*api_server_, options_.get_listening_address(
                                          derive_api_address(options_.record.nbd_address())));
}

void Node::start_control_plane() {
  const meta::NodeContext context =
      control_loop_.create_context(get_id(), *clock_, health_, seal_token_);
  NodeLoop& server_loop = server_loops_.front();
  control::ControlPlane::Services services{
      .disks = {{disk_service_->get_admin(), server_loop.get_runtime(), server_loop.get_tasks()},
                {*remote_admin_, admin_loop_->get_runtime(), admin_loop_->get_tasks()}},
      .store = control_loop_.create_store_client(context, object_cache_, options_.store_client),
      .clock = *clock_};
  if (environment_.tls != nullptr) services.revocations = &environment_.tls->get_revocations();
  for (const auto& [endpoint, create_member_store] : environment_.etcd_member_factories) {
    services.etcd_members[endpoint] = etcd_members_.emplace_back(create_member_store()).get();
    etcd_members_.back()->set_floor(&revision_floor_);
  }
  auto control_options = options_.control;
  control_options.policy.uses_grants = environment_.tls != nullptr;
  control_plane_.emplace(context, control_loop_.get_rpc_server(), std::move(services),
                         control_options);
  control_loop_.get_tasks().spawn(follow_unrecorded_revocations(context, grant_cache_));
}

Task<Status> Node::wait_for_failure() {
  VARVE_CO_RETURN_IF_ERROR(co_await wait_until_ready());
  meta::Membership& membership = control_loop_.get_membership();
  Runtime& runtime = control_loop_.get_runtime();
  MonotonicTime restart_time = runtime.get_monotonic_time() + options_.min_restart_uptime;
  while (true) {
    VARVE_CO_RETURN_IF_ERROR(failure_);
    const meta::NodeRecord* record = membership.find_node(get_id());
    if (record != nullptr && record->is_removed()) {
      // This node may be applying its own removal, which still waits for the metadata journal.
      const MonotonicTime deadline = runtime.get_monotonic_time() + max_removal_delay;
      while (control_plane_ && control_plane_->has_running_change() &&
             runtime.get_monotonic_time() < deadline)
        co_await sleep_for(membership_retry_delay);
      co_return control::make_removed_node_error(get_id());
    }
    stalled_directories_ = health_agent_->list_excludable_devices(options_.max_device_stall);
    if (!stalled_directories_.empty()) {
      co_return make_error(StatusCode::kAborted, "the device of '{}' is stalled",
                           fmt::join(stalled_directories_, "', '"));
    }
    co_await membership.wait_for_change(1s);
    const Status error = co_await run_with_timeout(1s, find_recoverable_error());
    if (!absl::IsAborted(error)) {
      restart_time = std::max(restart_time, runtime.get_monotonic_time() + device_recovery_period);
    } else if (runtime.get_monotonic_time() >= restart_time) {
      co_return error;
    }
  }
}

Task<Status> Node::find_recoverable_error() {
  Status error = health_agent_->get_probe_error();
  if (error.ok() && log_node_) {
    error = co_await log_loop_->call(
        [this]() -> Task<Status> { co_return log_node_->get_device_status(); });
  }
  if (error.ok() && store_loop_) {
    error = co_await store_loop_->call(
        [this]() -> Task<Status> { co_return store_node_->get_local_store().get_device_status(); });
  }
  co_return error.ok() || !health_agent_->can_restart_node() ? Status()
                                                             : absl::AbortedError(error.message());
}

std::string Node::describe_start_phase() const {
  if (const Status refusal = session_.get_refusal(); !refusal.ok())
    return fmt::format("not serving, because {}", refusal);
  if (const Status fault = metadata_journal_->get_fault(); !fault.ok())
    return fmt::format("{}, because {}", start_phase_, fault);
  return start_phase_ == clock_phase ? clock_->describe_wait() : std::string(start_phase_);
}

Task<Result<admin::HelloResponse>> Node::handle_hello(bool probes_etcd) {
  if (!control_plane_) {
    co_return make_error(StatusCode::kUnavailable, "node {} is {}", get_id(),
                         is_ready_ ? "not a server" : describe_start_phase());
  }
  admin::HelloResponse response;
  if (probes_etcd) {
    const auto get_silence = [this] {
      return control_loop_.get_runtime().get_monotonic_time() - session_.get_last_response_time();
    };
    // After poll_interval, a poll is pending.
    constexpr Duration interval = meta::EtcdSession::poll_interval;
    while (get_silence() > interval && get_silence() <= interval + control::etcd_probe_timeout)
      co_await sleep_for(5ms);
    response.set_lacks_etcd(get_silence() > interval);
  }
  response.set_etcd_refusal(std::string(session_.get_refusal().message()));
  const meta::NodeRecord* record = control_loop_.get_membership().find_node(get_id());
  response.set_is_down(record != nullptr && record->state() != meta::NODE_STATE_UP);
  response.set_cluster_id(options_.cluster_id);
  response.set_cluster_version(get_value(control_loop_.get_membership().get_cluster_version()));
  response.set_supported_version(get_value(meta::supported_cluster_version));
  response.set_cluster_time_ns(control::get_time_ns(
      clock_->get_time(control_loop_.get_runtime().get_monotonic_time()).wall_time));
  co_return response;
}

Task<Result<admin::NodeReport>> Node::collect_report() {
  admin::NodeReport report;
  report.set_node_id(get_value(get_id()));
  if (environment_.describe_process) environment_.describe_process(report);
  for (const std::string& fault : health_agent_->list_faults()) report.add_wait_reasons(fault);
  const Status refusal = session_.get_refusal();
  if (refusal.ok() && session_.lacks_etcd()) report.add_wait_reasons("it cannot reach etcd");
  const meta::JournalHolder& holder = metadata_journal_->get_holder();
  report.set_lacks_metadata_journal(!holder.can_acknowledge());
  if (const Status error = holder.get_write_error(); !error.ok())
    report.add_wait_reasons(fmt::format("it cannot write its metadata journal: {}", error));
  if (!is_ready_) {
    report.add_wait_reasons(describe_start_phase());
    co_return report;
  }
  if (!refusal.ok()) report.add_wait_reasons(std::string(refusal.message()));
  if (const Status fault = metadata_journal_->get_fault(); !fault.ok())
    report.add_wait_reasons(std::string(fault.message()));
  report.set_is_ready(true);
  report.set_is_controller(control_plane_ && control_plane_->is_controller());
  // A stalled device can block a loop, and the report must still name that device.
  const bool has_device_fault = !health_agent_->are_devices_working();
  const Duration timeout = options_.control.probe_timeout / (has_device_fault ? 4 : 1);
  report.set_has_failed_log_device(!health_agent_->is_log_device_working());
  Status status;
  if (log_node_) status = co_await run_with_timeout(timeout, add_log_report(report));
  if (status.ok() && disk_service_) {
    status = co_await run_with_timeout(timeout, add_server_report(report));
  }
  if (!status.ok() && !has_device_fault) co_return status;
  co_return report;
}

Task<Status> Node::add_log_report(admin::NodeReport& report) {
  const log::LogNodeStatus log = co_await log_loop_->call(
      [this]() -> Task<log::LogNodeStatus> { co_return log_node_->get_status(); });
  report.set_accepts_appends(log.device_status.ok() && !log.is_full &&
                             health_agent_->is_log_device_working());
  if (!log.device_status.ok()) report.set_has_failed_log_device(true);
  if (log.is_full) report.add_wait_reasons("its log is full");
  if (!log.device_status.ok()) {
    report.add_wait_reasons(fmt::format("its log device failed: {}", log.device_status));
  }
  co_return Status();
}

Task<Status> Node::add_server_report(admin::NodeReport& report) {
  const disk::DiskServerStatus server =
      co_await server_loops_.front().call([this] { return disk_service_->get_status(); });
  report.set_unfolded_bytes(server.unfolded_bytes);
  report.set_owned_disk_count(server.owned_disk_count);
  report.set_attachment_count(server.attachment_count);
  report.set_has_degraded_entries(server.has_degraded_entries);
  report.set_has_unavailable_disks(server.has_unavailable_disks);
  report.mutable_wait_reasons()->Add(server.wait_reasons.begin(), server.wait_reasons.end());
  co_return Status();
}

}  // namespace varve::node
