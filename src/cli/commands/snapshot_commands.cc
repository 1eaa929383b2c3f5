// The `varve snapshot` commands, and `varve group snapshot` and `restore`.

#include "api/json_codec.h"
#include "api/service/presentation.h"
#include "cli/command.h"
#include "cli/commands/operation_client.h"
#include "cli/report/attachment_output.h"
#include "cli/report/disk_output.h"
#include "disk/catalog/disk_point.h"

namespace varve::cli {
namespace {

struct SnapshotArguments {
  admin::Version source;  // A disk or a group.
  std::string name;
  bool lists_deleted = false;
};

Json convert_snapshot_to_json(const disk::SnapshotRecord& snapshot) {
  return api::convert_to_json(api::present_snapshot(snapshot));
}

std::string describe_new_snapshot(const disk::SnapshotRecord& snapshot) {
  return fmt::format("Created {}@{}{} at sequence {}", snapshot.disk_name(),
                     disk::snapshot_point_prefix, snapshot.name(), snapshot.sequence());
}

Task<Status> run_create(Session& session, const SnapshotArguments& arguments) {
  admin::Change change;
  change.mutable_create_snapshot()->set_name(arguments.name);
  *change.mutable_create_snapshot()->mutable_version() = arguments.source;
  VARVE_CO_ASSIGN_OR_RETURN(
      const admin::ChangeResponse response,
      co_await run_with_progress("Creating the snapshot", session.admin.apply_change(change)));
  const disk::SnapshotRecord& snapshot = response.snapshots(0);
  print_result(session.is_json, convert_snapshot_to_json(snapshot),
               describe_new_snapshot(snapshot));
  co_return Status();
}

Task<Status> run_list(Session& session, const SnapshotArguments& arguments) {
  admin::Query query;
  query.set_list_snapshots(arguments.source.name());
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.run_query(query));
  Json values = Json::array();
  std::vector<TableRow> rows{{"NAME", "SEQUENCE", "SIZE", "CREATED"}};
  if (arguments.lists_deleted) rows.front().emplace_back("RETAINED UNTIL");
  for (const disk::SnapshotRecord& snapshot : response.snapshots()) {
    if (snapshot.is_deleted() != arguments.lists_deleted) continue;
    values.push_back(convert_snapshot_to_json(snapshot));
    rows.push_back({snapshot.name(), std::to_string(snapshot.sequence()),
                    format_size(snapshot.size_bytes()), format_time_ns(snapshot.created_at_ns())});
    if (!snapshot.is_deleted()) continue;
    rows.back().front() = disk::format_qualified_name(snapshot.name(), snapshot.id());
    rows.back().push_back(format_time_ns(snapshot.end_time_ns()));
  }
  session.is_json ? print_json(values) : print_table(rows);
  co_return Status();
}

Task<Status> run_delete(Session& session, const SnapshotArguments& arguments) {
  const std::string& disk_name = arguments.source.name();
  admin::Change change;
  change.mutable_delete_snapshot()->set_disk_name(disk_name);
  change.mutable_delete_snapshot()->set_name(arguments.name);
  return apply_and_print(
      session, std::move(change), {{"disk", get_local_name(disk_name)}, {"name", arguments.name}},
      fmt::format("Deleted {}@{}{}; it can be read and restored for the disk's retention",
                  disk_name, disk::snapshot_point_prefix, arguments.name));
}

Task<Status> run_group_snapshot(Session& session, const SnapshotArguments& arguments) {
  admin::Change change;
  change.mutable_create_snapshot()->set_name(arguments.name);
  change.mutable_create_snapshot()->set_group_name(arguments.source.name());
  if (arguments.source.point().has_time_ns())
    change.mutable_create_snapshot()->set_group_time_ns(arguments.source.point().time_ns());
  VARVE_CO_ASSIGN_OR_RETURN(
      const admin::ChangeResponse response,
      co_await run_with_progress("Creating the snapshots", session.admin.apply_change(change)));
  std::vector<std::string> unordered_names;
  for (const disk::SnapshotRecord& snapshot : response.snapshots()) {
    if (snapshot.may_be_unordered()) unordered_names.push_back(snapshot.disk_name());
  }
  warn_of_unordered_disks(unordered_names, session.is_json);
  if (session.is_json) {
    print_json(
        api::convert_to_json(api::present_group_snapshot(arguments.source.name(), response)));
  } else {
    for (const disk::SnapshotRecord& snapshot : response.snapshots())
      print_line(describe_new_snapshot(snapshot));
  }
  co_return Status();
}

Task<Status> run_group_snapshot_deletion(Session& session, const SnapshotArguments& arguments) {
  const std::string& group_name = arguments.source.name();
  VARVE_CO_ASSIGN_OR_RETURN(const auto changes,
                            co_await api::plan_group_snapshot_deletion(session.get_query_function(),
                                                                       group_name, arguments.name));
  for (const admin::Change& change : changes)
    VARVE_CO_RETURN_IF_ERROR(co_await session.admin.apply_change(change));
  print_result(
      session.is_json, {{"group", get_local_name(group_name)}, {"name", arguments.name}},
      fmt::format("Deleted the snapshots named {} of the disks of {}", arguments.name, group_name));
  co_return Status();
}

struct GroupRestoreArguments {
  admin::Version source;
  std::string new_name;
  bool is_forced = false;
};

Task<Status> run_group_restore(Session& session, const GroupRestoreArguments& arguments) {
  disk::OperationRequest request;
  *request.mutable_restore_group() = api::make_restore_member(arguments.source, arguments.new_name);
  request.set_is_forced(arguments.is_forced);
  VARVE_CO_ASSIGN_OR_RETURN(const disk::OperationResult result,
                            co_await run_operation(session, std::move(request)));
  warn_of_unordered_members(result, session.is_json);
  Json value{{"name", get_local_name(arguments.new_name.empty() ? arguments.source.name()
                                                                : arguments.new_name)}};
  std::string effects;
  for (const disk::MemberResult& member : result.members()) {
    Json disk = convert_to_json(session, member);
    if (arguments.new_name.empty())
      co_await add_revocation_effects(session, member.name(), disk, effects);
    value["disks"].push_back(std::move(disk));
  }
  // The command that undoes the restore stays last.
  if (!session.is_json && !effects.empty()) print_line(effects.substr(1));
  print_result(session.is_json, value, format_operation_result(result));
  co_return Status();
}

void add_group_restore_command(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] = command_line.add_command(
      group,
      {"restore", "Return all disks of a group to one past state, in place or as a new group",
       "varve group restore vm-17 --snapshot nightly --as vm-18"},
      run_group_restore);
  add_scoped_name_option(app, "name", *arguments.source.mutable_name(), "The group");
  CLI::App& point = *app.add_option_group("Point")->require_option(1);
  add_time_option(point, "--time", *arguments.source.mutable_point(), "The state to restore");
  add_snapshot_option(point, *arguments.source.mutable_point(), "The state to restore");
  CLI::App& target = *app.add_option_group("Target")->require_option(1);
  add_scoped_name_option(target, "--as", arguments.new_name,
                         "Create a group of new disks, whose names begin with NAME");
  CLI::Option* in_place_flag =
      target.add_flag("--in-place")
          ->description("Append the restore to each disk's history; it can be undone")
          ->disable_flag_override();
  app.add_flag("--force", arguments.is_forced, "Fence attached writers instead of refusing")
      ->needs(in_place_flag);
}

}  // namespace

