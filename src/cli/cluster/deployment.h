#pragma once

#include "node/cluster_config.h"

// Writes the directories of a multi-host cluster, which docs/configuration.md describes: the
// administrator's, and inside it one to copy to each node, etcd member and client.
namespace varve::cli {

struct DeploymentSettings {
  std::vector<std::string> node_specifications;
  std::vector<std::string> etcd_specifications;  // Empty selects the hosts of the first five nodes.
  Duration retention = 72h;
  bool allow_purge = false;
  bool has_erasure_coding = node::ClusterConfig().has_erasure_coding;
  bool is_plaintext = false;
};

inline constexpr const char* node_specification_syntax =
    "HOST[:PORT][,domain=NAME][,roles=server+log+store][,data=DIRECTORY]..."
    "[,log=DIRECTORY][,threads=N][,capacity=SIZE]";

Result<node::ClusterConfig> create_deployment(const node::Path& directory,
                                              const DeploymentSettings& settings);
// Adds the node to the configuration at config_path, and writes its directory. Both leave out
// removed nodes, as does a client's bundle. is_json is for warnings.
Result<NodeId> add_deployment_node(const node::Path& config_path, const std::string& specification,
                                   bool is_json);
node::Path get_node_bundle_directory(const node::ClusterConfig& config, NodeId id);
// Writes a configuration and a new credential for identity into output_directory.
Status write_client_bundle(const node::ClusterConfig& config, const rpc::PeerIdentity& identity,
                           const node::Path& output_directory, bool is_json);

}  // namespace varve::cli
