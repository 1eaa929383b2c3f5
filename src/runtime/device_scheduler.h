#pragma once

#include <functional>
#include <memory>

#include "runtime/share_queue.h"

namespace varve {

struct DeviceSchedulerOptions {
  // Lower classes yield for this long after a request of a client or of a fold.
  Duration contention_period = 2s;
  // Bounds one step of a class that yields. A positive multiple of 4096.
  uint64_t step_size = 512 * kibibyte;
  // Repair gets more than its share, up to max_repair_boost times, while its reads and writes
  // together are slower than this. A share of time alone would let a slow device prolong the risk
  // of a loss.
  uint64_t min_repair_bytes_per_second = 300'000'000;
  // The time of the last client I/O that another event loop, that of the log, sent to the device.
  std::function<MonotonicTime()> get_last_append_time = [] { return MonotonicTime::min(); };
};

// Divides the time of a device among the priority classes. Client I/O never waits here. While it
// contends, the other classes take one short step at a time, are charged its measured duration, and
// leave the client's share idle. So a client request queues behind one step at most, and each class
// gets at least its weight's part of the sum of all weights. Thread: one event loop.
class DeviceScheduler {
  struct StepFinisher {
    void operator()(DeviceScheduler* scheduler) const { scheduler->finish_step(*this); }

    Priority priority;
    MonotonicTime start_time;
    uint64_t byte_count;
  };

 public:
  // Ends the step when it is destroyed, which must precede the destruction of the scheduler.
  using Permit = std::unique_ptr<DeviceScheduler, StepFinisher>;

  // A longer step stops excluding others, and is charged only this much. So a stall of the device
  // or of the process is not multiplied.
  static constexpr Duration max_step_duration = 25ms;
  static constexpr int max_repair_boost = 8;

  DeviceScheduler(Scheduler& loop, DeviceSchedulerOptions options)
      : loop_(loop), options_(std::move(options)) {}

  // Hold the result during local I/O of at most get_step_size bytes. byte_count is zero unless
  // repair waits for the step, which then has its minimum rate, whatever the priority.
  Task<Permit> acquire(Priority priority, uint64_t byte_count = 0);
  uint64_t get_step_size(Priority priority, uint64_t uncontended_size) const {
    return is_contended(priority) ? std::min(uncontended_size, options_.step_size)
                                  : uncontended_size;
  }
  // Multiplies the weight of a class that falls behind by boost, which is positive.
  void set_boost(Priority priority, uint32_t boost) { queue_.set_boost(priority, boost); }
  // While is_urgent, compaction does not yield.
  void set_compaction_urgency(bool is_urgent) { is_compaction_urgent_ = is_urgent; }

  void record_request(Priority priority);
  // True if work of priority has to yield now.
  bool is_contended(Priority priority) const;

 private:
  Duration get_client_virtual_time() const;
  Duration compute_charge(const StepFinisher& step, Duration duration) const;
  void finish_step(const StepFinisher& step);

  Scheduler& loop_;
  DeviceSchedulerOptions options_;
  MonotonicTime last_client_time_ = MonotonicTime::min();
  MonotonicTime last_fold_time_ = MonotonicTime::min();
  bool is_compaction_urgent_ = false;
  ShareQueue queue_;
  // The client's virtual time advances from pause_start_time_, which is in the future during a
  // step.
  MonotonicTime pause_start_time_;
  Duration pause_virtual_time_{};
  Condition has_changed_;
};

}  // namespace varve
