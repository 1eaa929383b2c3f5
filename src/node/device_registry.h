#pragma once

#include "gc/unused_directories.h"
#include "meta/meta_store.h"
#include "node/cluster_config.h"

// etcd lists the devices of each node by the ids in their labels, with their paths, mount points
// and roles. A listed device is a member, and stays one while the node runs without it.
// A device is retired when another takes its path, and all are when the node starts without any
// member. A member gets a new id at another address or mount point, which retires its other copies.
// Invariant: after a crash at any point of record_devices, the same directories can start.
// The directories of each NodeConfig are those that the start uses. All functions wait through an
// etcd outage, and block on the devices.
namespace varve::node {

struct UnmountedDevice {
  Path directory;
  std::string fault;
};

// Returns those of directories that are not on the file system of their device, which is not
// mounted. Such a directory may be empty or have older data, and is no replacement of that device.
Task<Result<std::vector<UnmountedDevice>>> find_unmounted_devices(meta::MetaStore& meta, NodeId id,
                                                                  std::vector<Path> directories);

// Fails if a device is not mounted, or if the node would start without the files of its log.
// Returns a superseded error if some directories are retired and none is a member.
Task<Status> check_devices(meta::MetaStore& meta, NodeConfig node);
// Makes all directories members. Call it once this process has superseded the node's earlier ones.
Task<Status> record_devices(meta::MetaStore& meta, NodeConfig node);

// Looks at all directories of node, whatever its roles. It does not use etcd.
gc::UnusedDirectories find_unused_directories(const NodeConfig& node);

// Shows error in `cluster status` until record_devices.
Task<Status> record_start_error(meta::MetaStore& meta, NodeId id, std::string error);

}  // namespace varve::node
