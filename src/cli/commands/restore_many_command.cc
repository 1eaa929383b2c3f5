// `varve disk restore-many`: the restores of a list, spread over the servers.

#include <csignal>
#include <set>

#include "cli/command.h"
#include "cli/commands/restore_list.h"
#include "cli/output.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

using control::AdminClient;

constexpr size_t restores_per_server = 8;
constexpr size_t max_server_count = 32;

struct RestoreManyArguments {
  std::string list_path;
  bool allows_in_place = false;
  bool is_forced = false;
};

// Finds what would make restore fail, and sets its resolved_version.
// new_names has those of the disks that the list creates.
Task<Status> check_restore(AdminClient& admin, Restore& restore,
                           const std::set<std::string>& new_names, bool is_forced) {
  const std::string& name = restore.version.name();
  admin::Version& version = restore.resolved_version = restore.version;
  VARVE_CO_ASSIGN_OR_RETURN(const admin::DiskDetails details, co_await admin.describe_disk(name));
  if (!details.qualified_name().empty()) {
    version.set_name(details.qualified_name());
  } else if (name != restore.new_name && new_names.contains(name)) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "another line creates '{}', which older nodes cannot tell from this "
                         "line's source; split the list, or finish the upgrade",
                         name);
  }
  admin::Query query;
  *query.mutable_resolve_version() = version;
  VARVE_CO_ASSIGN_OR_RETURN(const auto resolved, co_await admin.run_query(query));
  version.mutable_point()->set_sequence(resolved.sequence());
  if (!restore.is_in_place()) co_return co_await admin.check_name_is_free(restore.new_name);
  if (details.disk().is_image() || details.disk().has_deleted_at_ns()) {
    co_return make_error(StatusCode::kFailedPrecondition, "'{}' is {}, so it needs NEW_NAME=", name,
                         details.disk().is_image() ? "an image" : "deleted");
  }
  if (is_forced) co_return Status();
  query.set_check_no_writer(version.name());
  co_return (co_await admin.run_query(query)).status();
}

admin::Change make_change(const Restore& restore, bool is_forced) {
  admin::Change change;
  if (restore.is_in_place()) {
    *change.mutable_restore_in_place()->mutable_version() = restore.resolved_version;
    change.mutable_restore_in_place()->set_is_forced(is_forced);
  } else {
    admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name(restore.new_name);
    *disk.mutable_version() = restore.resolved_version;
  }
  return change;
}

class RestoreBatch {
 public:
  RestoreBatch(Session& session, const RestoreManyArguments& arguments,
               std::vector<Restore> restores)
      : session_(session), arguments_(arguments), restores_(std::move(restores)) {}

  Task<Status> check_all() {
    std::map<size_t, Status> errors;  // By line number.
    std::set<std::string> new_names;
    for (const Restore& restore : restores_) new_names.insert(restore.new_name);
    VARVE_CO_RETURN_IF_ERROR(co_await for_each_restore([&](AdminClient& admin,
                                                           Restore& restore) -> Task<Status> {
      const Status status = co_await check_restore(admin, restore, new_names, arguments_.is_forced);
      if (!status.ok()) errors[restore.line_number] = status;
      co_return is_transient_error(status) ? status : Status();
    }));
    if (errors.empty()) co_return Status();
    std::string message = "nothing was restored, because of these lines:";
    for (const auto& [line_number, error] : errors)
      message += fmt::format("\nline {} of '{}': {}", line_number, arguments_.list_path, error);
    co_return Status(errors.begin()->second.code(), message);
  }

  Task<Status> apply_all() {
    VARVE_CO_RETURN_IF_ERROR(
        co_await for_each_restore(std::bind_front(&RestoreBatch::apply_restore, this)));
    if (!undo_list_.empty() && !session_.is_json) {
      print_line(
          fmt::format("To undo:\nvarve disk restore-many - --in-place <<EOF\n{}EOF", undo_list_));
    }
    if (failure_count_ == 0) co_return Status();
    co_return make_error(StatusCode::kAborted, "{} of {} restores failed", failure_count_,
                         restores_.size());
  }

 private:
  Task<Status> for_each_restore(std::function<Task<Status>(AdminClient&, Restore&)> function) {
    const std::vector<std::string> addresses =
        session_.config.list_server_addresses(node::Service::control);
    size_t next_index = 0;
    const auto run_worker = [&](size_t worker_index) -> Task<Status> {
      AdminClient admin(session_.runtime, session_.tls,
                        {.cluster_id = session_.config.cluster_id,
                         .control_addresses = addresses,
                         .first_address_index = worker_index % addresses.size()});
      while (next_index < restores_.size())
        VARVE_CO_RETURN_IF_ERROR(co_await function(admin, restores_[next_index++]));
      co_return Status();
    };
    const size_t worker_count = restores_per_server * std::min(addresses.size(), max_server_count);
    co_return co_await for_each_concurrently(worker_count, worker_count, run_worker);
  }

  Task<Status> apply_restore(AdminClient& admin, const Restore& restore) {
    const auto response = co_await admin.apply_change(make_change(restore, arguments_.is_forced));
    const std::string& name = restore.get_target_name();
    Json value{{"name", name}};
    std::string text;
    if (response.ok()) {
      value["last_sequence"] = response->last_sequence();
      text = fmt::format("Restored {}; its last sequence is {}", name, response->last_sequence());
    } else {
      ++failure_count_;
      value.update(convert_error_to_json(response.status()));
      text = fmt::format("Failed to restore {}: {}", name, response.status());
    }
    if (response.ok() && restore.is_in_place()) {
      const std::string undo_line = fmt::format("{}@{}", name, response->last_sequence() - 1);
      value["undo"] = undo_line;
      text += ", and its former state " + undo_line;
      undo_list_ += undo_line + "\n";
    }
    print_result(session_.is_json, value, text);
    // The command reports this error at its end; stopping now would leave the list half applied.
    flush_output().IgnoreError();
    co_return Status();
  }

  Session& session_;
  const RestoreManyArguments& arguments_;
  std::vector<Restore> restores_;
  size_t failure_count_ = 0;
  std::string undo_list_;
};

Task<Status> run_restore_many(Session& session, const RestoreManyArguments& arguments) {
  const std::string& path = arguments.list_path;
  VARVE_CO_ASSIGN_OR_RETURN(const std::string text,
                            node::read_text_file(path == "-" ? "/dev/stdin" : path));
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Restore> restores,
                            parse_restore_list(text, path, arguments.allows_in_place));
  std::signal(SIGPIPE, SIG_IGN);
  RestoreBatch batch(session, arguments, std::move(restores));
  VARVE_CO_RETURN_IF_ERROR(co_await run_with_progress("Checking the list", batch.check_all()));
  co_return co_await batch.apply_all();
}

}  // namespace

void add_restore_many_command(CommandLine& command_line, CLI::App& disk_group) {
  auto [app, arguments] = command_line.add_command(
      disk_group,
      {"restore-many", "Check every restore of a list, and then apply them concurrently",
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
