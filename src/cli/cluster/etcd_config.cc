#include "cli/cluster/etcd_config.h"

#include <fmt/ranges.h>

#include "cli/output.h"
#include "node/cluster_config.h"

namespace varve::cli {
namespace {

std::string format_url(const EtcdMember& member, uint32_t port) {
  return (member.is_plaintext ? "http://" : "https://") + node::format_address(member.host, port);
}

// etcd binds only to IP addresses, so a member with a host name listens on all of them.
EtcdMember get_listening_member(EtcdMember member) {
  const bool is_ip_address = member.host.find_first_not_of("0123456789.") == std::string::npos ||
                             member.host.find(':') != std::string::npos;
  if (!is_ip_address && member.host != "localhost") member.host = "0.0.0.0";
  return member;
}

}  // namespace

std::string EtcdMember::get_client_url() const { return format_url(*this, client_port); }
std::string EtcdMember::get_peer_url() const { return format_url(*this, client_port + 1); }

std::vector<std::string> EtcdMember::list_addresses() const {
  return {node::format_address(host, client_port), node::format_address(host, client_port + 1)};
}

Status write_etcd_config(const node::Path& directory, const std::string& token,
                         const EtcdMember& member, const std::vector<EtcdMember>& members,
                         bool is_joining) {
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const EtcdMember& peer : members) peers.push_back(peer.name + "=" + peer.get_peer_url());
  Json config{{"name", member.name},
              {"data-dir", etcd_data_directory_name},
              {"listen-client-urls", get_listening_member(member).get_client_url()},
              {"advertise-client-urls", member.get_client_url()},
              {"listen-peer-urls", get_listening_member(member).get_peer_url()},
              {"initial-advertise-peer-urls", member.get_peer_url()},
              {"initial-cluster", fmt::format("{}", fmt::join(peers, ","))},
              {"initial-cluster-token", token},
              {"initial-cluster-state", is_joining ? "existing" : "new"},
              {"enable-grpc-gateway", true},
              {"enable-v2", false},
              {"pre-vote", true},
              // In milliseconds; the longest that the default election timeout permits.
              {"heartbeat-interval", 200},
              // The strict check refuses to replace a member while a second one is down.
              {"strict-reconfig-check", false},
              {"auto-compaction-mode", "periodic"},
              {"auto-compaction-retention", "10m"},
              {"snapshot-count", 10000},
              // In nanoseconds. The write-ahead log, not the backend, makes a commit durable.
              {"backend-batch-interval", 1s / 1ns},
              {"quota-backend-bytes", 8 * gibibyte},
              {"logger", "zap"},
              {"log-level", "warn"}};
  if (!member.is_plaintext) {
    const rpc::TlsFiles files = node::get_tls_files(etcd_credentials_directory_name);
    config["client-transport-security"] = {{"cert-file", files.certificate_path},
                                           {"key-file", files.private_key_path},
                                           {"trusted-ca-file", files.ca_certificate_path},
                                           {"client-cert-auth", true}};
    config["peer-transport-security"] = Json(config["client-transport-security"]);
  }
  // JSON is a subset of YAML.
  return node::write_private_file(directory / etcd_config_file_name, config.dump(2) + "\n");
}

std::string generate_etcd_token(const std::string& cluster_id) {
  return fmt::format("{}-{}", cluster_id, node::generate_cluster_id());
}

Status replace_etcd_token(const node::Path& directory, const std::string& token) {
  const node::Path path = directory / etcd_config_file_name;
  VARVE_ASSIGN_OR_RETURN(const std::string text, node::read_text_file(path));
  Json config = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!config.is_object()) {
    return make_error(StatusCode::kInvalidArgument,
                      "'{}' is not the JSON that `cluster init` has written", path.string());
  }
  config["initial-cluster-token"] = token;
  config["initial-cluster-state"] = "new";
  return node::write_private_file(path, config.dump(2) + "\n");
}

}  // namespace varve::cli
