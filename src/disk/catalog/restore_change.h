#pragma once

#include "disk/catalog/catalog.h"
#include "history/disk_head.h"

// What a restore in place changes in a disk's record, besides its head and its attachments. The
// owner's restore and an operation's share it. A change is a DiskRecord with only size_bytes,
// last_restore_sequence, history_allowance and restored_states, so that an Intent can carry it.
namespace varve::disk {

// new_head ends with the restore's entry, oldest_sequence is that of the former head, and source is
// from describe_restored_state.
Task<DiskRecord> make_restore_change(meta::MetaStore& meta, const DiskRecord& record,
                                     const history::DiskHead& new_head,
                                     SequenceNumber oldest_sequence, RestoredState source,
                                     WallTime now);
void apply_restore_change(DiskRecord& record, const DiskRecord& change);

}  // namespace varve::disk
