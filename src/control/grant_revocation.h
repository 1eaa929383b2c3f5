#pragma once

#include "control/grant_revocation.pb.h"
#include "disk/catalog/grant_records.h"
#include "meta/cluster/node_context.h"
#include "meta/operation_guard.h"

// Removes grants. The transaction that removes a grant also writes a GrantRevocation, which is
// delivered to every server: by the command that waits for it, and otherwise by the controller.
// Invariant: the record exists until every server that is not removed has confirmed it.
// Thread: the control loop.
namespace varve::control {

using disk::revocation_key_prefix;

// Removes the client's grants of these names, also those of deleted disks, which could be
// undeleted. Succeeds only once no server has a connection under them. Otherwise it returns
// kFailedPrecondition, which names the servers, and a repetition waits for them again. Returns
// kNotFound, and removes nothing, if a name has neither a grant nor a recorded revocation.
Task<Status> revoke_grants(meta::NodeContext context, std::string client_name,
                           std::vector<std::string> disk_names, meta::OperationGuard guard = {});

// Removes what find_obsolete_grants returns.
Task<Status> remove_obsolete_grants(meta::MetaStore& meta);

// The controller's task. It delivers every record to the servers that have not confirmed it, and
// then removes it.
Task<> deliver_revocations(meta::NodeContext context);

}  // namespace varve::control
