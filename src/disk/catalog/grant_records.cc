#include "disk/catalog/grant_records.h"

namespace varve::disk {

std::string get_grant_key(std::string_view client_name, DiskId disk_id) {
  return fmt::format("{}{}/{:016x}", grant_key_prefix, client_name, disk_id);
}

std::string get_revocation_key(const admin::GrantRevocation& revocation) {
  return fmt::format("{}{}/{:016x}-{}", revocation_key_prefix, revocation.client_name(),
                     revocation.grants(0).disk_id(), revocation.grants(0).revision());
}

void add_removed_grant(admin::GrantRevocation& revocation, const VersionedGrant& grant) {
  revocation.set_client_name(grant.value.client_name());
  admin::GrantRevocation::RemovedGrant& removed_grant = *revocation.add_grants();
  removed_grant.set_disk_id(grant.value.disk_id());
  removed_grant.set_disk_name(grant.value.disk_name());
  removed_grant.set_revision(get_value(grant.revision));
}

meta::Transaction make_revocation_transaction(const admin::GrantRevocation& revocation) {
  meta::Transaction transaction;
  for (const auto& grant : revocation.grants()) {
    transaction.remove(get_grant_key(revocation.client_name(), DiskId{grant.disk_id()}),
                       meta::Revision{grant.revision()});
  }
  transaction.put(get_revocation_key(revocation), meta::Revision{}, revocation.SerializeAsString());
  return transaction;
}

Task<Result<meta::Transaction>> prepare_grant(meta::MetaStore& meta, std::string client_name,
                                              const DiskRecord& disk) {
  const std::string key = get_grant_key(client_name, DiskId{disk.id()});
  VARVE_CO_ASSIGN_OR_RETURN(VersionedGrant grant,
                            co_await read_record<admin::Grant>(meta, key, ReadMode::current));
  meta::Transaction transaction;
  transaction.require_revision(key, grant.revision);
  if (grant.exists()) co_return transaction;
  grant.value.set_client_name(std::move(client_name));
  grant.value.set_disk_id(disk.id());
  grant.value.set_disk_name(disk.name());
  transaction.mutations.push_back({key, grant.value.SerializeAsString()});
  co_return transaction;
}

Task<Result<meta::Transaction>> prepare_revocation(meta::MetaStore& meta, std::string client_name,
                                                   DiskId disk_id) {
  const std::string key = get_grant_key(client_name, disk_id);
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedGrant grant,
                            co_await read_record<admin::Grant>(meta, key, ReadMode::current));
  if (!grant.exists()) {
    meta::Transaction transaction;
    transaction.require_revision(key, grant.revision);
    co_return transaction;
  }
  admin::GrantRevocation revocation;
  add_removed_grant(revocation, grant);
  co_return make_revocation_transaction(revocation);
}

}  // namespace varve::disk
