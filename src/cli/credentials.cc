#include "cli/credentials.h"

#include <unistd.h>

#include <set>

#include "base/parse.h"
#include "rpc/certificate_authority.h"

namespace varve::cli {
namespace {

constexpr Duration expiry_warning_period = std::chrono::days(90);
constexpr const char* next_etcd_authority_name = "etcd-next";

std::pair<node::Path, node::Path> get_authority_paths(const node::ClusterConfig& config,
                                                      std::string_view name) {
  const node::Path directory = config.directory / "authority";
  return {directory / fmt::format("{}-cert.pem", name),
          directory / fmt::format("{}-key.pem", name)};
}

node::Path get_issue_record_path(const node::ClusterConfig& config, std::string_view name) {
  return config.directory / "authority" / "issued" / name;
}

Result<rpc::CertificateAuthority> load_authority(const node::ClusterConfig& config,
                                                 std::string_view name) {
  const auto [certificate_path, key_path] = get_authority_paths(config, name);
  if (node::is_existing_path(key_path))
    return rpc::CertificateAuthority::load(certificate_path, key_path);
  return make_error(StatusCode::kFailedPrecondition,
                    "'{}' is missing: use the directory that `varve cluster init` wrote",
                    key_path.string());
}

bool is_etcd_authority_being_replaced(const node::ClusterConfig& config) {
  return node::is_existing_path(get_authority_paths(config, next_etcd_authority_name).first);
}

bool is_etcd_member_credential(const node::ClusterConfig& config, const node::Path& directory) {
  return directory.parent_path().parent_path() == config.directory / "etcd";
}

// A credential that is written meanwhile would trust only one of the two authorities.
Status check_etcd_authority_is_stable(const node::ClusterConfig& config) {
  if (!is_etcd_authority_being_replaced(config)) return {};
  return absl::FailedPreconditionError(
      "etcd's authority is being replaced; first finish `varve cluster renew "
      "--replace-etcd-authority`");
}

Result<rpc::CertificateAuthority> extend_authority(const node::ClusterConfig& config,
                                                   std::string_view name) {
  const auto [certificate_path, key_path] = get_authority_paths(config, name);
  VARVE_ASSIGN_OR_RETURN(rpc::CertificateAuthority authority, load_authority(config, name));
  VARVE_RETURN_IF_ERROR(authority.extend_validity());
  VARVE_RETURN_IF_ERROR(authority.save(certificate_path, key_path));
  return authority;
}

Status find_credential_directories(const node::Path& root, std::set<node::Path>& directories) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(root, error), end; entry != end;
       entry.increment(error)) {
    const node::Path directory = entry->path().parent_path();
    if (entry->path() == node::get_tls_files(directory).certificate_path)
      directories.insert(directory);
  }
  return error ? node::make_errno_error("search", root, error.value()) : Status();
}

}  // namespace

Status create_authority(const node::ClusterConfig& config, std::string_view name) {
  const auto [certificate_path, key_path] = get_authority_paths(config, name);
  VARVE_RETURN_IF_ERROR(node::create_private_directory(key_path.parent_path()));
  VARVE_ASSIGN_OR_RETURN(
      const rpc::CertificateAuthority authority,
      rpc::CertificateAuthority::create(fmt::format("{} {}", name, config.cluster_id)));
  return authority.save(certificate_path, key_path);
}

Status issue_credential(const node::ClusterConfig& config, std::string_view authority_name,
                        const rpc::PeerIdentity& identity, const std::vector<std::string>& hosts,
                        const node::Path& credentials_directory) {
  if (config.is_plaintext) return {};
  if (identity.role == rpc::PeerRole::node)
    VARVE_RETURN_IF_ERROR(check_etcd_authority_is_stable(config));
  VARVE_ASSIGN_OR_RETURN(const auto authority, load_authority(config, authority_name));
  VARVE_RETURN_IF_ERROR(node::create_private_directory(credentials_directory));
  Status status =
      authority.issue_credential(identity, hosts, node::get_tls_files(credentials_directory));
  // An empty directory would make the next attempt refuse its parent.
  if (!status.ok()) rmdir(credentials_directory.c_str());
  return status;
}

Status record_issued_client(const node::ClusterConfig& config, std::string_view name) {
  return node::write_private_file(get_issue_record_path(config, name), "");
}

bool lacks_issued_client(const node::ClusterConfig& config, std::string_view name) {
  return node::is_existing_path(get_authority_paths(config, varve_authority_name).second) &&
         !node::is_existing_path(get_issue_record_path(config, name)) &&
         !node::is_existing_path(config.directory / "clients" / name);
}

bool is_etcd_member_name(const node::ClusterConfig& config, std::string_view name) {
  constexpr std::string_view prefix = "etcd-";
  return name.starts_with(prefix) && name != prefix &&
         node::is_existing_path(config.directory / "etcd" / name.substr(prefix.size()));
}

