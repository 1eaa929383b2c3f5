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

struct PromoteArguments : BackupArguments {
  admin::Point time;
};

using States = std::vector<backup::BackupState>;

// Only the holder writes to the standby's disks of that shard.
node::Path get_standby_lock_path(const BackupArguments& arguments, uint32_t shard_index) {
  return std::filesystem::absolute(fmt::format("{}.{}.lock", arguments.config_path, shard_index));
}

// A cluster that is deployed again from the source's configuration has another catalog id.
Task<Status> check_is_other_cluster(Session& session, OpenBackup& opened) {
  VARVE_CO_ASSIGN_OR_RETURN(const backup::format::Header header,
                            co_await opened.get_shards().front()->read_last_header());
  if (header.settings().cluster_id() != session.config.cluster_id) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const auto listing,
                            co_await backup::list_heads(get_cluster_access(session)));
  const uint64_t catalog_id = listing.catalog().identity().id();
  if (catalog_id != 0 && header.catalog_id() != 0 && catalog_id != header.catalog_id())
    co_return Status();
  co_return absl::FailedPreconditionError(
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
    if (backup::is_invalid_object_error(status)) {
      const Result<backup::format::Header> last = co_await repository.read_last_header();
      if (last.ok() && last->is_final()) co_return Status();
    }
    // After an error, the first state that is read may be older than the standby.
    if (applied_number != state.header.number() && (status.ok() || applied_number != 0)) {
      const Status update_status = co_await backup::update_standby(repository, target, state);
      if (update_status.ok()) applied_number = state.header.number();
      status.Update(update_status);
    }
    // The writer of an earlier release records no saved time.
    if (status.ok()) {
      saved_time = state.header.catalog_time_ns() != 0
                       ? backup::make_time(state.header.saved_time_ns())
                       : listing_time;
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

// Returns the damage of a shard on which plans depend.
Status check_damage(const ShardStates& shards, const Plans& plans) {
  for (const auto& [index, plan] : plans) {
    VARVE_RETURN_IF_ERROR(shards.damages[index]);
    // Any shard may have a newer point of such a disk.
    if (std::ranges::any_of(plan.points, [&, index = index](const backup::format::Point& point) {
          return shards.states[index].is_moving_disk(point.disk().id());
        })) {
      VARVE_RETURN_IF_ERROR(shards.get_first_damage());
    }
  }
  return {};
}

Task<Status> restore_newest_projects(backup::Target& target, const States& states) {
  return backup::restore_projects(
      target,
      std::ranges::max_element(states, {}, &backup::BackupState::catalog_time)->project_list);
}

Task<Status> run_restore(Session& session, const RestoreArguments& arguments) {
  const bool has_selection = !arguments.disk_name.empty() || !arguments.group_name.empty();
  if (!has_selection && !arguments.new_name.empty())
    co_return absl::InvalidArgumentError("--as needs a disk or --group");
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, co_await OpenBackup::open(arguments));
  VARVE_CO_ASSIGN_OR_RETURN(const auto indexes, opened->select_shards(arguments.shard_index));
  if (arguments.follows) {
    VARVE_CO_RETURN_IF_ERROR(co_await check_is_other_cluster(session, *opened));
    co_return co_await follow_backup(session, arguments, *opened, indexes);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const ShardStates shards, co_await opened->read_states(arguments.time));
  const States& states = shards.states;
  const Status damage = shards.get_first_damage();
  // Page faults of the download buffers would otherwise take half of the command's CPU time.
  node::configure_node_allocator();
  const Result<Plans> selection =
      has_selection ? plan_selection(states, arguments) : plan_shards(states, indexes);
  if (!selection.ok()) co_return damage.ok() ? selection.status() : damage;
  const Plans& plans = *selection;
  VARVE_CO_RETURN_IF_ERROR(check_damage(shards, plans));
  if (!damage.ok()) print_warning(session.is_json, std::string(damage.message()));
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
  Status status =
      co_await run_with_progress("Restoring", apply_to_shards(*opened, plans, restore_shard));
  // With a damaged shard, no command without --shard may be able to follow.
  if (!has_selection && (indexes.size() == states.size() || !damage.ok()))
    status.Update(co_await restore_newest_projects(target, states));
  VARVE_CO_RETURN_IF_ERROR(status);
  print_backup_state(session.is_json, get_newest_state(states), "Restored", count_points(plans));
  co_return Status();
}

Task<Result<node::HostFile>> wait_for_lock(node::Path path) {
  while (node::find_lock_holder(path)) co_await sleep_for(100ms);
  co_return node::acquire_file_lock(path);
}

// --time accepts the loss of what follows the last valid state of each damaged shard. It rewinds no
// shard, so that a promotion loses nothing else.
Status check_promoted_time(const ShardStates& shards, const admin::Point& time) {
  bool may_need_time = false;
  for (size_t index = 0; index < shards.states.size(); ++index) {
    const backup::format::Header& header = shards.states[index].header;
    const Status& damage = shards.damages[index];
    may_need_time |= header.is_final() || !damage.ok();
    if (damage.ok()) continue;
    if (header.number() == 0) return damage;
    if (!time.has_time_ns() || header.time_ns() < time.time_ns())
      return make_error(damage.code(), "{}; to promote that state, pass it as --time", damage);
  }
  if (may_need_time || !time.has_time_ns()) return {};
  return absl::InvalidArgumentError(
      "no manifest is invalid, so omit --time; `varve backup restore --time` restores an earlier "
      "state");
}

Task<Status> run_promote(Session& session, const PromoteArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, co_await OpenBackup::open(arguments));
  VARVE_CO_ASSIGN_OR_RETURN(const auto indexes, opened->select_shards(std::nullopt));
  VARVE_CO_ASSIGN_OR_RETURN(ShardStates shards, co_await opened->read_states());
  const States& states = shards.states;
  // A final manifest is permanent, so everything that can be checked is checked before the first.
  VARVE_CO_RETURN_IF_ERROR(check_promoted_time(shards, arguments.time));
  VARVE_CO_RETURN_IF_ERROR(co_await check_is_other_cluster(session, *opened));
  backup::ClusterTarget target(get_cluster_access(session));
  Plans plans = plan_shards(states, indexes);
  VARVE_CO_RETURN_IF_ERROR(co_await check_names_are_free(target, plans));
  VARVE_CO_RETURN_IF_ERROR(co_await apply_to_shards(*opened, plans, [&](uint32_t index) {
    return opened->get_shards()[index]->commit_final_manifest(!shards.damages[index].ok());
  }));
  VARVE_CO_ASSIGN_OR_RETURN(shards, co_await opened->read_states());
  VARVE_CO_RETURN_IF_ERROR(check_promoted_time(shards, arguments.time));
  std::vector<node::HostFile> locks;
  for (const uint32_t index : indexes) {
    VARVE_CO_ASSIGN_OR_RETURN(
        node::HostFile lock,
        co_await run_with_progress("Waiting for `restore --follow` to end",
                                   wait_for_lock(get_standby_lock_path(arguments, index))));
    locks.push_back(std::move(lock));
  }
  plans = plan_shards(states, indexes);
  const auto promote_images = [&](uint32_t index) {
    return backup::promote_disks(*opened->get_shards()[index], target,
                                 backup::select_images(plans.at(index)));
  };
  const auto promote_shard = [&](uint32_t index) {
    return backup::promote_standby(*opened->get_shards()[index], target, states[index],
                                   backup::list_images(states),
                                   /*keeps_newer_disks=*/arguments.time.has_time_ns());
  };
  // A clone records its image if that exists. The second pass repeats an image that has failed.
  (co_await run_with_progress("Promoting images", apply_to_shards(*opened, plans, promote_images)))
      .IgnoreError();
  Status status =
      co_await run_with_progress("Promoting", apply_to_shards(*opened, plans, promote_shard));
  status.Update(co_await restore_newest_projects(target, states));
  VARVE_CO_RETURN_IF_ERROR(status);
  const auto oldest_state = std::ranges::min_element(
      states, {}, [](const backup::BackupState& state) { return state.header.time_ns(); });
  print_backup_state(session.is_json, *oldest_state, "Promoted", count_points(plans));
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
  add_time_option(promote.app, "--time", promote.arguments.time,
                  "After an invalid manifest: accept a last valid state as old as this");
}

}  // namespace varve::cli
