#pragma once

#include "api/service/admin_queries.h"
#include "api/service/encryption_burst.h"

// The timelines of disks and groups, with their bursts and a restore point for each.
namespace varve::api {

inline constexpr uint32_t default_timeline_row_count = 24;

struct TimelineReport {
  bool overlaps_burst(const admin::TimelineBucket& bucket) const;

  Timeline buckets;
  std::vector<Burst> bursts;  // By start_time_ns.
};

// Each burst has restore_sequence or no_restore_reason.
Task<Result<TimelineReport>> report_disk_timeline(QueryFunction run_query, admin::Range range,
                                                  uint32_t bucket_count);
// range names a group. Each burst has disk_name, and restore_time_ns or no_restore_reason.
Task<Result<TimelineReport>> report_group_timeline(QueryFunction run_query, admin::Range range,
                                                   uint32_t bucket_count);

}  // namespace varve::api
