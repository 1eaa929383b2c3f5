#include "cli/cluster/deployment.h"
#include "cli/command.h"
#include "cli/report/disk_output.h"

namespace varve::cli {
namespace {

struct IssueArguments {
  std::string name;
  std::string output_directory;
  rpc::PeerRole role = rpc::PeerRole::client;
};

Status run_issue(const GlobalOptions& options, const IssueArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const node::ClusterConfig config,
                         node::load_cluster_config(options.get_cluster_path()));
  const node::Path directory = arguments.output_directory.empty()
                                   ? config.directory / "clients" / arguments.name
                                   : node::Path(arguments.output_directory);
  const rpc::PeerRole role = arguments.role;
  VARVE_RETURN_IF_ERROR(
      write_client_bundle(config, {role, arguments.name}, directory, options.is_json));
  print_result(
      options.is_json,
      {{"name", arguments.name}, {"role", rpc::get_role_name(role)}, {"directory", directory}},
      fmt::format("Wrote the {} credential of {} to '{}'; pass that as --cluster",
                  rpc::get_role_name(role), arguments.name, directory.string()));
  return {};
}

Json convert_to_json(const admin::Grant& grant) {
  return {{"client", grant.client_name()}, {"disk", grant.disk_name()}};
}

Task<Status> run_grant(Session& session, const admin::Grant& grant) {
  admin::Change change;
  *change.mutable_grant() = grant;
  return apply_and_print(session, std::move(change), convert_to_json(grant),
                         fmt::format("Granted {} to {}", grant.disk_name(), grant.client_name()));
}

Task<Status> run_revoke(Session& session, const admin::Grant& grant) {
  admin::Change change;
  *change.mutable_revoke() = grant;
  return apply_and_print(session, std::move(change), convert_to_json(grant),
                         fmt::format("Revoked {} from {}", grant.disk_name(), grant.client_name()));
}

Task<Status> run_list(Session& session, const NoArguments& /*arguments*/) {
  admin::Query query;
  query.mutable_list_grants();
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.run_query(query));
  Json values = Json::array();
  std::vector<TableRow> rows{{"CLIENT", "DISK", "DISK ID"}};
  for (const admin::Grant& grant : response.grants()) {
    const std::string disk_id = fmt::format("{:016x}", grant.disk_id());
    values.emplace_back(convert_to_json(grant))["disk_id"] = disk_id;
    rows.push_back({grant.client_name(), grant.disk_name(), disk_id});
  }
  session.is_json ? print_json(values) : print_table(rows);
  co_return Status();
}

}  // namespace

void add_client_commands(CommandLine& command_line) {
  const std::string issue_example = "varve client issue hypervisor-1";
  CLI::App& group = command_line.add_group(
      {"client", "Issue credentials and grant disks to them", issue_example});

  auto issue = command_line.add_command(
      group, {"issue", "Write a credential that opens only the disks granted to it", issue_example},
      run_issue);
  add_name_option(issue.app, "name", issue.arguments.name, "The client, at most 64 characters");
  add_path_option(issue.app, "--output", issue.arguments.output_directory,
                  "A new directory (default: clients/NAME in the cluster's directory)")
      ->type_name("DIR");
  const auto add_role_flag = [&](rpc::PeerRole role, const std::string& description) {
    return issue.app.add_flag_callback(
        fmt::format("--{}", rpc::get_role_name(role)),
        [&arguments = issue.arguments, role] { arguments.role = role; }, description);
  };
  CLI::Option* admin_flag =
      add_role_flag(rpc::PeerRole::admin, "Issue an administrator's credential");
  add_role_flag(rpc::PeerRole::monitor, "Issue a credential that only reads metrics")
      ->excludes(admin_flag);

  const auto add_grant_command = [&](const CommandHelp& help, auto run) {
    auto [app, grant] = command_line.add_command(group, help, run);
    add_name_option(app, "client", *grant.mutable_client_name(), "The client");
    add_name_option(app, "disk", *grant.mutable_disk_name(), "The disk or image");
  };
  add_grant_command({"grant", "Let a client open a disk and its past states",
                     "varve client grant hypervisor-1 web-1"},
                    run_grant);
  add_grant_command({"revoke", "Refuse a client's new connections to a disk",
                     "varve client revoke hypervisor-1 web-1"},
                    run_revoke);
  command_line.add_command(group, {"list", "List the grants", "varve client list"}, run_list);
}

}  // namespace varve::cli
