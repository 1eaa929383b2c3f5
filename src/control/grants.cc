#include "control/grants.h"

#include <set>

#include "base/parse.h"
#include "base/slices.h"
#include "disk/catalog/catalog.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr size_t max_concurrent_lookup_count = 64;

std::string get_client_prefix(std::string_view client_name) {
  return fmt::format("{}{}/", grant_key_prefix, client_name);
}

// values has the serialized grants by key.
Task<Status> put_absent_grants(meta::MetaStore& meta, std::map<std::string, std::string> values,
                               meta::OperationGuard guard) {
  while (!values.empty()) {
    // A revocation makes revision zero hold again, so only the guard stops a delayed copy of this.
    meta::Transaction transaction;
    for (const auto& [key, value] : values) {
      if (transaction.mutations.size() == max_grants_per_transaction) break;
      transaction.put(key, meta::Revision{}, value);
    }
    VARVE_CO_ASSIGN_OR_RETURN(
        const meta::CommitResult result,
        co_await meta::commit_transaction(meta, {.guard = guard}, transaction));
    for (size_t index = 0; index < transaction.mutations.size(); ++index) {
      if (result.is_applied || result.current_values[index].exists())
        values.erase(transaction.mutations[index].key);
    }
  }
  co_return Status();
}

Task<Result<std::vector<meta::KeyValue>>> read_granted_disks(
    meta::MetaStore& meta, const std::vector<VersionedGrant>& grants) {
  std::vector<meta::KeyValue> disks;
  for (const auto slice : split_into_slices(std::span(grants), max_grants_per_transaction)) {
    std::vector<std::string> keys;
    for (const VersionedGrant& grant : slice)
      keys.push_back(disk::get_disk_key(DiskId{grant.value.disk_id()}));
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta.get_current(std::move(keys)));
    disks.insert(disks.end(), entries.begin(), entries.end());
  }
  co_return disks;
}

}  // namespace

Task<Status> add_grants(meta::MetaStore& meta, std::string client_name,
                        std::vector<std::string> disk_names, meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(client_name));
  std::map<std::string, std::string> values;
  const auto resolve_name = [&](size_t index) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const disk::VersionedDisk disk,
                              co_await disk::find_live_disk(meta, disk_names[index]));
    admin::Grant grant;
    grant.set_client_name(client_name);
    grant.set_disk_id(disk.value.id());
    grant.set_disk_name(disk.value.name());
    values[get_grant_key(client_name, DiskId{grant.disk_id()})] = grant.SerializeAsString();
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(disk_names.size(), max_concurrent_lookup_count, resolve_name));
  co_return co_await put_absent_grants(meta, std::move(values), std::move(guard));
}

Task<Result<size_t>> copy_grants(meta::MetaStore& meta, admin::CopyGrants request,
                                 meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(request.source_client_name()));
  VARVE_CO_RETURN_IF_ERROR(validate_name(request.target_client_name()));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(auto grants,
                            co_await read_grants(meta, request.source_client_name(), revision));
  if (grants.empty()) {
    co_return make_error(StatusCode::kNotFound, "the client '{}' has no grant",
                         request.source_client_name());
  }
  std::map<std::string, std::string> values;
  for (auto& [grant, grant_revision] : grants) {
    grant.set_client_name(request.target_client_name());
    values[get_grant_key(grant.client_name(), DiskId{grant.disk_id()})] = grant.SerializeAsString();
  }
  VARVE_CO_RETURN_IF_ERROR(co_await put_absent_grants(meta, std::move(values), std::move(guard)));
  co_return grants.size();
}

Task<Result<std::vector<VersionedGrant>>> read_grants(meta::MetaStore& meta,
                                                      std::string client_name,
                                                      meta::Revision revision) {
  const std::string prefix =
      client_name.empty() ? grant_key_prefix : get_client_prefix(client_name);
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing, co_await meta.list(prefix, revision));
  std::vector<VersionedGrant> grants;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(grants.emplace_back(), meta::parse_versioned<admin::Grant>(entry));
  }
  co_return grants;
}

Task<Result<std::vector<admin::Grant>>> list_grants(meta::MetaStore& meta,
                                                    std::string client_name) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const auto records, co_await read_grants(meta, client_name, revision));
  meta::ListResult disks;
  if (client_name.empty()) {
    VARVE_CO_ASSIGN_OR_RETURN(disks, co_await meta.list(disk::disk_key_prefix, revision));
  } else {
    VARVE_CO_ASSIGN_OR_RETURN(disks.entries, co_await read_granted_disks(meta, records));
  }
  std::set<uint64_t> live_ids;
  for (const meta::KeyValue& entry : disks.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto disk, meta::parse_versioned<disk::DiskRecord>(entry));
    if (disk.exists() && !disk.value.is_deleted()) live_ids.insert(disk.value.id());
  }
  std::vector<admin::Grant> grants;
  grants.reserve(records.size());
  for (const VersionedGrant& record : records) {
    grants.emplace_back(record.value)
        .set_is_disk_deleted(!live_ids.contains(record.value.disk_id()));
  }
  co_return grants;
}

Task<Result<std::vector<VersionedGrant>>> find_obsolete_grants(meta::MetaStore& meta) {
  std::vector<VersionedGrant> obsolete_grants;
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult grants, co_await meta.list(grant_key_prefix));
  if (grants.entries.empty()) co_return obsolete_grants;
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult disks,
                            co_await meta.list(disk::disk_key_prefix, grants.revision));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult pins,
                            co_await meta.list(disk::pin_key_prefix, grants.revision));
  std::set<uint64_t> pinned_disk_ids;
  for (const meta::KeyValue& entry : pins.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto pin, meta::parse_versioned<disk::PinRecord>(entry));
    pinned_disk_ids.insert(pin.value.disk_id());
  }
  for (const meta::KeyValue& entry : grants.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(auto grant, meta::parse_versioned<admin::Grant>(entry));
    if (pinned_disk_ids.contains(grant.value.disk_id())) continue;
    const std::string disk_key = disk::get_disk_key(DiskId{grant.value.disk_id()});
    if (!std::ranges::binary_search(disks.entries, disk_key, {}, &meta::KeyValue::key))
      obsolete_grants.push_back(std::move(grant));
  }
  co_return obsolete_grants;
}

}  // namespace varve::control
