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
Status write_etcd_config(const node::Path& directory, const std::string& cluster_id,
                         const EtcdMember& member, const std::vector<EtcdMember>& members,
                         bool is_joining);

}  // namespace varve::cli
