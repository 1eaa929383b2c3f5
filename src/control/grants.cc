#include "control/grants.h"

#include "base/parse.h"
#include "disk/catalog/catalog.h"

namespace varve {
namespace {

constexpr const char* grant_key_prefix = "grants/";

std::string get_client_prefix(std::string_view client_name) {
  return fmt::format("{}{}/", grant_key_prefix, client_name);
}

std::string get_grant_key(std::string_view client_name, uint64_t disk_id) {
  return fmt::format("{}{:016x}", get_client_prefix(client_name), disk_id);
}

Task<Status> remove_entry(MetaStore& meta, KeyValue entry) {
  while (entry.exists()) {
    Transaction transaction;
    transaction.remove(entry.key, entry.revision);
    CommitResult result = co_await commit_until_settled(meta, std::move(transaction));
    if (result.is_applied) break;
    entry = std::move(result.current_values.front());
  }
  co_return Status();
}

}  // namespace

Task<Status> add_grant(MetaStore& meta, admin::Grant grant) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(grant.client_name()));
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk,
                            co_await find_live_disk(meta, grant.disk_name()));
  grant.set_disk_id(disk.value.id());
  const auto replace_value = [&](Versioned<admin::Grant>& record) {
    record.value = grant;
    return Status();
  };
  co_return (co_await update_versioned<admin::Grant>(
                 meta, get_grant_key(grant.client_name(), grant.disk_id()), replace_value))
      .status();
}

Task<Status> remove_grant(MetaStore& meta, admin::Grant grant) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(grant.client_name()));
  VARVE_CO_ASSIGN_OR_RETURN(const ListResult listing,
                            co_await meta.list(get_client_prefix(grant.client_name())));
  bool is_found = false;
  // A deleted disk of the same name could be undeleted, so its grant goes too.
  for (const KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto record, parse_versioned<admin::Grant>(entry));
    if (record.value.disk_name() != grant.disk_name()) continue;
    is_found = true;
    VARVE_CO_RETURN_IF_ERROR(co_await remove_entry(meta, entry));
  }
  if (is_found) co_return Status();
  co_return make_error(StatusCode::kNotFound, "client '{}' has no grant for disk '{}'",
                       grant.client_name(), grant.disk_name());
}

Task<Result<std::vector<admin::Grant>>> list_grants(MetaStore& meta) {
  return list_messages<admin::Grant>(meta, grant_key_prefix);
}

Task<Result<bool>> is_disk_granted(MetaStore& meta, std::string client_name,
                                   std::string disk_name) {
  if (!validate_name(client_name).ok() || !validate_name(disk_name).ok()) co_return false;
  const Result<VersionedDisk> disk = co_await find_live_disk_hint(meta, std::move(disk_name));
  if (absl::IsNotFound(disk.status())) co_return false;
  VARVE_CO_RETURN_IF_ERROR(disk.status());
  VARVE_CO_ASSIGN_OR_RETURN(const KeyValue grant,
                            co_await meta.get(get_grant_key(client_name, disk->value.id())));
  co_return grant.exists();
}

Task<Status> remove_obsolete_grants(MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const ListResult grants, co_await meta.list(grant_key_prefix));
  if (grants.entries.empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const ListResult disks,
                            co_await meta.list(disk_key_prefix, grants.revision));
  for (const KeyValue& entry : grants.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto grant, parse_versioned<admin::Grant>(entry));
    const std::string disk_key = get_disk_key(DiskId{grant.value.disk_id()});
    if (!std::ranges::binary_search(disks.entries, disk_key, {}, &KeyValue::key)) {
      VARVE_CO_RETURN_IF_ERROR(co_await remove_entry(meta, entry));
    }
  }
  co_return Status();
}

}  // namespace varve
