#include "disk/operations/attachment_admin.h"

#include "base/parse.h"
#include "disk/catalog/compat/fenced_direct_clients.h"
#include "disk/catalog/grant_records.h"
#include "disk/catalog/retry.h"
#include "disk/server/disk_server.h"
#include "history/history_queries.h"
#include "meta/transaction_runner.h"

namespace varve::disk {
namespace {

// The name that stands for every origin, in a fence of cluster version 2.
constexpr const char* any_origin = "any";

struct DiskFence {
  DiskRecord record;
  AttachmentId oldest_valid_id{};
  bool has_direct_client_fence = false;
  HandshakeRefusal last_refusal;
};

// It does not acquire an unowned disk.
Task<Result<DiskFence>> try_read_fence(DiskServer& server, DiskRecord record_hint) {
  ServerContext& context = server.get_context();
  VARVE_CO_ASSIGN_OR_RETURN(const PublishedHead published,
                            co_await read_published_head(context.meta, context.store, record_hint));
  DiskFence fence{.record = published.record.value};
  SequenceNumber last_sequence{};
  if (fence.record.owner_stream_id() != 0 && !fence.record.is_deleted()) {
    OwnerRequest request = make_owner_request(DiskId{fence.record.id()});
    request.mutable_describe();
    VARVE_CO_ASSIGN_OR_RETURN(const OwnerResponse response,
                              convert_missing_to_conflict(co_await server.call_owner(request)));
    fence.oldest_valid_id = AttachmentId{response.oldest_valid_attachment_id()};
    fence.last_refusal = response.last_refusal();
    last_sequence = SequenceNumber{response.last_sequence()};
  } else {
    VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                              convert_missing_to_conflict(co_await history::load_disk_head(
                                  context.history, published.head_hash)));
    fence.oldest_valid_id = apply_disk_record(head.attachments, fence.record).fence.attachment_id;
    fence.last_refusal = fence.record.last_refusal();
    last_sequence = head.last_sequence;
  }
  fence.oldest_valid_id = std::max(fence.oldest_valid_id, AttachmentId{1});
  if (fence.record.is_deleted()) fence.oldest_valid_id = AttachmentId{UINT64_MAX};
  fence.has_direct_client_fence =
      !fence.record.is_deleted() && has_direct_client_fence(fence.record, last_sequence);
  co_return fence;
}

Task<Result<DiskFence>> read_fence(DiskServer& server, DiskRecord record) {
  co_return co_await retry_with_backoff(server.get_context().options.operation_timeout,
                                        [&](bool) { return try_read_fence(server, record); });
}

// export_name is that of an OriginRecord.
Task<Result<OriginTarget>> try_resolve_target(DiskServer& server, std::string export_name) {
  meta::MetaStore& meta = server.get_context().meta;
  if (export_name.ends_with('@')) {
    export_name.pop_back();
    VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk,
                              co_await find_live_or_deleted_disk(meta, export_name));
    co_return OriginTarget{.disk_id = DiskId{disk.value.id()}};
  }
  if (export_name.find('@') != std::string::npos) {
    VARVE_CO_ASSIGN_OR_RETURN(const exports::ExportInfo info,
                              co_await server.describe_export(export_name));
    co_return OriginTarget{.disk_id = info.disk_id, .canonical_name = info.canonical_name};
  }
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk, co_await find_live_disk(meta, export_name));
  if (disk.value.is_image()) co_return OriginTarget{.disk_id = DiskId{disk.value.id()}};
  VARVE_CO_ASSIGN_OR_RETURN(const DiskFence fence, co_await read_fence(server, disk.value));
  co_return OriginTarget{.disk_id = DiskId{disk.value.id()},
                         .oldest_valid_id = fence.oldest_valid_id};
}

// No attachment is valid for a name that denotes nothing.
Task<Result<OriginTarget>> resolve_target(DiskServer& server, std::string export_name) {
  Result<OriginTarget> target = co_await try_resolve_target(server, std::move(export_name));
  if (absl::IsNotFound(target.status()) || absl::IsOutOfRange(target.status()))
    co_return OriginTarget{};
  co_return target;
}

// Returns nothing for an image, and if no disk has or had the name.
Task<Result<std::optional<DiskFence>>> find_fence(DiskServer& server, std::string disk_name) {
  const Result<VersionedDisk> disk =
      co_await find_live_or_deleted_disk(server.get_context().meta, std::move(disk_name));
  if (absl::IsNotFound(disk.status())) co_return std::nullopt;
  VARVE_CO_RETURN_IF_ERROR(disk.status());
  if (disk->value.is_image()) co_return std::nullopt;
  co_return co_await read_fence(server, disk->value);
}

// No server acquires a deleted disk, and its deletion has ended every session.
Task<Result<NamedAttachment>> detach_deleted_disk(meta::MetaStore& meta,
                                                  exports::AttachmentName name,
                                                  meta::OperationGuard guard) {
  const std::string key = get_disk_key(name.disk_id);
  std::optional<NamedAttachment> named;
  VARVE_CO_RETURN_IF_ERROR(co_await meta::run_transaction(
      meta, {.guard = guard}, [&](meta::Attempt& attempt) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(auto disk, co_await attempt.read_message<DiskRecord>(key));
        if (named && attempt.may_be_repeated() &&
            find_named_attachment(disk.value, name.attachment_id) == nullptr) {
          co_return Status();
        }
        if (!disk.value.is_deleted() || disk.value.owner_stream_id() != 0) {
          co_return make_error(StatusCode::kUnavailable,
                               "the deletion of '{}' waits for space to store its last writes, or "
                               "has just been reverted; repeat the command later",
                               name.disk_name);
        }
        VARVE_CO_ASSIGN_OR_RETURN(named, extract_named_attachment(disk.value, name.attachment_id));
        attempt.put_message(key, disk.value);
        if (!named->has_made_grant()) co_return Status();
        VARVE_CO_ASSIGN_OR_RETURN(meta::Transaction revocation,
                                  co_await prepare_revocation(meta, named->host(), name.disk_id));
        attempt.add_transaction(std::move(revocation));
        named->clear_has_made_grant();
        co_return Status();
      }));
  co_return *std::move(named);
}

}  // namespace

