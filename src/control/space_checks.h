#pragma once

#include "control/status_collector.h"

// Whether the stored data would fit on fewer nodes.
namespace varve::control {

// Fails if the other nodes could not take the data of node id and still leave space for clients.
// It accepts a node that is already draining, and leaves too few nodes to set_node_draining.
Status check_space_for_drain(const ClusterObservation& observation, NodeId id);

// Returns a warning if the present repair does not fit, or that of the two largest nodes would not.
std::optional<std::string> find_space_warning(const ClusterObservation& observation);

}  // namespace varve::control
