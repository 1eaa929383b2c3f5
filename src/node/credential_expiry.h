#pragma once

#include "node/cluster_config.h"

namespace varve::node {

// Returns when the first of the credentials of config expires, and exports that as a metric. A
// plaintext cluster has WallTime::max().
Result<WallTime> export_credential_expiry(const ClusterConfig& config);

}  // namespace varve::node
