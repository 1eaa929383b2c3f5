#include "base/slices.h"
#include "cli/cluster/deployment.h"
#include "cli/command.h"
#include "cli/credentials.h"
#include "cli/report/disk_output.h"

namespace varve::cli {
namespace {

struct IssueArguments {
  std::string name;
  std::string output_directory;
  rpc::PeerRole role = rpc::PeerRole::client;
};

struct GrantArguments {
  std::string client_name;
  std::vector<std::string> disk_names;
  bool is_forced = false;
};

struct CopyArguments {
  std::string source_name;
  std::string target_name;
  bool is_forced = false;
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
  VARVE_RETURN_IF_ERROR(record_issued_client(config, arguments.name));
  print_result(
      options.is_json,
      {{"name", arguments.name}, {"role", rpc::get_role_name(role)}, {"directory", directory}},
      fmt::format("Wrote the {} credential of {} to '{}'; pass that as --cluster",
                  rpc::get_role_name(role), arguments.name, directory.string()));
  return {};
}

Task<Result<admin::QueryResponse>> query_grants(Session& session) {
  admin::Query query;
  query.mutable_list_grants();
  return session.admin.run_query(query);
}

// A credential that was issued from another copy of the authority has no record in this one.
Task<Status> check_client_exists(Session& session, std::string name) {
  if (!lacks_issued_client(session.config, name)) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await query_grants(session));
  if (std::ranges::count(response.grants(), name, &admin::Grant::client_name) > 0)
    co_return Status();
  co_return make_error(StatusCode::kNotFound,
                       "no credential named '{0}' was issued from '{1}'; run `varve client issue "
                       "{0}`, or add --force if it was issued elsewhere",
                       name, session.config.directory.string());
}

// A node of the previous release knows only the messages for one disk.
admin::Change make_change(const std::string& client_name, std::span<const std::string> disk_names,
                          bool is_revocation) {
  admin::Change change;
  if (disk_names.size() == 1) {
    admin::Grant& grant = is_revocation ? *change.mutable_revoke() : *change.mutable_grant();
    grant.set_client_name(client_name);
    grant.set_disk_name(disk_names.front());
    return change;
  }
  auto& grants = is_revocation ? *change.mutable_revoke_many() : *change.mutable_grant_many();
  grants.set_client_name(client_name);
  grants.mutable_disk_names()->Add(disk_names.begin(), disk_names.end());
  return change;
}

// Prints one line per disk, so the output of a failed command shows how far it got.
Task<Status> change_grants(Session& session, const GrantArguments& arguments, bool is_revocation) {
  const std::string& client_name = arguments.client_name;
  std::vector<std::string> all_names;
  all_names.reserve(arguments.disk_names.size());
  for (const std::string& name : arguments.disk_names)
    all_names.push_back(make_scoped_name(session.project_name, name));
  for (const auto disk_names :
       split_into_slices(std::span(all_names), control::max_disks_per_change)) {
    const admin::Change change = make_change(client_name, disk_names, is_revocation);
    VARVE_CO_RETURN_IF_ERROR((co_await session.admin.apply_change(change)).status());
    for (const std::string& disk_name : disk_names) {
      print_result(session.is_json, {{"client", client_name}, {"disk", disk_name}},
                   is_revocation ? fmt::format("Revoked {} from {}", disk_name, client_name)
                                 : fmt::format("Granted {} to {}", disk_name, client_name));
    }
  }
  co_return Status();
}

Task<Status> run_grant(Session& session, const GrantArguments& arguments) {
  if (!arguments.is_forced)
    VARVE_CO_RETURN_IF_ERROR(co_await check_client_exists(session, arguments.client_name));
  co_return co_await change_grants(session, arguments, /*is_revocation=*/false);
}

Task<Status> run_revoke(Session& session, const GrantArguments& arguments) {
  return change_grants(session, arguments, /*is_revocation=*/true);
}

Task<Status> run_copy_grants(Session& session, const CopyArguments& arguments) {
  if (!arguments.is_forced)
    VARVE_CO_RETURN_IF_ERROR(co_await check_client_exists(session, arguments.target_name));
  admin::Change change;
  change.mutable_copy_grants()->set_source_client_name(arguments.source_name);
  change.mutable_copy_grants()->set_target_client_name(arguments.target_name);
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.apply_change(change));
  print_result(session.is_json,
               {{"client", arguments.target_name}, {"grant_count", response.affected_count()}},
               fmt::format("Copied the grants of {} to {}: {}", arguments.source_name,
                           arguments.target_name, response.affected_count()));
  co_return Status();
}

