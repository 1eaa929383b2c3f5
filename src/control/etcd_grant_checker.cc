#include "control/etcd_grant_checker.h"

#include <set>

#include "base/parse.h"
#include "base/safety_rule.h"
#include "control/grants.h"
#include "disk/catalog/catalog.h"

namespace varve::control {
namespace {

// Bounds the load on etcd while grants change in bulk, or while it does not respond.
constexpr Duration min_check_interval = 250ms;

}  // namespace

Task<Result<DiskId>> EtcdGrantChecker::find_granted_disk(std::string client_name,
                                                         std::string disk_name) {
  const Result<disk::VersionedDisk> disk =
      co_await disk::find_live_disk(meta_, std::move(disk_name));
  if (absl::IsNotFound(disk.status()) || absl::IsInvalidArgument(disk.status())) co_return DiskId{};
  VARVE_CO_RETURN_IF_ERROR(disk.status());
  const DiskId disk_id{disk->value.id()};
  VARVE_CO_ASSIGN_OR_RETURN(const bool has_grant,
                            co_await is_granted(std::move(client_name), disk_id));
  co_return has_grant ? disk_id : DiskId{};
}

Task<Result<bool>> EtcdGrantChecker::is_granted(std::string client_name, DiskId disk_id) {
  if (!validate_name(client_name).ok()) co_return false;
  const disk::ReadMode mode = is_rule_enforced("control.grant_reads_are_current")
                                  ? disk::ReadMode::current
                                  : disk::ReadMode::hint;
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto grant,
      co_await disk::read_record<admin::Grant>(meta_, get_grant_key(client_name, disk_id), mode));
  co_return grant.exists();
}

Task<Result<std::vector<std::string>>> EtcdGrantChecker::list_granted_names(
    std::string client_name) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(meta_));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta_.list(get_client_prefix(client_name), revision));
  std::vector<std::string> names;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto grant, meta::parse_versioned<admin::Grant>(entry));
    names.push_back(grant.value.disk_name());
  }
  co_return names;
}

Task<> EtcdGrantChecker::wait_until_revoked(std::string client_name, DiskId disk_id) {
  WatchedGrant grant;
  grant.key = get_grant_key(client_name, disk_id);
  watched_grants_.push_back(grant);
  if (tasks_.empty()) tasks_.spawn(watch_grants());
  while (true) {
    while (!std::exchange(grant.may_be_revoked, false)) co_await grant.has_changed.wait();
    const Result<bool> has_grant = co_await is_granted(client_name, disk_id);
    if (!has_grant.ok()) {
      grant.may_be_revoked = true;
      co_await sleep_for(min_check_interval);
    } else if (!*has_grant) {
      co_return;
    }
  }
}

Task<> EtcdGrantChecker::watch_grants() {
  while (!watched_grants_.empty()) {
    const Result<meta::Revision> revision = co_await notify_absent_grants();
    co_await sleep_for(min_check_interval);
    if (revision.ok()) co_await meta_.wait_for_change(grant_key_prefix, *revision);
  }
}

Task<Result<meta::Revision>> EtcdGrantChecker::notify_absent_grants() {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(meta_));
  std::set<std::string> client_prefixes;
  for (const WatchedGrant& grant : watched_grants_) {
    client_prefixes.insert(grant.key.substr(0, grant.key.rfind('/') + 1));
  }
  std::set<std::string> existing_keys;
  for (const std::string& prefix : client_prefixes) {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                              co_await meta_.list(prefix, revision));
    for (const meta::KeyValue& entry : listing.entries) existing_keys.insert(entry.key);
  }
  for (WatchedGrant& grant : watched_grants_) {
    if (existing_keys.contains(grant.key)) continue;
    grant.may_be_revoked = true;
    grant.has_changed.notify_all();
  }
  co_return revision;
}

}  // namespace varve::control
