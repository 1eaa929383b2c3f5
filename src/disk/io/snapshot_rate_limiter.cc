#include "disk/io/snapshot_rate_limiter.h"

#include <set>

#include "disk/catalog/catalog.h"

namespace varve::disk {
namespace {

constexpr Duration refresh_interval = 1s;

}  // namespace

SnapshotRateLimiter::SnapshotRateLimiter(meta::MetaStore& meta, DiskId disk_id, StreamId stream_id)
    : meta_(meta), disk_id_(disk_id), stream_id_(stream_id) {
  tasks_.spawn(follow_limits());
}

bool SnapshotRateLimiter::has_limits() {
  has_request_.notify_all();
  return !has_tried_loading_ || RateLimiter::has_limits(settings_);
}

Task<> SnapshotRateLimiter::wait_for_allowance(uint64_t byte_count) {
  while (!has_tried_loading_) co_await has_changed_.wait();
  RateLimiter::Reservation reservation(limiter_, byte_count);
  while (true) {
    const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
    if (reservation.try_start(settings_, get_share_time(now))) co_return;
    const MonotonicTime start_time =
        base_time_ + (reservation.get_start_time() - base_share_time_) * share_count_;
    co_await has_changed_.wait_until(std::min(start_time, now + refresh_interval));
    has_request_.notify_all();
  }
}

MonotonicTime SnapshotRateLimiter::get_share_time(MonotonicTime now) const {
  return base_share_time_ + std::max<Duration>(now - base_time_, 0s) / share_count_;
}

void SnapshotRateLimiter::set_share_count(int64_t share_count) {
  const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
  base_share_time_ = get_share_time(now);
  // The other streams use the share of a new one until their next refresh.
  const bool is_share_in_use = !has_tried_loading_ && share_count > 1;
  base_time_ = std::max(base_time_, is_share_in_use ? now + refresh_interval : now);
  share_count_ = share_count;
}

// A purged disk keeps its last limits.
Task<Status> SnapshotRateLimiter::load_limits() {
  VARVE_CO_ASSIGN_OR_RETURN(
      const VersionedDisk disk,
      co_await read_record<DiskRecord>(meta_, get_disk_key(disk_id_), ReadMode::hint));
  if (!disk.exists()) co_return Status();
  const DiskSettings& settings = disk.value.settings();
  if (has_tried_loading_ && (settings.max_iops() != settings_.max_iops() ||
                             settings.max_bytes_per_second() != settings_.max_bytes_per_second())) {
    limiter_.reset_allowance();
  }
  settings_ = settings;
  if (!RateLimiter::has_limits(settings_)) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult pins, co_await meta_.list(pin_key_prefix));
  std::set<uint64_t> stream_ids{get_value(stream_id_)};  // Its own pin may be unpublished yet.
  for (const meta::KeyValue& entry : pins.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto pin, meta::parse_versioned<PinRecord>(entry));
    if (DiskId{pin.value.disk_id()} == disk_id_ && pin.value.stream_id() != 0 &&
        pin.value.abandoned_at_uptime_ns() == 0) {
      stream_ids.insert(pin.value.stream_id());
    }
  }
  set_share_count(std::ssize(stream_ids));
  co_return Status();
}

Task<> SnapshotRateLimiter::follow_limits() {
  while (true) {
    (co_await load_limits()).IgnoreError();
    has_tried_loading_ = true;
    has_changed_.notify_all();
    co_await sleep_for(refresh_interval);
    co_await has_request_.wait();
  }
}

}  // namespace varve::disk
