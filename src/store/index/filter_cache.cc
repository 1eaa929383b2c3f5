#include "store/index/filter_cache.h"

namespace varve::store {

namespace {

constexpr size_t victim_candidate_count = 4;
// A load costs about as much as this many page reads.
constexpr uint32_t min_saved_read_count = 8;

}  // namespace

void FilterCache::remove_segment(SegmentFilter& segment) {
  evict(segment);
  --segment_count_;
}

void FilterCache::set_max_bytes(uint64_t max_bytes) {
  max_bytes_ = max_bytes;
  while (bytes_ > max_bytes_ && !loaded_segments_.empty()) evict(loaded_segments_.front());
}

bool FilterCache::reserve(SegmentFilter& segment, uint32_t size) {
  if (segment.reserved_bytes != 0 || size > max_bytes_) return false;
  while (size > get_free_bytes()) {
    if (segment.use_count < min_saved_read_count || loaded_segments_.empty()) return false;
    SegmentFilter* victim = nullptr;
    for (size_t count = 0; count < victim_candidate_count; ++count) {
      SegmentFilter& candidate = loaded_segments_.front();
      candidate.unlink();
      loaded_segments_.push_back(candidate);
      decay_use_count(candidate);
      if (victim == nullptr || candidate.use_count < victim->use_count) victim = &candidate;
    }
    // The margin keeps segments of equal popularity from replacing each other.
    if (segment.use_count < victim->use_count * 3U / 2 + min_saved_read_count) return false;
    evict(*victim);
  }
  bytes_ += segment.reserved_bytes = size;
  return true;
}

void FilterCache::insert(SegmentFilter& segment, BloomFilter filter) {
  segment.filter = std::move(filter);
  loaded_segments_.push_back(segment);
}

void FilterCache::evict(SegmentFilter& segment) {
  segment.unlink();
  segment.filter.reset();
  bytes_ -= std::exchange(segment.reserved_bytes, 0);
}

}  // namespace varve::store
