// The `varve group` commands that manage membership.

#include <fmt/ranges.h>

#include "api/json_codec.h"
#include "api/service/presentation.h"
#include "cli/command.h"
#include "cli/output.h"

namespace varve::cli {
namespace {

Json convert_to_json(const admin::Group& group) {
  return api::convert_to_json(api::present_group(group));
}

std::string format_members(const admin::Group& group) {
  const v1::Group message = api::present_group(group);
  std::vector<std::string> names;
  for (const v1::GroupMember& member : message.disks()) {
    names.push_back(member.state() == "live"
                        ? member.name()
                        : fmt::format("{} ({})", member.name(), member.state()));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

Task<Result<admin::QueryResponse>> read_groups(Session& session, std::string name) {
  admin::Query query;
  query.set_list_groups(std::move(name));
  return session.admin.run_query(std::move(query));
}

struct ChangeArguments {
  admin::ChangeGroup::Action action{};
  std::string name;
  std::vector<std::string> disk_names;
};

Task<Status> run_change(Session& session, const ChangeArguments& arguments) {
  admin::Change change;
  admin::ChangeGroup& request = *change.mutable_change_group();
  request.set_action(arguments.action);
  request.set_name(arguments.name);
  for (const std::string& name : arguments.disk_names)
    request.add_disk_names(make_scoped_name(get_project_name(arguments.name), name));
  VARVE_CO_RETURN_IF_ERROR(co_await session.admin.apply_change(std::move(change)));
  if (arguments.action == admin::ChangeGroup::DELETE) {
    print_result(
        session.is_json, {{"name", get_local_name(arguments.name)}},
        fmt::format("Deleted group {}; its disks and their snapshots remain", arguments.name));
    co_return Status();
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await read_groups(session, arguments.name));
  for (const admin::Group& group : response.groups()) {
    print_result(session.is_json, convert_to_json(group),
                 fmt::format("Group {} has {}", group.name(), format_members(group)));
  }
  co_return Status();
}

Task<Status> run_list(Session& session, const std::string& name) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await read_groups(session,
                           name.empty() ? make_scoped_name(session.project_name, "") : name));
  Json values = Json::array();
  std::vector<TableRow> rows{{"NAME", "DISKS"}};
  for (const admin::Group& group : response.groups()) {
    values.push_back(convert_to_json(group));
    rows.push_back({group.name(), format_members(group)});
  }
  session.is_json ? print_json(values) : print_table(rows);
  co_return Status();
}

Command<ChangeArguments> add_change_command(CommandLine& command_line, CLI::App& parent,
                                            admin::ChangeGroup::Action action,
                                            const CommandHelp& help) {
  auto command = command_line.add_command(parent, help, run_change);
  command.arguments.action = action;
  add_scoped_name_option(command.app, "name", command.arguments.name, "The group");
  if (action != admin::ChangeGroup::DELETE)
    command.app.add_option("disks", command.arguments.disk_names, "The disks")->required();
  return command;
}

}  // namespace

CLI::App& add_group_commands(CommandLine& command_line) {
  const std::string create_example = "varve group create vm-17 sys wal";
  CLI::App& parent = command_line.add_group(
      {"group", "Snapshot and restore the disks of a VM as a unit", create_example});
  add_change_command(command_line, parent, admin::ChangeGroup::CREATE,
                     {"create", "Group up to 32 disks that are in no other group", create_example});
  add_change_command(command_line, parent, admin::ChangeGroup::ADD,
                     {"add", "Add disks to a group", "varve group add vm-17 logs"});
  add_change_command(command_line, parent, admin::ChangeGroup::REMOVE,
                     {"remove", "Remove disks from a group, without deleting them",
                      "varve group remove vm-17 logs"});
  add_change_command(
      command_line, parent, admin::ChangeGroup::DELETE,
      {"delete", "Delete a group, but none of its disks", "varve group delete vm-17"});
  auto list = command_line.add_command(
      parent, {"list", "List the groups and their disks", "varve group list"}, run_list);
  add_scoped_name_option(list.app, "name", list.arguments, "Only this group")->required(false);
  add_group_timeline_command(command_line, parent);
  return parent;
}

}  // namespace varve::cli
