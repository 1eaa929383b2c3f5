#include "disk/io/write_classifier.h"

#include <algorithm>

namespace varve::disk {
namespace {

// Any other write subtracts one, so three appends are needed, and then one write in nine.
constexpr int append_score = 8;
constexpr int min_journal_score = 2 * append_score + 1;
constexpr int max_journal_score = 8 * append_score;
// Poisson arrivals repeat a depth with a probability of about a half at most.
constexpr int min_equal_round_count = 24;
constexpr Duration closed_loop_timeout = 1s;

// A journal may write its last block again.
bool is_continuation(ByteRange previous, ByteRange range) {
  return previous.begin <= range.begin && range.begin <= previous.end;
}

}  // namespace

log::WriteClass WriteClassifier::classify_write(const Write& write) {
  const bool has_journal = detect_journal(write.range);
  const bool is_closed_loop = detect_closed_loop(write);
  previous_write_ = write;
  return write.is_client_waiting || has_journal || is_closed_loop ? log::WriteClass::synchronous
                                                                  : log::WriteClass::asynchronous;
}

bool WriteClassifier::detect_journal(ByteRange range) {
  // Any client may overwrite its last write, so that is an append only at the tail of a journal.
  const bool extends_previous_write =
      is_continuation(previous_write_.range, range) && range.end > previous_write_.range.end;
  const bool is_append = is_continuation(journal_tail_, range) || extends_previous_write;
  if (is_append) journal_tail_ = range;
  journal_score_ =
      std::clamp(journal_score_ + (is_append ? append_score : -1), 0, max_journal_score);
  return journal_score_ >= min_journal_score;
}

bool WriteClassifier::detect_closed_loop(const Write& write) {
  if (write.queue_depth <= previous_write_.queue_depth) {
    const bool is_repeated = previous_write_.queue_depth == round_depth_ &&
                             write.time - previous_write_.time <= write.max_round_trip_time;
    equal_round_count_ = is_repeated ? std::min(equal_round_count_ + 1, min_equal_round_count) : 0;
    round_depth_ = previous_write_.queue_depth;
    if (equal_round_count_ == min_equal_round_count) {
      closed_loop_depth_ = round_depth_;
      closed_loop_until_ = write.time + closed_loop_timeout;
    }
  }
  if (write.queue_depth > closed_loop_depth_) closed_loop_until_ = MonotonicTime::min();
  if (write.time >= closed_loop_until_) return false;
  // Once its batches overlap, a deep queue is full only now and then.
  if (write.queue_depth == closed_loop_depth_ && closed_loop_depth_ > 1) {
    closed_loop_until_ = write.time + closed_loop_timeout;
  }
  return true;
}

}  // namespace varve::disk
