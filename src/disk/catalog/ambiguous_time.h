#pragma once

#include "disk/catalog/disk_point.h"
#include "disk/catalog/disk_record.pb.h"
#include "history/history_queries.h"
#include "meta/time/clock_errors.h"

namespace varve::disk {

// A period in which cluster time may have been wrong, as it concerns one requested time: an entry
// with a timestamp in (lower_bound, upper_bound] may have been written on either side of that time.
struct AmbiguousInterval {
  WallTime time;  // The requested one.
  WallTime lower_bound;
  WallTime upper_bound;
  // An entry before this is known to precede the whole period.
  std::optional<WallTime> verified_until;
};

std::vector<AmbiguousInterval> list_ambiguous_intervals(const meta::ClockErrorRecord& errors,
                                                        DiskId disk_id, WallTime time);
// Returns none unless point is a time.
std::vector<AmbiguousInterval> list_ambiguous_intervals(
    const google::protobuf::RepeatedPtrField<FloorLead>& leads, DiskPoint point);

// Returns those of the clock errors and of the floor leads of disk; none, without a request to
// etcd, unless point is a time.
Task<Result<std::vector<AmbiguousInterval>>> read_ambiguous_intervals(meta::MetaStore& meta,
                                                                      const DiskRecord& disk,
                                                                      DiskPoint point);

// Returns kFailedPrecondition if head, of the disk name, has an entry in one of intervals.
Task<Status> check_time_is_unambiguous(history::HistoryContext& history, history::DiskHead head,
                                       std::string name, std::vector<AmbiguousInterval> intervals);

}  // namespace varve::disk