void add_snapshot_commands(CommandLine& command_line) {
  CLI::App& group =
      command_line.add_group({"snapshot", "Keep named states of a disk beyond its retention",
                              "varve snapshot create web-1 before-upgrade"});
  auto creation = command_line.add_command(
      group,
      {"create", "Name the current state of a disk, or a past one; no data is copied",
       "varve snapshot create web-1 before-upgrade"},
      run_create);
  add_disk_option(creation.app, "disk", *creation.arguments.source.mutable_name(), "The disk");
  add_name_option(creation.app, "name", creation.arguments.name, "The new snapshot");
  add_point_options(creation.app, "", *creation.arguments.source.mutable_point(), "A past state");

  auto listing = command_line.add_command(
      group, {"list", "List the snapshots of a disk, oldest first", "varve snapshot list web-1"},
      run_list);
  add_disk_option(listing.app, "disk", *listing.arguments.source.mutable_name(), "The disk");
  listing.app.add_flag("--deleted", listing.arguments.lists_deleted,
                       "List the deleted snapshots that are still retained");

  auto deletion =
      command_line.add_command(group,
                               {"delete", "Free the name; the data stays for the disk's retention",
                                "varve snapshot delete web-1 before-upgrade"},
                               run_delete);
  add_disk_option(deletion.app, "disk", *deletion.arguments.source.mutable_name(), "The disk");
  add_snapshot_name_option(deletion.app, "name", deletion.arguments.name, "The snapshot");
}

void add_group_history_commands(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] = command_line.add_command(
      group,
      {"snapshot", "Create a snapshot of every disk of a group, all at one instant",
       "varve group snapshot vm-17 nightly"},
      run_group_snapshot);
  add_scoped_name_option(app, "name", *arguments.source.mutable_name(), "The group");
  add_name_option(app, "snapshot", arguments.name, "The name of the new snapshots");
  add_time_option(app, "--time", *arguments.source.mutable_point(), "A past instant");
  auto deletion = command_line.add_command(
      group,
      {"delete-snapshot", "Delete the snapshot of that name from each disk of a group",
       "varve group delete-snapshot vm-17 nightly"},
      run_group_snapshot_deletion);
  add_scoped_name_option(deletion.app, "name", *deletion.arguments.source.mutable_name(),
                         "The group");
  add_name_option(deletion.app, "snapshot", deletion.arguments.name, "The snapshots' name");
  add_group_restore_command(command_line, group);
}

}  // namespace varve::cli
