#include "control/controller.h"

#include <spdlog/spdlog.h>

#include "control/cluster_metrics.h"
#include "control/cluster_settings.h"
#include "control/disk_inspector.h"
#include "control/grant_revocation.h"
#include "control/node_lifecycle.h"
#include "control/project_handlers.h"
#include "control/usage_accountant.h"
#include "control/usage_estimate.h"
#include "control/version_upgrade.h"
#include "disk/catalog/head_pins.h"
#include "disk/catalog/operation_records.h"
#include "disk/catalog/quota.h"
#include "disk/catalog/snapshots.h"
#include "gc/gc_scheduler.h"
#include "runtime/combinators.h"
#include "store/controller/ledger_access.h"
#include "store/controller/store_controller.h"

namespace varve::control {
namespace {

constexpr size_t max_concurrent_move_count = 16;
constexpr size_t min_serving_node_count = 3;
constexpr size_t tolerated_failure_count = 2;
constexpr Duration unowned_expiry_interval = 10s;
constexpr Duration operation_check_interval = 1s;
// The state of a node also changes which settings count.
constexpr Duration settings_check_interval = 1s;

// Logs an error only when it differs from that of the previous run.
Task<> run_periodic_task(std::string name, Duration interval, std::function<Task<Status>()> task) {
  Status previous_status;
  while (true) {
    co_await sleep_for(interval);
    const Status status = co_await task();
    if (!status.ok() && status != previous_status) {
      spdlog::warn("event=periodic_task_failed task={} error=\"{}\"", name, status);
    }
    previous_status = status;
  }
}

}  // namespace

Controller::Controller(meta::NodeContext context, Services services, ControllerOptions options)
    : context_(context),
      services_(services),
      options_(options),
      failure_detector_(context, options.failure_detector),
      election_(context, options.election,
                {.is_eligible = [this] { return failure_detector_.can_reach_majority(); },
                 .run_leader_tasks = [this] { return run_leader_tasks(); }}) {
  tasks_.spawn(election_.run_for_election());
}

Task<> Controller::run_leader_tasks() {
  ClusterMetrics metrics;
  uint64_t disk_count = 0;
  VersionUpgrade upgrade(context_, list_migrations());
  bool has_operation_leases = false;
  meta::PrefixWatcher lease_watcher(
      context_.meta, disk::operation_lease_key_prefix,
      [&](const std::vector<meta::KeyValue>& leases) { has_operation_leases = !leases.empty(); });
  TaskGroup tasks;
  tasks.spawn(run_tasks_with_settings());
  tasks.spawn(services_.clock.persist_uptime_periodically([this] { return is_in_outage(); }));
  tasks.spawn(services_.journal.watch_for_abandoned_records());
  tasks.spawn(deliver_revocations(context_));
  tasks.spawn(account_usage_periodically(context_, services_.history));
  gc::GcScheduler gc_scheduler(context_, services_.gc_coordinator);
  tasks.spawn(run_periodic_task("recover_orphans", options_.orphan_recovery_interval, [this] {
    return services_.disks.call(&disk::DiskAdmin::recover_orphans);
  }));
  if (services_.gc_coordinator.get_options().schedule.is_automatic) {
    tasks.spawn(run_periodic_task("expire_unowned_history", unowned_expiry_interval, [this] {
      return services_.disks.call(&disk::DiskAdmin::expire_unowned_history);
    }));
  }
  tasks.spawn(
      run_periodic_task("resume_operations", operation_check_interval, [&]() -> Task<Status> {
        while (!has_operation_leases) co_await lease_watcher.wait_for_change();
        co_return co_await services_.disks.call_on_admin_loop(&disk::DiskAdmin::resume_operations);
      }));
  tasks.spawn(run_periodic_task("drain", options_.drain_interval,
                                [this] { return move_disks_off_draining_nodes(); }));
  tasks.spawn(run_periodic_task("balance", options_.balance_interval, [this] {
    return services_.disks.call(&disk::DiskAdmin::balance_load);
  }));
  tasks.spawn(run_periodic_task("finish_project_changes", options_.record_cleanup_interval, [this] {
    return finish_project_changes(context_.meta, services_.disks);
  }));
  tasks.spawn(run_periodic_task("remove_obsolete_records", options_.record_cleanup_interval,
                                [this] { return remove_obsolete_records(); }));
  tasks.spawn(run_periodic_task("raise_version", options_.version_check_interval,
                                [&upgrade] { return upgrade.advance_upgrade(); }));
  tasks.spawn(run_periodic_task("export_metrics", options_.metrics_interval, [&]() -> Task<Status> {
    const admin::ClusterStatus status = co_await services_.status_collector.collect_status();
    disk_count = status.disk_count();
    metrics.export_status(status);
    co_return Status();
  }));
  tasks.spawn(
      run_periodic_task("estimate_usage", options_.usage_estimate_interval, [&]() -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(
            const uint64_t referenced_bytes,
            co_await estimate_referenced_bytes(context_.meta, services_.history, disk_count));
        metrics.export_referenced_bytes(referenced_bytes);
        co_return Status();
      }));
  co_await tasks.wait_until_empty();
}

