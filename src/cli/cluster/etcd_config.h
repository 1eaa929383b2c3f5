#pragma once

#include <string>
#include <vector>

#include "node/host_files.h"

namespace varve::cli {

// The names of files in the directory in which an etcd member runs.
inline constexpr const char* etcd_config_file_name = "etcd.yaml";
inline constexpr const char* etcd_data_directory_name = "data";
inline constexpr const char* etcd_credentials_directory_name = "credentials";

struct EtcdMember {
  std::string name;
  std::string host;
  uint32_t client_port = 0;  // The peer port follows it.
  bool is_plaintext = false;

  std::string get_client_url() const;
  std::string get_peer_url() const;
  std::vector<std::string> list_addresses() const;
};

// Writes the configuration of member into directory, with paths relative to it. members includes
// member. is_joining is for a member with no data that was added to a running etcd cluster.
// Members that start without data derive the id of their etcd cluster from token.
Status write_etcd_config(const node::Path& directory, const std::string& token,
                         const EtcdMember& member, const std::vector<EtcdMember>& members,
                         bool is_joining);

// Returns a token for an etcd that replaces a lost one. With the former token, members that return
// with the former data would join the new ones, and overwrite them.
std::string generate_etcd_token(const std::string& cluster_id);
// Makes the configuration in directory start a new etcd cluster with token.
Status replace_etcd_token(const node::Path& directory, const std::string& token);

}  // namespace varve::cli
