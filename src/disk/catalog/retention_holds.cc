#include "disk/catalog/retention_holds.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "meta/forced_recovery.h"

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

Task<Result<ExpiryState>> read_expiry_state(meta::MetaStore& meta, meta::Revision known_revision) {
  const Status status = co_await meta::check_recovery_is_confirmed(meta, known_revision);
  if (absl::IsFailedPrecondition(status)) co_return ExpiryState::suspended;
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return ExpiryState::active;
}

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
  hold.set_former_retention_ns(
      std::max<uint64_t>(hold.former_retention_ns(), former_retention.count()));
}

void hold_earlier_states(DiskRecord& record, WallTime timestamp) {
  RetentionHold& hold = *record.mutable_retention_holds()->rbegin();
  hold.set_last_timestamp_ns(
      std::min<int64_t>(hold.last_timestamp_ns(), timestamp.time_since_epoch().count()));
}

history::RetentionPolicy get_retention_policy(const DiskRecord& record, meta::ClusterTime now,
                                              ExpiryState expiry_state) {
  history::RetentionPolicy policy{.duration = Duration(record.settings().retention_ns())};
  if (expiry_state == ExpiryState::suspended) policy.hold_timestamp = WallTime::min();
  for (const RetentionHold& hold : record.retention_holds()) {
    if (!is_hold_active(hold, now)) continue;
    policy.hold_timestamp =
        std::min(policy.hold_timestamp, WallTime(Duration(hold.last_timestamp_ns())));
  }
  return policy;
}

bool has_active_hold(const DiskRecord& record, meta::ClusterTime now, ExpiryState expiry_state) {
  return get_retention_policy(record, now, expiry_state).hold_timestamp != WallTime::max();
}

WallTime get_retention_end(const DiskRecord& record, WallTime time) {
  WallTime end_time = time + Duration(record.settings().retention_ns());
  for (const RetentionHold& hold : record.retention_holds()) {
    WallTime hold_end_time{Duration(hold.end_time_ns())};
    if (hold.former_retention_ns() != 0)
      hold_end_time = std::min(hold_end_time, time + Duration(hold.former_retention_ns()));
    end_time = std::max(end_time, hold_end_time);
  }
  return end_time;
}

}  // namespace varve::disk
