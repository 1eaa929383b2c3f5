#pragma once

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace varve::disk {

// The state of a disk whose fold has needed a missing object. Folds skip it, except for retries.
struct FoldFailure {
  // Not ok until a fold of the disk succeeds. Its writes wait meanwhile.
  Status error;
  MonotonicTime first_time;
  MonotonicTime retry_time;
  bool is_skipped = false;  // By the running fold.
  // The entries through this one are in the record's stored_entries, and not in the backlog.
  SequenceNumber skipped_sequence{};
};

}  // namespace varve::disk
