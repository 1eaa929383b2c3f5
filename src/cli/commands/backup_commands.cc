// `varve backup init` and `varve backup run`.

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "backup/backup_writer.h"
#include "backup/cluster/cluster_source.h"
#include "cli/commands/backup_command.h"
#include "cli/output.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

constexpr Duration default_interval = 30s;
constexpr Duration max_setting = 20 * 365 * 24h;
constexpr Duration open_retry_delay = 5s;

struct InitArguments : BackupArguments {
  Duration interval = default_interval;
  Duration keep = 30 * 24h;
  Duration index_interval = 24h;
  uint32_t shard_count = 1;
  bool omits_locks = false;
};

struct RunArguments : BackupArguments {
  bool runs_once = false;
  std::optional<uint32_t> shard_index;
  std::string metrics_address;
};

Result<Duration> parse_setting(std::string_view text) {
  VARVE_ASSIGN_OR_RETURN(const Duration duration, parse_duration(text));
  if (duration >= 1s && duration <= max_setting) return duration;
  return make_error(StatusCode::kInvalidArgument, "'{}' is not from 1s to 20 years", text);
}

Task<Status> run_init(Session& session, const InitArguments& arguments) {
  if (!arguments.key_path.empty())
    VARVE_CO_RETURN_IF_ERROR(record_key_path(arguments.config_path, arguments.key_path));
  VARVE_CO_ASSIGN_OR_RETURN(const BackupConfig config, load_backup_config(arguments.config_path));
  const bool creates_key = !node::is_existing_path(config.key_path);
  if (creates_key) {
    VARVE_CO_RETURN_IF_ERROR(node::write_private_file(
        config.key_path, backup::format_key(backup::generate_master_key())));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const backup::Key key, load_backup_key(config.key_path));
  OpenBackup opened(config, key);
  opened.add_shards(arguments.shard_count);
  backup::format::Settings settings;
  settings.set_cluster_id(session.config.cluster_id);
  settings.set_interval_ns(arguments.interval.count());
  settings.set_keep_ns(arguments.keep.count());
  settings.set_index_interval_ns(arguments.index_interval.count());
  settings.set_uses_locks(!arguments.omits_locks);
  const Status status = co_await backup::initialize_shards(opened.get_shards(), settings);
  if (settings.uses_locks() && absl::IsFailedPrecondition(status) &&
      absl::StrContains(status.message(), "Lock")) {
    co_return make_error(status.code(), "{}; enable object lock on the bucket, or pass --no-lock",
                         status);
  }
  VARVE_CO_RETURN_IF_ERROR(status);
  print_result(session.is_json,
               {{"key_file", config.key_path.string()}, {"key_created", creates_key}},
               fmt::format("Initialized the backup. Keep a copy of {} at another site: nothing can "
                           "be restored without it.",
                           config.key_path.string()));
  co_return Status();
}

// A wrong key or credential at the start is not an outage, and fails the command.
Task<Result<std::unique_ptr<OpenBackup>>> open_through_outage(RunArguments arguments) {
  for (;; co_await sleep_for(open_retry_delay)) {
    Result<std::unique_ptr<OpenBackup>> opened = co_await OpenBackup::open(arguments);
    if (!is_transient_error(opened.status())) co_return opened;
    // The alert needs a sample, and the saved time is not known yet.
    get_saved_time_gauge(arguments.shard_index.value_or(0));
    spdlog::error("{}", opened.status());
  }
}

Task<Status> run_rounds(backup::BackupWriter& writer, RoundMonitor monitor) {
  Runtime& runtime = Runtime::get_current();
  const backup::BackupState& state = writer.get_state();
  while (true) {
    const MonotonicTime start_time = runtime.get_monotonic_time();
    const Status status = co_await writer.run_round();
    if (writer.has_ended()) co_return status;
    monitor.report_round(status, state, writer.get_saved_time());
    const Duration interval = state.header.number() != 0
                                  ? Duration(state.header.settings().interval_ns())
                                  : default_interval;
    co_await sleep_for(start_time + interval - runtime.get_monotonic_time());
  }
}

