#include "control/etcd_grant_checker.h"

#include <set>

#include "base/parse.h"
#include "base/safety_rule.h"
#include "control/control_methods.h"
#include "control/grants.h"
#include "disk/catalog/catalog.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

// Bounds the load on etcd while grants change in bulk, or while it does not respond.
constexpr Duration min_check_interval = 250ms;
constexpr Duration poll_interval = 400ms;
constexpr Duration poll_timeout = 1s;
// Older nodes revoke without writing last_revocation_key.
constexpr Duration max_check_interval = 10s;
constexpr Duration peer_timeout = 2s;

}  // namespace

Task<Result<std::vector<admin::Grant>>> list_grants_on_peer(meta::NodeContext context) {
  std::vector<std::string> addresses;
  for (const auto& [id, node] : context.membership.get_nodes()) {
    if (id != context.node_id && !node.is_removed() && !node.server_address().empty())
      addresses.push_back(node.control_address());
  }
  if (addresses.empty()) co_return absl::UnavailableError("the cluster has no other server");
  admin::Query query;
  query.mutable_list_grants();
  VARVE_CO_ASSIGN_OR_RETURN(const auto response,
                            co_await context.rpc.call_with_message<admin::QueryResponse>(
                                addresses[context.runtime.get_random() % addresses.size()],
                                query_method, query, peer_timeout));
  co_return std::vector(response.grants().begin(), response.grants().end());
}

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
  const std::string key = get_grant_key(client_name, disk_id);
  VARVE_CO_ASSIGN_OR_RETURN(const auto grant,
                            co_await disk::read_record<admin::Grant>(meta_, key, mode));
  if (grant.exists()) notices_.drop_superseded_notice(key, grant.revision);
  co_return grant.exists();
}

Task<Result<std::vector<std::string>>> EtcdGrantChecker::list_granted_names(
    std::string client_name) {
  std::vector<std::string> names;
  if (!validate_name(client_name).ok()) co_return names;
  VARVE_CO_ASSIGN_OR_RETURN(const auto catalog, co_await disk::read_catalog(meta_));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta_.list(get_client_prefix(client_name), catalog.revision));
  std::set<std::string> grant_keys;
  for (const meta::KeyValue& entry : listing.entries) grant_keys.insert(entry.key);
  for (const auto& [record, revision] : catalog.disks) {
    if (!record.is_deleted() &&
        grant_keys.contains(get_grant_key(client_name, DiskId{record.id()})))
      names.push_back(record.name());
  }
  co_return names;
}

Task<> EtcdGrantChecker::wait_until_revoked(std::string client_name, DiskId disk_id) {
  WatchedGrant grant;
  grant.key = get_grant_key(client_name, disk_id);
  watched_grants_.push_back(grant);
  if (watch_task_.empty()) watch_task_.spawn(watch_grants());
  if (poll_task_.empty()) poll_task_.spawn(poll_revocations());
  while (!grant.is_absent_on_peer) {
    if (!std::exchange(grant.may_be_revoked, false)) {
      co_await grant.has_changed.wait();
      continue;
    }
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

// A watch can stop delivering events without an error.
Task<> EtcdGrantChecker::poll_revocations() {
  Runtime& runtime = Runtime::get_current();
  meta::Revision checked_revision{};
  MonotonicTime next_check_time = runtime.get_monotonic_time() + max_check_interval;
  while (!watched_grants_.empty()) {
    co_await sleep_for(poll_interval);
    const Result<meta::KeyValue> last_revocation =
        co_await run_with_timeout(poll_timeout, meta_.get(last_revocation_key));
    if (last_revocation.ok() && last_revocation->revision <= checked_revision &&
        runtime.get_monotonic_time() < next_check_time) {
      continue;
    }
    if (last_revocation.ok() && (co_await notify_absent_grants()).ok()) {
      checked_revision = std::max(checked_revision, last_revocation->revision);
      next_check_time = runtime.get_monotonic_time() + max_check_interval;
    } else {
      apply_notices();
      co_await check_grants_on_peer();
    }
  }
}

void EtcdGrantChecker::apply_notices() {
  for (WatchedGrant& grant : watched_grants_) {
    if (!notices_.has_notice(grant.key)) continue;
    grant.is_absent_on_peer = true;
    grant.has_changed.notify_all();
  }
}

// If no node reaches etcd, none can revoke either, so the connections stay open.
Task<> EtcdGrantChecker::check_grants_on_peer() {
  for (WatchedGrant& grant : watched_grants_) grant.precedes_peer_read = true;
  const Result<std::vector<admin::Grant>> grants = co_await read_from_peer_();
  if (!grants.ok()) co_return;
  std::set<std::string> existing_keys;
  for (const admin::Grant& grant : *grants)
    existing_keys.insert(get_grant_key(grant.client_name(), DiskId{grant.disk_id()}));
  for (WatchedGrant& grant : watched_grants_) {
    if (!grant.precedes_peer_read || existing_keys.contains(grant.key)) continue;
    grant.is_absent_on_peer = true;
    grant.has_changed.notify_all();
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
    for (const meta::KeyValue& entry : listing.entries) {
      existing_keys.insert(entry.key);
      notices_.drop_superseded_notice(entry.key, entry.revision);
    }
  }
  for (WatchedGrant& grant : watched_grants_) {
    if (existing_keys.contains(grant.key)) continue;
    grant.may_be_revoked = true;
    grant.has_changed.notify_all();
  }
  co_return revision;
}

}  // namespace varve::control
