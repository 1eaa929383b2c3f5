#pragma once

#include "disk/catalog/disk_record.pb.h"
#include "history/retention.h"

// The state at time T stays restorable until T plus the retention in force at T. A state ends with
// the next entry or with the deletion, whose retention may already be shorter, so each shortening
// puts a hold into the disk's record.
namespace varve::disk {

// last_timestamp is that of the disk's last entry. Also drops the holds that have ended.
void change_retention(DiskRecord& record, Duration retention, WallTime last_timestamp,
                      meta::ClusterTime now);
// Extends the newest hold, which must exist, to the states before the disk's last entry.
void hold_earlier_states(DiskRecord& record);
history::RetentionPolicy get_retention_policy(const DiskRecord& record, meta::ClusterTime now);
bool has_active_hold(const DiskRecord& record, meta::ClusterTime now);

}  // namespace varve::disk
