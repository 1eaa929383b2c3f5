#include "disk/io/session_admission.h"

#include <spdlog/spdlog.h>

#include "disk/catalog/compat/fenced_direct_clients.h"
#include "disk/io/disk_attachment.h"
#include "exports/attachment_name.h"

namespace varve::disk {
namespace {

using SessionResult = Result<std::unique_ptr<exports::Attachment>>;

Task<SessionResult> open_named_session(LocalDisk local, exports::AttachRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto name, exports::AttachmentName::parse(request.export_name));
  request.joined_attachment_id = name.attachment_id;
  const auto authorize_join = [&](const DiskRecord& record) -> Status {
    const NamedAttachment* named = find_named_attachment(record, name.attachment_id);
    if (named == nullptr || record.name() != name.disk_name) {
      return make_error(StatusCode::kPermissionDenied,
                        "{} has been detached, or replaced by a restore, replay or undeletion; "
                        "`varve disk info {}` lists "
                        "the current export names",
                        request.export_name, name.disk_name);
    }
    if (!request.is_client_restricted || named->host() == request.client_name) return {};
    return make_error(StatusCode::kPermissionDenied, "{} is not attached to client={}",
                      request.export_name, request.client_name);
  };
  co_return co_await open_disk_attachment(std::move(local), request, authorize_join);
}

// Of two overlapping handshakes, the client may have abandoned the first, whose attachment the
// second would then revoke. So they run one at a time.
Task<SessionResult> open_tracked_session(LocalDisk local, exports::AttachRequest request,
                                         OriginTable& origins) {
  OwnedDisk& disk = *local.disk;
  const bool has_one_writer = !disk.get_settings().is_shared();
  Semaphore::Permit lock;
  if (has_one_writer) lock = co_await disk.attachments.get_handshake_mutex().acquire();
  const Status refusal =
      exports::make_blocked_origin_error(request.get_node_origin(), request.export_name);
  if (has_direct_client_fence(disk.record.value, disk.unfolded.get_last_sequence()))
    co_return refusal;
  const OriginTarget target{.disk_id = disk.get_id(),
                            .oldest_valid_id = std::max(
                                disk.attachments.get_state().fence.attachment_id, AttachmentId{1}),
                            .has_one_writer = has_one_writer};
  VARVE_CO_ASSIGN_OR_RETURN(request.joined_attachment_id,
                            co_await origins.choose_attachment(request, target));
  SessionResult session =
      co_await open_disk_attachment(local, request, [](const DiskRecord&) { return Status(); });
  if (absl::IsPermissionDenied(session.status()) && request.joined_attachment_id != AttachmentId{})
    co_return refusal;
  VARVE_CO_RETURN_IF_ERROR(session.status());
  VARVE_CO_RETURN_IF_ERROR(co_await origins.track_session(request, **session));
  co_return session;
}

Task<SessionResult> dispatch_request(LocalDisk local, exports::AttachRequest request,
                                     OriginTable& origins) {
  if (request.resumed_disk_id != DiskId{}) {
    const meta::Membership& membership = local.stream->get_state().context.membership;
    if (request.resumed_session_id == SessionId{} &&
        !membership.has_version(meta::ClusterVersion::v3)) {
      co_return absl::UnavailableError(
          "a client cannot join its attachment until every node has been upgraded");
    }
  } else if (exports::AttachmentName::has_attachment(request.export_name)) {
    co_return co_await open_named_session(std::move(local), std::move(request));
  } else if (request.may_return) {
    co_return co_await open_tracked_session(std::move(local), std::move(request), origins);
  }
  co_return co_await open_disk_attachment(std::move(local), std::move(request));
}

// QEMU does not show why a reconnection has failed.
void log_refusal(const exports::AttachRequest& request, const Status& status) {
  spdlog::warn("refusing a client of export={} peer={} reason=\"{}\"", request.export_name,
               request.client_address, status);
}

}  // namespace

Task<SessionResult> open_live_session(LocalDisk local, exports::AttachRequest request,
                                      OriginTable& origins) {
  SessionResult session = co_await dispatch_request(local, request, origins);
  if (absl::IsPermissionDenied(session.status()) && request.resumed_session_id == SessionId{}) {
    log_refusal(request, session.status());
    const WallTime now = local.stream->get_state().context.get_cluster_time().wall_time;
    HandshakeRefusal refusal;
    refusal.set_time_ns(now.time_since_epoch().count());
    refusal.set_client_name(request.client_name);
    refusal.set_client_address(request.client_address);
    refusal.set_reason(std::string(session.status().message()));
    local.disk->attachments.set_last_refusal(std::move(refusal));
  }
  co_return session;
}

Task<Status> admit_read_only_session(exports::AttachRequest request, exports::Attachment& session,
                                     OriginTable& origins) {
  if (!request.may_return) co_return Status();
  const OriginTarget target{.disk_id = session.get_info().disk_id,
                            .canonical_name = session.get_info().canonical_name};
  const Status status = (co_await origins.choose_attachment(request, target)).status();
  if (absl::IsPermissionDenied(status)) log_refusal(request, status);
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return co_await origins.track_session(std::move(request), session);
}

}  // namespace varve::disk
