#include "disk/catalog/retention_holds.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::disk {

namespace {

constexpr int max_hold_count = 16;

bool is_hold_active(const RetentionHold& hold, meta::ClusterTime now) {
  const meta::ClusterTime end_time{WallTime(Duration(hold.end_time_ns())),
                                   Duration(hold.end_uptime_ns())};
  return !history::has_expired(end_time, now, {}) &&
         is_rule_enforced("disk.shortening_holds_state");
}

}  // namespace

void change_retention(DiskRecord& record, Duration retention, WallTime last_timestamp,
                      meta::ClusterTime now) {
  const Duration former_retention(record.settings().retention_ns());
  record.mutable_settings()->set_retention_ns(retention.count());
  auto& holds = *record.mutable_retention_holds();
  const auto has_ended = [&](const RetentionHold& hold) { return !is_hold_active(hold, now); };
  holds.erase(std::remove_if(holds.begin(), holds.end(), has_ended), holds.end());
  if (retention >= former_retention) return;

  // A hold keeps all later states too, so prolonging the newest one can replace adding another.
  if (holds.size() < max_hold_count) {
    holds.Add()->set_last_timestamp_ns(last_timestamp.time_since_epoch().count());
  }
  RetentionHold& hold = *holds.rbegin();
  const WallTime end_time = std::max(now.wall_time, last_timestamp) + former_retention;
  hold.set_end_time_ns(std::max(hold.end_time_ns(), end_time.time_since_epoch().count()));
  hold.set_end_uptime_ns(std::max(hold.end_uptime_ns(), (now.uptime + former_retention).count()));
}

void hold_earlier_states(DiskRecord& record) {
  record.mutable_retention_holds()->rbegin()->set_last_timestamp_ns(0);
}

history::RetentionPolicy get_retention_policy(const DiskRecord& record, meta::ClusterTime now) {
  history::RetentionPolicy policy{.duration = Duration(record.settings().retention_ns())};
  for (const RetentionHold& hold : record.retention_holds()) {
    if (!is_hold_active(hold, now)) continue;
    policy.hold_timestamp =
        std::min(policy.hold_timestamp, WallTime(Duration(hold.last_timestamp_ns())));
  }
  return policy;
}

bool has_active_hold(const DiskRecord& record, meta::ClusterTime now) {
  return get_retention_policy(record, now).hold_timestamp != WallTime::max();
}

}  // namespace varve::disk
