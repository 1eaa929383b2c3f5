#pragma once

#include "control/admin.pb.h"
#include "control/disk_admin_proxy.h"

// The admin API's changes and queries of snapshots. Thread: the control loop.
namespace varve::control {

Task<Result<admin::ChangeResponse>> create_snapshot(DiskAdminProxy disks,
                                                    admin::CreateSnapshot request,
                                                    meta::OperationGuard guard);
Task<Status> delete_snapshot(meta::NodeContext context, admin::DeleteSnapshot request,
                             meta::OperationGuard guard);

Task<Status> list_snapshots(meta::MetaStore& meta, std::string disk_name,
                            admin::QueryResponse& response);
// The point of version is a snapshot. Sets the sequence, and adds that snapshot.
Task<Status> resolve_snapshot(meta::MetaStore& meta, admin::Version version,
                              admin::QueryResponse& response);

}  // namespace varve::control
