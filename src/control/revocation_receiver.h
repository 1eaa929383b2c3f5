#pragma once

#include "control/grant_cache.h"
#include "control/grant_revocation.pb.h"
#include "meta/prefix_watcher.h"
#include "rpc/rpc_server.h"

namespace varve::control {

// Applies the records of control/grant_revocation.h to a server's GrantCache. It confirms those
// that it is sent, and also follows them in etcd, in case no sender reaches this node.
// Thread: the control loop. Destroy the RpcServer first.
class RevocationReceiver {
 public:
  RevocationReceiver(meta::MetaStore& meta, rpc::RpcServer& server, GrantCache& cache);

 private:
  Task<Result<admin::RevokeGrantsResponse>> handle_request(admin::RevokeGrantsRequest request);
  void apply_new_records(const std::vector<meta::KeyValue>& entries);

  GrantCache& cache_;
  meta::Revision applied_revision_{};
  TaskGroup tasks_;
  meta::PrefixWatcher watcher_;
};

}  // namespace varve::control
