// The `varve backup` commands.

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "backup/backup_writer.h"
#include "backup/cluster/cluster_source.h"
#include "backup/cluster/cluster_target.h"
#include "backup/restore.h"
#include "backup/s3/s3_bucket.h"
#include "backup/verification.h"
#include "base/metrics.h"
#include "cli/command.h"
#include "cli/commands/backup_config.h"
#include "cli/output.h"
#include "node/metrics_server.h"
#include "runtime/uring_runtime.h"

namespace varve::cli {
namespace {

constexpr Duration default_interval = 30s;
constexpr Duration max_setting = 20 * 365 * 24h;
constexpr Duration standby_poll_interval = 2s;

// Each command uses only some of these.
struct BackupArguments {
  std::string config_path;
  Duration interval = default_interval;
  Duration keep = 30 * 24h;
  Duration index_interval = 24h;
  bool omits_locks = false;
  bool runs_once = false;
  bool is_full = false;
  bool follows = false;
  std::string metrics_address;
  std::string disk_name;
  std::string group_name;
  std::string new_name;
  admin::Point time;
};

struct OpenBackup {
  OpenBackup(const BackupConfig& config, const backup::Key& key)
      : bucket(Runtime::get_current(), config.s3), repository(bucket, key) {}

  backup::S3Bucket bucket;
  backup::Repository repository;
};

Result<std::unique_ptr<OpenBackup>> open_backup(const BackupArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const BackupConfig config, load_backup_config(arguments.config_path));
  VARVE_ASSIGN_OR_RETURN(const backup::Key key, load_backup_key(config.key_path));
  return std::make_unique<OpenBackup>(config, key);
}

backup::ClusterAccess get_access(const Session& session) {
  return {session.runtime, session.admin, session.tls, session.config.cluster_id};
}

Result<Duration> parse_setting(std::string_view text) {
  VARVE_ASSIGN_OR_RETURN(const Duration duration, parse_duration(text));
  if (duration >= 1s && duration <= max_setting) return duration;
  return make_error(StatusCode::kInvalidArgument, "'{}' is not from 1s to 20 years", text);
}

Task<Result<backup::BackupState>> read_state(backup::Repository& repository, admin::Point time) {
  if (time.has_time_ns())
    co_return co_await repository.read_state_at(backup::make_time(time.time_ns()));
  backup::BackupState state;
  const Status status = co_await repository.update_state(state);
  // Its error names the newest state that can be restored.
  if (absl::IsDataLoss(status)) co_return co_await repository.read_state_at(WallTime::max());
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return state;
}

// Reports the rounds of `run` and of `restore --follow` in the log and in the metrics.
class RoundMonitor {
 public:
  static Result<RoundMonitor> start(const std::string& metrics_address) {
    spdlog::set_level(spdlog::level::info);
    RoundMonitor monitor;
    if (metrics_address.empty()) return monitor;
    // An administrator's certificate is not valid for a server, and the metrics name no disk.
    VARVE_ASSIGN_OR_RETURN(
        monitor.server_, node::MetricsServer::start(metrics_address, /*tls=*/nullptr,
                                                    []() -> Task<Status> { co_return Status(); }));
    return monitor;
  }

  void report_round(const Status& status, const backup::BackupState& state, WallTime saved_time) {
    saved_time_.Set(std::chrono::duration<double>(saved_time.time_since_epoch()).count());
    if (!status.ok()) {
      failure_count_.Increment();
      spdlog::error("{}", status);
    } else if (std::exchange(number_, state.header.number()) != state.header.number()) {
      spdlog::info("reached manifest={} disk_count={}", number_, state.points.size());
    }
  }

