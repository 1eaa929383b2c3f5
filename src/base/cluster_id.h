#pragma once

#include "base/parse.h"

namespace varve {

// Without TLS, only this check keeps a cluster from using a host that another cluster has reused.
// The error is kUnavailable, since the peer's own node is no longer at that address. A server whose
// own_id is empty accepts every peer.
inline Status check_cluster_id(std::string_view own_id, std::string_view peer_id) {
  if (own_id.empty() || own_id == peer_id) return {};
  return make_error(StatusCode::kUnavailable,
                    "the node belongs to cluster_id={}, not to cluster_id={}", own_id,
                    peer_id.substr(0, max_name_length));
}

}  // namespace varve
