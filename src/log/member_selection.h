#pragma once

#include "log/stream_options.h"
#include "log/stream_record.h"
#include "meta/cluster/node_context.h"

namespace varve::log {

// Returns the log nodes that are not removed, best first for one stream. Distinct failure domains
// come first, then local_node, then a walk of a ring that starts at a different point for each node
// and thread, which spreads streams evenly. Nodes that are down or draining come last.
std::vector<NodeId> rank_log_nodes(const std::map<NodeId, meta::NodeRecord>& nodes,
                                   NodeId local_node, uint32_t thread_index);

// Probes log nodes in that order, except for healthy_members, and returns up to five that accept
// appends; fewer than three if there are no more. A draining node is used only to reach three.
Task<std::vector<SegmentMember>> select_members(meta::NodeContext context, uint32_t thread_index,
                                                std::vector<SegmentMember> healthy_members,
                                                StreamOptions options);

}  // namespace varve::log
