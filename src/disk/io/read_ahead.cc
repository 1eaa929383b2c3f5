#include "disk/io/read_ahead.h"

namespace varve::disk {

namespace {

constexpr uint64_t min_window_bytes = 128 * kibibyte;
constexpr uint64_t max_window_bytes = 8 * mebibyte;
constexpr size_t max_segment_count = 16;
// A read stops waiting for a segment after this long, since another block may be delaying it.
constexpr Duration fetch_timeout = 250ms;
// A fast reader has read this much at this rate, so that it needs a window well within
// hold_timeout.
constexpr uint64_t min_fast_reader_bytes = mebibyte;
constexpr uint64_t min_fast_reader_bytes_per_ms = 16 * kibibyte;
constexpr Duration hold_timeout = 1s;
// A reader with requests of this size is fast without read-ahead, up to a latency of 64 ms.
constexpr uint64_t min_large_read_bytes = mebibyte;

uint64_t get_overlap_size(ByteRange left, ByteRange right) {
  return subtract_saturating(std::min(left.end, right.end), std::max(left.begin, right.begin));
}

}  // namespace

void ReadAhead::record_read(ByteRange range, const history::BlockMap& block_map) {
  if (range.begin != sequential_range_.end) {
    sequential_range_ = range;
    end_offset_ = range.end;
    return;
  }
  sequential_range_.end = range.end;
  const uint64_t window_bytes = std::min(sequential_range_.size(), max_window_bytes);
  const ByteRange next_range{std::max(end_offset_, range.end),
                             std::min(range.end + window_bytes, block_map.get_size_bytes())};
  if (window_bytes < min_window_bytes || next_range.begin >= next_range.end ||
      next_range.begin - range.end > window_bytes / 2 || segments_.size() >= max_segment_count) {
    return;
  }
  // The reader has advanced by about next_range.size() since the previous segment.
  const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
  const uint64_t elapsed_ms = (now - std::exchange(last_segment_time_, now)) / 1ms;
  const bool is_reader_fast = window_bytes >= min_fast_reader_bytes &&
                              elapsed_ms <= next_range.size() / min_fast_reader_bytes_per_ms;
  end_offset_ = next_range.end;
  const bool has_large_reads = range.size() >= min_large_read_bytes;
  if (has_large_reads && !is_reader_fast) return;
  tasks_.spawn(run_segment(next_range, block_map, is_reader_fast, has_large_reads));
}

// A failure only leaves the range unfetched; the read that needs it reports the error.
Task<> ReadAhead::run_segment(ByteRange range, const history::BlockMap& block_map,
                              bool is_reader_fast, bool has_large_reads) {
  const auto segment = segments_.emplace(segments_.end(), range, has_large_reads);
  Result<store::BlockReferences> blocks =
      co_await block_map.get_references(range.get_first_block(), range.get_block_count());
  if (blocks.ok()) {
    const size_t block_count = blocks->hashes.size();
    if (is_reader_fast) {
      segment->hashes = blocks->hashes;
      segment->contents.resize(block_count);
    }
    const auto fetch_slice = [&](size_t first_index, size_t slice_block_count) {
      return fetch_blocks(*segment, first_index,
                          slice_references(*blocks, first_index, slice_block_count));
    };
    const size_t stored_count = block_count - std::ranges::count(blocks->hashes, Hash{});
    Task<Status> fetch = stored_count > 0 && reader_.record_fetch(stored_count)
                             ? reader_.fetch_in_slices(block_count, fetch_slice)
                             : fetch_blocks(*segment, 0, *std::move(blocks));
    (co_await fetch).IgnoreError();
  }
  segment->is_fetched = true;
  has_fetched_segment_.notify_all();
  if (!segment->reservations.empty() && segment->unread_bytes > 0) {
    co_await segment->is_read.wait_for(hold_timeout);
  }
  segments_.erase(segment);
}

Task<Status> ReadAhead::fetch_blocks(Segment& segment, size_t first_index,
                                     store::BlockReferences blocks) {
  if (segment.contents.empty()) co_return co_await store_.prefetch(std::move(blocks));
  Result<store::ScannedBlocks> result = co_await store_.scan(blocks);
  if (absl::IsResourceExhausted(result.status()) && !segment.has_large_reads)
    co_return co_await store_.prefetch(std::move(blocks));
  VARVE_CO_ASSIGN_OR_RETURN(store::ScannedBlocks scanned, std::move(result));
  if (scanned.contents.empty()) co_return Status();
  std::ranges::move(scanned.contents, &segment.contents[first_index]);
  segment.reservations.push_back(std::move(scanned.reservation));
  co_return Status();
}

bool ReadAhead::is_fetching(ByteRange range) const {
  return std::ranges::any_of(segments_, [&](const Segment& segment) {
    return !segment.is_fetched && get_overlap_size(segment.range, range) > 0;
  });
}

Task<> ReadAhead::wait_until_fetched(ByteRange range) {
  const MonotonicTime deadline = Scheduler::get_current().get_monotonic_time() + fetch_timeout;
  for (bool has_time_left = true; has_time_left && is_fetching(range);) {
    has_time_left = co_await has_fetched_segment_.wait_until(deadline);
  }
}

Buffer ReadAhead::find_block(uint64_t block, const Hash& hash) const {
  for (const Segment& segment : segments_) {
    const uint64_t index = block - segment.range.get_first_block();
    if (index < segment.contents.size() && segment.hashes[index] == hash &&
        !segment.contents[index].empty()) {
      return segment.contents[index];
    }
  }
  return {};
}

void ReadAhead::release_range(ByteRange range) {
  for (Segment& segment : segments_) {
    segment.unread_bytes =
        subtract_saturating(segment.unread_bytes, get_overlap_size(segment.range, range));
    if (segment.unread_bytes == 0) segment.is_read.notify_all();
  }
}

}  // namespace varve::disk
