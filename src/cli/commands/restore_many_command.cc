// `varve disk restore-many`: the restores of a list, spread over the servers.

#include <atomic>
#include <csignal>
#include <set>

#include "cli/command.h"
#include "cli/commands/restore_list.h"
#include "cli/output.h"
#include "disk/catalog/disk_point.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

using control::AdminClient;

constexpr size_t restores_per_server = 8;
constexpr size_t max_server_count = 32;

// A signal handler takes no context.
std::atomic<bool> is_interrupted = false;

// A second SIGINT ends the process. The other signals are often sent twice, as by timeout(1).
void install_interruption_handlers() {
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    struct sigaction action{};
    ::sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_IGN) continue;  // By the parent, such as nohup.
    action.sa_handler = [](int) { is_interrupted = true; };
    action.sa_flags = static_cast<int>(SA_RESTART | (signal_number == SIGINT ? SA_RESETHAND : 0));
    ::sigaction(signal_number, &action, nullptr);
  }
}

struct RestoreManyArguments {
  std::string list_path;
  bool allows_in_place = false;
  bool is_forced = false;
};

// Finds what would make restore fail, and sets its resolved_version and reuses_deleted_name.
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
  if (!restore.is_in_place()) {
    const Status status = (co_await admin.describe_disk(restore.new_name)).status();
    if (!status.ok()) co_return absl::IsNotFound(status) ? Status() : status;
    restore.reuses_deleted_name = true;
    co_return co_await admin.check_name_is_free(restore.new_name);
  }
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

// Returns the JSON and the text for a line that is applied.
std::pair<Json, std::string> describe_restore(const Restore& restore, uint64_t last_sequence) {
  const std::string& name = restore.get_target_name();
  Json value{{"name", name}, {"last_sequence", last_sequence}};
  std::string text = fmt::format("Restored {}; its last sequence is {}", name, last_sequence);
  if (restore.is_in_place()) {
    const std::string undo_line = fmt::format("{}@{}", name, last_sequence - 1);
    value["undo"] = undo_line;
    text += ", and its former state " + undo_line;
  }
  return {std::move(value), std::move(text)};
}

struct Outcome {
  // Ok if the line is applied, and kUnknown if it may be.
  Status get_error(std::string_view stop_reason) const {
    if (!is_attempted)
      return make_error(StatusCode::kAborted, "not attempted, because {}", stop_reason);
    if (!response.ok() || !revert_status) return response.status();
    if (revert_status->ok())
      return make_error(StatusCode::kAborted, "reverted, because {}", stop_reason);
    if (!absl::IsUnknown(*revert_status) && !is_transient_error(*revert_status)) return {};
    return make_error(StatusCode::kUnknown,
                      "restored with last_sequence={}, and possibly reverted: {}",
                      response->last_sequence(), *revert_status);
  }

  bool is_attempted = false;
  Result<admin::ChangeResponse> response;
  std::optional<Status> revert_status;
};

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

  // No result is printed before it is final, since a reader could start a VM on a reverted disk.
  Task<Status> apply_all() {
    install_interruption_handlers();
    VARVE_CO_RETURN_IF_ERROR(
        co_await for_each_restore(std::bind_front(&RestoreBatch::apply_restore, this)));
    const bool is_stopped = should_stop();
    if (is_stopped) {
      VARVE_CO_RETURN_IF_ERROR(
          co_await for_each_restore(std::bind_front(&RestoreBatch::revert_restore, this)));
    }
    co_return print_outcomes(is_stopped);
  }

 private:
  bool should_stop() const { return has_failure_ || is_interrupted; }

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
    if (should_stop()) co_return Status();
    Outcome& outcome = outcomes_[restore.line_number];
    outcome.is_attempted = true;
    outcome.response = co_await admin.apply_change(make_change(restore, arguments_.is_forced));
    if (outcome.response.ok()) {
      // Shows what a killed command has applied, and how to undo it.
      const auto [value, text] = describe_restore(restore, outcome.response->last_sequence());
      print_diagnostic(session_.is_json ? Json{{"provisional", value}}.dump()
                                        : "varve: provisional: " + text);
    } else {
      has_failure_ = true;
    }
    co_return Status();
  }

  Task<Status> revert_restore(AdminClient& admin, const Restore& restore) {
    Outcome& outcome = outcomes_[restore.line_number];
    if (!outcome.response.ok()) co_return Status();
    admin::Change change;
    admin::RevertRestore& revert = *change.mutable_revert_restore();
    revert.set_sequence(outcome.response->last_sequence());
    revert.set_qualified_name(
        restore.is_in_place()
            ? restore.resolved_version.name()
            : disk::format_qualified_name(restore.new_name, outcome.response->created_disk_id()));
    if (!restore.is_in_place() && outcome.response->created_disk_id() == 0) {
      outcome.revert_status = absl::UnimplementedError("a node of an older release created it");
    } else if (restore.reuses_deleted_name) {
      outcome.revert_status = absl::FailedPreconditionError(
          "its deletion would hide an earlier deleted disk or image of that name");
    } else if (is_interrupted && has_unanswered_revert_) {
      outcome.revert_status =
          absl::FailedPreconditionError("the cluster did not answer an earlier revert");
    } else {
      const Status status = (co_await admin.apply_change(std::move(change))).status();
      has_unanswered_revert_ |= absl::IsUnknown(status) || absl::IsUnavailable(status);
      outcome.revert_status = status;
    }
    co_return Status();
  }

  Status print_outcomes(bool is_stopped) {
    const std::string_view stop_reason =
        has_failure_ ? "another line failed" : "the command was interrupted";
    size_t applied_count = 0;
    size_t unknown_count = 0;
    std::string undo_list;
    for (const Restore& restore : restores_) {
      const Outcome& outcome = outcomes_[restore.line_number];
      const std::string& name = restore.get_target_name();
      if (const Status error = outcome.get_error(stop_reason); !error.ok()) {
        unknown_count += absl::IsUnknown(error) ? 1 : 0;
        Json value{{"name", name}};
        value.update(convert_error_to_json(error));
        print_result(session_.is_json, value, fmt::format("Failed to restore {}: {}", name, error));
        continue;
      }
      ++applied_count;
      auto [value, text] = describe_restore(restore, outcome.response->last_sequence());
      if (outcome.revert_status) {
        value["revert_error"] = std::string(outcome.revert_status->message());
        text += fmt::format("; not reverted, because {}", *outcome.revert_status);
      }
      if (value.contains("undo")) undo_list += value["undo"].get<std::string>() + "\n";
      print_result(session_.is_json, value, text);
    }
    if (!undo_list.empty() && !session_.is_json) {
      print_line(
          fmt::format("To undo:\nvarve disk restore-many - --in-place <<EOF\n{}EOF", undo_list));
    }
    if (!is_stopped) return {};
    return make_error(StatusCode::kAborted,
                      "{}; of {} lines, {} stay applied and {} may be applied",
                      has_failure_ ? "a restore failed" : stop_reason, restores_.size(),
                      applied_count, unknown_count);
  }

  Session& session_;
  const RestoreManyArguments& arguments_;
  std::vector<Restore> restores_;
  std::map<size_t, Outcome> outcomes_;  // By line number.
  bool has_failure_ = false;
  bool has_unanswered_revert_ = false;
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
