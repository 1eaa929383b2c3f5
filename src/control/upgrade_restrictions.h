#pragma once

#include "control/admin_client.h"

namespace varve::control {

// Refuses a change that a node of cluster version 1 would apply wrongly, while such a node may be
// its coordinator or the disk's owner. The client checks this, because those nodes do not.
// cluster_version is that of a HelloResponse.
Task<Status> check_upgrade_restrictions(AdminClient& client, const admin::Change& change,
                                        uint32_t cluster_version);

}  // namespace varve::control
