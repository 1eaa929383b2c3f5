#pragma once

#include <functional>

#include "meta/cluster/etcd_session.h"
#include "meta/cluster/node_context.h"
#include "rpc/rpc_server.h"
#include "simulator/simulator.h"

namespace varve {

// The services that the layers above meta expect from a node, on one simulated host. All roles
// share one event loop and one RpcServer.
class SimulatedNode {
 public:
  static constexpr int rpc_port = 7000;
  static constexpr int nbd_port = 10809;
  static constexpr const char* data_directory = "/data";

  SimulatedNode(simulator::Simulator& simulator, NodeId id);

  NodeId get_id() const { return NodeId{record_.id()}; }
  simulator::Host& get_host() { return host_; }
  // The address of every role except NBD.
  const std::string& get_address() const { return record_.control_address(); }
  const meta::NodeRecord& get_record() const { return record_; }
  // Applies mutate to the node's record in etcd.
  void update_record(const std::function<void(meta::NodeRecord&)>& mutate);

  // Cluster time on this node is then the true time plus offset, also after a restart.
  void set_cluster_time_offset(Duration offset) { cluster_time_offset_ = offset; }

  // These require a running process, and their results end with it.
  simulator::SimulatedRuntime& get_runtime() { return host_.get_runtime(); }
  meta::NodeContext& get_context() { return *context_; }
  rpc::RpcServer& get_rpc_server() { return *rpc_server_; }
  // Without this, MetaStore::lacks_etcd stays false. Call it on the node's event loop.
  void start_etcd_poll();
  // Constructs an object of the process. Objects are destroyed newest first, after the RpcServer.
  template <typename T, typename... Arguments>
  T& create_object(Arguments&&... arguments) {
    return adopt_object(get_runtime().run_in_scope(
        [&] { return std::make_unique<T>(std::forward<Arguments>(arguments)...); }));
  }
  template <typename T>
  T& adopt_object(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_->push_back(std::move(object));
    return reference;
  }
  // Runs task on the node's event loop: see SimulatedRuntime::call.
  template <typename T>
  Task<T> call(Task<T> task) {
    return get_runtime().call(std::move(task));
  }

 private:
  friend class SimulatedCluster;
  struct Process;

  void start_process();

  simulator::Host& host_;
  meta::NodeRecord record_;
  Duration cluster_time_offset_{};
  meta::EtcdSession* session_ = nullptr;
  meta::NodeContext* context_ = nullptr;
  rpc::RpcServer* rpc_server_ = nullptr;
  std::vector<std::shared_ptr<void>>* objects_ = nullptr;
};

// A Simulator with nodes "node1", "node2"..., whose ids are their index plus one. Each has a
// NodeRecord in etcd with its own failure domain. Nodes are created stopped. Inject faults through
// get_host: kill, cut_power, pause, get_disk.
class SimulatedCluster : public simulator::Simulator {
 public:
  // Runs on the node's loop at each start, after Membership is loaded and before the RpcServer
  // listens. It creates the objects under test with SimulatedNode::create_object.
  using NodeFactory = std::function<Task<Status>(SimulatedNode&)>;

  SimulatedCluster(uint64_t seed, size_t node_count, NodeFactory factory = {});
  ~SimulatedCluster();

  size_t get_node_count() const { return nodes_.size(); }
  SimulatedNode& get_node(size_t node_index) { return nodes_.at(node_index); }
  simulator::Host& get_host(size_t node_index) { return get_node(node_index).get_host(); }
  SimulatedNode& add_node();
  // The default is the latest. A running node never sees the version fall.
  void set_cluster_version(meta::ClusterVersion version);

  // Kills the node's process, if it has one, and starts a new one.
  Task<Status> start_node(size_t node_index);
  // Starts every node that is not running.
  Task<Status> start_stopped_nodes();

 private:
  Task<Status> initialize_node(SimulatedNode& node);

  NodeFactory factory_;
  std::deque<SimulatedNode> nodes_;
};

}  // namespace varve