 private:
  std::unique_ptr<node::MetricsServer> server_;
  prometheus::Gauge& saved_time_ =
      get_gauge("varve_backup_saved_timestamp_seconds",
                "The time up to which the backup or the standby has all disks' folded writes.");
  prometheus::Counter& failure_count_ =
      get_counter("varve_backup_failed_rounds_total", "The rounds in which anything failed.");
  uint64_t number_ = 0;
};

Task<Status> run_init(Session& session, const BackupArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const BackupConfig config, load_backup_config(arguments.config_path));
  const bool creates_key = !node::is_existing_path(config.key_path);
  if (creates_key) {
    VARVE_CO_RETURN_IF_ERROR(node::write_private_file(
        config.key_path, backup::format_key(backup::generate_master_key())));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, open_backup(arguments));
  backup::format::Settings settings;
  settings.set_backup_id(session.runtime.get_random());
  settings.set_cluster_id(session.config.cluster_id);
  settings.set_interval_ns(arguments.interval.count());
  settings.set_keep_ns(arguments.keep.count());
  settings.set_index_interval_ns(arguments.index_interval.count());
  settings.set_uses_locks(!arguments.omits_locks);
  const Status status = co_await opened->repository.initialize(settings);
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

void print_state(bool is_json, const backup::BackupState& state, std::string_view verb,
                 size_t disk_count) {
  const std::string time = format_time_ns(state.header.time_ns());
  print_result(is_json,
               {{"manifest", state.header.number()}, {"time", time}, {"disk_count", disk_count}},
               fmt::format("{} {} disks and images as of {}", verb, disk_count, time));
}

Task<Status> run_backup(Session& session, const BackupArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, open_backup(arguments));
  backup::ClusterSource source(get_access(session));
  backup::BackupWriter writer(opened->repository, source);
  const backup::BackupState& state = writer.get_state();
  if (arguments.runs_once) {
    VARVE_CO_RETURN_IF_ERROR(co_await run_with_progress("Saving", writer.run_round(true)));
    print_state(session.is_json, state, "The backup has", state.points.size());
    co_return Status();
  }
  VARVE_CO_ASSIGN_OR_RETURN(RoundMonitor monitor, RoundMonitor::start(arguments.metrics_address));
  while (true) {
    const MonotonicTime start_time = session.runtime.get_monotonic_time();
    const Status status = co_await writer.run_round();
    const bool has_state = state.header.number() != 0;
    // A wrong key or credential at the start is not an outage.
    if (writer.has_ended() || (!has_state && !is_transient_error(status))) co_return status;
    monitor.report_round(status, state, writer.get_saved_time());
    const Duration interval =
        has_state ? Duration(state.header.settings().interval_ns()) : default_interval;
    co_await sleep_for(start_time + interval - session.runtime.get_monotonic_time());
  }
}

Json convert_point_to_json(const backup::format::Point& point) {
  const backup::format::Disk& disk = point.disk();
  return {{"name", disk.name()},
          {"image", disk.is_image()},
          {"group", disk.group_name().empty() ? Json() : Json(disk.group_name())},
          {"size_bytes", point.size_bytes()},
          {"sequence", point.sequence()},
          {"last_write_time", format_time_ns(point.entry_time_ns())}};
}

Task<Status> print_points(const GlobalOptions& options, backup::Repository& repository,
                          const backup::BackupState& state, std::string name) {
  Json values = Json::array();
  std::vector<TableRow> rows{{"SAVED", "SIZE", "SEQUENCE", "LAST WRITE"}};
  std::pair<uint64_t, uint64_t> previous_point;
  VARVE_CO_RETURN_IF_ERROR(co_await repository.visit_manifests(
      state.header.first_number(), state.header.number(),
      [&](const backup::StoredManifest& manifest) {
        for (const backup::format::Point& point : manifest.message.points()) {
          const std::pair identity(point.disk().id(), point.generation());
          if (point.disk().name() != name || std::exchange(previous_point, identity) == identity)
            continue;
          const std::string time = format_time_ns(manifest.message.header().time_ns());
          values.push_back(convert_point_to_json(point));
          values.back()["saved_time"] = time;
          rows.push_back({time, format_size(point.size_bytes()), std::to_string(point.sequence()),
                          format_time_ns(point.entry_time_ns())});
        }
        return Status();
      }));
  if (values.empty())
    co_return make_error(StatusCode::kNotFound, "the backup has no disk or image '{}'", name);
  options.is_json ? print_json(values) : print_table(rows);
  co_return Status();
}

Task<Status> list_backup(const GlobalOptions& options, const BackupArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, open_backup(arguments));
  backup::Repository& repository = opened->repository;
  VARVE_CO_ASSIGN_OR_RETURN(const auto state, co_await read_state(repository, arguments.time));
  if (!arguments.disk_name.empty())
    co_return co_await print_points(options, repository, state, arguments.disk_name);
  Json values = Json::array();
  std::vector<TableRow> rows{{"NAME", "KIND", "GROUP", "SIZE", "SEQUENCE", "LAST WRITE"}};
  for (const backup::format::Point& point : backup::plan_restore(state).points) {
    values.push_back(convert_point_to_json(point));
    const backup::format::Disk& disk = point.disk();
    rows.push_back({disk.name(), disk.is_image() ? "image" : "disk",
                    disk.group_name().empty() ? "-" : disk.group_name(),
                    format_size(point.size_bytes()), std::to_string(point.sequence()),
                    format_time_ns(point.entry_time_ns())});
  }
  options.is_json ? print_json(values) : print_table(rows);
  co_return Status();
}

