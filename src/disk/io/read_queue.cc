#include "disk/io/read_queue.h"

#include "base/metrics.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

// A lone read of this size delays no other noticeably.
constexpr size_t max_uncharged_block_count = 16;

uint64_t compute_cost_bytes(size_t block_count) {
  return std::max<uint64_t>(block_count * block_size, ReadQueue::min_fetch_bytes);
}

}  // namespace

bool ReadQueue::Reader::record_fetch(size_t block_count) {
  const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
  if (read_count_ > 1 || block_count > max_uncharged_block_count) {
    const Duration cost = Duration(1s) * compute_cost_bytes(block_count) / quiet_bytes_per_second;
    virtual_time_ = std::min(std::max(virtual_time_, now) + cost, now + 2 * quiet_burst_duration);
  }
  IntrusiveList<Reader>& quiet_readers = queue_->quiet_readers_;
  unlink();
  if (virtual_time_ <= now + quiet_burst_duration) {
    last_quiet_fetch_time_ = now;
    quiet_readers.push_back(*this);
    return false;
  }
  return !quiet_readers.empty() &&
         now < quiet_readers.back().last_quiet_fetch_time_ + activity_duration;
}

Task<Status> ReadQueue::Reader::fetch_in_slices(size_t block_count, SliceFetcher fetch_slice) {
  static auto& queued_fetches = get_counter(
      "varve_queued_reads_total", "Reads of busy disks that shared a window beside a quiet disk.");
  queued_fetches.Increment();
  const size_t slice_count = (block_count + max_slice_block_count - 1) / max_slice_block_count;
  const auto run_one = [&](size_t slice_index) {
    const size_t first_index = slice_index * block_count / slice_count;
    const size_t end_index = (slice_index + 1) * block_count / slice_count;
    return run_slice(first_index, end_index - first_index, fetch_slice);
  };
  Task<Status> slices =
      slice_count == 1 ? run_one(0) : for_each_concurrently(slice_count, slice_count, run_one);
  co_return co_await slices;
}

Task<Status> ReadQueue::Reader::run_slice(size_t first_index, size_t block_count,
                                          const SliceFetcher& fetch_slice) {
  Slice slice(*queue_, compute_cost_bytes(block_count));
  {
    const Semaphore::Permit permit = co_await head_.acquire();
    co_await queue_->add_slice(slice);
  }
  Scheduler& scheduler = Scheduler::get_current();
  const uint64_t iteration_number = scheduler.get_iteration_number();
  const Status status = co_await fetch_slice(first_index, block_count);
  // Otherwise a reader of cached blocks could fill one iteration with the replies to all its reads.
  if (block_count >= max_uncharged_block_count &&
      scheduler.get_iteration_number() == iteration_number) {
    co_await scheduler.wait_for_next_iteration();
  }
  co_return status;
}

Task<> ReadQueue::add_slice(Slice& slice) {
  const Semaphore::Permit permit = co_await head_.acquire();
  Scheduler& scheduler = Scheduler::get_current();
  while (used_bytes_ + slice.cost_bytes > window_bytes) {
    if (window_.front().deadline <= scheduler.get_monotonic_time()) {
      remove_slice(window_.front());
    } else {
      co_await has_space_.wait_until(window_.front().deadline);
    }
  }
  slice.deadline = scheduler.get_monotonic_time() + slice_timeout;
  used_bytes_ += slice.cost_bytes;
  window_.push_back(slice);
}

void ReadQueue::remove_slice(Slice& slice) {
  if (!slice.is_linked()) return;
  slice.unlink();
  used_bytes_ -= slice.cost_bytes;
  has_space_.notify_all();
}

store::BlockReferences slice_references(const store::BlockReferences& blocks, size_t first_index,
                                        size_t block_count) {
  const auto hashes = std::span(blocks.hashes).subspan(first_index, block_count);
  store::BlockReferences slice{.hashes = {hashes.begin(), hashes.end()}};
  if (blocks.hints.empty()) return slice;
  const auto hints = std::span(blocks.hints).subspan(first_index, block_count);
  slice.hints.assign(hints.begin(), hints.end());
  return slice;
}

}  // namespace varve::disk
