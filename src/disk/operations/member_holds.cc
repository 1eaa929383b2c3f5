#include "disk/operations/member_holds.h"

#include "base/safety_rule.h"
#include "disk/catalog/forced_revocation.h"
#include "disk/catalog/retry.h"
#include "disk/operations/disk_deletion.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr Duration hold_poll_interval = 500ms;

Status make_conflict() { return absl::AbortedError("a record has changed meanwhile"); }

}  // namespace

Task<Status> MemberHolds::hold_member(size_t member_index, const Intent& intent, bool is_forced,
                                      meta::OperationGuard guard) {
  const OperationHold hold = make_hold(operation_id_, member_index);
  co_return co_await retry_with_backoff(context_.options.operation_timeout, [&](bool) {
    return intent.is_creation() ? try_reserve_name(hold, intent.disk(), guard)
                                : try_hold_disk(hold, intent.disk(), is_forced, guard);
  });
}

Task<Status> MemberHolds::release_member(const Intent& intent) {
  co_return co_await retry_with_backoff(context_.options.operation_timeout, [&](bool) {
    return intent.is_creation() ? try_release_name(intent.disk().name())
                                : try_release_disk(DiskId{intent.disk().id()});
  });
}

Task<Status> MemberHolds::commit(meta::Transaction transaction, const meta::OperationGuard& guard) {
  // Otherwise a delayed hold could follow the end of the operation, and nobody would remove it.
  guard.add_comparison(transaction);
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await batcher_.commit(std::move(transaction)));
  VARVE_CO_RETURN_IF_ERROR(guard.check_result(result));
  co_return result.is_applied ? Status() : make_conflict();
}

// If both waited, two operations that share two disks would deadlock. If neither did, both could
// fail.
Task<Status> MemberHolds::wait_for_later_operation(OperationHold hold, std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const VersionedOperation operation,
      co_await read_record<OperationRecord>(context_.meta, get_operation_key(hold.operation_id()),
                                            ReadMode::current));
  if (operation.value.state() != OperationRecord::HOLDING) co_return Status();
  if (std::pair(started_at_ns_, operation_id_) <
          std::pair(operation.value.started_at_ns(), hold.operation_id()) &&
      is_rule_enforced("disk.earlier_operation_waits")) {
    co_return get_status(co_await wait_for_decision(context_.meta, hold.operation_id()));
  }
  co_return make_error(StatusCode::kFailedPrecondition, "operation '{}' is restoring '{}'",
                       hold.operation_id(), name);
}

Task<Status> MemberHolds::try_reserve_name(OperationHold hold, const DiskRecord& new_disk,
                                           const meta::OperationGuard& guard) {
  const std::string key = get_name_key(new_disk.name());
  VARVE_CO_ASSIGN_OR_RETURN(
      auto name, co_await read_record<NameRecord>(context_.meta, key, ReadMode::current));
  if (name.value.hold().operation_id() == operation_id_) co_return Status();
  if (name.value.has_hold()) {
    VARVE_CO_RETURN_IF_ERROR(co_await wait_for_later_operation(name.value.hold(), new_disk.name()));
    VARVE_CO_ASSIGN_OR_RETURN(
        meta::Transaction release,
        co_await resolve_reservation(context_.meta, new_disk.name(), std::move(name)));
    VARVE_CO_RETURN_IF_ERROR(co_await commit(std::move(release), {}));
    co_return make_conflict();
  }
  if (name.exists()) co_return make_name_conflict(new_disk.name());
  name.value.set_disk_id(new_disk.id());
  *name.value.mutable_hold() = std::move(hold);
  meta::Transaction transaction;
  transaction.put(key, meta::Revision{}, name.value.SerializeAsString());
  co_return co_await commit(std::move(transaction), guard);
}

