#include "meta/time/stamped_disks.h"

namespace varve::meta {

void StampedDisks::add_report(DiskId disk_id, WallTime preceding_timestamp, MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  Report& report = reports_[disk_id];
  report = {std::min(report.preceding_timestamp, preceding_timestamp), now};
}

void StampedDisks::drop_reports_before(MonotonicTime time) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(reports_, [&](const auto& entry) { return entry.second.time < time; });
}

StampedDiskList StampedDisks::list_disks() const {
  const std::scoped_lock lock(mutex_);
  StampedDiskList list;
  for (const auto& [disk_id, report] : reports_) {
    StampedDiskList::Disk& disk = *list.add_disks();
    disk.set_id(get_value(disk_id));
    disk.set_preceding_timestamp_ns(report.preceding_timestamp.time_since_epoch().count());
  }
  return list;
}

}  // namespace varve::meta
