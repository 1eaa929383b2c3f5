#pragma once

#include <optional>

#include "meta/node_context.h"
#include "node/node_options.h"
#include "rpc/rpc_server.h"
#include "runtime/cross_thread.h"
#include "store/client/store_client.h"

namespace varve {

// The services that one role, or one server thread, has on its event loop.
// Thread: call and get_runtime on any loop; everything else on its own.
class NodeLoop {
 public:
  explicit NodeLoop(Runtime& runtime) : runtime_(runtime) {}
  ~NodeLoop() {
    const Scheduler::Scope scope(runtime_);
    cancel_tasks();
    store_client_.reset();
    membership_.reset();
    rpc_client_.reset();
    meta_.reset();
  }

  void open_clients(const NodeEnvironment& environment) {
    meta_ = environment.create_meta_store();
    rpc_client_.emplace(runtime_, environment.tls);
    rpc_server_.emplace(runtime_, environment.tls);
    membership_.emplace(*meta_);
  }
  NodeContext create_context(NodeId node_id, const ClusterClock& clock) {
    return {node_id, runtime_, *meta_, *rpc_client_, *membership_, clock};
  }
  StoreClient& create_store_client(NodeContext context, ObjectCache& cache,
                                   StoreClientOptions options) {
    return store_client_.emplace(context, cache, options);
  }

  // Returns the result of the Task function(), which runs on this loop.
  template <typename Function>
  auto call(Function function) {
    return run_on(runtime_, tasks_, std::move(function));
  }
  // Ends every task that came through call or the RpcServer. No loop may be running.
  void cancel_tasks() {
    const Scheduler::Scope scope(runtime_);
    tasks_.cancel_all();
    rpc_server_.reset();
  }
  // Destroys an object of this loop. No loop may be running.
  template <typename Owner>
  void destroy_object(Owner& object) {
    const Scheduler::Scope scope(runtime_);
    object.reset();
  }

  Runtime& get_runtime() const { return runtime_; }
  TaskGroup& get_tasks() { return tasks_; }
  MetaStore& get_meta() { return *meta_; }
  RpcClient& get_rpc_client() { return *rpc_client_; }
  RpcServer& get_rpc_server() { return *rpc_server_; }
  StoreClient& get_store_client() { return *store_client_; }
  Membership& get_membership() { return *membership_; }

 private:
  Runtime& runtime_;
  std::unique_ptr<MetaStore> meta_;
  std::optional<RpcClient> rpc_client_;
  std::optional<Membership> membership_;
  std::optional<StoreClient> store_client_;
  std::optional<RpcServer> rpc_server_;
  TaskGroup tasks_;
};

}  // namespace varve
