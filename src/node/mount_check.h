#pragma once

#include "meta/meta_store.h"
#include "node/cluster_config.h"

// An empty data directory is either a replaced device, which the node refills, or the mount point
// of a device that is not mounted. etcd has the mount point of each directory to tell them apart.

namespace varve::node {

// Fails, and records the reason for `cluster status`, if one of directories has no data and the
// file system that held it is not mounted. It waits for etcd only if a directory has no data.
Task<Status> check_mount_points(meta::MetaStore& meta, NodeId id, std::vector<Path> directories);

// Records the current mount points, waiting through an etcd outage.
Task<> record_mount_points(meta::MetaStore& meta, NodeId id, std::vector<Path> directories);

}  // namespace varve::node