Result<std::vector<node::Path>> renew_credentials(const node::ClusterConfig& config,
                                                  std::vector<std::string> other_directories) {
  VARVE_RETURN_IF_ERROR(check_etcd_authority_is_stable(config));
  std::set<node::Path> directories;
  other_directories.push_back(config.directory);
  for (const std::string& root : other_directories)
    VARVE_RETURN_IF_ERROR(find_credential_directories(root, directories));
  VARVE_ASSIGN_OR_RETURN(const auto varve_authority,
                         extend_authority(config, varve_authority_name));
  VARVE_ASSIGN_OR_RETURN(const auto etcd_authority, extend_authority(config, etcd_authority_name));
  std::vector<node::Path> renewed_directories;
  for (const node::Path& directory : directories) {
    const rpc::TlsFiles files = node::get_tls_files(directory);
    Status status = varve_authority.renew_credential(files, config.revoked_credentials);
    if (absl::IsNotFound(status))
      status = etcd_authority.renew_credential(files, config.revoked_credentials);
    if (absl::IsUnauthenticated(status)) continue;
    VARVE_RETURN_IF_ERROR(status);
    renewed_directories.push_back(directory);
  }
  return renewed_directories;
}

Result<std::vector<node::Path>> replace_etcd_authority(const node::ClusterConfig& config,
                                                       int step) {
  VARVE_ASSIGN_OR_RETURN(const auto former, load_authority(config, etcd_authority_name));
  const auto [next_certificate_path, next_key_path] =
      get_authority_paths(config, next_etcd_authority_name);
  if (!is_etcd_authority_being_replaced(config)) {
    if (step != 1)
      return absl::FailedPreconditionError("no replacement has begun; its first step is 1");
    // A verifier looks an authority up by its name, so the two must differ.
    VARVE_ASSIGN_OR_RETURN(const auto created,
                           rpc::CertificateAuthority::create(fmt::format(
                               "{} {}", etcd_authority_name, node::generate_cluster_id())));
    VARVE_RETURN_IF_ERROR(created.save(next_certificate_path, next_key_path));
  }
  VARVE_ASSIGN_OR_RETURN(const auto next, load_authority(config, next_etcd_authority_name));

  std::set<node::Path> candidates;
  VARVE_RETURN_IF_ERROR(find_credential_directories(config.directory, candidates));
  std::vector<node::Path> directories;
  std::vector<node::Path> revoked_member_directories;
  for (const node::Path& directory : candidates) {
    const rpc::TlsFiles files = node::get_tls_files(directory);
    Status status = next.check_credential(files, config.revoked_credentials);
    if (absl::IsNotFound(status)) {
      status = former.check_credential(files, config.revoked_credentials);
      if (status.ok() && step == 3) {
        return make_error(StatusCode::kFailedPrecondition, "'{}' has not had step 2",
                          directory.string());
      }
    }
    if (absl::IsUnauthenticated(status) && is_etcd_member_credential(config, directory))
      revoked_member_directories.push_back(directory);
    if (absl::IsNotFound(status) || absl::IsUnauthenticated(status)) continue;
    VARVE_RETURN_IF_ERROR(status);
    directories.push_back(directory);
  }

  const std::vector trusted = step == 3 ? std::vector{next} : std::vector{former, next};
  for (const node::Path& directory : directories) {
    const rpc::TlsFiles files = node::get_tls_files(directory);
    VARVE_RETURN_IF_ERROR(rpc::CertificateAuthority::write_trusted_authorities(trusted, files));
    if (step == 2) VARVE_RETURN_IF_ERROR(next.adopt_credential(files));
  }
  if (step != 3) return directories;
  for (const node::Path& directory : revoked_member_directories) {
    const rpc::TlsFiles files = node::get_tls_files(directory);
    VARVE_RETURN_IF_ERROR(next.adopt_credential(files, /*should_replace_key=*/true));
    VARVE_RETURN_IF_ERROR(rpc::CertificateAuthority::write_trusted_authorities(trusted, files));
  }
  const auto [certificate_path, key_path] = get_authority_paths(config, etcd_authority_name);
  VARVE_RETURN_IF_ERROR(next.save(certificate_path, key_path));
  for (const node::Path& path : {next_certificate_path, next_key_path}) {
    if (unlink(path.c_str()) != 0) return node::make_errno_error("remove", path);
  }
  return directories;
}

std::optional<std::string> format_expiry_warning(std::string_view holder, WallTime expiry_time) {
  const WallTime now = std::chrono::system_clock::now();
  if (expiry_time > now + expiry_warning_period) return std::nullopt;
  return fmt::format("the credential of {} {} at {}; see `varve cluster renew`", holder,
                     expiry_time > now ? "expires" : "expired", format_time(expiry_time));
}

}  // namespace varve::cli
