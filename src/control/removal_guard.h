#pragma once

#include "control/status_collector.h"

namespace varve::control {

// Fails if the removal of node id may be the third loss of a partition or a log segment, or exceed
// the parity of a stripe group, and also if observation cannot exclude that. is_forced accepts that
// risk, but only for a node that does not respond: a running one can still copy its data.
Status check_removal(const ClusterObservation& observation, NodeId id, bool is_forced);

// Applies check_removal to the present state of the cluster. It waits up to 20 s for the takeovers
// and folds that verify the copies of unfolded writes.
Task<Status> check_removal(StatusCollector& status_collector, NodeId id, bool is_forced);

}  // namespace varve::control