Task<Status> verify_bucket(const GlobalOptions& options, const BackupArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, open_backup(arguments));
  VARVE_CO_ASSIGN_OR_RETURN(
      const backup::VerificationReport report,
      co_await run_with_progress("Verifying",
                                 backup::verify_backup(opened->repository, arguments.is_full)));
  std::string text = fmt::format("Checked {} manifests and {} packs ({}), and decrypted {} packs",
                                 report.manifest_count, report.pack_count,
                                 format_size(report.pack_bytes), report.decrypted_pack_count);
  for (const std::string& problem : report.problems) text += "\n" + problem;
  print_result(options.is_json,
               {{"manifest_count", report.manifest_count},
                {"pack_count", report.pack_count},
                {"pack_bytes", report.pack_bytes},
                {"decrypted_pack_count", report.decrypted_pack_count},
                {"problems", report.problems}},
               text);
  if (report.problems.empty()) co_return Status();
  co_return make_error(StatusCode::kDataLoss, "the backup has {} problems", report.problems.size());
}

// These commands need no cluster.
template <Task<Status> (*run)(const GlobalOptions&, const BackupArguments&)>
Status run_without_cluster(const GlobalOptions& options, const BackupArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const std::unique_ptr<UringRuntime> runtime, UringRuntime::create());
  return runtime->run(run(options, arguments));
}

// Only the holder writes to the standby's disks.
node::Path get_standby_lock_path(const BackupArguments& arguments) {
  return std::filesystem::absolute(arguments.config_path + ".lock");
}

Task<Status> follow_backup(Session& session, const BackupArguments& arguments,
                           backup::Repository& repository, backup::BackupState state) {
  VARVE_CO_ASSIGN_OR_RETURN(const node::HostFile lock,
                            node::acquire_file_lock(get_standby_lock_path(arguments)));
  VARVE_CO_ASSIGN_OR_RETURN(RoundMonitor monitor, RoundMonitor::start(arguments.metrics_address));
  backup::ClusterTarget target(get_access(session));
  uint64_t applied_number = 0;
  WallTime saved_time;
  while (true) {
    const WallTime listing_time = session.runtime.get_wall_time();
    Status status = co_await repository.update_state(state);
    if (state.header.is_final()) break;
    if (status.ok() && applied_number != state.header.number())
      status = co_await backup::update_standby(repository, target, state);
    if (status.ok()) {
      applied_number = state.header.number();
      saved_time = listing_time;
    }
    monitor.report_round(status, state, saved_time);
    co_await sleep_for(standby_poll_interval);
  }
  print_result(session.is_json, {{"ended", true}},
               "The backup has ended; `varve backup promote` applies the rest of it");
  co_return Status();
}

Status check_is_other_cluster(const Session& session, const backup::BackupState& state) {
  if (state.header.settings().cluster_id() != session.config.cluster_id) return {};
  return absl::FailedPreconditionError(
      "this cluster is the backup's source; select the standby cluster with --cluster");
}

Result<backup::RestorePlan> select_plan(const backup::BackupState& state,
                                        const BackupArguments& arguments) {
  if (!arguments.disk_name.empty())
    return backup::plan_disk_restore(state, arguments.disk_name, arguments.new_name);
  if (!arguments.group_name.empty())
    return backup::plan_group_restore(state, arguments.group_name, arguments.new_name);
  if (!arguments.new_name.empty())
    return absl::InvalidArgumentError("--as needs a disk or --group");
  return backup::plan_restore(state);
}

Task<Status> run_restore(Session& session, const BackupArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, open_backup(arguments));
  backup::Repository& repository = opened->repository;
  VARVE_CO_ASSIGN_OR_RETURN(const auto state, co_await read_state(repository, arguments.time));
  if (arguments.follows) {
    VARVE_CO_RETURN_IF_ERROR(check_is_other_cluster(session, state));
    co_return co_await follow_backup(session, arguments, repository, state);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const backup::RestorePlan plan, select_plan(state, arguments));
  backup::ClusterTarget target(get_access(session));
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_with_progress("Restoring", backup::run_restore(repository, target, plan)));
  print_state(session.is_json, state, "Restored", plan.points.size());
  co_return Status();
}

Task<Status> wait_for_follower(node::Path lock_path) {
  while (node::find_lock_holder(lock_path)) co_await sleep_for(100ms);
  co_return Status();
}

