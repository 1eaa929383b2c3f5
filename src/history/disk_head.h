#pragma once

#include <map>
#include <optional>

#include "base/session_id.h"
#include "history/interval.h"
#include "history/retention.h"

namespace varve::history {

// Orders the sessions of a disk: by attachment, and then by age.
struct SessionRank {
  AttachmentId attachment_id{};
  SessionId session_id{};

  bool is_joined() const { return get_value(attachment_id) != get_value(session_id); }
  auto operator<=>(const SessionRank&) const = default;
};

// What a new owner needs in order to fence old sessions and to apply requests exactly once.
struct AttachmentState {
  SessionRank fence;  // Sessions below this rank may not write.
  // The last applied request number of each writer that is neither fenced nor detached; zero if it
  // does not number its requests.
  std::map<SessionId, uint64_t> last_request_numbers;
  // The attachments of those writers of a shared disk that have joined one. From cluster version 4.
  std::map<SessionId, AttachmentId> joined_attachment_ids = {};

  bool operator==(const AttachmentState&) const = default;
};

// The root of everything that is folded for one disk or image; an object in the store.
// Invariant: the intervals of index, then open_interval, cover oldest_sequence to last_sequence.
struct DiskHead {
  static constexpr ObjectKind kind = ObjectKind::head;

  static Result<DiskHead> decode(ByteSpan bytes);
  Buffer encode() const;

  HistoryPosition get_last_position() const { return {last_sequence, last_timestamp, totals}; }
  HistoryPosition get_oldest_position() const {
    return {oldest_sequence, oldest_timestamp, oldest_totals};
  }
  void set_last_position(const HistoryPosition& position);
  void set_oldest_position(const HistoryPosition& position);
  // No write with a later timestamp lacks a floor.
  WallTime get_last_unordered_timestamp() const;
  // Updates last_unordered_timestamp for entries, which follow last_sequence.
  void record_floors(std::span<const HistoryEntry> entries);

  uint64_t size_bytes = 0;
  SequenceNumber last_sequence{};
  WallTime last_timestamp;  // Of last_sequence; the creation time for sequence 0.
  // The oldest state that can be restored, and the time at which it came to be.
  SequenceNumber oldest_sequence{};
  WallTime oldest_timestamp;
  AttachmentState attachments;

  WriteTotals totals;         // At last_sequence.
  WriteTotals oldest_totals;  // At oldest_sequence.
  // The closed intervals, keyed by the sequences whose states they can rebuild.
  PageTree index;
  // When the last entry of the first interval of index was written, if there is one.
  meta::ClusterTime oldest_interval_end;
  RetentionSchedule retention_schedule;
  Interval open_interval;
  // The block updates in open_interval, and the uptime at which its first chunk was folded.
  uint64_t open_update_count = 0;
  Duration open_uptime{};
  // Absent unless the last write has a floor.
  std::optional<WallTime> last_unordered_timestamp;
};

}  // namespace varve::history
