#include "cli/command.h"
#include "cli/credentials.h"
#include "cli/output.h"

namespace varve::cli {
namespace {

Status run_renew(const GlobalOptions& options, const std::vector<std::string>& other_directories) {
  VARVE_ASSIGN_OR_RETURN(const node::ClusterConfig config,
                         node::load_cluster_config(options.get_cluster_path()));
  VARVE_ASSIGN_OR_RETURN(const auto directories, renew_credentials(config, other_directories));
  std::string text =
      "Renewed these credentials for ten years. Copy each to its host, and restart the processes "
      "one at a time:";
  for (const node::Path& directory : directories) text += "\n" + directory.string();
  print_result(options.is_json, {{"directories", directories}}, text);
  return {};
}

}  // namespace

void add_renew_command(CommandLine& command_line, CLI::App& cluster_group) {
  auto [app, other_directories] =
      command_line.add_command(cluster_group,
                               {"renew", "Extend the certificate authorities and their credentials",
                                "varve cluster renew --cluster production"},
                               run_renew);
  app.add_option("directories", other_directories,
                 "Bundles outside the cluster's directory, from `client issue --output`")
      ->type_name("DIR");
}

}  // namespace varve::cli
