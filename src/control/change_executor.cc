#include "control/change_executor.h"

#include "base/staging_name.h"
#include "control/admin_client.h"
#include "control/admin_conversions.h"
#include "control/attachment_changes.h"
#include "control/cluster_settings.h"
#include "control/grant_revocation.h"
#include "control/grants.h"
#include "control/group_handlers.h"
#include "control/loss_recovery.h"
#include "control/node_lifecycle.h"
#include "control/project_handlers.h"
#include "control/removal_guard.h"
#include "control/snapshot_handlers.h"
#include "control/space_checks.h"
#include "disk/catalog/catalog.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr size_t max_concurrent_disk_count = 64;
constexpr Duration max_retention = std::chrono::years(100);

Task<Status> drain_node(meta::NodeContext context, StatusCollector& status_collector, NodeId id,
                        meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const ClusterObservation observation,
                            co_await status_collector.observe_current_state());
  VARVE_CO_RETURN_IF_ERROR(check_space_for_drain(observation, id));
  co_return co_await set_node_draining(context, id, /*is_draining=*/true, guard);
}

// Returns policy, with the settings on which all servers act.
Task<Result<ChangePolicy>> read_cluster_policy(meta::NodeContext context, ChangePolicy policy) {
  VARVE_CO_ASSIGN_OR_RETURN(SettingsByNode settings, co_await read_settings(context));
  settings[context.node_id].set_retention_ns(policy.default_retention.count());
  settings[context.node_id].set_allow_purge(policy.allow_purge);
  const admin::ClusterSettings combined_settings = combine_settings(settings, context.membership);
  policy.default_retention = Duration(combined_settings.retention_ns());
  policy.allow_purge = combined_settings.allow_purge();
  co_return policy;
}

Result<Duration> convert_retention(uint64_t retention_ns) {
  if (retention_ns == 0 || std::cmp_greater(retention_ns, max_retention.count())) {
    return make_error(StatusCode::kInvalidArgument,
                      "retention_ns={} must be above 0 and at most 100 years", retention_ns);
  }
  return Duration(retention_ns);
}

Task<Status> apply_to_each_disk(int disk_count, std::function<Task<Status>(size_t)> apply) {
  if (disk_count > max_disks_per_change) {
    co_return make_error(StatusCode::kInvalidArgument, "disk_count={} exceeds {} per request",
                         disk_count, max_disks_per_change);
  }
  co_return co_await for_each_concurrently(disk_count, max_concurrent_disk_count, std::move(apply));
}

Result<std::vector<std::string>> get_disk_names(const admin::GrantList& grants) {
  if (grants.disk_names_size() <= max_disks_per_change)
    return std::vector(grants.disk_names().begin(), grants.disk_names().end());
  return make_error(StatusCode::kInvalidArgument, "disk_count={} exceeds {} per request",
                    grants.disk_names_size(), max_disks_per_change);
}

// Returns NAME:ID, which selects that record even if its name passes to another meanwhile.
Result<std::string> check_kind(const Result<disk::VersionedDisk>& disk, bool is_image,
                               std::string_view command) {
  VARVE_RETURN_IF_ERROR(disk.status());
  const disk::DiskRecord& record = disk->value;
  if (record.is_image() == is_image) return disk::format_qualified_name(record.name(), record.id());
  return make_error(StatusCode::kFailedPrecondition, "'{}' is {}; use `varve {} {}`", record.name(),
                    is_image ? "a disk" : "an image", is_image ? "disk" : "image", command);
}

Result<admin::ChangeResponse> make_response(const Result<SequenceNumber>& last_sequence) {
  VARVE_RETURN_IF_ERROR(last_sequence.status());
  admin::ChangeResponse response;
  response.set_last_sequence(get_value(*last_sequence));
  return response;
}

}  // namespace

