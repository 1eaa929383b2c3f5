#pragma once

#include <functional>
#include <memory>

#include "base/result.h"
#include "runtime/semaphore.h"
#include "store/location_hint.h"

namespace varve::disk {

// Keeps the fetches of busy readers from delaying those of quiet ones in the event loop, the
// connections and the devices, none of which can reorder them. While a quiet reader is active, the
// busy ones share a small window in round-robin order; otherwise nothing waits.
// See journal/disk/decisions/fair-reads.md. Thread: one event loop.
class ReadQueue {
 public:
  static constexpr uint64_t window_bytes = 512 * kibibyte;
  static constexpr size_t max_slice_block_count = 64;
  // A smaller fetch takes as much processor time as this many bytes of a large one.
  static constexpr uint64_t min_fetch_bytes = 16 * kibibyte;
  // A slice leaves the window after this long, so that a stalled node or a lost block stops no
  // other reader, and slow devices still get a useful queue depth.
  static constexpr Duration slice_timeout = 5ms;
  // A reader is busy if its large and its concurrent fetches exceed this rate by this much.
  static constexpr uint64_t quiet_bytes_per_second = 16 * mebibyte;
  static constexpr Duration quiet_burst_duration = 250ms;
  // How long after its last fetch a quiet reader counts as active.
  static constexpr Duration activity_duration = 1s;

  // One attachment. It must outlive its fetches.
  class Reader : public ListHook {
   public:
    using SliceFetcher = std::function<Task<Status>(size_t first_index, size_t block_count)>;

    explicit Reader(std::shared_ptr<ReadQueue> queue) : queue_(std::move(queue)) {}

    void begin_read() { ++read_count_; }
    void end_read() { --read_count_; }
    // True for a quiet reader while others are in the window.
    bool is_overtaking() const { return is_linked() && !queue_->window_.empty(); }
    // Records a fetch. Returns true if it must go through fetch_in_slices.
    bool record_fetch(size_t block_count);
    // Calls fetch_slice for consecutive parts of block_count blocks, each once it is in the window.
    Task<Status> fetch_in_slices(size_t block_count, SliceFetcher fetch_slice);

   private:
    friend class ReadQueue;

    Task<Status> run_slice(size_t first_index, size_t block_count, const SliceFetcher& fetch_slice);

    const std::shared_ptr<ReadQueue> queue_;
    size_t read_count_ = 0;
    // When the charged fetches would end at quiet_bytes_per_second.
    MonotonicTime virtual_time_;
    MonotonicTime last_quiet_fetch_time_;
    Semaphore head_{1};  // Held by this reader's one slice that is in the shared queue.
  };

 private:
  // Is in the window while it is linked.
  struct Slice : ListHook {
    Slice(ReadQueue& owner, uint64_t size) : queue(owner), cost_bytes(size) {}
    Slice(const Slice&) = delete;
    ~Slice() { queue.remove_slice(*this); }

    ReadQueue& queue;
    const uint64_t cost_bytes;
    MonotonicTime deadline;
  };

  Task<> add_slice(Slice& slice);
  void remove_slice(Slice& slice);

  IntrusiveList<Reader> quiet_readers_;  // In the order of their last fetches.
  IntrusiveList<Slice> window_;          // In the order of their deadlines.
  uint64_t used_bytes_ = 0;
  Semaphore head_{1};  // Held by the slice that waits for has_space_.
  Condition has_space_;
};

store::BlockReferences slice_references(const store::BlockReferences& blocks, size_t first_index,
                                        size_t block_count);

}  // namespace varve::disk
