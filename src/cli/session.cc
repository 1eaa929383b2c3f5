#include "cli/session.h"

#include "cli/credentials.h"
#include "cli/output.h"
#include "node/credential_expiry.h"
#include "runtime/uring_runtime.h"

namespace varve::cli {

node::Path GlobalOptions::get_cluster_path() const {
  if (!cluster_path.empty()) return cluster_path;
  const char* environment_path = std::getenv("VARVE_CLUSTER");
  return environment_path != nullptr && *environment_path != '\0' ? environment_path
                                                                  : "varve-cluster";
}

Status run_session(const node::ClusterConfig& config, bool is_json,
                   const SessionFunction& function) {
  VARVE_ASSIGN_OR_RETURN(const std::unique_ptr<rpc::TlsContext> tls,
                         node::load_tls_context(config));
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
  return runtime->run(function(session));
}

Status run_session(const GlobalOptions& options, const SessionFunction& function) {
  VARVE_ASSIGN_OR_RETURN(const node::ClusterConfig config,
                         node::load_cluster_config(options.get_cluster_path()));
  return run_session(config, options.is_json, function);
}

}  // namespace varve::cli
