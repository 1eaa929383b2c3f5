#pragma once

#include <algorithm>

#include "base/priority.h"
#include "runtime/semaphore.h"

namespace varve {

// Orders the priority classes that wait for one resource by start-time fair queueing. Using the
// resource advances the virtual time of a class in inverse proportion to its weight; that of
// Priority::client would advance by exactly the duration. Thread: one event loop.
class ShareQueue {
 public:
  // Returns when the earlier tasks of priority have left, which the caller does by destroying the
  // result.
  Task<Semaphore::Permit> enter_queue(Priority priority) {
    return get_lane(priority).head.acquire();
  }
  bool empty() const { return std::ranges::none_of(lanes_, &Lane::is_waiting); }
  // True if no waiting class has an earlier virtual time than priority.
  bool is_next(Priority priority) {
    return std::ranges::none_of(lanes_, [time = get_virtual_time(priority)](const Lane& lane) {
      return lane.is_waiting() && lane.virtual_time < time;
    });
  }

  Duration get_virtual_time(Priority priority) { return get_lane(priority).virtual_time; }
  // Keeps a class that was idle from claiming the time that it did not use.
  void raise_virtual_time(Priority priority, Duration min_time) {
    get_lane(priority).virtual_time = std::max(get_virtual_time(priority), min_time);
  }
  void charge_duration(Priority priority, Duration duration) {
    Lane& lane = get_lane(priority);
    lane.virtual_time += duration * priority_weights.front() /
                         (priority_weights[static_cast<size_t>(priority)] * int64_t{lane.boost});
  }
  // Multiplies the weight of priority by boost, which is positive.
  void set_boost(Priority priority, uint32_t boost) { get_lane(priority).boost = boost; }

 private:
  struct Lane {
    bool is_waiting() const { return head.get_used_count() > 0; }

    Semaphore head{1};
    Duration virtual_time{};
    uint32_t boost = 1;
  };

  Lane& get_lane(Priority priority) { return lanes_[static_cast<size_t>(priority)]; }

  std::array<Lane, priority_count> lanes_;
};

}  // namespace varve
