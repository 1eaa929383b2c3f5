#include "cli/cluster/deployment.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "base/parse.h"
#include "cli/cluster/etcd_config.h"
#include "cli/credentials.h"
#include "cli/output.h"
#include "cli/session.h"

namespace varve::cli {
namespace {

constexpr uint32_t default_etcd_port = 2379;
// Separates the default ports of members that share a host.
constexpr uint32_t port_stride = 10;
constexpr size_t default_etcd_member_count = 5;
constexpr const char* credentials_directory_name = "credentials";

struct HostAndPort {
  std::string host;
  std::optional<uint16_t> port;
};

// An invisible character would name another host, directory or failure domain.
Status check_is_visible(std::string_view name, const std::string& value) {
  // A byte order mark, and the no-break and zero-width spaces, in UTF-8.
  constexpr const char* invisible_characters[] = {"\xef\xbb\xbf", "\xc2\xa0", "\xe2\x80\x8b"};
  const auto is_in_value = [&](const char* text) { return absl::StrContains(value, text); };
  if (absl::StripAsciiWhitespace(value) == value &&
      std::ranges::none_of(value, absl::ascii_iscntrl) &&
      std::ranges::none_of(invisible_characters, is_in_value)) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument,
                    "{}='{}' has surrounding whitespace or an invisible character, such as the "
                    "carriage return of a Windows line end",
                    name, absl::CHexEscape(value));
}

Result<HostAndPort> parse_host_and_port(std::string_view text) {
  VARVE_RETURN_IF_ERROR(check_is_visible("address", std::string(text)));
  HostAndPort result;
  const size_t colon_index = text.rfind(':');
  if (colon_index != std::string_view::npos && !text.ends_with(']')) {
    const Result<uint64_t> port = parse_unsigned(text.substr(colon_index + 1));
    const bool is_bare_ipv6 = text.find(':') != colon_index && !text.starts_with('[');
    if (!port.ok() || *port == 0 || *port >= UINT16_MAX || is_bare_ipv6) {
      return make_error(StatusCode::kInvalidArgument,
                        "invalid address '{}': expected HOST, HOST:PORT or [IPV6]:PORT", text);
    }
    result.port = *port;
    text = text.substr(0, colon_index);
  }
  if (text.starts_with('[') && text.ends_with(']')) text = text.substr(1, text.size() - 2);
  if (text.empty()) return absl::InvalidArgumentError("an address has an empty host");
  result.host = text;
  return result;
}

Status apply_node_attribute(const std::string& attribute, node::NodeConfig& node) {
  const std::pair<std::string, std::string> pair =
      absl::StrSplit(attribute, absl::MaxSplits('=', 1));
  const auto& [key, value] = pair;
  VARVE_RETURN_IF_ERROR(check_is_visible(key, value));
  if (key == "domain" && !value.empty()) {
    node.failure_domain = value;
  } else if (key == "roles") {
    node.roles = absl::StrSplit(value, '+');
  } else if (key == "data" && value.starts_with('/')) {
    node.data_directories.emplace_back(value);
  } else if (key == "log" && value.starts_with('/')) {
    node.log_device_directory = value;
  } else if (key == "capacity") {
    VARVE_ASSIGN_OR_RETURN(node.capacity_bytes, parse_size(value));
  } else if (key == "threads") {
    VARVE_ASSIGN_OR_RETURN(const uint64_t thread_count, parse_unsigned(value));
    node.server_thread_count = std::min<uint64_t>(thread_count, UINT32_MAX);
  } else {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid node attribute '{}': expected {}, with absolute directories",
                      attribute, node_specification_syntax);
  }
  return {};
}

Status check_domain_spelling(const std::string& domain, const node::ClusterConfig& config) {
  for (const node::NodeConfig& other : config.nodes) {
    const std::string other_domain(absl::StripAsciiWhitespace(other.failure_domain));
    if (other_domain == domain) return {};
    if (!absl::EqualsIgnoreCase(other_domain, domain)) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "domain='{}' differs only in case from domain='{}' of node {}", domain,
                      other_domain, other.id);
  }
  return {};
}

Status append_node(const std::string& specification, NodeId id, node::ClusterConfig& config) {
  const std::vector<std::string> parts = absl::StrSplit(specification, ',');
  VARVE_ASSIGN_OR_RETURN(const HostAndPort address, parse_host_and_port(parts.front()));
  node::NodeConfig node{.id = id, .host = address.host, .failure_domain = address.host};
  const auto has_same_address = [&](const node::NodeConfig& other) {
    return other.host == node.host && other.port == node.port;
  };
  while (std::ranges::any_of(config.nodes, has_same_address)) node.port += port_stride;
  node.port = address.port.value_or(node.port);
  for (const std::string& attribute : std::span(parts).subspan(1)) {
    VARVE_RETURN_IF_ERROR(apply_node_attribute(attribute, node));
  }
  VARVE_RETURN_IF_ERROR(check_domain_spelling(node.failure_domain, config));
  if (node.data_directories.empty()) {
    node.data_directories.push_back(node::Path("/var/lib/varve") / node::get_node_name(node.id));
  }
  config.nodes.push_back(std::move(node));
  return {};
}

