#pragma once

#include "control/admin_client.h"

namespace varve::control {

// Submits the changes of one operation until it is decided. Its id makes a repetition harmless, but
// only while its record exists, which is for at least an hour after its end. So every change is
// issued at a time at which the operation had not ended, and is refused 10 minutes after that time.
class OperationSubmitter {
 public:
  // start_time_ns is a cluster time before the first submission.
  OperationSubmitter(AdminClient& admin, std::string id, int64_t start_time_ns)
      : admin_(admin), id_(std::move(id)), issued_at_ns_(start_time_ns) {}

  // After any error but kUnknown, nothing has been or will be changed.
  Task<Result<disk::OperationReport>> run_operation(disk::OperationRequest request);
  // Returns the report of an operation that has committed meanwhile, too.
  Task<Result<disk::OperationReport>> cancel_operation();

 private:
  Task<Result<disk::OperationReport>> submit_until_decided(admin::Change change,
                                                           bool may_have_started);

  AdminClient& admin_;
  const std::string id_;
  int64_t issued_at_ns_;
};

Task<Result<disk::OperationReport>> query_operation(AdminClient& admin, std::string id);

}  // namespace varve::control
