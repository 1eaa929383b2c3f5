#pragma once

#include "meta/meta_store.h"
#include "node/cluster_config.h"

// An empty data directory is either a replaced device, which the node refills, or the mount point
// of a device that is not mounted. etcd has the mount point of each directory to tell them apart.
// Each directory has a copy, which tells a device's data from older data below its mount point.

namespace varve::node {

// Fails, and records the reason for `cluster status`, if the file system that held one of
// directories is not mounted, and its data is not there. It waits through an etcd outage, unless
// directories is empty.
Task<Status> check_mount_points(meta::MetaStore& meta, NodeId id, std::vector<Path> directories);

// Shows error in `cluster status` until record_mount_points. It waits through an etcd outage.
Task<Status> record_start_error(meta::MetaStore& meta, NodeId id, std::string error);

// Records the current mount points of directories, and keeps those of other paths, which a failed
// device or a former host may use again. It waits through an etcd outage.
Task<Status> record_mount_points(meta::MetaStore& meta, NodeId id, std::vector<Path> directories);

// True once record_mount_points has succeeded for directory.
bool has_recorded_mount_point(const Path& directory);

}  // namespace varve::node
