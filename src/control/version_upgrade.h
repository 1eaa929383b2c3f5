#pragma once

#include "meta/cluster/cluster_version.h"

namespace varve::control {

// Raises the cluster version to that of this binary if every node that is not removed supports it.
// It first refuses older binaries, and checks the nodes again after join_delay, in which one that
// was already admitted registers. Any node may call it, also several at once.
Task<Status> raise_cluster_version(meta::MetaStore& meta, Duration join_delay);

// Fails with kFailedPrecondition if the cluster needs a newer binary. Gives a cluster without nodes
// the version of this binary. Call it before a node registers.
Task<Status> join_cluster_version(meta::MetaStore& meta);

}  // namespace varve::control
