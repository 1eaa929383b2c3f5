#include <set>

#include "cli/command.h"
#include "cli/credentials.h"
#include "cli/output.h"
#include "cli/session.h"

namespace varve::cli {
namespace {

struct RenewArguments {
  std::vector<std::string> other_directories;
  int replacement_step = 0;
};

// The cluster is not needed, since it is unreachable once its certificates have expired.
void add_cluster_revocations(node::ClusterConfig& config, bool is_json) {
  std::vector<std::string> names;
  const Status status = run_session(config, is_json, [&](Session& session) -> Task<Status> {
    admin::Query query;
    query.mutable_list_revoked_credentials();
    VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.run_query(query));
    names.assign(response.revoked_credentials().begin(), response.revoked_credentials().end());
    co_return Status();
  });
  if (!status.ok()) {
    print_warning(
        is_json,
        fmt::format("skipping only the revoked_credentials of this directory, because {}", status));
  }
  std::ranges::move(names, std::back_inserter(config.revoked_credentials));
}

Status run_renew(const GlobalOptions& options, const RenewArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(node::ClusterConfig config,
                         node::load_cluster_config(options.get_cluster_path()));
  if (!config.is_plaintext) add_cluster_revocations(config, options.is_json);
  const int step = arguments.replacement_step;
  VARVE_ASSIGN_OR_RETURN(const auto directories,
                         step == 0 ? renew_credentials(config, arguments.other_directories)
                                   : replace_etcd_authority(config, step));
  for (const std::string& name :
       std::set(config.revoked_credentials.begin(), config.revoked_credentials.end())) {
    if (!is_etcd_member_name(config, name)) continue;
    print_warning(options.is_json,
                  fmt::format("omitting the etcd member '{}', whose name is revoked", name));
  }
  std::string text = step == 0 ? "Renewed these credentials for ten years."
                               : fmt::format("Wrote step {} of 3 to these credentials.", step);
  text += " Copy each to its host, and restart the processes one at a time:";
  for (const node::Path& directory : directories) text += "\n" + directory.string();
  print_result(options.is_json, {{"directories", directories}}, text);
  return {};
}

}  // namespace

void add_renew_command(CommandLine& command_line, CLI::App& cluster_group) {
  auto [app, arguments] =
      command_line.add_command(cluster_group,
                               {"renew", "Extend the certificate authorities and their credentials",
                                "varve cluster renew --cluster production"},
                               run_renew);
  app.add_option("directories", arguments.other_directories,
                 "Bundles outside the cluster's directory, from `client issue --output`")
      ->type_name("DIR");
  app.add_option("--replace-etcd-authority", arguments.replacement_step,
                 "Instead take this step, 1 to 3, to end the access of revoked nodes to etcd")
      ->type_name("STEP")
      ->check(CLI::Range(1, 3))
      ->excludes("directories");
}

}  // namespace varve::cli
