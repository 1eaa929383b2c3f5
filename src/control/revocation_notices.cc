#include "control/revocation_notices.h"

#include "control/control_methods.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

// Exceeds the time in which EtcdGrantChecker finds etcd unresponsive.
constexpr Duration notice_lifetime = 1min;
constexpr Duration notice_timeout = 2s;

}  // namespace

void RevocationNotices::add_notice(const admin::RevocationNotice& notice) {
  const MonotonicTime now = Runtime::get_current().get_monotonic_time();
  const std::scoped_lock lock(mutex_);
  std::erase_if(notices_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  Notice& current = notices_[notice.grant_key()];
  current = {std::max(current.revision, meta::Revision{notice.grant_revision()}),
             now + notice_lifetime};
}

void RevocationNotices::drop_superseded_notice(const std::string& key, meta::Revision revision) {
  const std::scoped_lock lock(mutex_);
  const auto notice = notices_.find(key);
  if (notice != notices_.end() && notice->second.revision < revision) notices_.erase(notice);
}

bool RevocationNotices::has_notice(const std::string& key) const {
  const std::scoped_lock lock(mutex_);
  const auto notice = notices_.find(key);
  return notice != notices_.end() &&
         Runtime::get_current().get_monotonic_time() < notice->second.expiry_time;
}

Task<> broadcast_revocation_notice(meta::NodeContext context, admin::RevocationNotice notice) {
  std::vector<Task<Result<admin::Empty>>> calls;
  for (const auto& [id, node] : context.membership.get_nodes()) {
    if (node.is_removed() || node.server_address().empty()) continue;
    calls.push_back(context.rpc.call_with_message<admin::Empty>(
        node.control_address(), revocation_notice_method, notice, notice_timeout));
  }
  co_await wait_for_all(std::move(calls));
}

}  // namespace varve::control
