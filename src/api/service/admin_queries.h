#pragma once

#include <functional>

#include "base/result.h"
#include "control/admin.pb.h"
#include "runtime/task.h"

// Reports that take several queries of the admin API. A node runs them on its own ControlPlane, and
// the command line through its AdminClient, which also reaches nodes of the previous release.
namespace varve::api {

using QueryFunction = std::function<Task<Result<admin::QueryResponse>>(admin::Query)>;

Task<Result<admin::DiskDetails>> describe_disk(QueryFunction run_query, std::string name);
Task<Result<disk::AttachmentReport>> query_attachments(QueryFunction run_query,
                                                       std::string disk_name);

struct DiskReport {
  admin::DiskDetails details;  // With its space and activity.
  disk::AttachmentReport attachments;
};

Task<Result<DiskReport>> inspect_disk(QueryFunction run_query, std::string name);

// Returns a deletion for each member that has a snapshot of that name, or kNotFound if none has.
Task<Result<std::vector<admin::Change>>> plan_group_snapshot_deletion(QueryFunction run_query,
                                                                      std::string group_name,
                                                                      std::string snapshot_name);

// Returns the cause of an abort with its own code.
Status get_abort_cause(const disk::OperationRecord& record);
// new_name is empty for a restore in place.
disk::RestoreMember make_restore_member(const admin::Version& source, const std::string& new_name);

}  // namespace varve::api
