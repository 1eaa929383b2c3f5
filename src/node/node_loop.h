#pragma once

#include <optional>

#include "meta/cluster/etcd_session.h"
#include "meta/cluster/node_context.h"
#include "meta/watch_hub.h"
#include "node/node_options.h"
#include "rpc/rpc_server.h"
#include "runtime/cross_thread.h"
#include "store/client/store_client.h"

namespace varve::node {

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

  void open_clients(const NodeEnvironment& environment, const std::string& cluster_id,
                    meta::EtcdSession& session, meta::WatchHub* watch_hub) {
    meta_ = session.adopt_store(environment.create_meta_store());
    meta_->set_watch_hub(watch_hub);
    rpc_client_.emplace(runtime_, environment.tls,
                        rpc::RpcClientOptions{.cluster_id = cluster_id,
                                              .incarnations = &session.get_incarnation_table()});
    rpc_server_.emplace(runtime_, environment.tls,
                        rpc::RpcServerOptions{.cluster_id = cluster_id,
                                              .incarnations = &session.get_incarnation_table()});
    membership_.emplace(*meta_);
  }
  meta::NodeContext create_context(NodeId node_id, const meta::ClusterClock& clock,
                                   health::PeerHealth& health,
                                   std::atomic<meta::SealToken>& seal_token) {
    if (!seal_tokens_) seal_tokens_.emplace(seal_token);
    return {node_id, runtime_, *meta_, *rpc_client_, *membership_, clock, health, *seal_tokens_};
  }
  store::StoreClient& create_store_client(meta::NodeContext context, store::ObjectCache& cache,
                                          store::StoreClientOptions options) {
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
  meta::MetaStore& get_meta() { return *meta_; }
  rpc::RpcClient& get_rpc_client() { return *rpc_client_; }
  rpc::RpcServer& get_rpc_server() { return *rpc_server_; }
  store::StoreClient& get_store_client() { return *store_client_; }
  meta::Membership& get_membership() { return *membership_; }

 private:
  Runtime& runtime_;
  std::unique_ptr<meta::MetaStore> meta_;
  std::optional<rpc::RpcClient> rpc_client_;
  std::optional<meta::Membership> membership_;
  std::optional<meta::SealTokens> seal_tokens_;
  std::optional<store::StoreClient> store_client_;
  std::optional<rpc::RpcServer> rpc_server_;
  TaskGroup tasks_;
};

}  // namespace varve::node
