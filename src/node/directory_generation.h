#pragma once

#include <vector>

#include "meta/meta_store.h"
#include "node/host_files.h"

// A node's generation grows with each start in which none of its directories has one, as on a new
// host, and with each start at another address, as on a host with a copy of them. etcd and every
// directory record it, so directories that missed such a start are recognized.
namespace varve::node {

// Returns a superseded error if the highest generation of directories is lower than the one in
// etcd. Directories without any are accepted, unless one cannot be read. Waits through an etcd
// outage.
Task<Status> check_directory_generation(meta::MetaStore& meta, NodeId id,
                                        std::vector<Path> directories);

// Makes directories the current ones of the node. Waits through an etcd outage.
Task<Status> record_directory_generation(meta::MetaStore& meta, NodeId id, std::string address,
                                         std::vector<Path> directories);

}  // namespace varve::node
