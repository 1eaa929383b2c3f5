#pragma once

#include "history/disk_head.h"
#include "history/history_context.h"
#include "store/client/object_writer.h"

// Maintains the history index of a head. An interval expires when its last entry is older than the
// retention of its first, and all earlier intervals have expired. The next interval's checkpoint is
// then the state at the start of the window, so that state is always kept.
namespace varve::history {

// True if the oldest closed interval has expired, by its own retention and by policy.
bool is_expiry_due(const DiskHead& head, meta::ClusterTime now, RetentionPolicy policy);
bool has_open_interval_expired(const DiskHead& head, meta::ClusterTime now, RetentionPolicy policy);
// True if either of the above is.
bool has_expired_interval(const DiskHead& head, meta::ClusterTime now, RetentionPolicy policy);

// Appends closed_intervals to the index of head, and drops the expired intervals from both.
Task<Status> update_history_index(HistoryContext& context, DiskHead& head,
                                  std::vector<Interval> closed_intervals, meta::ClusterTime now,
                                  WallTime hold_timestamp, store::ObjectWriter& writer);

}  // namespace varve::history
