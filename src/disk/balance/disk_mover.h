#pragma once

#include "disk/balance/isolation_planner.h"
#include "disk/server/disk_server.h"

namespace varve::disk {

// Has the owner release the disk, and destination acquire it.
Task<Status> move_disk_to_node(DiskServer& server, DiskId disk_id, NodeId destination,
                               meta::OperationGuard guard);

// Whenever the cluster finds this node slow, moves the disks of server whose clients all use a
// gateway to the node's successors. Never returns.
Task<> evacuate_while_slow(DiskServer& server);

// Asks every server for its load, and moves disks off the busy threads. It moves only disks whose
// clients all use a gateway, since any other client would lose its connection.
Task<Status> balance_disk_load(DiskServer& server, IsolationPlanner& isolation_planner);

}  // namespace varve::disk
