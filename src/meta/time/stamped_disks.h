#pragma once

#include <map>
#include <mutex>

#include "base/ids.h"
#include "base/units.h"
#include "meta/time/clock_messages.pb.h"

namespace varve::meta {

// The disks to which this process has recently given a timestamp. Thread: any.
class StampedDisks {
 public:
  // A disk keeps the lowest preceding_timestamp of its reports.
  void add_report(DiskId disk_id, WallTime preceding_timestamp, MonotonicTime now);
  void drop_reports_before(MonotonicTime time);
  StampedDiskList list_disks() const;

 private:
  struct Report {
    WallTime preceding_timestamp = WallTime::max();
    MonotonicTime time;
  };

  mutable std::mutex mutex_;
  std::map<DiskId, Report> reports_;
};

}  // namespace varve::meta
