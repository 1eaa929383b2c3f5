#pragma once

#include "control/admin.pb.h"
#include "history/history_context.h"
#include "meta/cluster/node_context.h"

// Samples disks into the UsageLedgers of their projects, and derives the HistoryVerdicts from them.
// Any number of nodes may do so at once. Thread: the control loop.
namespace varve::control {

// Records what it returns, so that no later result has a lower total.
Task<Result<admin::QueryResponse>> read_project_usage(meta::NodeContext context,
                                                      history::HistoryContext& history,
                                                      admin::ReadUsage request);

// For the controller. Records the usage of all projects every five minutes, and in between updates
// the verdicts of those that have a history quota.
Task<> account_usage_periodically(meta::NodeContext context, history::HistoryContext& history);

}  // namespace varve::control
