#pragma once

#include "control/admin.pb.h"
#include "disk/catalog/grant_records.h"
#include "meta/operation_guard.h"
#include "meta/transactions.h"

// Which client credential may open which disk. A grant names the disk's id, so it does not pass to
// a later disk of the same name. Every removal of a grant writes a GrantRevocation, because the
// servers cache it.
namespace varve::control {

using disk::get_grant_key;
using disk::grant_key_prefix;
using disk::VersionedGrant;

inline constexpr size_t max_grants_per_transaction = 100;

// Grants nothing if a name denotes no disk or image. A grant that exists stays as it is.
Task<Status> add_grants(meta::MetaStore& meta, std::string client_name,
                        std::vector<std::string> disk_names, meta::OperationGuard guard = {});
inline Task<Status> add_grant(meta::MetaStore& meta, const admin::Grant& grant,
                              meta::OperationGuard guard = {}) {
  return add_grants(meta, grant.client_name(), {grant.disk_name()}, std::move(guard));
}

// Includes the grants of deleted and purged disks. Returns the number of the source's grants.
Task<Result<size_t>> copy_grants(meta::MetaStore& meta, admin::CopyGrants request,
                                 meta::OperationGuard guard);

// Both return the grants of client_name, or of all clients if that is empty, sorted by client.
Task<Result<std::vector<VersionedGrant>>> read_grants(meta::MetaStore& meta,
                                                      std::string client_name,
                                                      meta::Revision revision);
// Is never stale, and sets is_disk_deleted.
Task<Result<std::vector<admin::Grant>>> list_grants(meta::MetaStore& meta,
                                                    std::string client_name = {});

// Returns the grants of disks that have been purged or have expired, and of which no past state is
// open.
Task<Result<std::vector<VersionedGrant>>> find_obsolete_grants(meta::MetaStore& meta);

}  // namespace varve::control
