#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <map>

#include "runtime/condition.h"

namespace varve::disk {

// Orders the writes that wait for room by start-time fair queueing: every disk with waiting writes
// gets the same bytes per second, and a disk that has been quiet goes first.
class FairQueue {
 public:
  explicit FairQueue(std::function<bool()> has_capacity) : has_capacity_(std::move(has_capacity)) {}

  bool can_bypass() const { return waiters_.empty() && has_capacity_(); }

  // Returns when there is room and no earlier write waits. finish_tag is the disk's state.
  Task<> wait_for_dispatch(uint64_t& finish_tag, uint64_t bytes) {
    const uint64_t start_tag = std::max(finish_tag, virtual_time_);
    finish_tag = start_tag + bytes;
    Condition may_proceed;
    const auto position = waiters_.emplace(start_tag, &may_proceed);
    const absl::Cleanup leave_queue = [&] {
      waiters_.erase(position);
      notify_capacity();
    };
    while (position != waiters_.begin() || !has_capacity_()) co_await may_proceed.wait();
    virtual_time_ = start_tag;
  }

  // Call it whenever has_capacity may have become true.
  void notify_capacity() {
    if (!waiters_.empty()) waiters_.begin()->second->notify_all();
  }

 private:
  std::function<bool()> has_capacity_;
  std::multimap<uint64_t, Condition*> waiters_;
  uint64_t virtual_time_ = 0;
};

}  // namespace varve::disk
