#include "control/loss_recovery.h"

#include <absl/strings/numbers.h>

#include "base/parse.h"
#include "base/project_name.h"
#include "control/grants.h"
#include "disk/catalog/forced_revocation.h"
#include "disk/catalog/groups.h"
#include "disk/catalog/labels.h"
#include "disk/catalog/retry.h"
#include "disk/catalog/snapshots.h"
#include "gc/accepted_damage.h"
#include "meta/forced_recovery.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr size_t max_concurrent_clone_count = 32;
constexpr Duration sealed_disk_release_timeout = 20s;
constexpr const char* default_clone_suffix = "-recovered";

Task<Status> copy_grant(meta::MetaStore& meta, admin::Grant grant, const disk::DiskRecord& clone,
                        const meta::OperationGuard& guard) {
  const std::vector<std::string> keys{get_grant_key(grant.client_name(), DiskId{grant.disk_id()}),
                                      get_grant_key(grant.client_name(), DiskId{clone.id()})};
  grant.set_disk_id(clone.id());
  grant.set_disk_name(clone.name());
  const auto body = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await attempt.read_many(keys));
    if (entries[0].exists() && !entries[1].exists()) attempt.put_message(keys[1], grant);
    co_return Status();
  };
  co_return (co_await meta::run_transaction(meta, {.guard = guard}, body)).status();
}

Task<Status> remove_key(meta::MetaStore& meta, std::string key, const meta::OperationGuard& guard) {
  const auto body = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry, co_await attempt.read(key));
    if (entry.exists()) attempt.remove(key);
    co_return Status();
  };
  co_return (co_await meta::run_transaction(meta, {.guard = guard}, body)).status();
}

// The sealed disk has the history from before the recovery, and no command changes its settings.
Task<Status> raise_sealed_retention(meta::MetaStore& meta, const disk::DiskRecord& clone,
                                    const meta::OperationGuard& guard) {
  const auto& labels = clone.settings().label_list().labels();
  const auto label = std::ranges::find(labels, disk::sealed_disk_label_key, &disk::Label::key);
  uint64_t sealed_id = 0;
  if (label == labels.end() || !absl::SimpleHexAtoi(label->value(), &sealed_id)) co_return Status();
  const std::string key = disk::get_disk_key(DiskId{sealed_id});
  const auto raise_retention = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(auto sealed, co_await attempt.read_message<disk::DiskRecord>(key));
    const uint64_t retention_ns = clone.settings().retention_ns();
    if (!sealed.value.is_sealed() || sealed.value.settings().retention_ns() >= retention_ns ||
        get_project_name(sealed.value.name()) != get_project_name(clone.name())) {
      co_return Status();
    }
    // Only its owner may write the record of an owned disk.
    if (sealed.value.owner_stream_id() != 0) {
      co_return make_error(StatusCode::kAborted,
                           "the sealed disk of '{}' is being folded; repeat this command",
                           clone.name());
    }
    sealed.value.mutable_settings()->set_retention_ns(retention_ns);
    attempt.put_message(key, sealed.value);
    co_return Status();
  };
  const auto run_attempt = [&](bool) -> Task<Status> {
    co_return (co_await meta::run_transaction(meta, {.guard = guard}, raise_retention)).status();
  };
  co_return co_await disk::retry_with_backoff(sealed_disk_release_timeout, run_attempt);
}

// Copies the grants of the sealed disk. A clone that continues its name and its numbering also
// takes its group and its snapshots.
Task<Status> transfer_references(meta::NodeContext context, const disk::RecoveryClone& clone,
                                 const disk::DiskRecord& record,
                                 const std::vector<admin::Grant>& grants,
                                 const meta::OperationGuard& guard) {
  meta::MetaStore& meta = context.meta;
  const DiskId sealed_id{clone.sealed_disk_id()};
  VARVE_CO_ASSIGN_OR_RETURN(const auto sealed,
                            co_await disk::read_record<disk::DiskRecord>(
                                meta, disk::get_disk_key(sealed_id), disk::ReadMode::current));
  for (const admin::Grant& grant : grants) {
    // The clone lacks the attachment whose detachment would remove such a grant.
    const auto has_made_grant = [&](const disk::NamedAttachment& named) {
      return named.has_made_grant() && named.host() == grant.client_name();
    };
    if (DiskId{grant.disk_id()} != sealed_id ||
        std::ranges::any_of(sealed.value.named_attachments(), has_made_grant)) {
      continue;
    }
    VARVE_CO_RETURN_IF_ERROR(co_await copy_grant(meta, grant, record, guard));
  }
  if (record.name() != clone.sealed_disk_name() ||
      !context.membership.has_version(meta::ClusterVersion::v4)) {
    co_return Status();
  }
  VARVE_CO_RETURN_IF_ERROR(
      co_await disk::replace_group_member(meta, sealed_id, DiskId{record.id()}, guard));
  co_return co_await disk::move_snapshots(meta, sealed_id, DiskId{record.id()}, guard);
}