Task<Result<admin::ChangeResponse>> ChangeExecutor::apply_change(admin::Change change,
                                                                 meta::OperationGuard guard) {
  switch (change.change_case()) {
    case admin::Change::kCreateDisks:
      co_return co_await create_disks(change.create_disks(), guard);
    case admin::Change::kChangeProject:
    case admin::Change::kDeleteProject:
    case admin::Change::kIssueToken:
    case admin::Change::kRevokeToken:
    case admin::Change::kChangeImage:
      co_return co_await apply_project_change(context_, disks_, std::move(change), guard);
    case admin::Change::kCreateSnapshot:
      co_return co_await create_snapshot(disks_, change.create_snapshot(), guard);
    case admin::Change::kRestoreInPlace:
      co_return make_response(co_await disks_.call_on_admin_loop(
          &disk::DiskAdmin::restore_in_place, convert_version(change.restore_in_place().version()),
          change.restore_in_place().is_forced(), guard));
    case admin::Change::kReplay:
      co_return make_response(
          co_await disks_.call(&disk::DiskAdmin::replay_entries, change.replay().source().name(),
                               convert_range(change.replay().source()),
                               change.replay().target_name(), change.replay().is_forced(), guard));
    case admin::Change::kAttach:
    case admin::Change::kDetach:
    case admin::Change::kUnblock:
    case admin::Change::kForgetGateway:
    case admin::Change::kCopyGrants:
      co_return co_await apply_attachment_change(context_, disks_, std::move(change),
                                                 policy_.uses_grants, guard);
    case admin::Change::kResize:
      co_return make_response(
          co_await disks_.call_on_admin_loop(&disk::DiskAdmin::resize_disk, change.resize().name(),
                                             change.resize().size_bytes(), guard));
    case admin::Change::kAcceptLoss: {
      admin::AcceptLosses request;
      request.add_stream_ids(change.accept_loss());
      co_return co_await accept_losses(context_, disks_, request, guard);
    }
    case admin::Change::kAcceptLosses:
      co_return co_await accept_losses(context_, disks_, change.accept_losses(), guard);
    case admin::Change::kAcceptDamage:
      co_return co_await accept_damage(context_, disks_, change.accept_damage(), guard);
    default:
      VARVE_CO_RETURN_IF_ERROR(co_await apply_change_without_result(change, guard));
      co_return admin::ChangeResponse();
  }
}

Task<Status> ChangeExecutor::apply_change_without_result(const admin::Change& change,
                                                         const meta::OperationGuard& guard) {
  switch (change.change_case()) {
    case admin::Change::kRunOperation:
      co_return co_await run_operation(change.run_operation(), guard);
    case admin::Change::kCancelOperation:
      co_return get_status(co_await disks_.call_on_admin_loop(&disk::DiskAdmin::cancel_operation,
                                                              change.cancel_operation(), guard));
    case admin::Change::kDeleteSnapshot:
      co_return co_await delete_snapshot(context_, change.delete_snapshot(), guard);
    case admin::Change::kDeleteDisks:
      co_return co_await apply_to_each_disk(change.delete_disks().names_size(), [&](size_t index) {
        return delete_disk(change.delete_disks().names(index), change.delete_disks(), guard);
      });
    case admin::Change::kChangeSettings:
      co_return co_await change_settings(change.change_settings(), guard);
    case admin::Change::kChangeGroup:
      co_return co_await apply_group_change(context_, change.change_group(), guard);
    case admin::Change::kMove:
      co_return co_await disks_.call(&disk::DiskAdmin::move_disk, change.move().name(),
                                     NodeId{change.move().node_id()}, guard);
    case admin::Change::kUndeleteDisk:
      co_return co_await undelete_disk(change.undelete_disk(), /*is_image=*/false, guard);
    case admin::Change::kUndeleteImage:
      co_return co_await undelete_disk(change.undelete_image(), /*is_image=*/true, guard);
    case admin::Change::kPurgeDisk:
      co_return co_await purge_disk(change.purge_disk(), /*is_image=*/false, guard);
    case admin::Change::kPurgeImage:
      co_return co_await purge_disk(change.purge_image(), /*is_image=*/true, guard);
    case admin::Change::kDiscardDisk:
      VARVE_CO_RETURN_IF_ERROR(co_await check_purge_is_allowed(change.discard_disk()));
      co_return co_await disks_.call(&disk::DiskAdmin::discard_disk, change.discard_disk(), guard);
    case admin::Change::kDrainNode:
      VARVE_CO_RETURN_IF_ERROR(co_await context_.membership.check_upgrade_is_complete(
          meta::ClusterVersion::v3, "draining a node"));
      co_return co_await drain_node(context_, status_collector_, NodeId{change.drain_node()},
                                    guard);
    case admin::Change::kConfirmRecovery:
      co_return co_await confirm_forced_recovery(context_.meta, guard);
    case admin::Change::kCancelDrain:
      co_return co_await set_node_draining(context_, NodeId{change.cancel_drain()}, false, guard);
    case admin::Change::kRemoveNode:
      co_return co_await remove_node_safely(NodeId{change.remove_node()},
                                            change.is_removal_forced(), guard);
    case admin::Change::kCancel:
      co_return absl::CancelledError("the change was cancelled before it began");
    case admin::Change::kGrant:
      co_return co_await add_grant(context_.meta, change.grant(), guard);
    case admin::Change::kRevoke:
      co_return co_await revoke_grants(context_, change.revoke().client_name(),
                                       {change.revoke().disk_name()}, guard);
    case admin::Change::kGrantMany: {
      VARVE_CO_ASSIGN_OR_RETURN(auto names, get_disk_names(change.grant_many()));
      co_return co_await add_grants(context_.meta, change.grant_many().client_name(),
                                    std::move(names), guard);
    }
    case admin::Change::kRevokeMany: {
      VARVE_CO_ASSIGN_OR_RETURN(auto names, get_disk_names(change.revoke_many()));
      co_return co_await revoke_grants(context_, change.revoke_many().client_name(),
                                       std::move(names), guard);
    }
    default:
      co_return absl::UnimplementedError(
          "this version of varve does not know the requested change");
  }
}

