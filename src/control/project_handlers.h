#pragma once

#include "control/admin.pb.h"
#include "control/disk_admin_proxy.h"

// The admin API's changes and queries of projects and tokens. Thread: the control loop.
namespace varve::control {

// Applies a Change with change_project, delete_project, issue_token, revoke_token or change_image.
Task<Result<admin::ChangeResponse>> apply_project_change(meta::NodeContext context,
                                                         DiskAdminProxy disks, admin::Change change,
                                                         meta::OperationGuard guard);

// The controller's completion of the changes of quotas, and the deletions, that were interrupted.
Task<Status> finish_project_changes(meta::MetaStore& meta, DiskAdminProxy disks);

// Runs a Query with list_projects, describe_project or list_tokens.
Task<Result<admin::QueryResponse>> run_project_query(meta::MetaStore& meta, admin::Query query);

// Refuses the values of change that exceed the quota of the project of disk_name.
Task<Status> check_settings_fit_quota(meta::MetaStore& meta, std::string disk_name,
                                      disk::SettingsChange change);

}  // namespace varve::control
