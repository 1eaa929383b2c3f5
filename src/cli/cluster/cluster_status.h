#pragma once

#include "cli/session.h"

namespace varve::cli {

// Like AdminClient::get_status, but a cluster that does not respond yields the health
// "unavailable", and every configured node is listed.
Task<Result<admin::ClusterStatus>> read_cluster_status(Session& session);
// Sets referenced_bytes, unless that takes more than a moment.
Task<> add_usage_estimate(Session& session, admin::ClusterStatus& status);
void print_cluster_status(const node::ClusterConfig& config, const admin::ClusterStatus& status,
                          bool is_json);

}  // namespace varve::cli
