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
  MonotonicTime next_copy_time = MonotonicTime::min();  // No copy begins earlier.
  MonotonicTime next_repair_time = MonotonicTime::min();
  bool is_skipped = false;  // By the running fold.
  // The entries through this one are also in a fenced stream that the disk's record names.
  SequenceNumber copied_sequence{};
  // That stream was written while no second failure domain was available, or none responded.
  bool is_copy_in_one_domain = false;
  // The entries through this one have left the backlog without being folded.
  SequenceNumber skipped_sequence{};
};

}  // namespace varve::disk
