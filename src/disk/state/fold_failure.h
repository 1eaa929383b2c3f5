#pragma once

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace varve::disk {

// Only before cluster version 3: see disk/fold/compat/entry_copy.h.
struct EntryCopy {
  // The entries through this one are also in a fenced stream that the disk's record names.
  SequenceNumber last_sequence{};
  // That stream was written while no second failure domain was available, or none responded.
  bool is_in_one_domain = false;
  MonotonicTime next_copy_time = MonotonicTime::min();
  MonotonicTime next_repair_time = MonotonicTime::min();
};

// The state of a disk whose fold has needed a missing object. Folds skip it, except for retries.
struct FoldFailure {
  // Not ok until a fold of the disk succeeds. Its writes wait meanwhile.
  Status error;
  MonotonicTime first_time;
  MonotonicTime retry_time;
  bool is_skipped = false;  // By the running fold.
  // The entries through this one have left the backlog without being folded.
  SequenceNumber skipped_sequence{};
  EntryCopy copy;
};

}  // namespace varve::disk
