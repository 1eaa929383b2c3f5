#pragma once

#include "disk/state/block_range.h"
#include "log/entry.h"

namespace varve::disk {

// Recognizes a client whose progress depends on the latency of each write: one that appends to a
// journal, or one that keeps a fixed number of writes outstanding. See
// journal/log/decisions/acknowledgement-path.md. Performs no I/O and reads no clock. Thread: one
// event loop.
class WriteClassifier {
 public:
  struct Write {
    ByteRange range;
    uint64_t queue_depth = 0;  // The disk's writes that are not durable, with this one.
    MonotonicTime time;
    // A client that reacts at once to each reply writes at least this often.
    Duration max_round_trip_time{};
    bool is_client_waiting = false;  // Its flushes or its FUA flag say so.
  };

  log::WriteClass classify_write(const Write& write);

 private:
  bool detect_journal(ByteRange range);
  bool detect_closed_loop(const Write& write);

  Write previous_write_;
  ByteRange journal_tail_;
  int journal_score_ = 0;
  // A round is the writes between two acknowledgements.
  uint64_t round_depth_ = 0;  // At the end of the last round.
  int equal_round_count_ = 0;
  uint64_t closed_loop_depth_ = 0;
  MonotonicTime closed_loop_until_ = MonotonicTime::min();
};

}  // namespace varve::disk
