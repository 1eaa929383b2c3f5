#include "support/simulated_cluster.h"

#include "runtime/combinators.h"

namespace varve {
namespace {

// Reports the true time plus offset, whatever the clocks of the hosts say.
class TrueClusterClock final : public meta::ClusterClock {
 public:
  TrueClusterClock(const simulator::Simulator& simulator, const Duration& offset)
      : simulator_(simulator), offset_(offset) {}

  meta::ClusterTime get_time(MonotonicTime /*monotonic_time*/) const override {
    return {simulator_.get_wall_time() + offset_, simulator_.get_time()};
  }

 private:
  const simulator::Simulator& simulator_;
  const Duration& offset_;
};

}  // namespace

struct SimulatedNode::Process {
  Process(NodeId id, simulator::SimulatedRuntime& runtime, simulator::Simulator& simulator,
          const Duration& cluster_time_offset)
      : session(id, /*floor=*/nullptr),
        meta(session.adopt_store(simulator.get_etcd().create_client(runtime.get_host()))),
        rpc_client(runtime, nullptr),
        membership(*meta),
        clock(simulator, cluster_time_offset),
        health(runtime),
        context{id, runtime, *meta, rpc_client, membership, clock, health, seal_tokens},
        rpc_server(std::in_place, runtime, nullptr) {}
  ~Process() {
    rpc_server.reset();
    while (!objects.empty()) objects.pop_back();
  }

  meta::EtcdSession session;
  std::unique_ptr<meta::MetaStore> meta;
  rpc::RpcClient rpc_client;
  meta::Membership membership;
  TrueClusterClock clock;
  health::PeerHealth health;
  std::atomic<meta::SealToken> seal_token{};
  meta::SealTokens seal_tokens{seal_token};
  meta::NodeContext context;
  std::vector<std::shared_ptr<void>> objects;
  std::optional<rpc::RpcServer> rpc_server;
};

SimulatedNode::SimulatedNode(simulator::Simulator& simulator, NodeId id)
    : host_(simulator.add_host(fmt::format("node{}", id))) {
  update_record([&](meta::NodeRecord& record) {
    const std::string address = fmt::format("{}:{}", host_.get_name(), rpc_port);
    record.set_id(get_value(id));
    record.set_supported_version(get_value(meta::supported_cluster_version));
    record.set_failure_domain(host_.get_name());
    record.set_log_address(address);
    record.set_store_address(address);
    record.set_server_address(address);
    record.set_control_address(address);
    record.set_nbd_address(fmt::format("{}:{}", host_.get_name(), nbd_port));
    record.set_capacity_bytes(host_.get_disk().get_options().capacity_bytes);
  });
}

void SimulatedNode::update_record(const std::function<void(meta::NodeRecord&)>& mutate) {
  simulator::SimulatedEtcd& etcd = host_.get_simulator().get_etcd();
  record_.ParseFromString(etcd.get_store().get(meta::get_node_key(get_id())).value);
  mutate(record_);
  etcd.put(meta::get_node_key(get_id()), record_.SerializeAsString());
}

void SimulatedNode::start_etcd_poll() {
  const auto poll_etcd = [](meta::EtcdSession& session, meta::MetaStore& meta) -> Task<> {
    (co_await session.wait_until_superseded(meta)).IgnoreError();
  };
  create_object<TaskGroup>().spawn(poll_etcd(*session_, context_->meta));
}

void SimulatedNode::start_process() {
  host_.kill();
  simulator::SimulatedRuntime& runtime = host_.add_runtime();
  auto& process = host_.create_object<Process>(runtime, get_id(), runtime, host_.get_simulator(),
                                               cluster_time_offset_);
  session_ = &process.session;
  context_ = &process.context;
  rpc_server_ = &*process.rpc_server;
  objects_ = &process.objects;
}

SimulatedCluster::SimulatedCluster(uint64_t seed, size_t node_count, NodeFactory factory)
    : simulator::Simulator(seed), factory_(std::move(factory)) {
  while (nodes_.size() < node_count) add_node();
  set_cluster_version(meta::supported_cluster_version);
}

void SimulatedCluster::set_cluster_version(meta::ClusterVersion version) {
  get_etcd().put(meta::cluster_version_key, meta::serialize_version_record({version, version}));
}

SimulatedCluster::~SimulatedCluster() {
  get_driver().get_host().kill();
  for (SimulatedNode& node : nodes_) node.get_host().kill();
}

SimulatedNode& SimulatedCluster::add_node() {
  return nodes_.emplace_back(*this, static_cast<NodeId>(nodes_.size() + 1));
}

Task<Status> SimulatedCluster::start_node(size_t node_index) {
  SimulatedNode& node = get_node(node_index);
  node.start_process();
  co_return co_await node.call(initialize_node(node));
}

Task<Status> SimulatedCluster::start_stopped_nodes() {
  return for_each_concurrently(nodes_.size(), nodes_.size(), [this](size_t index) -> Task<Status> {
    co_return get_host(index).is_running() ? Status() : co_await start_node(index);
  });
}

Task<Status> SimulatedCluster::initialize_node(SimulatedNode& node) {
  meta::NodeContext& context = node.get_context();
  VARVE_CO_RETURN_IF_ERROR(
      co_await context.runtime.get_file_system().create_directories(SimulatedNode::data_directory));
  while (!(co_await context.membership.refresh()).ok()) co_await sleep_for(100ms);
  if (factory_) VARVE_CO_RETURN_IF_ERROR(co_await factory_(node));
  co_return node.get_rpc_server().listen(node.get_address());
}

}  // namespace varve
