#include "control/attachment_changes.h"

#include "base/parse.h"
#include "base/project_name.h"
#include "control/grants.h"
#include "disk/catalog/catalog.h"
#include "disk/catalog/head_pins.h"
#include "disk/compat/separate_grant_changes.h"

namespace varve::control {
namespace {

Task<Status> detach_disk(meta::NodeContext context, DiskAdminProxy disks,
                         exports::AttachmentName name, bool is_forced, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const disk::NamedAttachment named,
      co_await disks.call_on_admin_loop(&disk::DiskAdmin::detach_disk, name, is_forced, guard));
  if (!named.has_made_grant()) co_return Status();
  co_return co_await disk::remove_grant_after_detach(context.meta, name.disk_id, name.format(),
                                                     named.host(), name.disk_name, guard);
}

Task<Result<exports::AttachmentName>> attach_disk(meta::NodeContext context, DiskAdminProxy disks,
                                                  admin::Attach request, bool uses_grants,
                                                  meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(request.host()));
  VARVE_CO_ASSIGN_OR_RETURN(const disk::DiskRecord record,
                            co_await disk::find_writable_disk(context.meta, request.name()));
  disk::OwnerRequest::Attach attach;
  attach.set_host(request.host());
  attach.set_is_migration(request.is_migration());
  attach.set_is_forced(request.is_forced());
  attach.set_uses_grants(uses_grants && context.membership.has_version(meta::ClusterVersion::v4));
  meta::Transaction later_grant;
  if (uses_grants && !attach.uses_grants()) {
    VARVE_CO_ASSIGN_OR_RETURN(later_grant,
                              co_await disk::prepare_grant(context.meta, request.host(), record));
    attach.set_makes_grant(!later_grant.mutations.empty());
  }
  VARVE_CO_ASSIGN_OR_RETURN(const exports::AttachmentName name,
                            co_await disks.call_on_admin_loop(&disk::DiskAdmin::attach_found_disk,
                                                              record, attach, guard));
  if (attach.makes_grant()) {
    VARVE_CO_RETURN_IF_ERROR(co_await disk::add_grant_after_attach(
        context.meta, std::move(later_grant), name.format(), request.host(), record.name(), guard));
  }
  co_return name;
}

}  // namespace

Task<Result<admin::ChangeResponse>> apply_attachment_change(meta::NodeContext context,
                                                            DiskAdminProxy disks,
                                                            admin::Change change, bool uses_grants,
                                                            meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.check_upgrade_is_complete(
      meta::ClusterVersion::v3, "changing an attachment"));
  admin::ChangeResponse response;
  if (change.has_attach()) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const exports::AttachmentName name,
        co_await attach_disk(context, disks, change.attach(), uses_grants, guard));
    response.set_export_name(name.format());
  } else if (change.has_detach()) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto name,
                              exports::AttachmentName::parse(change.detach().export_name()));
    VARVE_CO_RETURN_IF_ERROR(
        co_await detach_disk(context, disks, name, change.detach().is_forced(), guard));
    response.set_export_name(name.format());
  } else if (change.has_forget_gateway()) {
    if (change.forget_gateway().empty()) co_return absl::InvalidArgumentError("the name is empty");
    VARVE_CO_ASSIGN_OR_RETURN(
        const size_t state_count,
        co_await disk::remove_pins_of_gateway(context.meta, change.forget_gateway(), guard));
    response.set_affected_count(state_count);
  } else if (change.has_copy_grants()) {
    VARVE_CO_ASSIGN_OR_RETURN(const size_t grant_count,
                              co_await copy_grants(context.meta, change.copy_grants(), guard));
    response.set_affected_count(grant_count);
  } else {
    VARVE_CO_RETURN_IF_ERROR(validate_scoped_name(change.unblock().name()));
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto origins,
        co_await disks.call(&disk::DiskAdmin::unblock_origins, change.unblock().name(),
                            change.unblock().origin(), guard));
    response.mutable_unblocked_origins()->Add(origins.begin(), origins.end());
  }
  co_return response;
}

}  // namespace varve::control
