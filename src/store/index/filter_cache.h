#pragma once

#include <optional>

#include "runtime/condition.h"
#include "store/index/index_filter.h"

namespace varve::store {

// The filter of one segment of a run. A look-up that finds it absent reads the page instead.
struct SegmentFilter : ListHook {
  std::optional<BloomFilter> filter;
  uint32_t reserved_bytes = 0;  // Not zero from the start of a load until the eviction.
  uint16_t use_count = 0;       // It is halved in each period.
  uint16_t period = 0;          // Of use_count.
};

// Decides which filters are in memory: all if they fit, and else the most frequently used. Those
// are the filters of small runs, and of the partitions for which senders ask this node first.
// Evicting the least recently used would fail, since collection searches every partition.
// Thread: owned by the store's loop. It must outlive the segments.
class FilterCache {
 public:
  void add_segments(size_t count) { segment_count_ += count; }
  void remove_segment(SegmentFilter& segment);
  // Evicts what no longer fits.
  void set_max_bytes(uint64_t max_bytes);
  uint64_t get_bytes() const { return bytes_; }
  uint64_t get_free_bytes() const { return subtract_saturating(max_bytes_, bytes_); }

  void count_use(SegmentFilter& segment) {
    decay_use_count(segment);
    segment.use_count += segment.use_count < UINT16_MAX ? 1 : 0;
    if (++period_use_count_ < uses_per_segment_and_period * segment_count_) return;
    period_use_count_ = 0;
    ++period_;
  }
  // Returns whether the absent filter of segment is worth size bytes, which it then reserves. It
  // may evict a filter that is used much less.
  bool reserve(SegmentFilter& segment, uint32_t size);
  // These end a reservation.
  void insert(SegmentFilter& segment, BloomFilter filter);
  void evict(SegmentFilter& segment);

 private:
  // Enough for the counts to tell a segment from one that is used half as often.
  static constexpr uint64_t uses_per_segment_and_period = 64;

  void decay_use_count(SegmentFilter& segment) const {
    const auto age = static_cast<uint16_t>(period_ - std::exchange(segment.period, period_));
    segment.use_count >>= std::min<uint16_t>(age, 16);
  }

  uint64_t max_bytes_ = 0;
  uint64_t bytes_ = 0;
  uint64_t segment_count_ = 0;
  uint64_t period_use_count_ = 0;
  uint16_t period_ = 0;
  IntrusiveList<SegmentFilter> loaded_segments_;  // In the order in which they are considered.
};

}  // namespace varve::store
