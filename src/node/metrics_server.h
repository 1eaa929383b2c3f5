#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "node/cluster_config.h"
#include "rpc/revocation_list.h"

namespace httplib {
class Server;
}

namespace varve::node {

// Serves GET /metrics (Prometheus text) and GET /health on threads of its own. On a secured cluster
// it speaks HTTPS and requires a node, admin or monitor credential.
class MetricsServer {
 public:
  // check_health may block; it is called on the server's threads. revocations, which outlives
  // the server, replaces the list of config.
  static Result<std::unique_ptr<MetricsServer>> start(
      const ClusterConfig& config, const std::string& host, uint16_t port,
      std::function<Status()> check_health, const rpc::RevocationList* revocations = nullptr);
  ~MetricsServer();

 private:
  explicit MetricsServer(const ClusterConfig& config);

  rpc::RevocationList configured_revocations_;
  std::unique_ptr<httplib::Server> server_;
  std::jthread thread_;
};

}  // namespace varve::node
