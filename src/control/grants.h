#pragma once

#include <functional>

#include "control/admin.pb.h"
#include "meta/change_claim.h"

// Which client credential may open which disk. A grant names the disk's id, so it does not pass to
// a later disk of the same name.
namespace varve::control {

inline constexpr const char* grant_key_prefix = "grants/";
// Every removal of a grant writes this key, so that servers can poll for one cheaply.
inline constexpr const char* last_revocation_key = "last_revocation";

std::string get_client_prefix(std::string_view client_name);
std::string get_grant_key(std::string_view client_name, DiskId disk_id);

Task<Status> add_grant(meta::MetaStore& meta, admin::Grant grant, meta::ChangeClaim claim = {});
// Calls send_notice periodically from the commit on, for the servers that lose etcd meanwhile.
using NoticeSender = std::function<Task<>(admin::RevocationNotice)>;
Task<Status> remove_grant(meta::MetaStore& meta, admin::Grant grant, meta::ChangeClaim claim = {},
                          NoticeSender send_notice = {});
// Sorted by client name, and never stale.
Task<Result<std::vector<admin::Grant>>> list_grants(meta::MetaStore& meta);

// Removes the grants of disks that have been purged or have expired, and of which no past state is
// open.
Task<Status> remove_obsolete_grants(meta::MetaStore& meta);

}  // namespace varve::control