Task<Status> run_backup(Session& session, const RunArguments& arguments) {
  std::unique_ptr<node::MetricsServer> metrics_server;
  if (!arguments.runs_once) {
    VARVE_CO_ASSIGN_OR_RETURN(metrics_server, start_monitoring(arguments.metrics_address));
  }
  auto opening = arguments.runs_once ? OpenBackup::open(arguments) : open_through_outage(arguments);
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, co_await std::move(opening));
  VARVE_CO_ASSIGN_OR_RETURN(const auto indexes, opened->select_shards(arguments.shard_index));
  backup::ClusterSource source(get_cluster_access(session));
  std::deque<backup::BackupWriter> writers;
  for (const uint32_t index : indexes) {
    writers.emplace_back(opened->get_shards(), index, source,
                         backup::PackWriterOptions::share_memory(indexes.size()));
  }
  const auto run_shard = [&](size_t index) -> Task<Status> {
    Task<Status> rounds = arguments.runs_once
                              ? writers[index].run_round(/*waits_for_all=*/true)
                              : run_rounds(writers[index], RoundMonitor(*opened, indexes[index]));
    co_return opened->name_shard(indexes[index], co_await std::move(rounds));
  };
  if (!arguments.runs_once) {
    // What ends one shard has ended all, but an idle one would not notice.
    std::optional<Status> end_status;
    Condition has_ended;
    TaskGroup tasks;
    for (size_t index = 0; index < indexes.size(); ++index)
      tasks.spawn(store_result(run_shard(index), end_status, has_ended));
    while (!end_status) co_await has_ended.wait();
    co_return *end_status;
  }
  VARVE_CO_RETURN_IF_ERROR(co_await run_with_progress(
      "Saving", attempt_each_concurrently(indexes.size(), indexes.size(), run_shard)));
  std::vector<backup::BackupState> states;
  std::set<uint64_t> disk_ids;
  for (const backup::BackupWriter& writer : writers) {
    states.push_back({.header = writer.get_state().header});
    for (const auto& [disk_id, point] : writer.get_state().points) disk_ids.insert(disk_id);
  }
  print_backup_state(session.is_json, get_newest_state(states),
                     arguments.shard_index ? "The shard has" : "The backup has", disk_ids.size());
  co_return Status();
}

void add_init_command(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] = command_line.add_command(
      group,
      {"init", "Begin this cluster's backup in a bucket, and create its key unless it exists",
       "varve backup init backup.toml --keep 14d"},
      run_init);
  add_config_options(app, arguments);
  add_parsed_option(app, "--interval", "DURATION", arguments.interval, parse_setting,
                    "Between two points of a disk (default: 30s)");
  add_parsed_option(app, "--keep", "DURATION", arguments.keep, parse_setting,
                    "How long each point stays restorable (default: 30d)");
  add_parsed_option(app, "--index-interval", "DURATION", arguments.index_interval, parse_setting,
                    "Between two runs of expiry (default: 1d)");
  add_bounded_option(app, "--shards", arguments.shard_count, 1, backup::max_shard_count,
                     "Into how many parts the disks are divided, each of which can have its own "
                     "process (default: 1)");
  app.add_flag("--no-lock", arguments.omits_locks,
               "Use no object lock, so that the bucket's credential can delete the backup");
}

}  // namespace

void add_backup_commands(CommandLine& command_line) {
  const std::string run_example = "varve backup run backup.toml --metrics 127.0.0.1:9810";
  CLI::App& group = command_line.add_group(
      {"backup", "Save all disks to an S3 bucket, and restore them", run_example});
  add_init_command(command_line, group);
  auto [app, arguments] = command_line.add_command(
      group, {"run", "Save the changes of all disks continuously", run_example}, run_backup);
  add_config_options(app, arguments);
  add_shard_option(app, arguments.shard_index);
  add_metrics_option(app, arguments.metrics_address)
      ->excludes(app.add_flag("--once", arguments.runs_once,
                              "Save all writes that are acknowledged by now, and exit"));
  add_backup_inspection_commands(command_line, group);
  add_backup_restore_commands(command_line, group);
}

}  // namespace varve::cli
