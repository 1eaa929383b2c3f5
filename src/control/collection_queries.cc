#include "control/collection_queries.h"

#include "control/control_methods.h"
#include "gc/erasure.h"
#include "gc/gc_requests.h"
#include "gc/shadowed_blocks.h"
#include "meta/gc_epoch.h"

namespace varve::control {
namespace {

Task<Result<gc::GcCycleRecord>> wait_for_cycle(meta::NodeContext context, uint64_t nonce,
                                               gc::RequestKind kind,
                                               ControllerLocator find_controller) {
  const auto is_controller_active = [&]() -> Task<bool> {
    const auto activity = co_await context.rpc.call_with_message<admin::Activity>(
        find_controller(), controller_activity_method, admin::Empty(), 1s);
    co_return activity.ok() && activity->is_running();
  };
  co_return co_await gc::request_cycle(context.meta, kind, nonce, is_controller_active);
}

}  // namespace

Task<Status> collect_garbage(meta::NodeContext context, uint64_t nonce,
                             ControllerLocator find_controller, admin::QueryResponse& response) {
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.check_upgrade_is_complete(
      meta::ClusterVersion::v3, "garbage collection"));
  VARVE_CO_ASSIGN_OR_RETURN(const gc::GcCycleRecord record,
                            co_await wait_for_cycle(context, nonce, gc::RequestKind::collection,
                                                    std::move(find_controller)));
  VARVE_CO_RETURN_IF_ERROR(gc::get_failure(record));
  gc::GcSummary summary = record.last_summary();
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t reclaimed_bytes,
                            co_await gc::compact_nodes(context, summary));
  response.set_reclaimed_bytes(reclaimed_bytes);
  *response.mutable_warnings() = summary.warnings();
  co_return Status();
}

Task<Status> erase_garbage(meta::NodeContext context, history::HistoryContext& history,
                           ControllerLocator find_controller,
                           std::function<Task<Status>()> run_folds,
                           admin::QueryResponse& response) {
  VARVE_CO_RETURN_IF_ERROR(
      co_await context.membership.check_upgrade_is_complete(meta::ClusterVersion::v3, "erasure"));
  const auto run_cycle = [&] {
    return wait_for_cycle(context, /*nonce=*/0, gc::RequestKind::collection, find_controller);
  };
  const auto list_shadowing_disks = [&]() -> Task<Result<std::set<std::string>>> {
    std::vector<std::string> keys{meta::gc_epoch_key};
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshot,
                              co_await context.meta.get_current_snapshot(std::move(keys)));
    VARVE_CO_ASSIGN_OR_RETURN(
        disk::DiskRoots roots,
        co_await disk::list_disk_roots(context.meta, history.get_store(), snapshot.revision));
    co_return co_await gc::list_disks_with_shadowed_blocks(history, std::move(roots));
  };
  VARVE_CO_ASSIGN_OR_RETURN(
      const uint64_t reclaimed_bytes,
      co_await gc::erase_garbage(context, run_cycle, std::move(run_folds), list_shadowing_disks));
  response.set_reclaimed_bytes(reclaimed_bytes);
  co_return Status();
}

Task<Status> check_references(meta::NodeContext context, uint64_t nonce,
                              ControllerLocator find_controller, admin::ScrubSummary& summary) {
  const auto report_error = [&](const auto& cause) {
    summary.add_node_errors(fmt::format("some references were not checked: {}", cause));
  };
  if (const Status status = co_await context.membership.check_upgrade_is_complete(
          meta::ClusterVersion::v3, "the check");
      !status.ok()) {
    report_error(status);
    co_return Status();
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      const gc::GcCycleRecord record,
      co_await wait_for_cycle(context, nonce, gc::RequestKind::check, std::move(find_controller)));
  if (record.has_failure()) report_error(gc::get_failure(record));
  if (!record.damage().check_error().empty()) report_error(record.damage().check_error());
  size_t unconfirmed_count = 0;
  for (const gc::GcDamageReport::Disk& disk : record.damage().disks()) {
    // Its objects may have returned since, and the operator purges the disks that a scrub names.
    if (disk.is_unconfirmed()) {
      ++unconfirmed_count;
      continue;
    }
    admin::DamagedDisk& damaged_disk = *summary.add_damaged_disks();
    damaged_disk.set_name(disk.name());
    damaged_disk.set_missing_object_count(disk.missing_object_count());
  }
  if (unconfirmed_count > 0) {
    summary.add_node_errors(fmt::format(
        "an earlier check found objects of disk_count={} missing, which this one could not verify",
        unconfirmed_count));
  }
  if (const uint32_t count = record.damage().omitted_disk_count(); count > 0) {
    summary.add_node_errors(fmt::format("{} more disks have lost data", count));
  }
  co_return Status();
}

}  // namespace varve::control
