// `varve disk restore-many`: the restores of a list, spread over the servers.

#include <absl/strings/str_split.h>

#include "cli/command.h"
#include "cli/output.h"
#include "node/host_files.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

constexpr size_t restores_per_server = 8;
constexpr size_t max_server_count = 32;

struct RestoreManyArguments {
  std::string list_path;
  bool allows_in_place = false;
  bool is_forced = false;
};

struct Restore {
  std::string name;  // Of the disk that has the state afterwards.
  admin::Change change;
};

// line is [NEW_NAME=]NAME@POINT.
Result<Restore> parse_restore(std::string_view line, const RestoreManyArguments& arguments) {
  const size_t separator = line.find('=');
  const bool is_in_place = separator == std::string_view::npos;
  VARVE_ASSIGN_OR_RETURN(const admin::Version version,
                         parse_version(is_in_place ? line : line.substr(separator + 1)));
  if (!version.point().has_sequence() && !version.point().has_time_ns())
    return absl::InvalidArgumentError("expected NEW_NAME=NAME@POINT or NAME@POINT");
  Restore restore{.name = is_in_place ? version.name() : std::string(line.substr(0, separator))};
  VARVE_RETURN_IF_ERROR(validate_name(restore.name));
  if (!is_in_place) {
    admin::NewDisk& disk = *restore.change.mutable_create_disks()->add_disks();
    disk.set_name(restore.name);
    *disk.mutable_version() = version;
    return restore;
  }
  if (!arguments.allows_in_place)
    return absl::InvalidArgumentError("a line without NEW_NAME= needs --in-place");
  *restore.change.mutable_restore_in_place()->mutable_version() = version;
  restore.change.mutable_restore_in_place()->set_is_forced(arguments.is_forced);
  return restore;
}

Result<std::vector<Restore>> read_restore_list(const RestoreManyArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const std::string text, node::read_text_file(arguments.list_path));
  std::vector<Restore> restores;
  std::set<std::string> names;
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++line_number;
    if (line.empty()) continue;
    Result<Restore> restore = parse_restore({line.data(), line.size()}, arguments);
    if (restore.ok() && !names.insert(restore->name).second)
      restore = make_error(StatusCode::kInvalidArgument, "'{}' is restored twice", restore->name);
    if (!restore.ok()) {
      return make_error(restore.status().code(), "line {} of '{}': {}", line_number,
                        arguments.list_path, restore.status());
    }
    restores.push_back(*std::move(restore));
  }
  return restores;
}

void print_outcome(const std::string& name, const Result<admin::ChangeResponse>& response,
                   bool is_json) {
  if (response.ok()) {
    print_result(
        is_json, {{"name", name}, {"last_sequence", response->last_sequence()}},
        fmt::format("Restored {}; its last sequence is {}", name, response->last_sequence()));
  } else {
    const std::string message(response.status().message());
    print_result(is_json, {{"name", name}, {"error", message}},
                 fmt::format("Failed to restore {}: {}", name, message));
  }
}

Task<Status> run_restore_many(Session& session, const RestoreManyArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Restore> restores, read_restore_list(arguments));
  const std::vector<std::string> addresses =
      session.config.list_server_addresses(node::Service::control);
  size_t next_index = 0;
  size_t failure_count = 0;
  const auto run_worker = [&](size_t worker_index) -> Task<Status> {
    control::AdminClient admin(session.runtime, session.tls,
                               {.cluster_id = session.config.cluster_id,
                                .control_addresses = addresses,
                                .first_address_index = worker_index % addresses.size()});
    while (next_index < restores.size()) {
      const Restore& restore = restores[next_index++];
      const Result<admin::ChangeResponse> response = co_await admin.apply_change(restore.change);
      failure_count += response.ok() ? 0 : 1;
      print_outcome(restore.name, response, session.is_json);
      VARVE_CO_RETURN_IF_ERROR(flush_output());
    }
    co_return Status();
  };
  const size_t worker_count = restores_per_server * std::min(addresses.size(), max_server_count);
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(worker_count, worker_count, run_worker));
  if (failure_count == 0) co_return Status();
  co_return make_error(StatusCode::kAborted, "{} of {} restores failed", failure_count,
                       restores.size());
}

}  // namespace

void add_restore_many_command(CommandLine& command_line, CLI::App& disk_group) {
  auto [app, arguments] = command_line.add_command(
      disk_group,
      {"restore-many", "Apply a list of restores concurrently, and print a line for each",
       "varve disk restore-many points.txt --in-place"},
      run_restore_many);
  app.add_option("file", arguments.list_path,
                 "One restore per line: NEW_NAME=NAME@POINT, or NAME@POINT for one in place")
      ->required();
  CLI::Option* in_place_flag =
      app.add_flag("--in-place", arguments.allows_in_place, "Accept lines without NEW_NAME=");
  app.add_flag("--force", arguments.is_forced, "Fence attached writers instead of refusing")
      ->needs(in_place_flag);
}

}  // namespace varve::cli
