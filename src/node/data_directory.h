#pragma once

#include "node/cluster_config.h"

namespace varve::node {

// Locks directory against other processes, and checks that it is new or belongs to this node of
// this cluster. The lock lasts as long as the result.
Result<HostFile> claim_data_directory(const Path& directory, std::string_view cluster_id,
                                      NodeId id);

// Changes the identity of a claimed directory to one that the releases before cluster version 4
// refuse, before they change a file or read etcd.
Status exclude_older_releases(const Path& directory);

// Compares devices and inodes, so the directories must exist. A process can take one lock twice.
Status check_directories_are_distinct(const std::vector<Path>& directories);

// False for a directory that is missing or new.
bool is_data_directory_claimed(const Path& directory);

// Writes and syncs a file. A full device or a wrong permission is not a failure of the device.
Status probe_data_directory(const Path& directory);

// The configured capacity, or else the total size of the node's distinct file systems.
Result<uint64_t> measure_capacity(const NodeConfig& node);

// The bytes that the log may take of the file system that holds it.
Result<uint64_t> measure_log_capacity_limit(const NodeConfig& node);

}  // namespace varve::node
