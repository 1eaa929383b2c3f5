// `varve backup restore`, which also keeps a standby, and `varve backup promote`.

#include <spdlog/spdlog.h>

#include "backup/cluster/cluster_target.h"
#include "backup/restore.h"
#include "cli/commands/backup_command.h"
#include "cli/output.h"
#include "node/allocator.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

constexpr Duration standby_poll_interval = 2s;
constexpr size_t max_concurrent_shard_count = 2;

struct RestoreArguments : BackupArguments {
  bool follows = false;
  std::optional<uint32_t> shard_index;
  std::string metrics_address;
  std::string disk_name;
  std::string group_name;
  std::string new_name;
  admin::Point time;
};

using States = std::vector<backup::BackupState>;

// Only the holder writes to the standby's disks of that shard.
node::Path get_standby_lock_path(const BackupArguments& arguments, uint32_t shard_index) {
  return std::filesystem::absolute(fmt::format("{}.{}.lock", arguments.config_path, shard_index));
}

Status check_is_other_cluster(const Session& session, const States& states) {
  if (states.front().header.settings().cluster_id() != session.config.cluster_id) return {};
  return absl::FailedPreconditionError(
      "this cluster is the backup's source; select the standby cluster with --cluster");
}

// Returns once the shard has ended.
Task<Status> follow_shard(backup::Repository& repository, backup::Target& target,
                          RoundMonitor monitor) {
  backup::BackupState state;
  uint64_t applied_number = 0;
  WallTime saved_time;
  for (;; co_await sleep_for(standby_poll_interval)) {
    const WallTime listing_time = Runtime::get_current().get_wall_time();
    Status status = co_await repository.update_state(state);
    if (state.header.is_final()) co_return Status();
    if (status.ok() && applied_number != state.header.number())
      status = co_await backup::update_standby(repository, target, state);
    if (status.ok()) {
      applied_number = state.header.number();
      saved_time = listing_time;
    }
    monitor.report_round(status, state, saved_time);
  }
}

Task<Status> follow_backup(Session& session, const RestoreArguments& arguments, OpenBackup& opened,
                           std::vector<uint32_t> indexes) {
  std::vector<node::HostFile> locks;
  for (const uint32_t index : indexes) {
    VARVE_CO_ASSIGN_OR_RETURN(node::HostFile lock,
                              node::acquire_file_lock(get_standby_lock_path(arguments, index)));
    locks.push_back(std::move(lock));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto metrics_server, start_monitoring(arguments.metrics_address));
  backup::ClusterTarget target(get_cluster_access(session));
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(indexes.size(), indexes.size(), [&](size_t index) {
        return follow_shard(*opened.get_shards()[indexes[index]], target,
                            RoundMonitor(opened, indexes[index]));
      }));
  print_result(session.is_json, {{"ended", true}},
               "The backup has ended; `varve backup promote` applies the rest of it");
  co_return Status();
}

using Plans = std::map<uint32_t, backup::RestorePlan>;  // By shard index.

Plans plan_shards(const States& states, const std::vector<uint32_t>& indexes) {
  Plans plans;
  for (const uint32_t index : indexes) plans[index] = backup::plan_restore(states[index]);
  return plans;
}

// Selects the shard that has the disk or group of arguments.
Result<Plans> plan_selection(const States& states, const RestoreArguments& arguments) {
  Status error;
  for (uint32_t index = 0; index < states.size(); ++index) {
    const Result<backup::RestorePlan> plan =
        arguments.disk_name.empty()
            ? backup::plan_group_restore(states[index], arguments.group_name, arguments.new_name)
            : backup::plan_disk_restore(states[index], arguments.disk_name, arguments.new_name);
    if (plan.ok()) return Plans{{index, *plan}};
    if (&states[index] == &get_newest_state(states)) error = plan.status();
  }
  return error;
}

Task<Status> check_names_are_free(backup::Target& target, const Plans& plans) {
  for (const auto& [index, plan] : plans)
    VARVE_CO_RETURN_IF_ERROR(co_await backup::check_names_are_free(target, plan));
  co_return Status();
}

// The failure of one shard does not stop the others.
Task<Status> apply_to_shards(OpenBackup& opened, const Plans& plans,
                             std::function<Task<Status>(uint32_t)> apply) {
  std::vector<uint32_t> indexes;
  indexes.reserve(plans.size());
  for (const auto& [index, plan] : plans) indexes.push_back(index);
  bool has_failed = false;
  co_return co_await attempt_each_concurrently(
      indexes.size(), max_concurrent_shard_count, [&](size_t index) -> Task<Status> {
        const Status status = opened.name_shard(indexes[index], co_await apply(indexes[index]));
        // Only the first error is returned.
        if (!status.ok() && std::exchange(has_failed, true)) spdlog::error("{}", status);
        co_return status;
      });
}

size_t count_points(const Plans& plans) {
  size_t point_count = 0;
  for (const auto& [index, plan] : plans) point_count += plan.points.size();
  return point_count;
}

