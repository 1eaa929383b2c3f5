#include "disk/server/named_attachments.h"

#include <absl/cleanup/cleanup.h>

#include "base/safety_rule.h"
#include "disk/catalog/grant_records.h"
#include "disk/state/detachment_log.h"
#include "exports/attachment_name.h"

namespace varve::disk {
namespace {

// Bounds a disk's record.
constexpr int max_named_attachment_count = 64;
// A command can overtake the disconnect of a client that has just exited.
constexpr Duration disconnect_timeout = 250ms;

Task<bool> keeps_writer(const ServerContext& context, std::function<bool()> has_writer) {
  const MonotonicTime deadline = context.get_deadline(disconnect_timeout);
  while (has_writer() && context.runtime.get_monotonic_time() < deadline)
    co_await sleep_for(disconnect_timeout / 25);
  co_return has_writer();
}

Task<Status> commit_record(OwnedStream& stream, OwnedDisk& disk, DiskRecord record,
                           const meta::OperationGuard& guard, meta::Transaction transaction = {}) {
  guard.add_comparison(transaction);
  return stream.update_record(disk, std::move(record), std::move(transaction));
}

Task<Status> check_is_unattached(const ServerContext& context, const OwnedDisk& disk) {
  const DiskRecord& record = disk.record.value;
  constexpr std::string_view remedy =
      "pass --migrate for the destination of a live migration, or --force to fence it";
  for (const NamedAttachment& named : record.named_attachments()) {
    if (disk.attachments.is_revoked(AttachmentId{named.id()})) continue;
    const exports::AttachmentName name{record.name(), disk.get_id(), AttachmentId{named.id()}};
    co_return make_error(StatusCode::kFailedPrecondition,
                         "'{}' is attached to host={} as {}; detach that, {}", record.name(),
                         named.host(), name.format(), remedy);
  }
  if (!co_await keeps_writer(context, [&] { return disk.attachments.has_writer(); }))
    co_return Status();
  co_return make_error(StatusCode::kFailedPrecondition,
                       "'{}' has a client that has written to it and has not disconnected since; "
                       "stop that client, {}",
                       record.name(), remedy);
}

}  // namespace

Task<Status> attach_disk(OwnedStream& stream, OwnedDisk& disk, OwnerRequest::Attach request,
                         meta::OperationGuard guard, OwnerResponse& response) {
  if (disk.record.value.named_attachments_size() >= max_named_attachment_count) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "'{}' has {} named attachments, the limit; detach those that `varve disk "
                         "info` shows as revoked",
                         disk.record.value.name(), max_named_attachment_count);
  }
  meta::Transaction grant;
  if (request.uses_grants()) {
    const DiskRecord record = disk.record.value;
    VARVE_CO_ASSIGN_OR_RETURN(
        grant, co_await prepare_grant(stream.get_state().context.meta, request.host(), record));
  }
  if (!request.is_migration() && !request.is_forced() && !disk.get_settings().is_shared())
    VARVE_CO_RETURN_IF_ERROR(co_await check_is_unattached(stream.get_state().context, disk));
  if (disk.is_closed()) co_return absl::AbortedError("the disk has left this server");

  DiskRecord record = disk.record.value;
  NamedAttachment named;
  named.set_id(get_value(disk.attachments.allocate_id()));
  named.set_first_id(named.id());
  named.set_host(request.host());
  named.set_has_made_grant(request.makes_grant() || !grant.mutations.empty());
  for (const NamedAttachment& other : record.named_attachments()) {
    if (other.host() == named.host() && other.has_made_grant()) named.set_has_made_grant(true);
  }
  *record.add_named_attachments() = named;
  if (request.is_forced()) record.set_oldest_valid_attachment_id(named.id());
  // A plain name that got an attachment during the commit would be newer than the named one.
  disk.attachments.set_attaching(true);
  const absl::Cleanup end_attaching = [&disk] { disk.attachments.set_attaching(false); };
  VARVE_CO_RETURN_IF_ERROR(
      co_await commit_record(stream, disk, std::move(record), guard, std::move(grant)));
  disk.attachments.apply_record(disk.record.value);
  *response.mutable_named_attachment() = std::move(named);
  co_return Status();
}

Task<Status> detach_disk(OwnedStream& stream, OwnedDisk& disk, OwnerRequest::Detach request,
                         meta::OperationGuard guard, OwnerResponse& response) {
  const AttachmentId id{request.attachment_id()};
  // The caller's operation_mutex keeps the record unchanged meanwhile.
  DiskRecord record = disk.record.value;
  VARVE_CO_ASSIGN_OR_RETURN(NamedAttachment named, extract_named_attachment(record, id));
  meta::Transaction revocation;
  if (named.has_made_grant()) {
    VARVE_CO_ASSIGN_OR_RETURN(
        revocation,
        co_await prepare_revocation(stream.get_state().context.meta, named.host(), disk.get_id()));
    named.clear_has_made_grant();
  }
  if (!request.is_forced() && co_await keeps_writer(stream.get_state().context, [&] {
        return disk.attachments.has_writer_in(id);
      })) {
    co_return make_attached_writer_error(disk.record.value);
  }
  if (disk.is_closed()) co_return absl::AbortedError("the disk has left this server");
  // This owner can fail between the commit and the log's record of the writers' detachments.
  drop_ended_attachments(stream.get_state(), disk, record);
  if (is_rule_enforced("disk.detach_is_recorded_for_successors"))
    record.add_ended_attachment_ids(get_value(id));
  VARVE_CO_RETURN_IF_ERROR(
      co_await commit_record(stream, disk, std::move(record), guard, std::move(revocation)));
  if (is_rule_enforced("disk.detach_ends_sessions"))
    disk.attachments.end_sessions(id, absl::UnavailableError("the attachment has been detached"));
  *response.mutable_named_attachment() = std::move(named);
  co_return Status();
}

Task<Status> clear_direct_client_fence(OwnedStream& stream, OwnedDisk& disk,
                                       meta::OperationGuard guard) {
  DiskRecord record = disk.record.value;
  record.clear_fenced_direct_writer_ids();
  record.clear_fenced_direct_writer_sequence();
  co_return co_await commit_record(stream, disk, std::move(record), guard);
}

}  // namespace varve::disk
