// The `varve project` and `varve token` commands.

#include <absl/strings/ascii.h>

#include "api/json_codec.h"
#include "api/service/presentation.h"
#include "api/service/tokens.h"
#include "cli/command.h"
#include "cli/commands/usage_commands.h"
#include "cli/report/disk_output.h"

namespace varve::cli {
namespace {

constexpr int project_page_size = 10000;

struct ProjectArguments {
  std::string name;
  bool is_creation = false;
  std::optional<uint64_t> max_disk_count;
  std::optional<uint64_t> max_provisioned_bytes;
  std::optional<uint64_t> max_history_bytes;
  std::optional<Duration> max_retention;
  std::optional<uint64_t> max_iops;
  std::optional<uint64_t> max_bytes_per_second;
};

const TableRow quota_headings{"max disks",     "max size", "max history",
                              "max retention", "max IOPS", "max bandwidth"};

TableRow format_quota(const disk::Quota& quota) {
  const auto format_limit = [](uint64_t limit, const std::string& text) {
    return limit == 0 ? "unlimited" : text;
  };
  return {
      format_limit(quota.max_disk_count(), std::to_string(quota.max_disk_count())),
      format_limit(quota.max_provisioned_bytes(), format_size(quota.max_provisioned_bytes())),
      format_limit(quota.max_history_bytes(), format_size(quota.max_history_bytes())),
      format_limit(quota.max_retention_ns(), format_duration(Duration(quota.max_retention_ns()))),
      format_limit(quota.max_iops(), std::to_string(quota.max_iops())),
      format_limit(quota.max_bytes_per_second(), format_size(quota.max_bytes_per_second()) + "/s")};
}

Task<Status> run_info(Session& session, const std::string& name) {
  admin::Query query;
  query.set_describe_project(name);
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.run_query(query));
  const admin::Project& project = response.projects(0);
  std::vector<TableRow> rows{{"project", name},
                             {"disks and images", std::to_string(project.disk_count())},
                             {"provisioned", format_size(project.provisioned_bytes())}};
  const TableRow limits = format_quota(project.record().quota());
  for (size_t index = 0; index < limits.size(); ++index)
    rows.push_back({quota_headings[index], limits[index]});
  session.is_json ? print_json(api::convert_to_json(api::present_project(project)))
                  : print_table(rows);
  co_return Status();
}

Task<Status> run_change(Session& session, const ProjectArguments& arguments) {
  admin::Change change;
  admin::ChangeProject& project = *change.mutable_change_project();
  project.set_name(arguments.name);
  project.set_is_creation(arguments.is_creation);
  if (arguments.max_disk_count) project.set_max_disk_count(*arguments.max_disk_count);
  if (arguments.max_provisioned_bytes)
    project.set_max_provisioned_bytes(*arguments.max_provisioned_bytes);
  if (arguments.max_history_bytes) project.set_max_history_bytes(*arguments.max_history_bytes);
  if (arguments.max_retention) project.set_max_retention_ns(arguments.max_retention->count());
  if (arguments.max_iops) project.set_max_iops(*arguments.max_iops);
  if (arguments.max_bytes_per_second)
    project.set_max_bytes_per_second(*arguments.max_bytes_per_second);
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_with_progress("Applying the change", session.admin.apply_change(change)));
  // The change was applied, so a failure to describe the project is not one of the command.
  if (!(co_await run_info(session, arguments.name)).ok())
    print_result(session.is_json, {{"name", arguments.name}}, "Changed project " + arguments.name);
  co_return Status();
}

Task<Status> run_list(Session& session, const NoArguments& /*arguments*/) {
  Json values = Json::array();
  std::vector<TableRow> rows{{"NAME"}};
  for (const std::string& heading : quota_headings)
    rows.front().push_back(absl::AsciiStrToUpper(heading));
  admin::Query query;
  query.mutable_list_projects()->set_page_size(project_page_size);
  for (bool has_more = true; has_more;) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await session.admin.run_query(query));
    for (const admin::Project& project : page.projects()) {
      values.push_back(api::convert_to_json(api::present_project(project)));
      rows.push_back(format_quota(project.record().quota()));
      rows.back().insert(rows.back().begin(), project.record().name());
      query.mutable_list_projects()->set_after_name(project.record().name());
    }
    has_more = page.projects_size() == project_page_size;
  }
  session.is_json ? print_json(values) : print_table(rows);
  co_return Status();
}

Task<Status> run_delete(Session& session, const std::string& name) {
  admin::Change change;
  change.set_delete_project(name);
  return apply_and_print(session, std::move(change), {{"name", name}},
                         fmt::format("Deleted project {}, and revoked its tokens", name));
}

