#pragma once

#include "control/admin.pb.h"
#include "meta/meta_store.h"

// Which client credential may open which disk. A grant names the disk's id, so it does not pass to
// a later disk of the same name.
namespace varve::control {

Task<Status> add_grant(meta::MetaStore& meta, admin::Grant grant);
Task<Status> remove_grant(meta::MetaStore& meta, admin::Grant grant);
// Sorted by client name.
Task<Result<std::vector<admin::Grant>>> list_grants(meta::MetaStore& meta);
Task<Result<bool>> is_disk_granted(meta::MetaStore& meta, std::string client_name,
                                   std::string disk_name);
// Removes the grants of disks that have been purged or have expired.
Task<Status> remove_obsolete_grants(meta::MetaStore& meta);

}  // namespace varve::control
