#pragma once

#include "disk/operations/operation_execution.h"

namespace varve::disk {

// The state HOLDING: holds every member, publishes the heads with the restore entries, and commits
// the operation. It can be repeated from its start on another node.
Task<Status> hold_and_commit_restores(OperationExecution& execution, std::vector<Intent> intents,
                                      bool is_forced);

}  // namespace varve::disk