Task<Status> run_promote(Session& session, const BackupArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, open_backup(arguments));
  backup::Repository& repository = opened->repository;
  VARVE_CO_ASSIGN_OR_RETURN(backup::BackupState state, co_await read_state(repository, {}));
  // The final manifest is permanent, so everything that can be checked is checked before it.
  VARVE_CO_RETURN_IF_ERROR(check_is_other_cluster(session, state));
  backup::ClusterTarget target(get_access(session));
  VARVE_CO_RETURN_IF_ERROR(
      co_await backup::check_names_are_free(target, backup::plan_restore(state)));
  VARVE_CO_RETURN_IF_ERROR(co_await repository.commit_final_manifest(state));
  const node::Path lock_path = get_standby_lock_path(arguments);
  VARVE_CO_RETURN_IF_ERROR(co_await run_with_progress("Waiting for `restore --follow` to end",
                                                      wait_for_follower(lock_path)));
  VARVE_CO_ASSIGN_OR_RETURN(const node::HostFile lock, node::acquire_file_lock(lock_path));
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_with_progress("Promoting", backup::promote_standby(repository, target, state)));
  print_state(session.is_json, state, "Promoted", state.points.size());
  co_return Status();
}

template <typename Function>
Command<BackupArguments> add_backup_command(CommandLine& command_line, CLI::App& group,
                                            const CommandHelp& help, Function run) {
  const Command<BackupArguments> command = command_line.add_command(group, help, run);
  add_path_option(command.app, "config", command.arguments.config_path,
                  "The file with the bucket's address, credential and key path")
      ->required();
  return command;
}

CLI::Option* add_metrics_option(CLI::App& app, BackupArguments& arguments) {
  return app.add_option("--metrics", arguments.metrics_address, "Serve Prometheus metrics there")
      ->type_name("HOST:PORT");
}

void add_init_command(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] = add_backup_command(
      command_line, group,
      {"init", "Begin this cluster's backup in a bucket, and create its key unless it exists",
       "varve backup init backup.toml --keep 14d"},
      run_init);
  add_parsed_option(app, "--interval", "DURATION", arguments.interval, parse_setting,
                    "Between two points of a disk (default: 30s)");
  add_parsed_option(app, "--keep", "DURATION", arguments.keep, parse_setting,
                    "How long each point stays restorable (default: 30d)");
  add_parsed_option(app, "--index-interval", "DURATION", arguments.index_interval, parse_setting,
                    "Between two runs of expiry (default: 1d)");
  app.add_flag("--no-lock", arguments.omits_locks,
               "Use no object lock, so that the bucket's credential can delete the backup");
}

void add_restore_command(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] = add_backup_command(
      command_line, group,
      {"restore", "Create everything in the backup, or one disk or group, in this cluster",
       "varve backup restore backup.toml web-1 --time '2h ago' --as web-1-old"},
      run_restore);
  auto* disk = add_scoped_name_option(app, "disk", arguments.disk_name, "Only this disk or image")
                   ->required(false);
  auto* group_option =
      add_scoped_name_option(app, "--group", arguments.group_name, "Only this group")
          ->excludes(disk);
  auto* name = add_scoped_name_option(app, "--as", arguments.new_name, "Its new name");
  auto* time =
      add_time_option(app, "--time", arguments.time, "What the backup had then (default: now)");
  auto* follow = app.add_flag("--follow", arguments.follows,
                              "Keep a standby of everything up to date, until `promote`")
                     ->excludes(disk, group_option, name, time);
  add_metrics_option(app, arguments)->needs(follow);
}

}  // namespace

void add_backup_commands(CommandLine& command_line) {
  const std::string run_example = "varve backup run backup.toml --metrics 127.0.0.1:9810";
  CLI::App& group = command_line.add_group(
      {"backup", "Save all disks to an S3 bucket, and restore them", run_example});
  add_init_command(command_line, group);

  auto run = add_backup_command(command_line, group,
                                {"run", "Save the changes of all disks continuously", run_example},
                                run_backup);
  add_metrics_option(run.app, run.arguments)
      ->excludes(run.app.add_flag("--once", run.arguments.runs_once,
                                  "Save each disk's folded state once, and exit"));

  auto list = add_backup_command(
      command_line, group,
      {"list", "List the saved disks, or the points of one", "varve backup list backup.toml web-1"},
      run_without_cluster<list_backup>);
  add_scoped_name_option(list.app, "disk", list.arguments.disk_name, "List its points")
      ->required(false);
  add_time_option(list.app, "--time", list.arguments.time,
                  "What the backup had then (default: now)");

  auto verify = add_backup_command(command_line, group,
                                   {"verify", "Check that the bucket has the whole backup",
                                    "varve backup verify backup.toml --full"},
                                   run_without_cluster<verify_bucket>);
  verify.app.add_flag("--full", verify.arguments.is_full, "Decrypt all packs, instead of 16");

  add_restore_command(command_line, group);
  add_backup_command(
      command_line, group,
      {"promote", "End the backup for good, and give the standby's disks their names",
       "varve backup promote backup.toml"},
      run_promote);
}

}  // namespace varve::cli
