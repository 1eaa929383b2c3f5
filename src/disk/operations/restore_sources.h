#pragma once

#include "disk/operations/operation_execution.h"

namespace varve::disk {

inline constexpr size_t max_operation_member_count = 100'000;

// The state READING_SOURCES: checks every member of request, and publishes one intent for each. An
// intent has a copy of the state to restore, so its source may expire or be purged afterwards.
// It changes no disk, and delays no write.
Task<Result<std::vector<Intent>>> publish_restore_sources(OperationExecution& execution,
                                                          OperationRequest request);

}  // namespace varve::disk