Task<Status> run_forget(Session& session, const std::string& gateway_name) {
  admin::Change change;
  change.set_forget_gateway(gateway_name);
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.apply_change(change));
  print_result(session.is_json,
               {{"client", gateway_name}, {"released_count", response.affected_count()}},
               fmt::format("Released the images and past states that {} had left open: {}",
                           gateway_name, response.affected_count()));
  co_return Status();
}

Task<Status> run_list(Session& session, const bool& are_deleted) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await query_grants(session));
  Json values = Json::array();
  std::vector<TableRow> rows{{"CLIENT", "DISK", "DISK ID"}};
  for (const admin::Grant& grant : response.grants()) {
    if (grant.is_disk_deleted() != are_deleted) continue;
    const std::string disk_id = fmt::format("{:016x}", grant.disk_id());
    values.push_back(
        {{"client", grant.client_name()}, {"disk", grant.disk_name()}, {"disk_id", disk_id}});
    rows.push_back({grant.client_name(), grant.disk_name(), disk_id});
  }
  session.is_json ? print_json(values) : print_table(rows);
  const size_t omitted_count = response.grants_size() - values.size();
  if (!are_deleted && omitted_count > 0) {
    print_warning(session.is_json,
                  fmt::format("--deleted lists the grants of deleted disks and images, of which "
                              "there are {}",
                              omitted_count));
  }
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
    auto command = command_line.add_command(group, help, run);
    add_name_option(command.app, "client", command.arguments.client_name, "The client");
    command.app.add_option("disk", command.arguments.disk_names, "The disks or images")
        ->type_name("NAME")
        ->required()
        ->check([](const std::string& name) {
          return std::string(parse_scoped_name(default_project_name, name).status().message());
        });
    return command;
  };
  auto grant = add_grant_command({"grant", "Let a client open disks and their past states",
                                  "varve client grant hypervisor-1 web-1 web-2"},
                                 run_grant);
  grant.app.add_flag("--force", grant.arguments.is_forced,
                     "Accept a client that was not issued from this directory");
  add_grant_command({"revoke", "Close a client's connections to disks, and refuse new ones",
                     "varve client revoke hypervisor-1 web-1"},
                    run_revoke);
  auto copy = command_line.add_command(
      group,
      {"copy-grants", "Give a client all grants of another, also those of deleted disks and images",
       "varve client copy-grants hypervisor-1 hypervisor-2"},
      run_copy_grants);
  add_name_option(copy.app, "source", copy.arguments.source_name, "The client that has the grants");
  add_name_option(copy.app, "target", copy.arguments.target_name, "The client that gets them");
  copy.app.add_flag("--force", copy.arguments.is_forced,
                    "Accept a target that was not issued from this directory");
  auto forget = command_line.add_command(
      group,
      {"forget", "Release the images and past states of a gateway that will not return",
       "varve client forget hypervisor-1"},
      run_forget);
  forget.app
      .add_option("client", forget.arguments,
                  "The gateway's credential, or its IP address in a plaintext cluster")
      ->type_name("NAME")
      ->required();
  auto list =
      command_line.add_command(group, {"list", "List the grants", "varve client list"}, run_list);
  list.app.add_flag("--deleted", list.arguments, "List the grants of deleted disks and images");
}

}  // namespace varve::cli