Result<std::vector<EtcdMember>> list_etcd_members(const DeploymentSettings& settings,
                                                  const node::ClusterConfig& config) {
  std::vector<HostAndPort> addresses;
  for (const std::string& specification : settings.etcd_specifications) {
    VARVE_ASSIGN_OR_RETURN(addresses.emplace_back(), parse_host_and_port(specification));
  }
  if (addresses.empty()) {
    for (const node::NodeConfig& node : config.nodes) addresses.push_back({.host = node.host});
    addresses.resize(std::min(addresses.size(), default_etcd_member_count));
  }
  std::vector<EtcdMember> members;
  for (const HostAndPort& address : addresses) {
    const auto colocated_count = std::ranges::count(members, address.host, &EtcdMember::host);
    members.push_back(
        {.name = fmt::format("etcd-{}", members.size() + 1),
         .host = address.host,
         .client_port = address.port.value_or(default_etcd_port + port_stride * colocated_count),
         .is_plaintext = settings.is_plaintext});
  }
  return members;
}

node::ClusterConfig relocate_config(node::ClusterConfig config, const node::Path& directory) {
  config.directory = std::filesystem::absolute(directory).lexically_normal();
  if (!config.is_plaintext)
    config.credentials_directory = config.directory / credentials_directory_name;
  return config;
}

Status write_node_bundle(const node::ClusterConfig& config, const node::NodeConfig& node) {
  node::ClusterConfig bundle = relocate_config(config, get_node_bundle_directory(config, node.id));
  bundle.default_node_id = node.id;
  // The node would record the name in etcd for good, but the member's replacement reuses it.
  std::erase_if(bundle.revoked_credentials,
                [&](const std::string& name) { return is_etcd_member_name(config, name); });
  if (!config.is_plaintext)
    bundle.etcd_credentials_directory = bundle.directory / "etcd-credentials";
  const rpc::PeerIdentity identity{rpc::PeerRole::node, node::get_node_name(node.id)};
  VARVE_RETURN_IF_ERROR(issue_credential(config, varve_authority_name, identity, {node.host},
                                         bundle.credentials_directory));
  VARVE_RETURN_IF_ERROR(issue_credential(config, etcd_authority_name, identity, {},
                                         bundle.etcd_credentials_directory));
  return node::save_cluster_config(bundle);
}

Status write_etcd_bundles(const node::ClusterConfig& config,
                          const std::vector<EtcdMember>& members) {
  for (size_t index = 0; index < members.size(); ++index) {
    const EtcdMember& member = members[index];
    const node::Path directory = config.directory / "etcd" / fmt::to_string(index + 1);
    VARVE_RETURN_IF_ERROR(
        write_etcd_config(directory, config.cluster_id, member, members, /*is_joining=*/false));
    // The member's JSON gateway connects to the member itself over loopback.
    VARVE_RETURN_IF_ERROR(
        issue_credential(config, etcd_authority_name, {rpc::PeerRole::node, member.name},
                         {member.host, "127.0.0.1"}, directory / etcd_credentials_directory_name));
  }
  return {};
}

// Returns an empty status if the cluster does not respond.
admin::ClusterStatus try_read_status(const node::ClusterConfig& config, bool is_json) {
  admin::ClusterStatus cluster;
  const Status status = run_session(config, is_json, [&](Session& session) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(cluster, co_await session.admin.get_status());
    co_return Status();
  });
  if (!status.ok())
    print_warning(is_json, fmt::format("assuming that no node was removed, because {}", status));
  return cluster;
}

// The administrator's file need not have the changes that the nodes' files have had since.
node::ClusterConfig adopt_settings(node::ClusterConfig config, const admin::ClusterStatus& cluster,
                                   bool is_json) {
  if (!cluster.has_settings()) return config;
  const auto adopt_value = [&](std::string_view key, auto& field, auto value) {
    if (std::exchange(field, value) == value) return;
    print_warning(is_json, fmt::format("the new node gets the cluster's '{}', which differs from "
                                       "that in the administrator's file",
                                       key));
  };
  const admin::ClusterSettings& settings = cluster.settings();
  adopt_value("retention", config.retention, Duration(settings.retention_ns()));
  adopt_value("allow_purge", config.allow_purge, settings.allow_purge());
  adopt_value("lost_after", config.lost_after, Duration(settings.lost_after_ns()));
  adopt_value("erasure_coding", config.has_erasure_coding, settings.has_erasure_coding());
  return config;
}

