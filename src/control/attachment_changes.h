#pragma once

#include "control/admin.pb.h"
#include "control/disk_admin_proxy.h"

namespace varve::control {

// Applies a Change with attach, detach, unblock, forget_gateway or copy_grants. A plaintext cluster
// has no use for grants. Thread: the control loop.
Task<Result<admin::ChangeResponse>> apply_attachment_change(meta::NodeContext context,
                                                            DiskAdminProxy disks,
                                                            admin::Change change, bool uses_grants,
                                                            meta::OperationGuard guard);

}  // namespace varve::control
