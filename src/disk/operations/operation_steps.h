#pragma once

#include "disk/operations/operation_execution.h"

// The two halves of an operation. Each continues from whatever an earlier executor has recorded.
namespace varve::disk {

// request is absent if another node has started the operation. After an error the caller aborts.
Task<Status> prepare_and_commit(OperationExecution& execution,
                                std::optional<OperationRequest> request);

// Ends every hold as the decision says, and removes all that the operation has stored but its
// record and its result. Returns kCancelled if the operation is undecided.
Task<Status> finish_operation(DiskServer& server, std::string id);

}  // namespace varve::disk