Task<Result<admin::ChangeResponse>> finish_recovery_clones(meta::NodeContext context,
                                                           DiskAdminProxy disks,
                                                           std::vector<disk::RecoveryClone> clones,
                                                           std::string suffix,
                                                           meta::OperationGuard guard) {
  meta::MetaStore& meta = context.meta;
  VARVE_CO_ASSIGN_OR_RETURN(const auto grants, co_await list_grants(meta));
  admin::ChangeResponse response;
  const auto finish_clone = [&](size_t index) -> Task<Status> {
    const disk::RecoveryClone& clone = clones[index];
    const std::string sealed_name =
        disk::format_qualified_name(clone.sealed_disk_name(), clone.sealed_disk_id());
    const auto record = co_await disks.call(&disk::DiskAdmin::create_recovery_clone, clone,
                                            clone.sealed_disk_name() + suffix, guard);
    if (!record.ok()) {
      co_return make_error(record.status().code(),
                           "'{}' is sealed, but has no clone yet; repeat the command, with "
                           "another --suffix if the name is the cause: {}",
                           sealed_name, record.status());
    }
    if (record->has_value()) {
      VARVE_CO_RETURN_IF_ERROR(
          co_await transfer_references(context, clone, **record, grants, guard));
      admin::RecoveredDisk& recovered_disk = *response.add_recovered_disks();
      recovered_disk.set_sealed_name(sealed_name);
      recovered_disk.set_clone_name((*record)->name());
    }
    co_return co_await remove_key(
        meta, disk::get_recovery_clone_key(DiskId{clone.sealed_disk_id()}), guard);
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await attempt_each_concurrently(clones.size(), max_concurrent_clone_count, finish_clone));
  co_return response;
}

}  // namespace

Task<Result<admin::ChangeResponse>> accept_losses(meta::NodeContext context, DiskAdminProxy disks,
                                                  admin::AcceptLosses request,
                                                  meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.check_upgrade_is_complete(
      meta::ClusterVersion::v3, "accepting a loss"));
  const std::string suffix = request.has_suffix() ? request.suffix() : default_clone_suffix;
  VARVE_CO_RETURN_IF_ERROR(validate_name("disk" + suffix));
  std::vector<StreamId> stream_ids;
  for (const uint64_t id : request.stream_ids()) stream_ids.push_back(StreamId{id});
  VARVE_CO_RETURN_IF_ERROR(co_await disks.call(&disk::DiskAdmin::accept_losses, stream_ids,
                                               request.are_hosts_off(), guard));
  VARVE_CO_ASSIGN_OR_RETURN(auto clones, co_await disk::list_recovery_clones(context.meta));
  co_return co_await finish_recovery_clones(context, disks, std::move(clones), suffix, guard);
}

Task<Status> replace_undeleted_disks(meta::NodeContext context, DiskAdminProxy disks,
                                     meta::OperationGuard guard) {
  const Status status =
      co_await meta::check_recovery_is_confirmed(context.meta, context.membership.get_revision());
  if (!status.ok()) co_return absl::IsFailedPrecondition(status) ? Status() : status;
  const std::vector<StreamId> stream_ids{disk::forced_recovery_stream_id};
  VARVE_CO_RETURN_IF_ERROR(co_await disks.call(&disk::DiskAdmin::accept_losses, stream_ids,
                                               /*are_hosts_off=*/false, guard));
  VARVE_CO_ASSIGN_OR_RETURN(auto clones, co_await disk::list_recovery_clones(context.meta));
  // The administrator chooses the suffix for the disks of a lost stream.
  std::erase_if(clones, [](const disk::RecoveryClone& clone) {
    return StreamId{clone.stream_id()} != disk::forced_recovery_stream_id;
  });
  co_return get_status(
      co_await finish_recovery_clones(context, disks, std::move(clones), /*suffix=*/"", guard));
}

Task<Status> confirm_forced_recovery(meta::MetaStore& meta, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const disk::CatalogSnapshot catalog, co_await disk::read_catalog(meta));
  for (const disk::VersionedDisk& disk : catalog.disks)
    VARVE_CO_RETURN_IF_ERROR(disk::check_sealing_is_not_due(disk.value));
  VARVE_CO_ASSIGN_OR_RETURN(const auto clones, co_await disk::list_recovery_clones(meta));
  if (!clones.empty()) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "'{}' is sealed, but has no clone yet; repeat `varve cluster accept-loss`",
                         clones.front().sealed_disk_name());
  }
  const auto raise_retention = [&](size_t index) {
    return raise_sealed_retention(meta, catalog.disks[index].value, guard);
  };
  VARVE_CO_RETURN_IF_ERROR(co_await attempt_each_concurrently(
      catalog.disks.size(), max_concurrent_clone_count, raise_retention));
  co_return co_await meta::confirm_recovery(meta, std::move(guard));
}

Task<Result<admin::ChangeResponse>> accept_damage(meta::NodeContext context, DiskAdminProxy disks,
                                                  admin::AcceptDamage request,
                                                  meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.check_upgrade_is_complete(
      meta::ClusterVersion::v3, "accepting damage"));
  admin::ChangeResponse response;
  std::string name = gc::all_disks_name;
  if (!request.is_all()) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const disk::VersionedDisk disk,
        co_await disk::find_live_or_deleted_disk(context.meta, request.name()));
    name = disk::format_qualified_name(disk.value.name(), disk.value.id());
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_discarded,
                              co_await disks.call(&disk::DiskAdmin::discard_disk_with_lost_head,
                                                  DiskId{disk.value.id()}, guard));
    response.set_is_disk_discarded(is_discarded);
    if (is_discarded) co_return response;
  }
  VARVE_CO_RETURN_IF_ERROR(co_await gc::record_accepted_damage(context.meta, name, guard));
  co_return response;
}

}  // namespace varve::control
