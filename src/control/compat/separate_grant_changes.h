#pragma once

#include "control/disk_admin_proxy.h"
#include "control/grants.h"
#include "meta/transaction_runner.h"

// Before cluster version 4 a disk's owner may change only the attachment, so the grant follows in a
// transaction of its own. An interrupted attach then never leaves more access.
namespace varve::control {

inline Task<Result<exports::AttachmentName>> attach_and_then_grant(
    meta::MetaStore& meta, DiskAdminProxy disks, disk::DiskRecord record,
    disk::OwnerRequest::Attach attach, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Transaction grant,
                            co_await disk::prepare_grant(meta, attach.host(), record));
  attach.set_makes_grant(!grant.mutations.empty());
  VARVE_CO_ASSIGN_OR_RETURN(const exports::AttachmentName name,
                            co_await disks.call_on_admin_loop(&disk::DiskAdmin::attach_found_disk,
                                                              record, attach, guard));
  if (!attach.makes_grant()) co_return name;
  // A failed comparison means that the grant exists.
  const Status status =
      get_status(co_await meta::commit_transaction(meta, {.guard = guard}, grant));
  if (status.ok()) co_return name;
  co_return make_error(
      status.code(),
      "created {0}, but cannot grant the disk; run `varve client grant {1} {2}` or "
      "`varve disk detach {0}`: {3}",
      name.format(), attach.host(), record.name(), status);
}

inline Task<Status> remove_grant_after_detach(meta::MetaStore& meta, exports::AttachmentName name,
                                              std::string host, meta::OperationGuard guard) {
  const auto revoke = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_RETURN_IF_ERROR(co_await attempt.read(get_grant_key(host, name.disk_id)));
    VARVE_CO_ASSIGN_OR_RETURN(meta::Transaction revocation,
                              co_await disk::prepare_revocation(meta, host, name.disk_id));
    attempt.add_transaction(std::move(revocation));
    co_return Status();
  };
  const Status status = get_status(co_await meta::run_transaction(meta, {.guard = guard}, revoke));
  if (status.ok()) co_return status;
  co_return make_error(
      status.code(),
      "{} is detached, but its grant may remain; run `varve client revoke {} {}`: {}",
      name.format(), host, name.disk_name, status);
}

}  // namespace varve::control
