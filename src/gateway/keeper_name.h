#pragma once

#include <string>

#include "base/result.h"

namespace varve::gateway {

// Returns the name of the keeper's abstract socket, which all mount namespaces of a network
// namespace share. address is bound: HOST:PORT, or the path of a Unix socket. The name stays the
// same if the socket or its directory is created again, also in a new mount namespace.
Result<std::string> make_keeper_name(const std::string& cluster_id, const std::string& address);

}  // namespace varve::gateway
