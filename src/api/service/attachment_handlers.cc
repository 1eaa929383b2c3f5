// The methods on the attachments of a disk.

#include "api/service/presentation.h"
#include "api/service/request_fields.h"
#include "disk/catalog/catalog.h"
#include "disk/catalog/disk_point.h"
#include "exports/attachment_name.h"

namespace varve::api {
namespace {

v1::Attachment present_attachment(const std::string& export_name, const std::string& host,
                                  bool is_revoked) {
  v1::Attachment result;
  result.set_id(export_name.substr(export_name.rfind('-') + 1));
  result.mutable_attachment()->set_export_name(export_name);
  result.mutable_attachment()->set_host(host);
  result.mutable_attachment()->set_state(get_attachment_state(is_revoked));
  return result;
}

Task<Result<disk::VersionedDisk>> find_disk(const ProjectScope& scope, const std::string& name) {
  return disk::find_live_or_deleted_disk(scope.backend.context.meta, scope.scope_name(name));
}

Task<Status> list_attachments(const Call& call, const v1::DiskRequest& request,
                              v1::AttachmentList& response) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto disk, co_await find_disk(call, request.name()));
  const std::string name = disk::format_qualified_name(disk.value.name(), disk.value.id());
  VARVE_CO_ASSIGN_OR_RETURN(const auto report,
                            co_await query_attachments(call.backend.run_query, name));
  for (const disk::AttachmentReport::Named& named : report.named_attachments()) {
    v1::Attachment& entry = *response.add_attachments() =
        present_attachment(named.export_name(), named.host(), named.is_revoked());
    if (named.first_id() != 0) entry.set_first_id(fmt::format("{:x}", named.first_id()));
  }
  co_return Status();
}

Task<Result<Plan>> plan_attach(const Call& call, const v1::CreateAttachmentRequest& request) {
  if (request.migrate() && request.force())
    co_return make_field_error("force", "it excludes migrate");
  admin::Change change;
  admin::Attach& attach = *change.mutable_attach();
  attach.set_name(call.scope_name(request.name()));
  attach.set_host(request.host());
  attach.set_is_migration(request.migrate());
  attach.set_is_forced(request.force());
  co_return Plan(std::move(change));
}

Task<Status> render_attach(const ProjectScope& /*scope*/,
                           const v1::CreateAttachmentRequest& request, const Outcome& outcome,
                           v1::Attachment& response) {
  response = present_attachment(outcome.response.export_name(), request.host(), false);
  co_return Status();
}

Task<Result<Plan>> plan_detach(const Call& call, const v1::DeleteAttachmentRequest& request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto disk, co_await find_disk(call, request.name()));
  const std::string prefix = fmt::format("{}+{:016x}-", disk.value.name(), disk.value.id());
  const bool is_export_name = exports::AttachmentName::has_attachment(request.id());
  const std::string export_name =
      is_export_name ? call.scope_name(request.id()) : prefix + request.id();
  if (!export_name.starts_with(prefix) || !exports::AttachmentName::parse(export_name).ok())
    co_return make_field_error("id", "expected the id of an attachment of this disk");
  admin::Change change;
  change.mutable_detach()->set_export_name(export_name);
  change.mutable_detach()->set_is_forced(request.force());
  co_return Plan(std::move(change));
}

Task<Status> render_detach(const ProjectScope& /*scope*/,
                           const v1::DeleteAttachmentRequest& /*request*/, const Outcome& outcome,
                           v1::DeletedAttachment& response) {
  response.set_export_name(outcome.response.export_name());
  co_return Status();
}

Task<Result<Plan>> plan_unblock(const Call& call, const v1::UnblockRequest& request) {
  admin::Change change;
  change.mutable_unblock()->set_name(call.scope_name(request.name()));
  change.mutable_unblock()->set_origin(request.origin());
  co_return Plan(std::move(change));
}

Task<Status> render_unblock(const ProjectScope& /*scope*/, const v1::UnblockRequest& request,
                            const Outcome& outcome, v1::UnblockedDisk& response) {
  const auto& origins = outcome.response.unblocked_origins();
  const std::set<std::string> distinct_origins(origins.begin(), origins.end());
  response.set_name(request.name());
  response.mutable_unblocked_origins()->Add(distinct_origins.begin(), distinct_origins.end());
  co_return Status();
}

}  // namespace

Task<Status> add_revocation_effects(const ProjectScope& scope, std::string scoped_name,
                                    v1::ChangedDisk& disk) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto report, co_await query_attachments(scope.backend.run_query,
                                                                          std::move(scoped_name)));
  *disk.mutable_effects() = present_revocation_effects(report);
  co_return Status();
}

void add_attachment_handlers(HandlerTable& table) {
  table.add_query("ListAttachments", list_attachments);
  table.add_change("CreateAttachment", plan_attach, render_attach);
  table.add_change("DeleteAttachment", plan_detach, render_detach);
  table.add_change("UnblockDisk", plan_unblock, render_unblock);
}

}  // namespace varve::api