Task<Status> ChangeExecutor::run_operation(admin::RunOperation request,
                                           const meta::OperationGuard& guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto policy, co_await read_cluster_policy(context_, policy_));
  disk::DiskSettings settings;
  settings.set_retention_ns(policy.default_retention.count());
  *request.mutable_request()->mutable_new_disk_settings() = settings;
  VARVE_CO_ASSIGN_OR_RETURN(
      const disk::OperationRecord record,
      co_await disks_.call_on_admin_loop(&disk::DiskAdmin::run_operation, request.operation_id(),
                                         std::move(*request.mutable_request()), guard));
  co_return disk::get_abort_status(record);
}

Task<Result<admin::ChangeResponse>> ChangeExecutor::create_disks(
    const admin::CreateDisks& request, const meta::OperationGuard& guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto policy, co_await read_cluster_policy(context_, policy_));
  admin::ChangeResponse response;
  VARVE_CO_RETURN_IF_ERROR(
      co_await apply_to_each_disk(request.disks_size(), [&](size_t index) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(
            const disk::DiskRecord record,
            co_await create_disk(request.disks(index), policy.default_retention, guard));
        if (request.disks_size() == 1) *response.mutable_created_disk() = convert_disk(record, {});
        co_return Status();
      }));
  co_return response;
}

Task<Result<disk::DiskRecord>> ChangeExecutor::create_disk(admin::NewDisk request,
                                                           Duration default_retention,
                                                           const meta::OperationGuard& guard) {
  disk::NewDisk disk{.name = request.name(),
                     .is_image = request.is_image(),
                     .is_temporary = request.is_temporary(),
                     .source = request.size_bytes(),
                     .id = DiskId{request.id()},
                     .clone_size_bytes = request.clone_size_bytes()};
  if (request.has_version()) disk.source = convert_version(request.version());
  disk::SettingsChange settings;
  if (request.has_retention_ns()) {
    VARVE_CO_ASSIGN_OR_RETURN(settings.retention, convert_retention(request.retention_ns()));
  }
  if (request.max_iops() != 0) settings.max_iops = request.max_iops();
  if (request.max_bytes_per_second() != 0)
    settings.max_bytes_per_second = request.max_bytes_per_second();
  if (request.has_restoration()) {
    const admin::Restoration& restoration = request.restoration();
    disk.restoration = {restoration.tag(), DiskId{restoration.source_image_id()}};
    disk.settings.set_is_published(restoration.is_published() && request.is_image());
  } else if (!is_staging_name(request.name())) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await check_settings_fit_quota(context_.meta, request.name(), settings));
  }
  if (request.clone_size_bytes() != 0)
    VARVE_CO_RETURN_IF_ERROR(co_await context_.membership.check_upgrade_is_complete(
        meta::ClusterVersion::v3, "a larger clone"));
  if (request.has_label_list()) {
    VARVE_CO_RETURN_IF_ERROR(co_await context_.membership.check_upgrade_is_complete(
        meta::ClusterVersion::v3, "a label"));
    *disk.settings.mutable_label_list() = request.label_list();
  }
  disk.settings.set_retention_ns(settings.retention.value_or(default_retention).count());
  disk.settings.set_is_shared(request.is_shared());
  disk.settings.set_max_iops(request.max_iops());
  disk.settings.set_max_bytes_per_second(request.max_bytes_per_second());
  co_return co_await disks_.call_on_admin_loop(&disk::DiskAdmin::create_disk, std::move(disk),
                                               guard);
}

