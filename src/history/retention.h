#pragma once

#include <vector>

#include "base/ids.h"
#include "history/object_format.h"
#include "meta/cluster_clock.h"

namespace varve::history {

// What may expire of a disk's history at one time.
struct RetentionPolicy {
  // Applies to new entries; earlier ones keep the longest retention that they ever had.
  Duration duration{};
  // No entry with this or a later timestamp expires, so every state since then is kept.
  WallTime hold_timestamp = WallTime::max();
};

// The longest retention that each retained entry of a disk has had since it was written.
// Invariant: in steps_, last_sequence ascends and retention descends.
class RetentionSchedule {
 public:
  static RetentionSchedule read(ByteReader& reader);
  void write(ByteWriter& writer) const;

  // Raises the retention of every entry up to last_sequence to at least retention.
  void raise_retention(SequenceNumber last_sequence, Duration retention);
  void drop_entries_through(SequenceNumber sequence);
  // Returns zero for a sequence after those that were raised.
  Duration get_retention(SequenceNumber sequence) const;

 private:
  struct Step {
    SequenceNumber last_sequence{};
    Duration retention{};
  };

  std::vector<Step> steps_;
};

// True if something that happened at event_time is older than retention by both clocks.
bool has_expired(meta::ClusterTime event_time, meta::ClusterTime now, Duration retention);

}  // namespace varve::history
