#include "disk/operations/disk_deletion.h"

#include "base/safety_rule.h"
#include "disk/catalog/intents.h"
#include "disk/catalog/quota.h"
#include "disk/catalog/retry.h"
#include "disk/operations/loss_acceptance.h"
#include "disk/state/attachment_rules.h"
#include "history/history_queries.h"
#include "meta/transaction_runner.h"

namespace varve::disk {
namespace {

Task<Status> try_delete_disk(DiskServer& server, VersionedDisk disk, bool is_retry, bool is_forced,
                             meta::OperationGuard guard) {
  ServerContext& context = server.get_context();
  const DiskId disk_id{disk.value.id()};
  const std::string key = get_disk_key(disk_id);
  // An owner checks the request against its own record.
  if (is_retry || disk.value.owner_stream_id() == 0) {
    VARVE_CO_ASSIGN_OR_RETURN(
        disk, co_await read_record<DiskRecord>(context.meta, key, ReadMode::current));
  }
  DiskRecord& record = disk.value;
  const bool keeps_history = !record.is_temporary();
  if (!disk.exists() || (record.is_deleted() && keeps_history)) co_return Status();
  if (record.is_deleted()) co_return co_await discard_disk_record(context, disk_id, guard);
  if (record.owner_stream_id() != 0) {
    OwnerRequest request = make_owner_request(DiskId{record.id()}, guard);
    request.mutable_delete_disk()->set_is_forced(is_forced);
    VARVE_CO_RETURN_IF_ERROR(
        convert_missing_to_conflict(co_await server.call_owner(request)).status());
    co_return keeps_history ? Status() : absl::AbortedError("the record is still to be removed");
  }
  VARVE_CO_ASSIGN_OR_RETURN(record, co_await resolve_hold(context.meta, record));
  if (!is_forced && keeps_history && !record.is_image())
    VARVE_CO_RETURN_IF_ERROR(co_await check_unowned_disk_has_no_writer(context, record));
  VARVE_CO_ASSIGN_OR_RETURN(
      meta::Transaction transaction,
      co_await prepare_deletion(context.meta, record, context.get_cluster_time()));
  if (keeps_history) {
    transaction.put(key, disk.revision, record.SerializeAsString());
  } else {
    remove_disk_record(transaction, disk, context.membership.get_cluster_version());
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(context.meta, {.guard = guard}, std::move(transaction)));
  co_return result.is_applied ? Status() : absl::AbortedError("the disk has changed meanwhile");
}

// Gives a successor to each named attachment of record that only its deletion has revoked.
Task<Status> replace_attachments_of_deleted_disk(ServerContext& context, DiskRecord& record) {
  if (record.named_attachments().empty() ||
      !is_rule_enforced("disk.undeletion_replaces_attachments"))
    co_return Status();
  const auto read_fence = [&](bool) -> Task<Result<AttachmentId>> {
    VARVE_CO_ASSIGN_OR_RETURN(const PublishedHead published,
                              co_await read_published_head(context.meta, context.store, record));
    VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                              convert_missing_to_conflict(co_await history::load_disk_head(
                                  context.history, published.head_hash)));
    co_return head.attachments.fence.attachment_id;
  };
  VARVE_CO_ASSIGN_OR_RETURN(
      const AttachmentId fence_id,
      co_await retry_with_backoff(context.options.operation_timeout, read_fence));
  record.clear_first_writable_epoch();
  replace_named_attachments(record, std::max(fence_id, get_oldest_valid_id(record)),
                            DiskEpoch{record.epoch() + 1});
  co_return Status();
}

}  // namespace

Task<Status> check_unowned_disk_has_no_writer(ServerContext& context, const DiskRecord& record) {
  VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(record.head()));
  VARVE_CO_ASSIGN_OR_RETURN(
      const history::DiskHead head,
      convert_missing_to_conflict(co_await history::load_disk_head(context.history, head_hash)));
  const bool has_writer = has_tracked_writer(apply_disk_record(head.attachments, record),
                                             DiskEpoch{record.first_tracked_epoch()});
  co_return has_writer ? make_attached_writer_error(record) : Status();
}

