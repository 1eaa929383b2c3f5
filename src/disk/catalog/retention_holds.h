#pragma once

#include "disk/catalog/disk_record.pb.h"
#include "history/retention.h"
#include "meta/meta_store.h"

// The state at time T stays restorable until T plus the retention in force at T. A state ends with
// the next entry or with the deletion, whose retention may already be shorter, so each shortening
// puts a hold into the disk's record.
namespace varve::disk {

// Nothing expires while a forced recovery of etcd awaits its confirmation, since that recovery may
// have undone a raise of a retention. Within one process, the state only changes to active.
enum class ExpiryState { suspended, active };

// known_revision is any revision that meta has returned.
Task<Result<ExpiryState>> read_expiry_state(meta::MetaStore& meta, meta::Revision known_revision);

// last_timestamp is that of the disk's last entry. Also drops the holds that have ended.
void change_retention(DiskRecord& record, Duration retention, WallTime last_timestamp,
                      meta::ClusterTime now);
// Extends the newest hold, which must exist, to the states since timestamp.
void hold_earlier_states(DiskRecord& record, WallTime timestamp);
history::RetentionPolicy get_retention_policy(const DiskRecord& record, meta::ClusterTime now,
                                              ExpiryState expiry_state);
// True if a hold or a suspension keeps a state that the retention alone would not.
bool has_active_hold(const DiskRecord& record, meta::ClusterTime now, ExpiryState expiry_state);
// Returns the end of the longest retention that record has had since time.
WallTime get_retention_end(const DiskRecord& record, WallTime time);

}  // namespace varve::disk
