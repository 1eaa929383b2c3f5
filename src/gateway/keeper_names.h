#pragma once

#include <string>

#include "base/result.h"

namespace varve::gateway {

// The names of abstract sockets, which all mount namespaces of a network namespace share.
struct KeeperNames {
  std::string current;
  std::string former;  // The only name that the gateways and keepers of older releases know.
};

// address is bound: HOST:PORT, or the path of a Unix socket. The names stay the same if the socket
// or its directory is created again, and current does in a new mount namespace too.
Result<KeeperNames> make_keeper_names(const std::string& cluster_id, const std::string& address);

}  // namespace varve::gateway
