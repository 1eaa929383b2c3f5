#include "node/cluster_config.h"

#include <algorithm>
#include <random>
#include <set>

#include "base/parse.h"

namespace varve::node {
namespace {

Status validate_node_config(const NodeConfig& node) {
  const auto make_node_error = [&](std::string_view message) {
    return make_error(StatusCode::kInvalidArgument, "node id={}: {}", node.id, message);
  };
  if (node.id == NodeId{}) return make_node_error("'id' must be at least 1");
  if (node.host.empty() || node.host == "0.0.0.0" || node.host == "::" ||
      node.host.find_first_of("/[], ") != std::string::npos) {
    return make_node_error(
        fmt::format("host='{}' must be a name or IP address that other nodes reach", node.host));
  }
  // An IPv6 address has at least two colons.
  if (std::ranges::count(node.host, ':') == 1) {
    return make_node_error(fmt::format("host='{}' must not contain a port; set 'port'", node.host));
  }
  if (node.port == 0 || node.port > UINT16_MAX - node_port_count) {
    return make_node_error(fmt::format("port={} must be from 1 to 65528", node.port));
  }
  if (node.roles.empty()) return make_node_error("'roles' is empty");
  for (const std::string& role : node.roles) {
    if (!NodeConfig().has_role(role)) {
      return make_node_error(fmt::format("unknown role '{}': expected server, log or store", role));
    }
  }
  // Appending an empty element makes paths with and without a trailing slash equal.
  std::set<Path> directories;
  for (const Path& directory : node.data_directories) directories.insert(directory / "");
  if (directories.empty() || directories.size() != node.data_directories.size()) {
    return make_node_error("'data_directories' must list one or more distinct directories");
  }
  if (directories.contains(node.log_device_directory / "")) {
    return make_node_error("'log_directory' must not be one of 'data_directories'");
  }
  if (node.store_thread_count > max_store_thread_count) {
    return make_node_error(fmt::format("store_threads={} exceeds {}", node.store_thread_count,
                                       max_store_thread_count));
  }
  if (node.server_thread_count > max_server_thread_count) {
    return make_node_error(
        fmt::format("threads={} exceeds {}", node.server_thread_count, max_server_thread_count));
  }
  return {};
}

Status validate_nodes(const std::vector<NodeConfig>& nodes) {
  if (nodes.empty()) return absl::InvalidArgumentError("there is no [[node]] table");
  std::set<NodeId> ids;
  std::set<std::string> addresses;
  for (const NodeConfig& node : nodes) {
    VARVE_RETURN_IF_ERROR(validate_node_config(node));
    if (!ids.insert(node.id).second) {
      return make_error(StatusCode::kInvalidArgument, "two nodes have id={}", node.id);
    }
    for (uint16_t offset = 0; offset < node_port_count; ++offset) {
      const std::string address = node.get_address(Service{offset});
      if (!addresses.insert(address).second) {
        return make_error(StatusCode::kInvalidArgument,
                          "two nodes use {}: each needs {} consecutive ports", address,
                          node_port_count);
      }
    }
  }
  return {};
}

}  // namespace

std::string NodeConfig::get_address(Service service) const {
  return format_address(host, port + get_value(service));
}

Path NodeConfig::get_log_directory() const {
  return (log_device_directory.empty() ? data_directories.front() : log_device_directory) / "log";
}

std::vector<Path> NodeConfig::list_device_directories() const {
  std::vector<Path> directories = data_directories;
  if (!log_device_directory.empty()) directories.push_back(log_device_directory);
  return directories;
}

std::vector<std::string> NodeConfig::get_store_directories() const {
  std::vector<std::string> directories;
  directories.reserve(data_directories.size());
  for (const Path& directory : data_directories) directories.push_back(directory / "store");
  return directories;
}

bool NodeConfig::has_role(std::string_view role) const {
  return std::ranges::find(roles, role) != roles.end();
}

const NodeConfig* ClusterConfig::find_node(NodeId id) const {
  const auto node = std::ranges::find(nodes, id, &NodeConfig::id);
  return node == nodes.end() ? nullptr : &*node;
}

std::vector<std::string> ClusterConfig::list_server_addresses(Service service) const {
  std::vector<std::string> addresses;
  for (const NodeConfig& node : nodes) {
    if (node.has_role("server")) addresses.push_back(node.get_address(service));
  }
  return addresses;
}

Status validate_cluster_config(const ClusterConfig& config) {
  if (config.cluster_id.empty())
    return absl::InvalidArgumentError("the key 'cluster_id' is required");
  if (const Status status = validate_name(config.cluster_id); !status.ok()) {
    return make_error(StatusCode::kInvalidArgument, "'cluster_id': {}", status);
  }
  if (config.is_plaintext == !config.credentials_directory.empty()) {
    return absl::InvalidArgumentError(
        "set either 'credentials_directory' or, on a trusted network, 'plaintext = true'");
  }
  for (const std::string& name : config.revoked_credentials) {
    if (const Status status = validate_name(name); !status.ok())
      return make_error(StatusCode::kInvalidArgument, "'revoked_credentials': {}", status);
  }
  const std::pair<const char*, bool> zero_checks[] = {
      {"retention", config.retention == 0s},
      {"lost_after", config.lost_after == 0s},
      {"max_fold_delay", config.max_fold_delay == 0s},
      {"cache_size", config.cache_bytes == 0},
      {"max_nbd_connections", config.max_nbd_connection_count == 0}};
  for (const auto& [key, is_zero] : zero_checks) {
    if (is_zero) return make_error(StatusCode::kInvalidArgument, "'{}' must not be 0", key);
  }
  const std::string_view scheme = config.is_plaintext ? "http://" : "https://";
  for (const std::string& endpoint : config.etcd_endpoints) {
    if (!endpoint.starts_with(scheme)) {
      return make_error(StatusCode::kInvalidArgument,
                        "etcd endpoint '{}' must start with {} because plaintext={}", endpoint,
                        scheme, config.is_plaintext);
    }
  }
  VARVE_RETURN_IF_ERROR(validate_nodes(config.nodes));
  if (config.list_server_addresses(Service::nbd).empty()) {
    return absl::InvalidArgumentError("no node has the role 'server'");
  }
  return {};
}

Path find_config_file(const Path& path) {
  std::error_code error;
  const bool is_file = std::filesystem::is_regular_file(path, error) ||
                       (path.extension() == ".toml" && !is_existing_path(path));
  return std::filesystem::absolute(is_file ? path : path / config_file_name).lexically_normal();
}

Result<ClusterConfig> load_cluster_config(const Path& path) {
  const Path file_path = find_config_file(path);
  if (!is_existing_path(file_path)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "there is no cluster configuration at '{}': pass --cluster PATH, set "
                      "VARVE_CLUSTER, or start a cluster with `varve cluster up`",
                      file_path.string());
  }
  VARVE_ASSIGN_OR_RETURN(const std::string text, read_text_file(file_path));
  return parse_cluster_config(text, file_path);
}

