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

// Reverts restore, after which its disk had last_sequence, unless the disk has changed since.
Task<Status> revert_restore(AdminClient& admin, const Restore& restore, uint64_t last_sequence) {
  const std::string& name =
      restore.is_in_place() ? restore.resolved_version.name() : restore.new_name;
  VARVE_CO_ASSIGN_OR_RETURN(const admin::DiskDetails details, co_await admin.describe_disk(name));
  if (details.last_sequence() !=
      (restore.is_in_place() ? last_sequence : details.oldest_sequence()))
    co_return absl::FailedPreconditionError("it has been written since");
  admin::Change change;
  if (restore.is_in_place()) {
    admin::Version& version = *change.mutable_restore_in_place()->mutable_version();
    version.set_name(name);
    version.mutable_point()->set_sequence(last_sequence - 1);
  } else {
    change.mutable_delete_disks()->add_names(
        details.qualified_name().empty() ? name : details.qualified_name());
  }
  co_return (co_await admin.apply_change(change)).status();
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
    // New disks come first, since their failure then touches no existing disk.
    for (const bool is_in_place : {false, true}) {
      VARVE_CO_RETURN_IF_ERROR(
          co_await for_each_restore([&](AdminClient& admin, Restore& restore) -> Task<Status> {
            if (restore.is_in_place() == is_in_place && failure_count_ == 0)
              co_await apply_restore(admin, restore);
            co_return Status();
          }));
    }
    if (failure_count_ > 0) VARVE_CO_RETURN_IF_ERROR(co_await revert_all());
    print_undo_command();
    if (failure_count_ == 0) co_return Status();
    co_return make_error(
        StatusCode::kAborted, "{} of {} restores failed, and {}", failure_count_, restores_.size(),
        applied_sequences_.empty() ? "the others were not begun or have been reverted"
                                   : fmt::format("{} others could not be reverted and stay applied",
                                                 applied_sequences_.size()));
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

  Task<> apply_restore(AdminClient& admin, const Restore& restore) {
    const auto response = co_await admin.apply_change(make_change(restore, arguments_.is_forced));
    const std::string& name = restore.get_target_name();
    Json value{{"name", name}};
    std::string text;
    if (response.ok()) {
      applied_sequences_[restore.line_number] = response->last_sequence();
      value["last_sequence"] = response->last_sequence();
      text = fmt::format("Restored {}; its last sequence is {}", name, response->last_sequence());
    } else {
      ++failure_count_;
      value.update(convert_error_to_json(response.status()));
      text = fmt::format("Failed to restore {}: {}", name, response.status());
    }
    if (response.ok() && restore.is_in_place()) {
      const std::string undo_line = format_undo_line(restore);
      value["undo"] = undo_line;
      text += ", and its former state " + undo_line;
    }
    print_progress(value, text);
  }

  Task<Status> revert_all() {
    admin::ListDisks filter;
    filter.set_are_deleted(true);
    const auto deleted_disks = co_await session_.admin.list_disks(filter);
    co_return co_await for_each_restore([&](AdminClient& admin, Restore& restore) -> Task<Status> {
      if (!applied_sequences_.contains(restore.line_number)) co_return Status();
      const std::string& name = restore.get_target_name();
      Status status = restore.is_in_place() ? Status() : deleted_disks.status();
      // Without an id, a name denotes the disk that was deleted last.
      if (status.ok() && !restore.is_in_place() &&
          std::ranges::count(*deleted_disks, name, &admin::Disk::name) > 0) {
        status =
            absl::FailedPreconditionError("its deletion would hide a deleted disk of that name");
      }
      if (status.ok())
        status = co_await revert_restore(admin, restore, applied_sequences_[restore.line_number]);
      Json value{{"name", name}, {"reverted", status.ok()}};
      if (status.ok()) {
        applied_sequences_.erase(restore.line_number);
      } else {
        value.update(convert_error_to_json(status));
      }
      print_progress(value, status.ok() ? fmt::format("Reverted {}", name)
                                        : fmt::format("Failed to revert {}: {}", name, status));
      co_return Status();
    });
  }

  std::string format_undo_line(const Restore& restore) const {
    return fmt::format("{}@{}", restore.get_target_name(),
                       applied_sequences_.at(restore.line_number) - 1);
  }

  void print_undo_command() const {
    std::string undo_list;
    for (const Restore& restore : restores_) {
      if (restore.is_in_place() && applied_sequences_.contains(restore.line_number))
        undo_list += format_undo_line(restore) + "\n";
    }
    if (undo_list.empty() || session_.is_json) return;
    print_line(
        fmt::format("To undo:\nvarve disk restore-many - --in-place <<EOF\n{}EOF", undo_list));
  }

  void print_progress(const Json& value, const std::string& text) const {
    print_result(session_.is_json, value, text);
    // The command reports this error at its end; stopping now would leave the list half applied.
    flush_output().IgnoreError();
  }

  Session& session_;
  const RestoreManyArguments& arguments_;
  std::vector<Restore> restores_;
  size_t failure_count_ = 0;
  // The last_sequence after each restore that is in effect, by line number.
  std::map<size_t, uint64_t> applied_sequences_;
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
