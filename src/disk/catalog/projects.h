#pragma once

#include "disk/catalog/catalog.h"
#include "disk/catalog/project_record.pb.h"

// The etcd records of projects and of their tokens. The default project always exists.
namespace varve::disk {

inline constexpr size_t max_token_count_per_project = 1000;
// Followed by the name of a project whose disks may exceed the rate limits of its changed quota.
inline constexpr const char* unfitted_project_key_prefix = "unfitted_projects/";

using VersionedProject = meta::Versioned<ProjectRecord>;

std::string get_project_key(std::string_view project_name);
std::string get_token_key(std::string_view project_name, std::string_view token_name);
// Whatever adds a name or a token to a project compares the project's record and writes this key,
// which the project's deletion compares. So a deleted project gains nothing.
std::string get_project_activity_key(std::string_view project_name);

Status make_missing_project_error(std::string_view project_name);
// entry is the state of the project's key.
Result<VersionedProject> parse_project(std::string_view project_name, const meta::KeyValue& entry);
// The result is never stale. Its revision is zero for the default project without a record.
Task<Result<VersionedProject>> read_project(meta::MetaStore& meta, std::string project_name);
// Returns the first max_count projects whose names are above after_name.
Task<Result<std::vector<ProjectRecord>>> list_projects(meta::MetaStore& meta,
                                                       std::string after_name, size_t max_count);

Task<Status> create_project(meta::MetaStore& meta, ProjectRecord record,
                            meta::OperationGuard guard = {});
// With fits_disks, the transaction records that the caller, or else the controller, is to lower the
// rate limits of the project's disks.
Task<Status> change_quota(meta::MetaStore& meta, std::string project_name,
                          std::function<void(Quota&)> mutate, bool fits_disks,
                          meta::OperationGuard guard = {});
// Refuses a project that has a group, or a disk or image, even a deleted one. Its tokens are
// invalid from that transaction on. They are its remains, like its removed disks.
Task<Status> delete_project(meta::MetaStore& meta, std::string project_name,
                            meta::OperationGuard guard = {});
// The controller's removal of the remains that interrupted deletions have left.
Task<Status> remove_remains_of_deleted_projects(meta::MetaStore& meta);

// The result does not exist unless the token's project does.
Task<Result<meta::Versioned<TokenRecord>>> read_valid_token(meta::MetaStore& meta,
                                                            std::string project_name,
                                                            std::string token_name, ReadMode mode);
// Sets the project_id of token.
Task<Result<TokenRecord>> add_token(meta::MetaStore& meta, TokenRecord token,
                                    meta::OperationGuard guard = {});
Task<Status> remove_token(meta::MetaStore& meta, std::string project_name, std::string token_name,
                          meta::OperationGuard guard = {});
// By name, with the expired ones.
Task<Result<std::vector<TokenRecord>>> list_tokens(meta::MetaStore& meta, std::string project_name);

}  // namespace varve::disk
