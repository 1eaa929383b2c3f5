#include "control/grants.h"

#include <set>

#include "base/parse.h"
#include "disk/catalog/catalog.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::control {
namespace {

// Covers two polls of EtcdGrantChecker.
constexpr Duration revocation_notice_delay = 1s;

Task<Status> remove_entry(meta::MetaStore& meta, meta::KeyValue entry,
                          meta::ChangeClaim claim = {}) {
  while (entry.exists()) {
    meta::Transaction transaction;
    transaction.remove(entry.key, entry.revision);
    transaction.mutations.push_back({last_revocation_key, entry.key});
    VARVE_CO_ASSIGN_OR_RETURN(meta::CommitResult result, co_await meta::commit_under_claim(
                                                             meta, std::move(transaction), claim));
    if (result.is_applied) break;
    entry = std::move(result.current_values.front());
  }
  co_return Status();
}

// etcd can apply a commit and fail before its response, so this does not wait for the outcome.
Task<> repeat_notice(const NoticeSender& send_notice, meta::KeyValue entry) {
  admin::RevocationNotice notice;
  notice.set_grant_key(entry.key);
  notice.set_grant_revision(get_value(entry.revision));
  while (true) {
    co_await sleep_for(revocation_notice_delay / 2);
    co_await send_notice(notice);
  }
}

// A server that loses etcd before its next poll, and misses the notices, cannot tell that there was
// a revocation.
Task<Status> wait_for_servers(meta::MetaStore& meta) {
  co_await sleep_for(revocation_notice_delay);
  const Status status = (co_await disk::read_current_revision(meta)).status();
  if (status.ok()) co_return status;
  co_return make_error(StatusCode::kUnknown,
                       "the grant is revoked, but on a node that this one cannot reach, its "
                       "connections may stay open until etcd "
                       "responds again: {}",
                       status);
}

}  // namespace

std::string get_client_prefix(std::string_view client_name) {
  return fmt::format("{}{}/", grant_key_prefix, client_name);
}

std::string get_grant_key(std::string_view client_name, DiskId disk_id) {
  return fmt::format("{}{:016x}", get_client_prefix(client_name), disk_id);
}

Task<Status> add_grant(meta::MetaStore& meta, admin::Grant grant, meta::ChangeClaim claim) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(grant.client_name()));
  VARVE_CO_ASSIGN_OR_RETURN(const disk::VersionedDisk disk,
                            co_await disk::find_live_disk(meta, grant.disk_name()));
  grant.set_disk_id(disk.value.id());
  grant.set_disk_name(disk.value.name());
  const std::string key = get_grant_key(grant.client_name(), DiskId{grant.disk_id()});
  // A revocation makes revision zero hold again, so only the claim stops a delayed copy of this.
  meta::Transaction transaction;
  transaction.put(key, meta::Revision{}, grant.SerializeAsString());
  // A failed comparison of key means that the grant exists.
  co_return (co_await meta::commit_under_claim(meta, std::move(transaction), claim)).status();
}

Task<Status> remove_grant(meta::MetaStore& meta, admin::Grant grant, meta::ChangeClaim claim,
                          NoticeSender send_notice) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(grant.client_name()));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(get_client_prefix(grant.client_name()), revision));
  bool is_found = false;
  TaskGroup notices;
  // A deleted disk of the same name could be undeleted, so its grant goes too.
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto record, meta::parse_versioned<admin::Grant>(entry));
    if (record.value.disk_name() != grant.disk_name()) continue;
    is_found = true;
    if (send_notice) notices.spawn(repeat_notice(send_notice, entry));
    VARVE_CO_RETURN_IF_ERROR(co_await remove_entry(meta, entry, claim));
  }
  if (is_found) co_return co_await wait_for_servers(meta);
  co_return make_error(StatusCode::kNotFound, "client '{}' has no grant for disk '{}'",
                       grant.client_name(), grant.disk_name());
}

Task<Result<std::vector<admin::Grant>>> list_grants(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(grant_key_prefix, revision));
  std::vector<admin::Grant> grants;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(grants.emplace_back(),
                              parse_message<admin::Grant>(to_bytes(entry.value)));
  }
  co_return grants;
}

Task<Status> remove_obsolete_grants(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult grants, co_await meta.list(grant_key_prefix));
  if (grants.entries.empty()) co_return Status();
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
    VARVE_CO_ASSIGN_OR_RETURN(const auto grant, meta::parse_versioned<admin::Grant>(entry));
    if (pinned_disk_ids.contains(grant.value.disk_id())) continue;
    const std::string disk_key = disk::get_disk_key(DiskId{grant.value.disk_id()});
    if (!std::ranges::binary_search(disks.entries, disk_key, {}, &meta::KeyValue::key)) {
      VARVE_CO_RETURN_IF_ERROR(co_await remove_entry(meta, entry));
    }
  }
  co_return Status();
}

}  // namespace varve::control
