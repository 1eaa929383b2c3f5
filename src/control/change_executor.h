#pragma once

#include "control/admin.pb.h"
#include "control/disk_admin_proxy.h"
#include "control/status_collector.h"

namespace varve::control {

// Of this node. The first two are combined with those of the others: see cluster_settings.h.
struct ChangePolicy {
  Duration default_retention = 72h;
  bool allow_purge = false;
  bool uses_grants = false;  // False without TLS.
};

// Validates and applies the changes of the admin API. Thread: the control loop.
class ChangeExecutor {
 public:
  ChangeExecutor(meta::NodeContext context, DiskAdminProxy disks, StatusCollector& status_collector,
                 ChangePolicy policy)
      : context_(context), disks_(disks), status_collector_(status_collector), policy_(policy) {}

  Task<Result<admin::ChangeResponse>> apply_change(admin::Change change,
                                                   meta::OperationGuard guard);

  const ChangePolicy& get_policy() const { return policy_; }

 private:
  Task<Status> apply_change_without_result(const admin::Change& change,
                                           const meta::OperationGuard& guard);
  Task<Result<admin::ChangeResponse>> create_disks(const admin::CreateDisks& request,
                                                   const meta::OperationGuard& guard);
  Task<Result<disk::DiskRecord>> create_disk(admin::NewDisk request, Duration default_retention,
                                             const meta::OperationGuard& guard);
  Task<Status> run_operation(admin::RunOperation request, const meta::OperationGuard& guard);
  Task<Status> delete_disk(std::string name, const admin::Delete& request,
                           const meta::OperationGuard& guard);
  Task<Status> undelete_disk(std::string name, bool is_image, const meta::OperationGuard& guard);
  Task<Status> change_settings(admin::ChangeSettings request, const meta::OperationGuard& guard);
  Task<Status> purge_disk(std::string name, bool is_image, const meta::OperationGuard& guard);
  Task<Status> check_purge_is_allowed(std::string name) const;
  Task<Status> remove_node_safely(NodeId id, bool is_forced, const meta::OperationGuard& guard);

  meta::NodeContext context_;
  DiskAdminProxy disks_;
  StatusCollector& status_collector_;
  ChangePolicy policy_;
};

}  // namespace varve::control
