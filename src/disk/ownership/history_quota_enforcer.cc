#include "disk/ownership/history_quota_enforcer.h"

#include "base/project_name.h"
#include "disk/catalog/history_quota.h"

namespace varve::disk {
namespace {

constexpr Duration enforcement_interval = 1s;
constexpr Duration verdict_lifetime = 5s;
constexpr double min_throttled_bytes_per_second = mebibyte;

// At this rate, the disk's history stays at its share.
uint64_t compute_sustainable_rate(const HistoryVerdict& verdict, const DiskSettings& settings) {
  const double seconds = std::max<Duration>(Duration(settings.retention_ns()), 1s) / 1.0s;
  return std::max(verdict.share_bytes() / seconds, min_throttled_bytes_per_second);
}

}  // namespace

HistoryQuotaEnforcer::HistoryQuotaEnforcer(StreamState& stream) : stream_(stream) {
  tasks_.spawn(enforce_periodically());
}

void HistoryQuotaEnforcer::update_restriction(OwnedDisk& disk) const {
  HistoryRestriction& restriction = disk.admission.history_restriction;
  const auto verdict = verdicts_.find(get_project_name(disk.record.value.name()));
  if (verdict != verdicts_.end() &&
      is_restricted_by(verdict->second, disk.record.value, disk.history->get_head(),
                       stream_.context.get_cluster_time().wall_time)) {
    restriction.max_bytes_per_second =
        compute_sustainable_rate(verdict->second, disk.get_settings());
    restriction.refuses_writes = verdict->second.refuses_writes();
    disk.changed.notify_all();
  } else if (restriction.is_active()) {
    restriction = {};
    disk.changed.notify_all();
  }
}

void HistoryQuotaEnforcer::expect_disk() {
  is_disk_expected_ = true;
  if (stream_.context.runtime.get_monotonic_time() >= expiry_time_) has_expected_disk_.notify_all();
}

Task<> HistoryQuotaEnforcer::enforce_periodically() {
  ServerContext& context = stream_.context;
  while (!stream_.writer->is_fenced()) {
    co_await has_expected_disk_.wait_for(verdicts_.empty() ? verdict_lifetime
                                                           : enforcement_interval);
    if (!std::exchange(is_disk_expected_, false) && stream_.disks.empty()) continue;
    const bool had_verdicts = !verdicts_.empty();
    if (context.runtime.get_monotonic_time() >= expiry_time_ && !context.meta.lacks_etcd()) {
      expiry_time_ = context.get_deadline(verdict_lifetime);
      (co_await read_verdicts()).IgnoreError();
    }
    if (!had_verdicts && verdicts_.empty()) continue;
    for (const auto& [disk_id, disk] : stream_.disks) update_restriction(*disk);
  }
}

Task<Status> HistoryQuotaEnforcer::read_verdicts() {
  const std::string prefix = history_verdict_key_prefix;
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await stream_.context.meta.list(prefix));
  decltype(verdicts_) verdicts;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(verdicts[entry.key.substr(prefix.size())],
                              parse_message<HistoryVerdict>(to_bytes(entry.value)));
  }
  verdicts_ = std::move(verdicts);
  co_return Status();
}

}  // namespace varve::disk
