#pragma once

// Distinguishes this cluster's etcd from another cluster's on a reused address, and from one that
// was wiped. etcd's own cluster id cannot: it is the same after a wipe.

#include <functional>

#include "meta/etcd/etcd_client.h"

namespace varve::meta {

// Returns another node of the cluster that is running, if there is one.
using PeerFinder = std::function<Task<std::optional<NodeId>>()>;

// Returns once the identity key of the node exists, which it creates at the node's first start.
// has_local_state says that the node has run before, so that only an etcd that has its record
// qualifies. Otherwise an etcd without any node qualifies only if find_running_peer finds none.
// Fails only for invalid options.
Task<Status> join_etcd(EtcdOptions options, NodeId id, bool has_local_state,
                       PeerFinder find_running_peer = {});

}  // namespace varve::meta
