#pragma once

#include "control/admin.pb.h"
#include "control/disk_admin_proxy.h"
#include "history/history_context.h"
#include "meta/operation_guard.h"

// The admin API's requests about the membership and the history of groups. Thread: the control
// loop.
namespace varve::control {

Task<Status> apply_group_change(meta::NodeContext context, admin::ChangeGroup change,
                                meta::OperationGuard guard);

// Returns the group name, or all groups of its project if its local name is empty.
Task<Result<admin::QueryResponse>> describe_groups(meta::MetaStore& meta, std::string name);

// Returns buckets that each sum the entries of all members, and so have no first_sequence. The
// range of request names the group, and has times or open ends.
Task<Result<admin::QueryResponse>> read_group_timeline(meta::MetaStore& meta, DiskAdminProxy disks,
                                                       history::HistoryContext& history,
                                                       admin::ReadTimeline request);

}  // namespace varve::control
