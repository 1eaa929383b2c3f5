#pragma once

#include <optional>

#include "log/stream_record.h"
#include "meta/cluster/node_context.h"

// Keeps a batch from depending on one failure domain. These functions read the cached membership.
// A log node is available unless it is down, lost, draining or has an impaired device.

namespace varve::log {

// A node that the membership lacks has a domain of its own.
bool is_in_domain(const meta::NodeContext& context, NodeId node_id, const std::string& domain);

// Returns the domain of three or more of nodes, if a log node outside it is available. A batch on
// nodes then needs a copy, or two fragments, outside that domain.
std::optional<std::string> find_dominant_domain(const meta::NodeContext& context,
                                                std::span<const NodeId> nodes);

// True if the available log nodes are in two or more domains.
bool has_two_available_domains(const meta::NodeContext& context);

// True if members have a dominant domain, and an available log node in place of one of its members
// would spread them more evenly.
bool can_spread_members(const meta::NodeContext& context, std::span<const NodeId> members);

}  // namespace varve::log
