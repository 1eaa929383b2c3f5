#pragma once

#include "node/cluster_config.h"

// The gateway that `cluster up` starts. These return nothing if the cluster is not local, or if the
// path of its directory is too long for a Unix socket.
namespace varve::cli {

std::optional<node::Path> get_local_gateway_path(const node::ClusterConfig& config);
std::optional<std::string> format_gateway_uri(const node::ClusterConfig& config,
                                              std::string_view export_name);

}  // namespace varve::cli