Task<Status> run_restore(Session& session, const RestoreArguments& arguments) {
  const bool has_selection = !arguments.disk_name.empty() || !arguments.group_name.empty();
  if (!has_selection && !arguments.new_name.empty())
    co_return absl::InvalidArgumentError("--as needs a disk or --group");
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, co_await OpenBackup::open(arguments));
  VARVE_CO_ASSIGN_OR_RETURN(const auto indexes, opened->select_shards(arguments.shard_index));
  VARVE_CO_ASSIGN_OR_RETURN(States states, co_await opened->read_states(arguments.time));
  if (arguments.follows) {
    VARVE_CO_RETURN_IF_ERROR(check_is_other_cluster(session, std::exchange(states, {})));
    co_return co_await follow_backup(session, arguments, *opened, indexes);
  }
  // Page faults of the download buffers would otherwise take half of the command's CPU time.
  node::configure_node_allocator();
  VARVE_CO_ASSIGN_OR_RETURN(const Plans plans, has_selection ? plan_selection(states, arguments)
                                                             : plan_shards(states, indexes));
  backup::ClusterTarget target(get_cluster_access(session));
  VARVE_CO_RETURN_IF_ERROR(co_await check_names_are_free(target, plans));
  const auto restore_images = [&](uint32_t index) {
    return backup::run_restore(*opened->get_shards()[index], target,
                               backup::select_images(plans.at(index)));
  };
  const auto restore_shard = [&](uint32_t index) {
    backup::RestorePlan plan = plans.at(index);
    if (!has_selection) plan.images = backup::list_images(states);
    return backup::run_restore(*opened->get_shards()[index], target, std::move(plan));
  };
  // The second pass repeats an image that has failed, and writes its clones in full.
  (co_await run_with_progress("Restoring images", apply_to_shards(*opened, plans, restore_images)))
      .IgnoreError();
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_with_progress("Restoring", apply_to_shards(*opened, plans, restore_shard)));
  if (!has_selection && indexes.size() == states.size()) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await backup::restore_projects(target, get_newest_state(states).project_list));
  }
  print_backup_state(session.is_json, states, "Restored", count_points(plans));
  co_return Status();
}

Task<Result<node::HostFile>> wait_for_lock(node::Path path) {
  while (node::find_lock_holder(path)) co_await sleep_for(100ms);
  co_return node::acquire_file_lock(path);
}

Task<Status> run_promote(Session& session, const BackupArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, co_await OpenBackup::open(arguments));
  VARVE_CO_ASSIGN_OR_RETURN(const auto indexes, opened->select_shards(std::nullopt));
  VARVE_CO_ASSIGN_OR_RETURN(States states, co_await opened->read_states());
  // A final manifest is permanent, so everything that can be checked is checked before the first.
  VARVE_CO_RETURN_IF_ERROR(check_is_other_cluster(session, states));
  backup::ClusterTarget target(get_cluster_access(session));
  Plans plans = plan_shards(states, indexes);
  VARVE_CO_RETURN_IF_ERROR(co_await check_names_are_free(target, plans));
  VARVE_CO_RETURN_IF_ERROR(co_await apply_to_shards(*opened, plans, [&](uint32_t index) {
    // The state that was read lacks the points that another shard had superseded by then.
    return opened->get_shards()[index]->commit_final_manifest(states[index] = {});
  }));
  backup::remove_superseded_points(states);
  std::vector<node::HostFile> locks;
  for (const uint32_t index : indexes) {
    VARVE_CO_ASSIGN_OR_RETURN(
        node::HostFile lock,
        co_await run_with_progress("Waiting for `restore --follow` to end",
                                   wait_for_lock(get_standby_lock_path(arguments, index))));
    locks.push_back(std::move(lock));
  }
  plans = plan_shards(states, indexes);
  const auto promote_shard = [&](uint32_t index) {
    return backup::promote_standby(*opened->get_shards()[index], target, states[index]);
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_with_progress("Promoting", apply_to_shards(*opened, plans, promote_shard)));
  VARVE_CO_RETURN_IF_ERROR(
      co_await backup::restore_projects(target, get_newest_state(states).project_list));
  print_backup_state(session.is_json, states, "Promoted", count_points(plans));
  co_return Status();
}

}  // namespace

void add_backup_restore_commands(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] = command_line.add_command(
      group,
      {"restore", "Create everything in the backup, or one disk or group, in this cluster",
       "varve backup restore backup.toml web-1 --time '2h ago' --as web-1-old"},
      run_restore);
  add_config_options(app, arguments);
  auto* disk = add_scoped_name_option(app, "disk", arguments.disk_name, "Only this disk or image")
                   ->required(false);
  auto* group_option =
      add_scoped_name_option(app, "--group", arguments.group_name, "Only this group")
          ->excludes(disk);
  auto* name = add_scoped_name_option(app, "--as", arguments.new_name, "Its new name");
  auto* time =
      add_time_option(app, "--time", arguments.time, "What the backup had then (default: now)");
  add_shard_option(app, arguments.shard_index)->excludes(disk, group_option);
  auto* follow = app.add_flag("--follow", arguments.follows,
                              "Keep a standby of everything up to date, until `promote`")
                     ->excludes(disk, group_option, name, time);
  add_metrics_option(app, arguments.metrics_address)->needs(follow);

  auto promote = command_line.add_command(
      group,
      {"promote", "End the backup for good, and give the standby's disks their names",
       "varve backup promote backup.toml"},
      run_promote);
  add_config_options(promote.app, promote.arguments);
}

}  // namespace varve::cli
