#pragma once

#include "store/client/store_client.h"
#include "store/controller/store_controller.h"
#include "store/node/store_node.h"
#include "support/simulated_cluster.h"

namespace varve::store {

struct StoreClusterOptions {
  uint64_t seed = 1;
  size_t store_node_count = 5;
  BlockLayout layout = BlockLayout::replicas;
  meta::ClusterVersion cluster_version = meta::supported_cluster_version;
  std::optional<uint64_t> cache_bytes;
  StoreNodeOptions node;
  StoreClientOptions client;
  // Acts as an operator who confirms each empty directory that RefillGuard refuses.
  bool confirms_empty_directories = false;
  // Adds the objects of a higher layer to each process of a store node.
  std::function<void(SimulatedNode&, StoreNode&)> add_services;
};

// Store nodes with the ids 2, 3..., and node 1, which has no store role and runs the client and the
// controller. The constructor returns once the cluster is healthy.
class StoreCluster : public SimulatedCluster {
 public:
  using Objects = std::vector<EncodedObject>;
  using Owners = std::array<NodeId, copy_count>;

  explicit StoreCluster(StoreClusterOptions options = {});

  SimulatedNode& get_client_node() { return get_node(0); }
  simulator::Host& get_client_host() { return get_host(0); }
  // Changes apply to the nodes that start afterwards.
  StoreClusterOptions& get_cluster_options() { return options_; }
  StoreClient& get_client() { return *client_; }
  // Returns another client on the client node, with an empty cache.
  StoreClient& create_client();
  // Starts another node without the store role.
  SimulatedNode& add_client_node();
  SimulatedNode& get_store_node(NodeId id) { return get_node(get_value(id) - 1); }
  simulator::Host& get_store_host(NodeId id) { return get_store_node(id).get_host(); }
  // Null unless the node's process has finished starting.
  LocalStore* find_store(NodeId id);
  StoreNode* find_store_role(NodeId id) { return store_nodes_[id].lock().get(); }
  std::vector<NodeId> get_store_ids();
  std::vector<NodeId> get_running_store_ids();
  // Runs task on the client node.
  template <typename T>
  T call(Task<T> task) {
    return run(get_client_node().call(std::move(task)));
  }

  // Starts task on node, by default the client node, and returns its eventual result.
  template <typename T>
  Future<T> start_call(Task<T> task, SimulatedNode* node = nullptr) {
    Future<T> result;
    const auto run_task = [](Task<T> inner_task, Future<T> future) -> Task<> {
      future.set_value(co_await inner_task);
    };
    (node != nullptr ? *node : get_client_node())
        .get_runtime()
        .spawn(run_task(std::move(task), result));
    return result;
  }
  // Returns new blocks, about half of them compressible.
  Objects create_objects(size_t count);
  // Like a fold, it records the durable offsets afterwards.
  Status put(const Objects& objects, GcEpoch epoch = {});
  Status put_without_recording(const Objects& objects, GcEpoch epoch = {});
  // Fails unless the client reads the right contents of every object, bypassing its cache.
  Status read_and_compare(const Objects& objects);
  // Fails unless every object is on min_count to max_count running nodes.
  Status check_copy_counts(const Objects& objects, size_t min_count, size_t max_count);
  // Waits until the status shows no outstanding work, and then expects three copies of each object.
  Status check_repair(const Objects& objects);
  Status wait_until_repaired();
  StoreStatus read_status() {
    return call(get_store_status(get_client_node().get_context())).value();
  }
  uint64_t count_all_copies();

  Status restart_node(NodeId id) { return run(start_node(get_value(id) - 1)); }
  Status wipe_and_restart_node(NodeId id);
  void set_node_state(NodeId id, meta::NodeState state);

  void remove_node(NodeId id);
  PartitionTable read_table();
  Owners get_owners(const EncodedObject& object) {
    return read_table().get_entry(object.hash).owners;
  }
  std::vector<NodeId> get_non_owners(const EncodedObject& object);
  // The controller keeps these owners until the members change.
  void set_owners(const EncodedObject& object, Owners owners);

  GcEpoch increment_gc_epoch();
  // Sweeps every running node that takes part in the cycle.
  Status try_collect_garbage(GcEpoch epoch, const Objects& live_objects);
  void collect_garbage(GcEpoch epoch, const Objects& live_objects);

 private:
  Task<Status> open_store_node(SimulatedNode& node);

  StoreClusterOptions options_;
  StoreClient* client_ = nullptr;
  std::map<NodeId, std::weak_ptr<StoreNode>> store_nodes_;
};

}  // namespace varve::store
