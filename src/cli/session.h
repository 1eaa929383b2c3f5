#pragma once

#include <functional>

#include "control/admin_client.h"
#include "node/cluster_config.h"

namespace varve::cli {

struct GlobalOptions {
  std::string cluster_path;
  bool is_json = false;

  // --cluster, else $VARVE_CLUSTER, else ./varve-cluster.
  node::Path get_cluster_path() const;
};

// What a command needs to reach a cluster. Thread: the main thread's event loop.
struct Session {
  Runtime& runtime;
  const node::ClusterConfig& config;
  const rpc::TlsContext* tls;  // Null for a plaintext cluster.
  control::AdminClient& admin;
  bool is_json;
};

using SessionFunction = std::function<Task<Status>(Session&)>;

// Runs function on a new event loop until it ends. Nothing connects before the first request.
Status run_session(const node::ClusterConfig& config, bool is_json,
                   const SessionFunction& function);
Status run_session(const GlobalOptions& options, const SessionFunction& function);

}  // namespace varve::cli
