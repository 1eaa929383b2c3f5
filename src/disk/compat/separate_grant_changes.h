#pragma once

#include "disk/catalog/grant_records.h"
#include "meta/transaction_runner.h"

// Before cluster version 4 a disk's owner may change only the attachment export_name, so its grant
// follows in a transaction of its own.
namespace varve::disk {

// grant is from prepare_grant. If its comparison fails, the grant exists.
inline Task<Status> add_grant_after_attach(meta::MetaStore& meta, meta::Transaction grant,
                                           std::string export_name, std::string host,
                                           std::string disk_name, meta::OperationGuard guard) {
  const Status status =
      get_status(co_await meta::commit_transaction(meta, {.guard = guard}, std::move(grant)));
  if (status.ok()) co_return status;
  co_return make_error(
      status.code(),
      "created {0}, but cannot grant the disk; run `varve client grant {1} {2}` or "
      "`varve disk detach {0}`: {3}",
      export_name, host, disk_name, status);
}

inline Task<Status> remove_grant_after_detach(meta::MetaStore& meta, DiskId disk_id,
                                              std::string export_name, std::string host,
                                              std::string disk_name, meta::OperationGuard guard) {
  const auto revoke = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_RETURN_IF_ERROR(co_await attempt.read(get_grant_key(host, disk_id)));
    VARVE_CO_ASSIGN_OR_RETURN(meta::Transaction revocation,
                              co_await prepare_revocation(meta, host, disk_id));
    attempt.add_transaction(std::move(revocation));
    co_return Status();
  };
  const Status status = get_status(co_await meta::run_transaction(meta, {.guard = guard}, revoke));
  if (status.ok()) co_return status;
  co_return make_error(
      status.code(),
      "{} is detached, but its grant may remain; run `varve client revoke {} {}`: {}", export_name,
      host, disk_name, status);
}

}  // namespace varve::disk