Status save_cluster_config(const ClusterConfig& config) {
  VARVE_RETURN_IF_ERROR(validate_cluster_config(config));
  return write_private_file(config.directory / config_file_name, format_cluster_config(config));
}

rpc::TlsFiles get_tls_files(const Path& credentials_directory) {
  return {.ca_certificate_path = credentials_directory / "ca-cert.pem",
          .certificate_path = credentials_directory / "client-cert.pem",
          .private_key_path = credentials_directory / "client-key.pem"};
}

Result<std::unique_ptr<rpc::TlsContext>> load_tls_context(const ClusterConfig& config) {
  if (config.is_plaintext) return std::unique_ptr<rpc::TlsContext>();
  return rpc::TlsContext::load(get_tls_files(config.credentials_directory),
                               config.revoked_credentials);
}

std::string derive_api_address(std::string_view nbd_address) {
  const size_t port_index = nbd_address.rfind(':') + 1;
  const uint64_t port = parse_unsigned(nbd_address.substr(port_index)).value_or(0);
  return fmt::format("{}{}", nbd_address.substr(0, port_index), port + get_value(Service::api));
}

std::string format_address(std::string_view host, uint32_t port) {
  return host.find(':') == std::string_view::npos ? fmt::format("{}:{}", host, port)
                                                  : fmt::format("[{}]:{}", host, port);
}

Path get_process_lock_path(const ClusterConfig& config, std::string_view member_name) {
  return config.directory / "run" / fmt::format("{}.lock", member_name);
}

std::string generate_cluster_id() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}", device(), device());
}

std::string get_node_name(NodeId id) { return fmt::format("node-{}", id); }

}  // namespace varve::node
