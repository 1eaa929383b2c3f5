#pragma once

#include "disk/server/disk_server.h"
#include "meta/operation_guard.h"

namespace varve::disk {

class PartialReplay;

// An inclusive range of entries. A time as first selects the entries at or after it, and as last
// those at or before it. LatestPoint leaves that end open.
struct EntryRange {
  DiskPoint first;
  DiskPoint last;
};

// A range of entries, resolved against a head that contains all of them.
struct ResolvedRange {
  Hash head_hash;
  SequenceNumber first_sequence{};
  SequenceNumber last_sequence{};  // Below first_sequence if the range is empty.
  std::string qualified_name;
};

// Has the owner fold, so that history/history_queries.h can serve the whole range.
Task<Result<ResolvedRange>> resolve_entry_range(DiskServer& server, std::string name,
                                                EntryRange range);

// Applies a range of the source's entries to the target. Returns the target's last sequence.
Task<Result<SequenceNumber>> replay_entry_range(DiskServer& server, std::string source_name,
                                                EntryRange range, std::string target_name,
                                                bool is_forced, meta::OperationGuard guard);
// Says where cause has stopped replay, and how to undo it.
Status make_partial_replay_error(const PartialReplay& replay, const Status& cause);

}  // namespace varve::disk
