#include "control/holding_grant_checker.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/runtime.h"

namespace varve::control {
namespace {

constexpr Duration hold_duration = 1min;
constexpr Duration check_interval = 5s;

}  // namespace

Task<Result<bool>> HoldingGrantChecker::may_resume(std::string client_name, DiskId disk_id) {
  if (!lacks_etcd_()) co_return co_await is_granted(std::move(client_name), disk_id);
  const std::scoped_lock lock(held_grants_->mutex);
  if (!held_grants_->keys.contains({client_name, disk_id}))
    co_return absl::UnavailableError("this node cannot reach etcd");
  unconfirmed_keys_.emplace(client_name, disk_id);
  co_return true;
}

Task<> HoldingGrantChecker::wait_until_revoked(std::string client_name, DiskId disk_id) {
  const auto [entry, is_new] =
      holds_.try_emplace({client_name, disk_id}, std::make_shared<MonotonicTime>());
  const Hold hold = entry->second;
  const absl::Cleanup record_close = [&] { *hold = Runtime::get_current().get_monotonic_time(); };
  if (is_new) tasks_.spawn(hold_grant(entry->first));
  co_await checker_->wait_until_revoked(std::move(client_name), disk_id);
}

Task<> HoldingGrantChecker::hold_grant(HeldGrants::Key key) {
  const Hold& hold = holds_.at(key);
  TaskGroup watch;
  watch.spawn(watch_confirmed_grant(key));
  do {
    co_await sleep_for(check_interval);
    if (lacks_etcd_()) *hold = Runtime::get_current().get_monotonic_time();
  } while (!watch.empty() && (hold.use_count() > 1 ||
                              Runtime::get_current().get_monotonic_time() < *hold + hold_duration));
  holds_.erase(key);
}

// A connection that resumed under another thread's hold must not prolong it, so only etcd confirms.
// Any other has just been authorized by etcd, which may fail before a second read.
Task<> HoldingGrantChecker::watch_confirmed_grant(HeldGrants::Key key) {
  while (unconfirmed_keys_.contains(key)) {
    const Result<bool> has_grant = co_await is_granted(key.first, key.second);
    if (!has_grant.ok()) {
      co_await sleep_for(check_interval);
      continue;
    }
    if (!*has_grant) co_return;
    unconfirmed_keys_.erase(key);
  }
  {
    const std::scoped_lock lock(held_grants_->mutex);
    held_grants_->keys.insert(key);
  }
  const absl::Cleanup release = [&] {
    const std::scoped_lock lock(held_grants_->mutex);
    held_grants_->keys.extract(key);
  };
  co_await checker_->wait_until_revoked(key.first, key.second);
}

}  // namespace varve::control