// Only the cluster knows which nodes are removed. Returns an id that no node has had.
NodeId erase_removed_nodes(node::ClusterConfig& config, const admin::ClusterStatus& cluster) {
  NodeId last_id = std::ranges::max(config.nodes, {}, &node::NodeConfig::id).id;
  for (const admin::NodeStatus& node : cluster.nodes()) {
    const NodeId id{node.id()};
    last_id = std::max(last_id, id);
    if (node.is_removed())
      std::erase_if(config.nodes, [&](const node::NodeConfig& other) { return other.id == id; });
  }
  return get_next(last_id);
}

Status require_empty_directory(const node::Path& directory) {
  if (!node::has_directory_entries(directory)) return {};
  return make_error(StatusCode::kAlreadyExists, "'{}' is not empty; choose a new directory",
                    directory.string());
}

}  // namespace

node::Path get_node_bundle_directory(const node::ClusterConfig& config, NodeId id) {
  return config.directory / "nodes" / fmt::to_string(id);
}

Result<node::ClusterConfig> create_deployment(const node::Path& directory,
                                              const DeploymentSettings& settings) {
  node::ClusterConfig config = relocate_config({.cluster_id = node::generate_cluster_id(),
                                                .is_plaintext = settings.is_plaintext,
                                                .retention = settings.retention,
                                                .allow_purge = settings.allow_purge,
                                                .has_erasure_coding = settings.has_erasure_coding},
                                               directory);
  for (const std::string& specification : settings.node_specifications) {
    VARVE_RETURN_IF_ERROR(
        append_node(specification, static_cast<NodeId>(config.nodes.size() + 1), config));
  }
  VARVE_ASSIGN_OR_RETURN(const auto members, list_etcd_members(settings, config));
  for (const EtcdMember& member : members) config.etcd_endpoints.push_back(member.get_client_url());
  VARVE_RETURN_IF_ERROR(node::validate_cluster_config(config));
  for (const char* role : {"log", "store"}) {
    const auto has_role = [&](const node::NodeConfig& node) { return node.has_role(role); };
    if (std::ranges::count_if(config.nodes, has_role) < 3) {
      return make_error(StatusCode::kInvalidArgument,
                        "a cluster needs at least 3 nodes with the {} role, and 5 to keep serving "
                        "after two failures",
                        role);
    }
  }
  VARVE_RETURN_IF_ERROR(require_empty_directory(directory));

  VARVE_RETURN_IF_ERROR(node::save_cluster_config(config));
  if (!config.is_plaintext) {
    VARVE_RETURN_IF_ERROR(create_authority(config, varve_authority_name));
    VARVE_RETURN_IF_ERROR(create_authority(config, etcd_authority_name));
  }
  VARVE_RETURN_IF_ERROR(issue_credential(config, varve_authority_name,
                                         {rpc::PeerRole::admin, "admin"}, {},
                                         config.credentials_directory));
  for (const node::NodeConfig& node : config.nodes)
    VARVE_RETURN_IF_ERROR(write_node_bundle(config, node));
  VARVE_RETURN_IF_ERROR(write_etcd_bundles(config, members));
  return config;
}

Result<NodeId> add_deployment_node(const node::Path& config_path, const std::string& specification,
                                   bool is_json) {
  VARVE_ASSIGN_OR_RETURN(node::ClusterConfig config, node::load_cluster_config(config_path));
  // Concurrent commands would choose one id, so the file is read again under the lock.
  VARVE_ASSIGN_OR_RETURN(const node::HostFile lock,
                         node::acquire_file_lock(node::get_process_lock_path(config, "command")));
  VARVE_ASSIGN_OR_RETURN(config, node::load_cluster_config(config_path));
  if (config.is_local()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "add a node to a local cluster with `varve cluster up --nodes {}`",
                      config.nodes.size() + 1);
  }
  const admin::ClusterStatus cluster = try_read_status(config, is_json);
  const NodeId id = erase_removed_nodes(config, cluster);
  VARVE_RETURN_IF_ERROR(append_node(specification, id, config));
  VARVE_RETURN_IF_ERROR(node::validate_cluster_config(config));
  VARVE_RETURN_IF_ERROR(
      write_node_bundle(adopt_settings(config, cluster, is_json), config.nodes.back()));
  VARVE_RETURN_IF_ERROR(node::write_private_file(node::find_config_file(config_path),
                                                 node::format_cluster_config(config)));
  return config.nodes.back().id;
}

Status write_client_bundle(const node::ClusterConfig& config, const rpc::PeerIdentity& identity,
                           const node::Path& output_directory, bool is_json) {
  if (config.is_plaintext) {
    return absl::FailedPreconditionError("the cluster sets 'plaintext', so it has no credentials");
  }
  VARVE_RETURN_IF_ERROR(require_empty_directory(output_directory));
  node::ClusterConfig bundle = config;
  erase_removed_nodes(bundle, try_read_status(config, is_json));
  bundle = relocate_config(std::move(bundle), output_directory);
  bundle.etcd_endpoints.clear();
  VARVE_RETURN_IF_ERROR(
      issue_credential(config, varve_authority_name, identity, {}, bundle.credentials_directory));
  return node::save_cluster_config(bundle);
}

}  // namespace varve::cli
