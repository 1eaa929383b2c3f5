#include "cli/session.h"

#include "cli/credentials.h"
#include "cli/output.h"
#include "cli/revoked_nodes.h"
#include "node/credential_expiry.h"
#include "runtime/uring_runtime.h"

namespace varve::cli {
namespace {

// A node closes such a connection after the handshake, which would look like an outage.
Status check_role_is_not_monitor(const rpc::TlsContext& tls) {
  const Result<rpc::PeerIdentity> identity = tls.get_own_identity();
  if (!identity.ok() || identity->role != rpc::PeerRole::monitor) return {};
  return make_error(
      StatusCode::kPermissionDenied,
      "the credential '{}' has the role monitor, which may only read /metrics and "
      "/health; commands need an administrator's credential, and a gateway a client's",
      identity->name);
}

Task<Status> run_function(Session& session, const SessionFunction& function,
                          std::optional<node::Path> gateway_state_directory) {
  std::optional<RevokedNodeMonitor> monitor;
  if (session.tls != nullptr) {
    const node::Path directory = gateway_state_directory.value_or("");
    monitor.emplace(session.runtime, session.config, *session.tls,
                    directory.empty() ? session.config.directory : directory,
                    /*is_gateway=*/gateway_state_directory.has_value());
    co_await monitor->wait_for_first_check();
  }
  co_return co_await function(session);
}

}  // namespace

node::Path GlobalOptions::get_cluster_path() const {
  if (!cluster_path.empty()) return cluster_path;
  const char* environment_path = std::getenv("VARVE_CLUSTER");
  return environment_path != nullptr && *environment_path != '\0' ? environment_path
                                                                  : "varve-cluster";
}

Status run_session(const node::ClusterConfig& config, bool is_json, const SessionFunction& function,
                   const std::optional<node::Path>& gateway_state_directory) {
  VARVE_ASSIGN_OR_RETURN(const std::unique_ptr<rpc::TlsContext> tls,
                         node::load_tls_context(config));
  if (tls != nullptr) VARVE_RETURN_IF_ERROR(check_role_is_not_monitor(*tls));
  VARVE_ASSIGN_OR_RETURN(const WallTime expiry_time, node::export_credential_expiry(config));
  const std::string holder = fmt::format("'{}'", config.directory.string());
  if (const auto warning = format_expiry_warning(holder, expiry_time)) {
    if (expiry_time <= std::chrono::system_clock::now())
      return absl::UnauthenticatedError(*warning);
    print_warning(is_json, *warning);
  }
  VARVE_ASSIGN_OR_RETURN(const std::unique_ptr<UringRuntime> runtime, UringRuntime::create());
  control::AdminClient admin(
      *runtime, tls.get(),
      {.cluster_id = config.cluster_id,
       .control_addresses = config.list_server_addresses(node::Service::control)});
  Session session{*runtime, config, tls.get(), admin, is_json};
  return runtime->run(run_function(session, function, gateway_state_directory));
}

Status run_session(const GlobalOptions& options, const SessionFunction& function,
                   const std::optional<node::Path>& gateway_state_directory) {
  VARVE_ASSIGN_OR_RETURN(const node::ClusterConfig config,
                         node::load_cluster_config(options.get_cluster_path()));
  const auto run_in_project = [&](Session& session) {
    session.project_name = options.project_name;
    return function(session);
  };
  return run_session(config, options.is_json, run_in_project, gateway_state_directory);
}

}  // namespace varve::cli
