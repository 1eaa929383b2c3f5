#pragma once

#include <map>

#include "base/ids.h"
#include "disk/protocol/owner_protocol.pb.h"

namespace varve::disk {

struct DiskMove {
  DiskId disk_id{};
  NodeId destination{};  // May be the owner's node, where another thread then takes the disk.

  bool operator==(const DiskMove&) const = default;
};

// A moved disk brings its unfolded entries along, so no move goes to a thread that has a backlog.
inline bool has_backlog(const ThreadLoad& thread) {
  return thread.is_congested() || thread.is_lagging();
}

// Chooses moves that take load off the busy server threads. No move leaves its destination busier
// than its source, so a disk that fills a thread by itself stays, and its neighbours leave.
std::vector<DiskMove> plan_disk_moves(const std::map<NodeId, LoadResponse>& loads,
                                      size_t max_move_count);

// Chooses moves that even out the request cost of loaded nodes, whose network can saturate long
// before a thread does. A congested node keeps less than its share.
std::vector<DiskMove> plan_node_moves(const std::map<NodeId, LoadResponse>& loads,
                                      size_t max_move_count);

}  // namespace varve::disk
