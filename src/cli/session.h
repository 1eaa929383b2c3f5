#pragma once

#include <functional>

#include "api/service/admin_queries.h"
#include "base/project_name.h"
#include "control/admin_client.h"
#include "node/cluster_config.h"

namespace varve::cli {

// In a gateway's state directory: the NBD addresses of the servers, one per line.
inline constexpr const char* known_servers_file_name = "known-servers";

struct GlobalOptions {
  std::string cluster_path;
  std::string project_name = std::string(default_project_name);
  bool is_json = false;

  // --cluster, else $VARVE_CLUSTER, else ./varve-cluster.
  node::Path get_cluster_path() const;
};

// What a command needs to reach a cluster. Thread: the main thread's event loop.
struct Session {
  api::QueryFunction get_query_function() const {
    return std::bind_front(&control::AdminClient::run_query, &admin);
  }

  Runtime& runtime;
  const node::ClusterConfig& config;
  const rpc::TlsContext* tls;  // Null for a plaintext cluster.
  control::AdminClient& admin;
  bool is_json;
  std::string project_name = std::string(default_project_name);
};

using SessionFunction = std::function<Task<Status>(Session&)>;

// Runs function on a new event loop until it ends. With TLS, it first asks the cluster for the
// revoked nodes, and keeps them in the configuration's directory. Only a gateway passes
// gateway_state_directory, which replaces that directory unless it is empty.
Status run_session(const node::ClusterConfig& config, bool is_json, const SessionFunction& function,
                   const std::optional<node::Path>& gateway_state_directory = {});
Status run_session(const GlobalOptions& options, const SessionFunction& function,
                   const std::optional<node::Path>& gateway_state_directory = {});

}  // namespace varve::cli
