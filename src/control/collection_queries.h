#pragma once

#include <functional>

#include "control/admin.pb.h"
#include "history/history_context.h"
#include "meta/cluster/node_context.h"

// The queries that wait for a cycle of garbage collection, which the controller runs.
namespace varve::control {

// Returns the control address of the controller, or an empty string. It is a hint.
using ControllerLocator = std::function<std::string()>;

Task<Status> collect_garbage(meta::NodeContext context, uint64_t nonce,
                             ControllerLocator find_controller, admin::QueryResponse& response);

// See gc::erase_garbage.
Task<Status> erase_garbage(meta::NodeContext context, history::HistoryContext& history,
                           ControllerLocator find_controller,
                           std::function<Task<Status>()> run_folds, admin::QueryResponse& response);

// Adds to summary the disks that refer to objects which no node has.
Task<Status> check_references(meta::NodeContext context, uint64_t nonce,
                              ControllerLocator find_controller, admin::ScrubSummary& summary);

}  // namespace varve::control
