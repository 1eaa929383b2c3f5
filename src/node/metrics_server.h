#pragma once

#include <functional>
#include <memory>

#include "base/result.h"
#include "rpc/tls.h"
#include "runtime/task.h"

namespace varve {
class LoopThread;
}

namespace varve::node {

// Serves GET /metrics (Prometheus text) and GET /health on an event loop of its own. Unless tls is
// null, it speaks HTTPS and requires a node, admin or monitor credential.
class MetricsServer {
 public:
  using HealthCheck = std::function<Task<Status>()>;  // It is called on that loop.

  // tls outlives the server.
  static Result<std::unique_ptr<MetricsServer>> start(const std::string& address,
                                                      const rpc::TlsContext* tls,
                                                      HealthCheck check_health);
  ~MetricsServer();

 private:
  MetricsServer() = default;

  std::unique_ptr<LoopThread> thread_;
};

}  // namespace varve::node
