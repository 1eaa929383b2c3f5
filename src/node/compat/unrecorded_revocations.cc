#include "node/compat/unrecorded_revocations.h"

#include "control/grants.h"
#include "disk/catalog/catalog.h"

namespace varve::node {
namespace {

// The previous release writes this key with each removal of a grant.
constexpr const char* last_revocation_key = "last_revocation";
// Covers a dead watch, and a grant that a running read adds to the cache after a check.
constexpr Duration max_check_interval = 10s;

Task<Status> revoke_absent_grants(meta::MetaStore& meta, control::GrantCache& cache) {
  std::vector<control::GrantVersion> cached_grants = cache.list_grants();
  if (cached_grants.empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(control::grant_key_prefix, revision));
  std::erase_if(cached_grants, [&](const control::GrantVersion& grant) {
    const std::string key = control::get_grant_key(grant.key.client_name, grant.key.disk_id);
    const auto entry = std::ranges::lower_bound(listing.entries, key, {}, &meta::KeyValue::key);
    return entry != listing.entries.end() && entry->key == key && entry->revision == grant.revision;
  });
  co_await cache.revoke_grants(std::move(cached_grants));
  co_return Status();
}

}  // namespace

Task<> follow_unrecorded_revocations(meta::NodeContext context, control::GrantCache& cache) {
  bool has_changed = false;
  meta::PrefixWatcher watcher(context.meta, last_revocation_key,
                              [&](const auto& /*entries*/) { has_changed = true; });
  while (true) {
    const bool is_last_check = context.membership.has_version(meta::ClusterVersion::v3);
    if (!has_changed || is_last_check) co_await watcher.wait_for_change(max_check_interval);
    has_changed = false;
    if ((co_await revoke_absent_grants(context.meta, cache)).ok() && is_last_check) co_return;
  }
}

}  // namespace varve::node