Task<Status> delete_disk(DiskServer& server, VersionedDisk disk, bool is_forced,
                         meta::OperationGuard guard) {
  co_return co_await retry_with_backoff(
      server.get_context().options.operation_timeout,
      [&](bool is_retry) { return try_delete_disk(server, disk, is_retry, is_forced, guard); });
}

Task<Status> undelete_disk(ServerContext& context, std::string name, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(VersionedDisk disk, co_await find_deleted_disk(context.meta, name));
  NameRecord name_record;
  name_record.set_disk_id(disk.value.id());
  VARVE_CO_ASSIGN_OR_RETURN(
      meta::KeyValue reservation,
      co_await reserve_disk(context.meta, disk.value.name(), get_provisioned_bytes(disk.value),
                            Growth::undeleted_disk, guard));
  while (disk.value.is_deleted()) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await read_settled_name(context.meta, disk.value.name(), ReadMode::current));
    if (disk.value.is_sealed() && is_rule_enforced("disk.sealed_disk_stays_deleted")) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "'{0}' was sealed by accept-loss, so it takes no further write; clone "
                           "it with `varve disk create NEW_NAME --from {1}`",
                           name, format_qualified_name(disk.value.name(), disk.value.id()));
    }
    VARVE_CO_RETURN_IF_ERROR(co_await fence_owner(context, disk.value));
    VARVE_CO_RETURN_IF_ERROR(co_await replace_attachments_of_deleted_disk(context, disk.value));
    // An older release may have deleted the disk without a fence.
    disk.value.set_first_writable_epoch(disk.value.epoch() + 1);
    disk.value.clear_is_deleted();
    disk.value.clear_deleted_at_ns();
    disk.value.clear_deleted_at_uptime_ns();
    const std::string key = get_disk_key(DiskId{disk.value.id()});
    meta::Transaction transaction;
    transaction.require_revision(key, disk.revision);
    transaction.put(get_name_key(disk.value.name()), meta::Revision{},
                    name_record.SerializeAsString());
    VARVE_CO_ASSIGN_OR_RETURN(
        const ProjectRecord project,
        co_await require_project(context.meta, disk.value.name(), transaction));
    fit_rate_limits(disk.value, project.quota());
    transaction.mutations.push_back({key, disk.value.SerializeAsString()});
    transaction.mutations.push_back({get_deleted_name_key(disk.value), std::nullopt});
    VARVE_CO_ASSIGN_OR_RETURN(
        const meta::CommitResult result,
        co_await meta::commit_transaction(context.meta, {.guard = guard}, std::move(transaction)));
    if (result.is_applied) break;
    VARVE_CO_ASSIGN_OR_RETURN(disk, meta::parse_versioned<DiskRecord>(result.current_values[0]));
    if (!disk.exists()) co_return make_error(StatusCode::kNotFound, "'{}' has been purged", name);
    if (disk.value.is_deleted() && result.current_values[1].exists())
      co_return make_name_conflict(disk.value.name());
  }
  co_await release_reservation(context.meta, std::move(reservation));
  co_return Status();
}

Task<Status> purge_disk(ServerContext& context, std::string name, meta::OperationGuard guard) {
  Result<VersionedDisk> disk = co_await find_deleted_disk(context.meta, name);
  if (absl::IsNotFound(disk.status()) && (co_await find_live_disk(context.meta, name)).ok()) {
    co_return make_error(StatusCode::kFailedPrecondition, "'{}' is not deleted; delete it first",
                         name);
  }
  while (disk.ok() && disk->exists()) {
    if (!disk->value.is_deleted()) {
      co_return make_error(StatusCode::kFailedPrecondition, "'{}' has been undeleted", name);
    }
    VARVE_CO_RETURN_IF_ERROR(co_await fence_owner(context, disk->value));
    meta::Transaction transaction;
    remove_disk_record(transaction, *disk, context.membership.get_cluster_version());
    VARVE_CO_ASSIGN_OR_RETURN(
        const meta::CommitResult result,
        co_await meta::commit_transaction(context.meta, {.guard = guard}, std::move(transaction)));
    if (result.is_applied) break;
    disk = co_await read_record<DiskRecord>(context.meta, get_disk_key(DiskId{disk->value.id()}),
                                            ReadMode::current);
  }
  co_return disk.status();
}

}  // namespace varve::disk