void add_change_command(CommandLine& command_line, CLI::App& group, const CommandHelp& help,
                        bool is_creation) {
  auto [app, arguments] = command_line.add_command(group, help, run_change);
  arguments.is_creation = is_creation;
  add_name_option(app, "name", arguments.name, "The project");
  CLI::App& quota = *app.add_option_group("Quota", "0 is unlimited");
  if (!is_creation) quota.require_option(1, 0);
  add_parsed_option(quota, "--max-disks", "N", arguments.max_disk_count, parse_unsigned,
                    "The number of its disks and images");
  add_parsed_option(quota, "--max-size", "SIZE", arguments.max_provisioned_bytes, parse_size,
                    "The sum of their sizes");
  add_parsed_option(quota, "--max-history", "SIZE", arguments.max_history_bytes, parse_size,
                    "What its history, deleted disks, snapshots and images retain");
  const auto parse_limit = [](std::string_view text) -> Result<Duration> {
    return text == "0" ? Duration() : parse_duration(text);
  };
  add_parsed_option(quota, "--max-retention", "DURATION", arguments.max_retention, parse_limit,
                    "For each disk; it shortens none that exists");
  add_parsed_option(quota, "--max-iops", "N", arguments.max_iops, parse_unsigned,
                    "For each disk, also those that exist");
  add_parsed_option(quota, "--max-bandwidth", "SIZE", arguments.max_bytes_per_second, parse_size,
                    "Bytes per second for each disk, also those that exist");
}

struct IssueArguments {
  std::string name;
  disk::TokenRecord::Role role{};
  bool allows_attach = false;
  std::optional<Duration> lifetime;
};

Task<Status> run_issue(Session& session, const IssueArguments& arguments) {
  admin::Change change;
  disk::TokenRecord& token = *change.mutable_issue_token();
  token.set_project_name(session.project_name);
  token.set_name(arguments.name);
  token.set_role(arguments.role);
  token.set_allows_attach(arguments.allows_attach);
  if (arguments.lifetime) {
    const WallTime now = session.runtime.get_wall_time();
    if (*arguments.lifetime == 0s || *arguments.lifetime > WallTime::max() - now)
      co_return absl::InvalidArgumentError("--expires-in must be above 0, and end before 2262");
    token.set_expires_at_ns((now + *arguments.lifetime).time_since_epoch().count());
  }
  const std::string text = api::generate_token(token);
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.apply_change(change));
  v1::Token message = api::present_token(response.token());
  message.set_token(text);
  print_result(session.is_json, api::convert_to_json(message), text);
  co_return Status();
}

Task<Status> run_token_list(Session& session, const NoArguments& /*arguments*/) {
  admin::Query query;
  query.set_list_tokens(session.project_name);
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.run_query(query));
  Json values = Json::array();
  std::vector<TableRow> rows{{"NAME", "ROLE", "ATTACH", "CREATED", "EXPIRES"}};
  for (const disk::TokenRecord& record : response.tokens()) {
    const v1::Token token = api::present_token(record);
    values.push_back(api::convert_to_json(token));
    rows.push_back({token.name(), token.role(), token.allow_attach() ? "yes" : "no",
                    token.created_at(), token.has_expires_at() ? token.expires_at() : "never"});
  }
  session.is_json ? print_json(values) : print_table(rows);
  co_return Status();
}

Task<Status> run_revoke(Session& session, const std::string& name) {
  admin::Change change;
  change.mutable_revoke_token()->set_project_name(session.project_name);
  change.mutable_revoke_token()->set_name(name);
  return apply_and_print(session, std::move(change), {{"name", name}},
                         fmt::format("Revoked {}; every node refuses it within a second", name));
}

}  // namespace

void add_project_commands(CommandLine& command_line) {
  const std::string example = "varve project create acme --max-disks 100 --max-size 10T";
  CLI::App& group =
      command_line.add_group({"project", "Give tenants their own names and quotas", example});
  add_change_command(command_line, group, {"create", "Create a project", example}, true);
  add_change_command(command_line, group,
                     {"set", "Change a project's quota", "varve project set acme --max-iops 5000"},
                     false);
  command_line.add_command(
      group, {"list", "List the projects and their quotas", "varve project list"}, run_list);
  auto info = command_line.add_command(
      group,
      {"info", "Show a project's quota, and how much of it is used", "varve project info acme"},
      run_info);
  add_name_option(info.app, "name", info.arguments, "The project");
  add_usage_command(command_line, group);
  auto deletion = command_line.add_command(
      group, {"delete", "Delete an empty project and its tokens", "varve project delete acme"},
      run_delete);
  add_name_option(deletion.app, "name", deletion.arguments, "The project");
}

void add_token_commands(CommandLine& command_line) {
  const std::string example = "varve token issue portal --project acme --role member";
  CLI::App& group =
      command_line.add_group({"token", "Let a project's programs use the HTTP API", example});
  auto [app, arguments] = command_line.add_command(
      group, {"issue", "Print a new token, which cannot be shown again", example}, run_issue);
  add_name_option(app, "name", arguments.name, "The token's name in its project");
  add_parsed_option(app, "--role", "ROLE", arguments.role, api::parse_role,
                    "viewer reads; member also changes disks; admin also manages tokens and "
                    "lowers retention")
      ->required();
  app.add_flag("--allow-attach", arguments.allows_attach,
               "Let a member or admin attach the project's disks to any host");
  add_parsed_option(app, "--expires-in", "DURATION", arguments.lifetime, parse_duration,
                    "Such as 30d (default: never)");
  command_line.add_command(group,
                           {"list", "List a project's tokens", "varve token list --project acme"},
                           run_token_list);
  auto revocation = command_line.add_command(
      group, {"revoke", "Revoke a token", "varve token revoke portal --project acme"}, run_revoke);
  add_name_option(revocation.app, "name", revocation.arguments, "The token");
}

}  // namespace varve::cli
