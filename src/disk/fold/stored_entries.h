#pragma once

#include "disk/state/stream_state.h"

// Keeps the entries of a disk that cannot be folded in the store, so that no log needs to keep
// them. The store repairs them and spreads them over failure domains, like any other object.
namespace varve::disk {

inline SequenceNumber get_stored_sequence(const DiskRecord& record) {
  return SequenceNumber{record.stored_entries().last_sequence()};
}

// A running cycle has listed its roots before the entries of disk leave the log, which may drop
// them before that cycle has marked it. From cluster version 4 on, the cycle itself finds them.
Task<Status> mark_unfolded_references(StreamState& stream, const OwnedDisk& disk, GcEpoch gc_epoch);

// Adds the durable unfolded entries of disk to the stored_entries of its record. Preconditions: no
// fold is running, and the cluster has version 3. kAborted while an operation runs on the disk.
Task<Status> store_unfolded_entries(StreamState& stream, std::shared_ptr<OwnedDisk> disk);

// Returns the entries in order, with their payloads. The first ones may have been folded since.
Task<Result<std::vector<UnfoldedEntry>>> load_stored_entries(store::ObjectStore& store,
                                                             StoredEntries stored_entries);

}  // namespace varve::disk
