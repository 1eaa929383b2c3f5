// The commands delete, undelete and purge, of `varve disk` and `varve image`.

#include "cli/command.h"
#include "cli/report/attachment_output.h"
#include "cli/report/disk_output.h"

namespace varve::cli {
namespace {

struct DeletionArguments {
  std::string name;
  bool is_image = false;
  bool is_forced = false;
  bool is_damaged = false;
};

Task<Status> run_delete(Session& session, const DeletionArguments& arguments) {
  admin::Change change;
  admin::Delete& deletion = *change.mutable_delete_disks();
  deletion.add_names(arguments.name);
  deletion.set_is_image(arguments.is_image);
  deletion.set_is_forced(arguments.is_forced);
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_with_progress("Applying the change", session.admin.apply_change(change)));
  Json value{{"name", get_local_name(arguments.name)}};
  std::string text =
      fmt::format("Deleted {0}; `varve {1} undelete {0}` reverts that until its retention ends",
                  arguments.name, arguments.is_image ? "image" : "disk");
  co_await add_revocation_effects(session, arguments.name, value, text);
  print_result(session.is_json, value, text);
  co_return Status();
}

Task<Status> run_undelete(Session& session, const DeletionArguments& arguments) {
  admin::Change change;
  arguments.is_image ? change.set_undelete_image(arguments.name)
                     : change.set_undelete_disk(arguments.name);
  return apply_and_print(session, std::move(change), {{"name", get_local_name(arguments.name)}},
                         "Undeleted " + arguments.name);
}

Task<Status> run_purge(Session& session, const DeletionArguments& arguments) {
  admin::Change change;
  arguments.is_image ? change.set_purge_image(arguments.name)
                     : change.set_purge_disk(arguments.name);
  if (arguments.is_damaged) change.set_discard_disk(arguments.name);
  return apply_and_print(session, std::move(change), {{"name", get_local_name(arguments.name)}},
                         "Purged " + arguments.name);
}

}  // namespace

void add_deletion_commands(CommandLine& command_line, CLI::App& group, bool is_image) {
  const auto add_command = [&](const std::string& name, const std::string& description,
                               std::string_view example_options, auto run) {
    const std::string example = fmt::format("varve {} {} {}{}", group.get_name(), name,
                                            is_image ? "debian-12" : "web-1", example_options);
    auto command = command_line.add_command(group, {name, description, example}, run);
    command.arguments.is_image = is_image;
    add_disk_option(command.app, "name", command.arguments.name, "The " + group.get_name());
    return command;
  };
  auto deletion = add_command("delete", "Free the name; the data stays until its retention ends",
                              "", run_delete);
  add_command("undelete", "Revert the latest deletion of NAME, or that of NAME:ID", "",
              run_undelete);
  auto purge = add_command("purge", "Drop deleted data now, if the cluster sets allow_purge",
                           " --yes", run_purge);
  purge.app.add_flag("--yes")
      ->description("Confirm that the data is lost permanently")
      ->disable_flag_override()
      ->required();
  if (is_image) return;
  deletion.app.add_flag("--force", deletion.arguments.is_forced,
                        "Disconnect an attached writer instead of refusing");
  purge.app.add_flag(
      "--damaged", purge.arguments.is_damaged,
      "Drop a disk or image that cannot be deleted; its owner's other disks fail over");
}

}  // namespace varve::cli
