#include "control/grant_cache.h"

#include <absl/cleanup/cleanup.h>

#include "base/safety_rule.h"
#include "control/grants.h"
#include "disk/catalog/catalog.h"
#include "meta/forced_recovery.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::control {

class GrantCache::Use final : public exports::GrantUse {
 public:
  Use(Thread& thread, GrantKey key, meta::Revision revision)
      : thread_(thread), entry_(thread.uses.emplace(std::move(key), this)), revision_(revision) {}
  Use(const Use&) = delete;
  ~Use() override {
    thread_.uses.erase(entry_);
    thread_.has_destroyed_use.notify_all();
  }

  bool is_revoked() const override { return revision_ == meta::Revision{}; }
  Task<> wait_until_revoked() override {
    while (!is_revoked()) co_await has_been_revoked_.wait();
  }
  void revoke_through(meta::Revision revision) {
    if (revision_ > revision) return;
    revision_ = {};
    has_been_revoked_.notify_all();
  }

 private:
  Thread& thread_;
  const std::multimap<GrantKey, Use*>::iterator entry_;
  meta::Revision revision_;
  Condition has_been_revoked_;
};

Task<Result<bool>> GrantCache::read_grant(meta::MetaStore& meta, GrantKey key) {
  const auto entry = [&] {
    const std::scoped_lock lock(mutex_);
    const auto added_entry = entries_.try_emplace(key).first;
    ++added_entry->second.running_read_count;
    return added_entry;
  }();
  const absl::Cleanup end_read = [&] {
    const std::scoped_lock lock(mutex_);
    --entry->second.running_read_count;
    erase_if_unused(entry);
  };
  const disk::ReadMode mode = is_rule_enforced("control.grant_reads_are_current")
                                  ? disk::ReadMode::current
                                  : disk::ReadMode::hint;
  VARVE_CO_ASSIGN_OR_RETURN(const auto grant,
                            co_await disk::read_record<admin::Grant>(
                                meta, get_grant_key(key.client_name, key.disk_id), mode));
  VARVE_CO_RETURN_IF_ERROR(co_await meta::check_recovery_is_confirmed(meta, grant.revision));
  const std::scoped_lock lock(mutex_);
  if (!is_rule_enforced("control.revocation_covers_running_reads"))
    entry->second.revoked_revision = {};
  if (grant.revision <= entry->second.revoked_revision) co_return false;
  entry->second.granted_revision = std::max(entry->second.granted_revision, grant.revision);
  co_return true;
}

meta::Revision GrantCache::get_revision(const GrantKey& key) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(key);
  if (entry == entries_.end() || !entry->second.is_granted()) return {};
  return entry->second.granted_revision;
}

std::vector<GrantVersion> GrantCache::list_grants() const {
  std::vector<GrantVersion> grants;
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, entry] : entries_) {
    if (entry.is_granted()) grants.push_back({key, entry.granted_revision});
  }
  return grants;
}

// revoke_grants changes the entry before it visits this thread, so it finds every use of the grant.
std::unique_ptr<exports::GrantUse> GrantCache::use_grant(size_t thread_index, GrantKey key) {
  const meta::Revision revision = get_revision(key);
  return std::make_unique<Use>(threads_.at(thread_index), std::move(key), revision);
}

Task<> GrantCache::revoke_grants(std::vector<GrantVersion> grants) {
  for (const auto& [key, revision] : grants) {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) continue;
    entry->second.revoked_revision = std::max(entry->second.revoked_revision, revision);
    erase_if_unused(entry);
  }
  std::vector<Task<Status>> visits;
  visits.reserve(threads_.size());
  for (Thread& thread : threads_) {
    visits.push_back(run_on(thread.runtime, thread.tasks,
                            [&thread, grants] { return end_uses(thread, grants); }));
  }
  co_await wait_for_all(std::move(visits));
}

void GrantCache::erase_if_unused(std::map<GrantKey, Entry>::iterator entry) {
  if (!entry->second.is_granted() && entry->second.running_read_count == 0) entries_.erase(entry);
}

Task<Status> GrantCache::end_uses(Thread& thread, std::vector<GrantVersion> grants) {
  for (const auto& [key, revision] : grants) {
    for (auto [use, end] = thread.uses.equal_range(key); use != end; ++use)
      use->second->revoke_through(revision);
  }
  const auto has_revoked_use = [&](const GrantKey& key) {
    const auto [begin, end] = thread.uses.equal_range(key);
    return std::any_of(begin, end, [](const auto& use) { return use.second->is_revoked(); });
  };
  for (const GrantVersion& grant : grants) {
    while (has_revoked_use(grant.key) && is_rule_enforced("control.revocation_awaits_connections"))
      co_await thread.has_destroyed_use.wait();
  }
  co_return Status();
}

}  // namespace varve::control
