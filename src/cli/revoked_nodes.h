#pragma once

#include "node/cluster_config.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::cli {

// Teaches a command or gateway, which has no access to etcd, which nodes the cluster has revoked.
// Servers report them in every TLS handshake, so this only makes enough handshakes: at the start,
// and then every minute. The learned names are kept in state_directory/revoked-nodes.
// A restarted gateway continues the schedule of the previous one, since the handshakes of a check
// would cost the nodes more than resuming its disks.
// Thread: the event loop of runtime. tls makes no handshake after this object's destruction.
class RevokedNodeMonitor {
 public:
  RevokedNodeMonitor(Runtime& runtime, const node::ClusterConfig& config,
                     const rpc::TlsContext& tls, node::Path state_directory, bool is_gateway);

  // Returns once three servers have reported, all have been tried, or half a second has passed.
  Task<> wait_for_first_check();

 private:
  std::optional<Duration> read_check_age() const;
  Task<> save_check_time();
  Task<> check_periodically();
  Task<Status> collect_reports(bool is_awaited);
  void save_names(const std::vector<std::string>& new_names) const;

  Runtime& runtime_;
  const node::ClusterConfig& config_;
  const rpc::TlsContext& tls_;
  const node::Path state_directory_;
  const bool is_gateway_;
  Future<Status> first_check_;
  TaskGroup pending_save_;
  TaskGroup tasks_;
};

}  // namespace varve::cli
