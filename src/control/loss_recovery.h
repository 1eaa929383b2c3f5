#pragma once

#include "control/admin.pb.h"
#include "control/disk_admin_proxy.h"

// The changes `cluster accept-loss` and `disk accept-damage`. Thread: the control loop.
namespace varve::control {

// Ends the lost streams, which seals their disks, and gives each of those a clone with its settings
// and grants. A repetition finishes what an interrupted call has left.
Task<Result<admin::ChangeResponse>> accept_losses(meta::NodeContext context, DiskAdminProxy disks,
                                                  admin::AcceptLosses request,
                                                  meta::OperationGuard guard);

// Fails while a disk awaits its sealing, so that the status keeps its warning.
Task<Status> confirm_forced_recovery(meta::MetaStore& meta, meta::OperationGuard guard);

// Lets collection skip the missing pages of the named disks. Discards one that has lost its head.
Task<Result<admin::ChangeResponse>> accept_damage(meta::NodeContext context, DiskAdminProxy disks,
                                                  admin::AcceptDamage request,
                                                  meta::OperationGuard guard);

// Seals each disk that was deleted during a forced recovery and is live again, and clones it under
// its name. Does nothing before the confirmation, since accept_losses then includes such a disk.
Task<Status> replace_undeleted_disks(meta::NodeContext context, DiskAdminProxy disks,
                                     meta::OperationGuard guard);

}  // namespace varve::control