Task<Status> MemberHolds::try_hold_disk(OperationHold hold, const DiskRecord& target,
                                        bool is_forced, const meta::OperationGuard& guard) {
  const DiskId disk_id{target.id()};
  const std::string key = get_disk_key(disk_id);
  VARVE_CO_ASSIGN_OR_RETURN(
      VersionedDisk disk, co_await read_record<DiskRecord>(context_.meta, key, ReadMode::current));
  if (!disk.exists() || disk.value.is_deleted())
    co_return make_error(StatusCode::kNotFound, "'{}' has been deleted", target.name());
  if (disk.value.hold().operation_id() == operation_id_) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(check_sealing_is_not_due(disk.value));
  if (disk.value.has_hold())
    VARVE_CO_RETURN_IF_ERROR(co_await wait_for_later_operation(disk.value.hold(), target.name()));

  if (disk.value.owner_stream_id() != 0) {
    OwnerRequest request = make_owner_request(disk_id, guard);
    request.mutable_hold()->set_operation_id(operation_id_);
    request.mutable_hold()->set_member_index(hold.member_index());
    request.mutable_hold()->set_is_forced(is_forced);
    const Status status = co_await ask_owner_to_hold(std::move(request));
    co_return absl::IsNotFound(status) ? make_conflict() : status;
  }
  VARVE_CO_ASSIGN_OR_RETURN(disk.value, co_await resolve_hold(context_.meta, disk.value));
  if (!is_forced)
    VARVE_CO_RETURN_IF_ERROR(co_await check_unowned_disk_has_no_writer(context_, disk.value));
  *disk.value.mutable_hold() = std::move(hold);
  meta::Transaction transaction;
  transaction.put(key, disk.revision, disk.value.SerializeAsString());
  co_return co_await commit(std::move(transaction), guard);
}

// If the response to a hold is lost, the repeated request waits for the end of that hold, as does a
// takeover. So the record is watched too.
Task<Status> MemberHolds::ask_owner_to_hold(OwnerRequest request) {
  const DiskId disk_id{request.disk_id()};
  std::optional<Result<OwnerResponse>> response;
  std::optional<Status> watch_result;
  Condition is_done;
  TaskGroup tasks;
  tasks.spawn(store_result(server_.call_owner(std::move(request)), response, is_done));
  tasks.spawn(store_result(wait_for_any_hold(disk_id), watch_result, is_done));
  while (!response && !watch_result) co_await is_done.wait();
  co_return response ? response->status() : *watch_result;
}

Task<Status> MemberHolds::wait_for_any_hold(DiskId disk_id) {
  while (true) {
    co_await sleep_for(hold_poll_interval);
    const Result<VersionedDisk> disk =
        co_await read_record<DiskRecord>(context_.meta, get_disk_key(disk_id), ReadMode::hint);
    if (disk.ok() && disk->value.has_hold()) co_return make_conflict();
  }
}

Task<Status> MemberHolds::try_release_name(std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(
      auto reservation,
      co_await read_record<NameRecord>(context_.meta, get_name_key(name), ReadMode::current));
  if (reservation.value.hold().operation_id() != operation_id_) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(
      meta::Transaction transaction,
      co_await resolve_reservation(context_.meta, name, std::move(reservation)));
  co_return co_await commit(std::move(transaction), {});
}

Task<Status> MemberHolds::try_release_disk(DiskId disk_id) {
  const std::string key = get_disk_key(disk_id);
  VARVE_CO_ASSIGN_OR_RETURN(
      VersionedDisk disk, co_await read_record<DiskRecord>(context_.meta, key, ReadMode::current));
  if (disk.value.hold().operation_id() != operation_id_) co_return Status();
  if (disk.value.owner_stream_id() != 0) {
    // An owner responds once the hold has ended, and a successor ends it when it acquires the disk.
    OwnerRequest request = make_owner_request(disk_id);
    request.mutable_describe();
    const Status status = (co_await server_.call_owner(std::move(request))).status();
    co_return status.ok() || absl::IsNotFound(status) ? make_conflict() : status;
  }
  VARVE_CO_ASSIGN_OR_RETURN(disk.value, co_await resolve_hold(context_.meta, disk.value));
  meta::Transaction transaction;
  transaction.put(key, disk.revision, disk.value.SerializeAsString());
  co_return co_await commit(std::move(transaction), {});
}

}  // namespace varve::disk