Task<Status> ChangeExecutor::delete_disk(std::string name, const admin::Delete& request,
                                         const meta::OperationGuard& guard) {
  Result<disk::VersionedDisk> disk = co_await disk::find_live_disk(context_.meta, name);
  VARVE_CO_RETURN_IF_ERROR(check_kind(disk, request.is_image(), "delete").status());
  co_return co_await disks_.call_on_admin_loop(&disk::DiskAdmin::delete_found_disk,
                                               *std::move(disk), request.is_forced(), guard);
}

Task<Status> ChangeExecutor::undelete_disk(std::string name, bool is_image,
                                           const meta::OperationGuard& guard) {
  const Result<disk::VersionedDisk> deleted = co_await disk::find_deleted_disk(context_.meta, name);
  VARVE_CO_ASSIGN_OR_RETURN(name, check_kind(deleted, is_image, "undelete"));
  VARVE_CO_RETURN_IF_ERROR(
      co_await disks_.call_on_admin_loop(&disk::DiskAdmin::undelete_disk, std::move(name), guard));
  if (!deleted->value.may_lack_writes()) co_return Status();
  co_return co_await replace_undeleted_disks(context_, disks_, guard);
}

Task<Status> ChangeExecutor::change_settings(admin::ChangeSettings request,
                                             const meta::OperationGuard& guard) {
  disk::SettingsChange settings;
  if (request.has_retention_ns()) {
    VARVE_CO_ASSIGN_OR_RETURN(settings.retention, convert_retention(request.retention_ns()));
  }
  if (request.has_max_iops()) settings.max_iops = request.max_iops();
  if (request.has_max_bytes_per_second()) {
    settings.max_bytes_per_second = request.max_bytes_per_second();
  }
  if (request.has_label_change()) {
    VARVE_CO_RETURN_IF_ERROR(co_await context_.membership.check_upgrade_is_complete(
        meta::ClusterVersion::v3, "a label"));
    settings.labels = request.label_change();
  }
  if (request.has_is_excluded_from_backup()) {
    VARVE_CO_RETURN_IF_ERROR(co_await context_.membership.check_upgrade_is_complete(
        meta::ClusterVersion::v3, "a backup"));
    settings.is_excluded_from_backup = request.is_excluded_from_backup();
  }
  settings.refuses_shorter_retention = request.refuses_shorter_retention();
  VARVE_CO_RETURN_IF_ERROR(
      co_await check_settings_fit_quota(context_.meta, request.name(), settings));
  co_return co_await disks_.call_on_admin_loop(&disk::DiskAdmin::change_settings, request.name(),
                                               settings, guard);
}

Task<Status> ChangeExecutor::check_purge_is_allowed(std::string name) const {
  VARVE_CO_ASSIGN_OR_RETURN(const auto policy, co_await read_cluster_policy(context_, policy_));
  if (policy.allow_purge) co_return Status();
  co_return make_error(StatusCode::kPermissionDenied,
                       "cannot purge '{}': the cluster does not set allow_purge on every server",
                       name);
}

Task<Status> ChangeExecutor::purge_disk(std::string name, bool is_image,
                                        const meta::OperationGuard& guard) {
  VARVE_CO_RETURN_IF_ERROR(co_await check_purge_is_allowed(name));
  const Result<disk::VersionedDisk> deleted = co_await disk::find_deleted_disk(context_.meta, name);
  // DiskAdmin explains why nothing of that name is deleted.
  if (!absl::IsNotFound(deleted.status())) {
    VARVE_CO_ASSIGN_OR_RETURN(name, check_kind(deleted, is_image, "purge"));
  }
  co_return co_await disks_.call_on_admin_loop(&disk::DiskAdmin::purge_disk, std::move(name),
                                               guard);
}

Task<Status> ChangeExecutor::remove_node_safely(NodeId id, bool is_forced,
                                                const meta::OperationGuard& guard) {
  // A dead node can block the upgrade, so its removal must not wait for that.
  if (!context_.membership.is_upgrade_complete(meta::ClusterVersion::v3) &&
      co_await ping_node(context_, id, 1s)) {
    VARVE_CO_RETURN_IF_ERROR(co_await context_.membership.check_upgrade_is_complete(
        meta::ClusterVersion::v3, "removing a running node"));
  }
  co_return co_await remove_node(
      context_, id, [=, this] { return check_removal(status_collector_, id, is_forced); }, guard);
}

}  // namespace varve::control
