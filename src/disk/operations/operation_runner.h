#pragma once

#include "disk/operations/operation_execution.h"

namespace varve::disk {

// Runs operations: changes of several disks that are applied wholly or not at all. An operation
// continues without its caller, and on another node if its executor fails. The lease only selects
// the executor; the revision of the operation's record fences a former one.
// Thread: the event loop of server.
class OperationRunner {
 public:
  explicit OperationRunner(DiskServer& server) : server_(server), context_(server.get_context()) {}

  // Starts the operation unless id exists, and returns its decided record. A repeated call, on any
  // node, returns the same decision. guard restricts only the start.
  Task<Result<OperationRecord>> run_operation(std::string id, OperationRequest request,
                                              meta::OperationGuard guard);
  // Aborts the operation unless it is decided, and returns its decided record. An id that has not
  // been used yet can no longer start.
  Task<Result<OperationRecord>> cancel_operation(std::string id, meta::OperationGuard guard);
  // For the controller. Takes over each operation whose lease has not changed for seconds of calls.
  Task<Status> resume_abandoned_operations();

 private:
  struct LeaseObservation {
    meta::Revision revision{};
    MonotonicTime first_time;
  };

  std::string make_lease() const;
  Task<Status> start_operation(std::string id, OperationRequest request,
                               meta::OperationGuard guard);
  // It waits for the end of the holds too, but for at most operation_timeout.
  Task<OperationRecord> wait_for_outcome(std::string id);
  Task<Status> take_over_if_abandoned(std::string id, meta::Revision lease_revision,
                                      LeaseObservation& observation);
  // Has no effect if the operation has finished, or if its lease has changed since lease_revision.
  Task<Status> take_over(std::string id, std::optional<meta::Revision> lease_revision);

  // request is absent after a takeover.
  Task<> execute_with_lease(std::string id, VersionedOperation operation,
                            meta::Revision lease_revision, std::optional<OperationRequest> request);
  // Returns when another node has changed the lease.
  Task<Status> renew_lease(std::string id, meta::Revision revision);
  Task<Status> execute(std::string id, VersionedOperation operation,
                       std::optional<OperationRequest> request);

  DiskServer& server_;
  ServerContext& context_;
  std::map<std::string, LeaseObservation> observations_;  // By operation id.
  TaskGroup executions_;
};

}  // namespace varve::disk
