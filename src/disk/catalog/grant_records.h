#pragma once

#include "disk/catalog/catalog.h"
#include "disk/catalog/grant_records.pb.h"

// The etcd keys of grants, and the changes of a grant that belong to the transaction of its
// attachment. control/grants.h and control/grant_revocation.h have all other uses.
namespace varve::disk {

inline constexpr const char* grant_key_prefix = "grants/";
inline constexpr const char* revocation_key_prefix = "grant_revocations/";

using VersionedGrant = meta::Versioned<admin::Grant>;

std::string get_grant_key(std::string_view client_name, DiskId disk_id);
std::string get_revocation_key(const admin::GrantRevocation& revocation);

void add_removed_grant(admin::GrantRevocation& revocation, const VersionedGrant& grant);
// Returns the transaction that removes the grants of revocation, and records it for the servers.
meta::Transaction make_revocation_transaction(const admin::GrantRevocation& revocation);

// Returns a transaction after which client_name is granted disk. It has a mutation only if the
// grant is absent.
Task<Result<meta::Transaction>> prepare_grant(meta::MetaStore& meta, std::string client_name,
                                              const DiskRecord& disk);
// Returns a transaction after which client_name is not granted disk_id.
Task<Result<meta::Transaction>> prepare_revocation(meta::MetaStore& meta, std::string client_name,
                                                   DiskId disk_id);

}  // namespace varve::disk
