#pragma once

#include "node/cluster_config.h"

// The two certificate authorities in an administrator's directory, and what they issue.
namespace varve::cli {

inline constexpr const char* varve_authority_name = "varve";
inline constexpr const char* etcd_authority_name = "etcd";

Status create_authority(const node::ClusterConfig& config, std::string_view name);
// Does nothing for a plaintext cluster.
Status issue_credential(const node::ClusterConfig& config, std::string_view authority_name,
                        const rpc::PeerIdentity& identity, const std::vector<std::string>& hosts,
                        const node::Path& credentials_directory);

// Records, beside the authority, that name has a credential.
Status record_issued_client(const node::ClusterConfig& config, std::string_view name);
// True if config.directory has the authority, but neither that record nor a bundle of name.
bool lacks_issued_client(const node::ClusterConfig& config, std::string_view name);

// True if name is that of the etcd member of a directory in config.directory, such as etcd/3.
bool is_etcd_member_name(const node::ClusterConfig& config, std::string_view name);

// Extends both authorities, and renews their credentials that are in config.directory or in
// other_directories and are not revoked. Returns the directories of those credentials.
Result<std::vector<node::Path>> renew_credentials(const node::ClusterConfig& config,
                                                  std::vector<std::string> other_directories);

// One of the three steps that replace etcd's authority while every process keeps its access: trust
// a new authority too, sign the credentials with it, and stop trusting the former one. Each step
// rewrites the credentials in config.directory that are not revoked, and returns their directories.
// Steps 1 and 2 can be repeated. Step 3 also gives each revoked etcd member a new key for its
// replacement, and omits that directory, which must not reach the revoked host.
Result<std::vector<node::Path>> replace_etcd_authority(const node::ClusterConfig& config, int step);

// Returns nothing while expiry_time is more than 90 days away.
std::optional<std::string> format_expiry_warning(std::string_view holder, WallTime expiry_time);

}  // namespace varve::cli
