#pragma once

#include "disk/catalog/catalog.h"
#include "history/disk_history.h"

// What a restore in place changes in a disk's record, besides its head and its attachments. The
// owner's restore and an operation's share it. A change is a DiskRecord with only size_bytes,
// last_restore_sequence, history_allowance and restored_states, so that an Intent can carry it.
namespace varve::disk {

// new_head follows head by the restore's entry, and source is from describe_restored_state.
Task<DiskRecord> make_restore_change(meta::MetaStore& meta, history::HistoryContext& context,
                                     const DiskRecord& record, const history::DiskHead& head,
                                     const history::DiskHead& new_head, RestoredState source,
                                     WallTime now);
void apply_restore_change(DiskRecord& record, const DiskRecord& change);

}  // namespace varve::disk
