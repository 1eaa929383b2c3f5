#include "sim_harness/node_cluster.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <spdlog/spdlog.h>

#include "gateway/gateway.h"
#include "node/node.h"
#include "sim_harness/random_node_options.h"

namespace varve {
namespace {

meta::NodeRecord make_node_record(uint32_t node_id, const simulator::Host& host) {
  meta::NodeRecord record;
  record.set_id(node_id);
  record.set_failure_domain(host.get_name());
  record.set_control_address(host.get_name() + ":7000");
  record.set_log_address(host.get_name() + ":7001");
  record.set_store_address(host.get_name() + ":7002");
  record.set_server_address(host.get_name() + ":7003");
  record.set_nbd_address(host.get_name() + ":10809");
  record.set_capacity_bytes(gibibyte);
  return record;
}

Task<> restart_after_failure(NodeCluster& cluster, simulator::Host& host, node::Node& node) {
  const Status status = co_await node.wait_for_failure();
  spdlog::warn("the node exits: error={}", status);
  cluster.set_log_handover(host, node.get_log_handover());
  cluster.schedule_after(0s, [&host] { host.kill(); });
  cluster.schedule_after(1s, [&cluster, &host] { cluster.start_node_if_stopped(host); });
}

meta::RecoveryCount read_saved_recovery_count(simulator::SimulatedDisk& disk,
                                              const node::NodeOptions& options) {
  const std::string path = meta::get_seal_path(options.list_journal_directories().front());
  if (disk.list_files(path).empty()) return {};
  const simulator::FileContents& contents = disk.get_contents(path);
  return meta::parse_seal(contents.read(0, contents.get_size())).recovery_count;
}

// Protobuf otherwise orders the entries of a map at random, which changes a seed's trace digest.
Buffer serialize_deterministically(const google::protobuf::MessageLite& message) {
  const Buffer bytes = Buffer::allocate(message.ByteSizeLong());
  google::protobuf::io::ArrayOutputStream array(bytes.data(), static_cast<int>(bytes.size()));
  google::protobuf::io::CodedOutputStream stream(&array);
  stream.SetSerializationDeterministic(true);
  message.SerializeWithCachedSizes(&stream);
  return bytes;
}

}  // namespace

NodeCluster::NodeCluster(uint64_t seed, std::optional<store::BlockLayout> layout)
    : simulator::Simulator(seed), options_(draw_node_options(get_random())) {
  if (layout) options_.control.controller.block_layout = *layout;
  // The larger clusters have the codes 4+2 and 8+3.
  const size_t node_count = get_random().draw_bool(0.06) ? get_random().draw_one_of({8, 13})
                                                         : get_random().draw_one_of({5, 5, 6, 7});
  start_cluster(node_count, get_random().draw_bool(0.2));
}

NodeCluster::NodeCluster(uint64_t seed, size_t node_count, std::optional<store::BlockLayout> layout,
                         uint64_t store_capacity_bytes)
    : simulator::Simulator(seed), options_{.cluster_id = "simulation"} {
  if (layout) options_.control.controller.block_layout = *layout;
  options_.object_cache_bytes = mebibyte;
  options_.control.policy.allow_purge = true;
  options_.devices = {{.directory = "/data", .has_log = true, .has_store = true}};
  options_.log.directory = "/data/log";
  options_.log.min_file_size = options_.log.max_file_size = mebibyte;
  options_.store.local_store.directories = {"/data/store"};
  options_.store.local_store.index_shard_count = 2;
  if (store_capacity_bytes != 0) {
    options_.store.local_store.capacity_limit_bytes = store_capacity_bytes;
    options_.store.local_store.min_pack_size = 256 * kibibyte;
  }
  start_cluster(node_count, false);
}

void NodeCluster::start_cluster(size_t node_count, bool starts_before_upgrade) {
  control::AdminClientOptions admin_options{.cluster_id = options_.cluster_id};
  gateway::GatewayOptions gateway_options;
  for (size_t count = node_count; count > 0; --count) {
    simulator::Host& host = add_host(fmt::format("node{}", node_hosts_.size() + 1));
    assign_new_node_id(host);
    const meta::NodeRecord record = make_node_record(get_node_id(host), host);
    admin_options.control_addresses.push_back(record.control_address());
    gateway_options.seed_addresses.push_back(record.nbd_address());
    node_hosts_.push_back(&host);
  }
  // The record of an older binary makes the cluster start at version 2, and upgrade under load.
  if (starts_before_upgrade) {
    const meta::NodeRecord record = make_node_record(get_node_id(*node_hosts_[0]), *node_hosts_[0]);
    get_etcd().put(meta::get_node_key(NodeId{record.id()}), record.SerializeAsString());
  }
  restart_all_nodes();
  simulator::SimulatedRuntime& driver = get_driver();
  admin_ = &driver.get_host().create_object<control::AdminClient>(driver, driver, nullptr,
                                                                  admin_options);
  auto& gateway =
      driver.get_host().create_object<gateway::Gateway>(driver, driver, gateway_options);
  gateway_address_ = *gateway.listen("/run/gateway.sock");
}

NodeCluster::~NodeCluster() {
  for (simulator::Host* host : node_hosts_) host->kill();
}

std::string NodeCluster::draw_nbd_address(bool uses_gateway) {
  if (uses_gateway) return gateway_address_;
  // A client that finds a node dead tries another at once.
  simulator::Host& first_choice = draw_host();
  const simulator::Host& host = first_choice.is_running() ? first_choice : draw_host();
  return make_node_record(get_node_id(host), host).nbd_address();
}

bool NodeCluster::is_unresponsive_node_lost() const {
  return options_.control.controller.failure_detector.lost_after < 1min;
}

void NodeCluster::start_node_if_stopped(simulator::Host& host) {
  if (host.is_running()) return;
  node::NodeOptions options = options_;
  options.record = make_node_record(get_node_id(host), host);
  if (const uint64_t limit = options.store.local_store.capacity_limit_bytes; limit != 0)
    options.record.set_capacity_bytes(limit);
  options.log.handover = std::exchange(log_handovers_[&host], {});
  options.recovery_count = read_saved_recovery_count(host.get_disk(), options);
  simulator::SimulatedRuntime& control_runtime = host.add_runtime();
  node::NodeEnvironment environment{
      .control_runtime = control_runtime,
      .store_runtime = &host.add_runtime(),
      .upload_runtimes = {&host.add_runtime()},
      .create_meta_store = [this, &host, count = options.recovery_count] {
        return get_etcd().create_client(host, count);
      }};
  environment.create_recovery_record_store = [this, &host] {
    return hosts_of_former_etcd_.contains(&host) ? get_etcd().create_client(host)
                                                 : get_etcd().create_recovery_record_client(host);
  };
  environment.create_recovered_store = [this, &host](meta::RecoveryCount count) {
    return get_etcd().create_client(host, count);
  };
  for (size_t count = get_random().draw_one_of({1, 1, 2}); count > 0; --count) {
    environment.server_runtimes.push_back(&host.add_runtime());
  }
  if (get_random().draw_bool(0.5)) {
    environment.collection_runtime = &host.add_runtime();
    environment.store_connection_runtimes = {&host.add_runtime(), &host.add_runtime()};
  }
  environment.traffic = &host.get_traffic();
  environment.log_runtime = environment.server_runtimes.front();
  if (configure_node_) configure_node_(host, options, environment);
  auto& node =
      host.create_object<node::Node>(control_runtime, std::move(options), std::move(environment));
  control_runtime.spawn(restart_after_failure(*this, host, node));
}

void NodeCluster::restart_all_nodes() {
  for (simulator::Host* host : node_hosts_) {
    host->cut_power();
    start_node_if_stopped(*host);
  }
}

Task<Status> NodeCluster::check_health() {
  VARVE_CO_ASSIGN_OR_RETURN(const admin::ClusterStatus status, co_await admin_->get_status());
  const auto node_count = std::ranges::count(status.nodes(), false, &admin::NodeStatus::is_removed);
  if (status.health() == "ok" && node_count == std::ssize(node_hosts_)) co_return Status();
  co_return make_error(StatusCode::kUnavailable, "health={} node_count={} reasons=[{}]",
                       status.health(), node_count, fmt::join(status.wait_reasons(), "; "));
}

Task<Status> NodeCluster::apply_change(admin::Change change) {
  spdlog::debug("change begins: {}", change.ShortDebugString());
  const Status status = (co_await admin_->apply_change(change)).status();
  spdlog::debug("change ends: {} status={}", change.ShortDebugString(), status);
  co_return status;
}

Task<Result<meta::RecoverResponse>> NodeCluster::recover_etcd(simulator::Host& host,
                                                              bool is_confirmed, bool is_forced) {
  meta::RecoverRequest request;
  request.set_is_confirmed(is_confirmed);
  request.set_is_forced(is_forced);
  for (const auto* node_host : node_hosts_) {
    const meta::NodeRecord record = make_node_record(get_node_id(*node_host), *node_host);
    (*request.mutable_control_addresses())[record.id()] = record.control_address();
  }
  rpc::RpcClient rpc(get_driver(), nullptr, {.cluster_id = options_.cluster_id});
  VARVE_CO_ASSIGN_OR_RETURN(
      const Buffer body,
      co_await rpc.call(request.control_addresses().at(get_node_id(host)), meta::recover_method,
                        {serialize_deterministically(request)}, 1min));
  VARVE_CO_ASSIGN_OR_RETURN(auto response, parse_message<meta::RecoverResponse>(body));
  if (!response.refusal().empty()) co_return absl::FailedPreconditionError(response.refusal());
  co_return response;
}

Task<Status> NodeCluster::scrub() {
  admin::Query query;
  query.mutable_scrub();
  co_return (co_await admin_->run_query(query)).status();
}

}  // namespace varve
