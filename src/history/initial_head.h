#pragma once

#include <utility>

#include "history/disk_head.h"

namespace varve::history {

// Returns the head of a disk without entries, which has the state checkpoint at the position start.
inline DiskHead make_initial_head(Checkpoint checkpoint, const HistoryPosition& start) {
  DiskHead head;
  head.size_bytes = checkpoint.size_bytes;
  head.open_interval.start = start;
  head.open_interval.checkpoint = std::move(checkpoint);
  head.set_last_position(start);
  head.set_oldest_position(start);
  return head;
}

}  // namespace varve::history