Task<Result<exports::AttachmentName>> create_named_attachment(DiskServer& server, DiskRecord record,
                                                              OwnerRequest::Attach attach,
                                                              meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(attach.host()));
  OwnerRequest request = make_owner_request(DiskId{record.id()}, guard);
  *request.mutable_attach() = std::move(attach);
  VARVE_CO_ASSIGN_OR_RETURN(const OwnerResponse response, co_await server.call_owner(request));
  co_return exports::AttachmentName{record.name(), DiskId{record.id()},
                                    AttachmentId{response.named_attachment().id()}};
}

Task<Result<NamedAttachment>> remove_named_attachment(DiskServer& server,
                                                      exports::AttachmentName name, bool is_forced,
                                                      meta::OperationGuard guard) {
  meta::MetaStore& meta = server.get_context().meta;
  VARVE_CO_ASSIGN_OR_RETURN(
      const VersionedDisk disk,
      co_await find_live_or_deleted_disk(
          meta, format_qualified_name(name.disk_name, get_value(name.disk_id))));
  if (disk.value.is_deleted()) co_return co_await detach_deleted_disk(meta, name, guard);
  if (disk.value.is_image()) co_return make_missing_attachment_error(disk.value);
  OwnerRequest request = make_owner_request(name.disk_id, guard);
  request.mutable_detach()->set_attachment_id(get_value(name.attachment_id));
  request.mutable_detach()->set_is_forced(is_forced);
  VARVE_CO_ASSIGN_OR_RETURN(const OwnerResponse response, co_await server.call_owner(request));
  co_return response.named_attachment();
}

Task<Result<AttachmentReport>> report_attachments(DiskServer& server, std::string disk_name) {
  AttachmentReport report;
  VARVE_CO_ASSIGN_OR_RETURN(const auto fence, co_await find_fence(server, disk_name));
  if (fence) {
    const DiskRecord& record = fence->record;
    for (const NamedAttachment& named : record.named_attachments()) {
      const AttachmentId id{named.id()};
      AttachmentReport::Named& entry = *report.add_named_attachments();
      entry.set_export_name(
          exports::AttachmentName{record.name(), DiskId{record.id()}, id}.format());
      entry.set_host(named.host());
      entry.set_first_id(named.first_id());
      entry.set_is_revoked(id < fence->oldest_valid_id);
    }
    if (fence->last_refusal.time_ns() != 0) *report.mutable_last_refusal() = fence->last_refusal;
  }
  const auto add_origin = [&](const std::string& origin, const std::string& export_name,
                              bool is_revoked, bool has_lost_session) {
    AttachmentReport::Origin& entry = *report.add_origins();
    entry.set_origin(origin);
    entry.set_export_name(export_name);
    entry.set_is_revoked(is_revoked);
    entry.set_has_lost_session(has_lost_session);
  };
  if (fence && fence->has_direct_client_fence)
    add_origin(any_origin, fence->record.name(), true, true);
  VARVE_CO_ASSIGN_OR_RETURN(const auto records,
                            co_await list_origin_records(server.get_context().meta, disk_name));
  for (const OriginRecord& record : records) {
    VARVE_CO_ASSIGN_OR_RETURN(const OriginTarget target,
                              co_await resolve_target(server, record.export_name()));
    for (const OriginAttachment& attachment : record.attachments()) {
      add_origin(record.origin(), record.export_name(), !target.is_valid(attachment),
                 attachment.has_lost_session());
    }
  }
  co_return report;
}

Task<Result<std::vector<std::string>>> unblock_origins(DiskServer& server, std::string disk_name,
                                                       std::string origin,
                                                       meta::OperationGuard guard) {
  std::vector<std::string> origins;
  VARVE_CO_ASSIGN_OR_RETURN(const auto fence, co_await find_fence(server, disk_name));
  if (fence && fence->has_direct_client_fence && (origin.empty() || origin == any_origin)) {
    OwnerRequest request = make_owner_request(DiskId{fence->record.id()}, guard);
    request.mutable_clear_direct_client_fence();
    VARVE_CO_RETURN_IF_ERROR(co_await server.call_owner(request));
    origins.emplace_back(any_origin);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto records,
                            co_await list_origin_records(server.get_context().meta, disk_name));
  for (const OriginRecord& record : records) {
    if (!origin.empty() && record.origin() != origin) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const OriginTarget target,
                              co_await resolve_target(server, record.export_name()));
    VARVE_CO_ASSIGN_OR_RETURN(const size_t deleted_count,
                              co_await server.get_origins().unblock_origin(record, target, guard));
    origins.insert(origins.end(), deleted_count, record.origin());
  }
  co_return origins;
}

}  // namespace varve::disk
