#pragma once

#include <algorithm>
#include <utility>

namespace varve::nbd {

// Tells from a client's flushes and FUA flags whether it waits for its writes, as a database does
// for a commit. Such a write is not delayed for a batch. Only latency and cost depend on it.
class FlushHistory {
 public:
  void record_flush() { score_ = std::min(score_ + flush_score, max_score); }
  // Returns true if the client probably waits for this write. In writethrough mode QEMU sets FUA on
  // every write, so only the first of consecutive flags counts.
  bool record_write(bool has_fua) {
    const bool had_fua = std::exchange(has_last_write_fua_, has_fua);
    score_ = std::max(score_ - 1, 0);
    return score_ >= min_waiting_score || (has_fua && !had_fua);
  }

 private:
  // Three flushes are needed, and then one per eight writes.
  static constexpr int flush_score = 8;
  static constexpr int min_waiting_score = 2 * flush_score + 1;
  static constexpr int max_score = 8 * flush_score;

  int score_ = 0;
  bool has_last_write_fua_ = false;
};

}  // namespace varve::nbd
