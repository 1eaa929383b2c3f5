// `varve disk restore-many`: the restores of a list, as one operation.

#include <unistd.h>

#include <csignal>

#include "cli/command.h"
#include "cli/commands/operation_client.h"
#include "cli/commands/restore_list.h"
#include "cli/report/attachment_output.h"
#include "disk/catalog/operation_records.h"

namespace varve::cli {
namespace {

struct RestoreManyArguments {
  std::string list_path;
  bool allows_in_place = false;
  bool is_forced = false;
};

Status describe_line_errors(const disk::OperationRecord& record,
                            const std::vector<Restore>& restores, const std::string& list_path) {
  std::string message = "nothing was restored, because of these lines:";
  for (const disk::MemberError& error : record.member_errors()) {
    message += fmt::format("\nline {} of '{}': {}", restores.at(error.member_index()).line_number,
                           list_path, error.status_message());
  }
  return {static_cast<StatusCode>(record.member_errors(0).status_code()), message};
}

// A program that reads the JSON finds a result for every line.
Status report_failure(Session& session, const std::vector<Restore>& restores, Status error) {
  if (!session.is_json) return error;
  for (const Restore& restore : restores) {
    Json value{{"name", restore.get_target_name()}};
    value.update(convert_error_to_json(error));
    print_json(value);
  }
  return error;
}

Task<Status> run_restore_many(Session& session, const RestoreManyArguments& arguments) {
  const std::string& path = arguments.list_path;
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::string text,
      path == "-" ? node::read_text(STDIN_FILENO, "standard input") : node::read_text_file(path));
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::vector<Restore> restores,
      parse_restore_list(text, path, arguments.allows_in_place, session.project_name));
  disk::OperationRequest request;
  request.set_is_forced(arguments.is_forced);
  for (const Restore& restore : restores) {
    *request.mutable_restore_list()->add_members() =
        api::make_restore_member(restore.version, restore.new_name);
  }
  std::signal(SIGPIPE, SIG_IGN);
  const std::string id = make_operation_id(session);
  print_diagnostic(session.is_json
                       ? Json{{"operation", id}}.dump()
                       : fmt::format("varve: if this command is killed, `varve operation show {}` "
                                     "has its result",
                                     id));
  Result<disk::OperationReport> report =
      co_await wait_for_operation(session, id, std::move(request));
  if (absl::IsUnknown(report.status()))
    co_return report_failure(session, restores, report.status());
  VARVE_CO_RETURN_IF_ERROR(report.status());
  const disk::OperationRecord& record = report->record();
  if (!record.member_errors().empty()) co_return describe_line_errors(record, restores, path);
  if (const Status status = disk::get_abort_status(record); !status.ok())
    co_return report_failure(session, restores, status);

  disk::OperationResult& result = *report->mutable_result();
  // A line that names its disk as NAME:ID keeps that form, also for undoing.
  for (int index = 0; index < result.members_size(); ++index)
    result.mutable_members(index)->set_name(restores.at(index).get_target_name());
  warn_of_unordered_members(result, session.is_json);
  std::string effects;
  for (const disk::MemberResult& member : result.members()) {
    Json value = convert_to_json(session, member);
    if (member.has_named_attachment())
      co_await add_revocation_effects(session, member.name(), value, effects);
    if (session.is_json) print_json(value);
  }
  if (session.is_json) co_return Status();
  // The command that undoes the restores stays last.
  if (!effects.empty()) print_line(effects.substr(1));
  print_line(format_operation_result(result));
  co_return Status();
}

}  // namespace

void add_restore_many_command(CommandLine& command_line, CLI::App& disk_group) {
  auto [app, arguments] =
      command_line.add_command(disk_group,
                               {"restore-many", "Apply every restore of a list, or none",
                                "varve disk restore-many points.txt --in-place"},
                               run_restore_many);
  app.add_option("file", arguments.list_path,
                 "One restore per line: NEW_NAME=NAME@POINT, or NAME@POINT for one in place; - is "
                 "standard input")
      ->required();
  CLI::Option* in_place_flag =
      app.add_flag("--in-place", arguments.allows_in_place, "Accept lines without NEW_NAME=");
  app.add_flag("--force", arguments.is_forced, "Fence attached writers instead of refusing")
      ->needs(in_place_flag);
}

}  // namespace varve::cli