// Detects failures and maintains the partition table, with the combined settings of all servers.
Task<> Controller::run_tasks_with_settings() {
  std::vector<meta::KeyValue> entries;
  meta::PrefixWatcher watcher(context_.meta.get_unjournaled_store(), settings_key_prefix,
                              [&](const auto& new_entries) { entries = new_entries; });
  while (!watcher.has_snapshot()) co_await watcher.wait_for_change();
  std::optional<store::BlockLayout> layout;
  TaskGroup detection;
  TaskGroup table_maintenance;
  for (;; co_await watcher.wait_for_change(settings_check_interval)) {
    SettingsByNode settings = parse_settings(entries, context_.membership);
    admin::ClusterSettings& own_settings = settings[context_.node_id];
    own_settings.set_lost_after_ns(options_.failure_detector.lost_after.count());
    own_settings.set_has_erasure_coding(options_.block_layout == store::BlockLayout::stripes);
    const admin::ClusterSettings combined = combine_settings(settings, context_.membership);
    failure_detector_.set_lost_after(Duration(combined.lost_after_ns()));
    if (detection.empty()) detection.spawn(failure_detector_.detect_failures());
    const store::BlockLayout new_layout =
        combined.has_erasure_coding() ? store::BlockLayout::stripes : store::BlockLayout::replicas;
    if (std::exchange(layout, new_layout) == new_layout) continue;
    table_maintenance.cancel_all();
    table_maintenance.spawn(store::maintain_partition_table(context_, new_layout));
  }
}

// Whether so many nodes have failed that history cannot be restored. A cluster that is only full is
// unavailable too, but needs expiry to recover.
Task<bool> Controller::is_in_outage() {
  size_t up_count = 0;
  size_t failed_count = 0;
  for (const auto& [id, node] : context_.membership.get_nodes()) {
    if (!node.is_removed()) ++(node.state() == meta::NODE_STATE_UP ? up_count : failed_count);
  }
  if (up_count < min_serving_node_count) co_return true;
  // Fewer failed nodes can hold the last copies, if others have lost data or been removed.
  const auto ledger = co_await store::read_recorded_ledger(context_.meta);
  if ((failed_count > tolerated_failure_count || !ledger.ok() || ledger->has_debts()) &&
      (co_await services_.status_collector.collect_status()).is_waiting_for_nodes()) {
    co_return true;
  }
  // Without a majority, the controller records no node as down.
  co_return !co_await failure_detector_.can_reach_majority();
}

Task<Status> Controller::move_disks_off_draining_nodes() {
  std::set<uint32_t> draining_ids;
  std::vector<NodeId> target_ids;
  for (const auto& [id, node] : context_.membership.get_nodes()) {
    if (node.is_draining() && node.state() == meta::NODE_STATE_UP) draining_ids.insert(node.id());
    if (meta::is_available_server(node)) target_ids.push_back(id);
  }
  if (draining_ids.empty() || target_ids.empty()) co_return Status();
  // A drain lasts for hours, and the disks leave in its first seconds.
  const admin::ClusterStatus status = co_await services_.status_collector.collect_status();
  if (std::ranges::none_of(status.nodes(), [](const admin::NodeStatus& node) {
        return node.state() == "draining" && node.report().owned_disk_count() > 0;
      })) {
    co_return Status();
  }
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<admin::Disk> disks, co_await read_all_disks(context_.meta));
  std::erase_if(disks, [&](const admin::Disk& disk) {
    return disk.has_deleted_at_ns() || !draining_ids.contains(disk.owner_node_id());
  });
  co_return co_await for_each_concurrently(
      disks.size(), max_concurrent_move_count, [&](size_t index) {
        return services_.disks.call(
            &disk::DiskAdmin::move_disk,
            disk::format_qualified_name(disks[index].name(), disks[index].id()),
            target_ids[disks[index].id() % target_ids.size()], meta::OperationGuard());
      });
}

Task<Status> Controller::remove_obsolete_records() {
  VARVE_CO_RETURN_IF_ERROR(co_await services_.journal.finish_abandoned_records());
  VARVE_CO_RETURN_IF_ERROR(co_await services_.journal.trim_records());
  VARVE_CO_RETURN_IF_ERROR(
      co_await disk::remove_abandoned_pins(context_.meta, context_.get_cluster_time()));
  VARVE_CO_RETURN_IF_ERROR(
      co_await disk::remove_old_operations(context_.meta, context_.get_cluster_time().wall_time));
  VARVE_CO_RETURN_IF_ERROR(
      co_await disk::remove_expired_snapshots(context_.meta, context_.get_cluster_time()));
  VARVE_CO_RETURN_IF_ERROR(co_await disk::remove_ended_reservations(context_.meta, ""));
  co_return co_await remove_obsolete_grants(context_.meta);
}

}  // namespace varve::control
