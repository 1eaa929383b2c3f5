// The `varve operation` commands.

#include "cli/command.h"
#include "cli/commands/operation_client.h"
#include "disk/catalog/operation_records.h"

namespace varve::cli {
namespace {

struct OperationArguments {
  std::string id;
};

Task<Status> run_show(Session& session, const OperationArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const disk::OperationReport report,
                            co_await read_operation(session, arguments.id));
  const disk::OperationRecord& record = report.record();
  Json value{{"id", arguments.id},
             {"state", "running"},
             {"started_at", format_time_ns(record.started_at_ns())}};
  std::string text =
      fmt::format("Operation {} is running, and has changed nothing yet", arguments.id);
  if (record.state() == disk::OperationRecord::COMMITTED) {
    value["state"] = "committed";
    Json& disks = value["disks"] = Json::array();
    for (const disk::MemberResult& member : report.result().members())
      disks.push_back(convert_to_json(session, member));
    text = fmt::format("Operation {} is committed\n{}", arguments.id,
                       format_operation_result(report.result()));
  } else if (const Status cause = api::get_abort_cause(record); !cause.ok()) {
    value["state"] = "aborted";
    value.update(convert_error_to_json(cause));
    text = fmt::format("Operation {} is aborted, and {}", arguments.id, cause);
    // A cancellation leaves such a record for any id that has none.
    if (record.request_digest().empty()) {
      const std::string error = fmt::format(
          "No operation had the id '{}' when it was cancelled, and none can begin with it. Nothing "
          "was restored, unless the id is mistyped or the record of its operation had expired",
          arguments.id);
      value["state"] = "not_started";
      value.update(convert_error_to_json(absl::NotFoundError(error)));
      text = error;
    }
  }
  print_result(session.is_json, value, text);
  co_return Status();
}

Task<Status> run_cancel(Session& session, const OperationArguments& arguments) {
  admin::Change change;
  change.set_cancel_operation(arguments.id);
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_with_progress("Cancelling", session.admin.apply_change(std::move(change))));
  co_return co_await run_show(session, arguments);
}

}  // namespace

void add_operation_commands(CommandLine& command_line) {
  CLI::App& group = command_line.add_group(
      {"operation", "Follow a restore of several disks whose command has ended without a result",
       "varve operation show 5f3a9c0e12b4d678"});
  const auto add_command = [&](const std::string& name, const std::string& description, auto run) {
    auto [app, arguments] = command_line.add_command(
        group, {name, description, fmt::format("varve operation {} 5f3a9c0e12b4d678", name)}, run);
    add_name_option(app, "id", arguments.id, "The id that the command printed")->type_name("ID");
  };
  add_command("show", "Print the state of an operation, and how to undo a committed one", run_show);
  add_command("cancel", "Abort an operation unless it has committed, and print its outcome",
              run_cancel);
}

}  // namespace varve::cli
