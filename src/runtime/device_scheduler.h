#pragma once

#include <list>
#include <memory>

#include "runtime/device_scheduler_options.h"
#include "runtime/share_queue.h"

namespace varve {

// Keeps the queue of a device short, but never leaves the device idle. Client I/O does not wait
// here. While it contends, the reads of the other classes share a window of bytes in flight, by
// their weights. The window shrinks while most reads exceed target_latency, whoever causes that.
// Writes need no permit, since their one writer sends one step at a time. So a client's request
// queues behind one window and one step at most. Thread: one event loop.
class DeviceScheduler {
  struct Read {
    MonotonicTime start_time;
    uint64_t cost;  // Zero once the read has stalled.
  };
  struct ReadFinisher {
    void operator()(DeviceScheduler* scheduler) const { scheduler->finish_read(read); }

    std::list<Read>::iterator read;
  };

 public:
  // Ends the read when it is destroyed, which must precede the destruction of the scheduler.
  using Permit = std::unique_ptr<DeviceScheduler, ReadFinisher>;

  static constexpr Duration target_latency = 4ms;
  // A longer read leaves the window, so that a stalled device does not stop the reads of others.
  static constexpr Duration stall_timeout = 250ms;
  // Per device. A smaller read costs this fraction of the window.
  static constexpr uint64_t max_read_count = 32;

  DeviceScheduler(Scheduler& loop, DeviceSchedulerOptions options, size_t device_count = 1)
      : loop_(loop), options_(std::move(options)), device_count_(device_count) {}

  // Hold the result during one read of byte_count bytes.
  Task<Permit> acquire(Priority priority, uint64_t byte_count);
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
  uint64_t get_min_window() const { return options_.step_size / 2; }
  uint64_t get_max_window() const { return options_.step_size * 2; }
  // Returns when the next read in the window would stall.
  MonotonicTime release_stalled_reads();
  void finish_read(std::list<Read>::iterator read);

  Scheduler& loop_;
  DeviceSchedulerOptions options_;
  size_t device_count_;
  MonotonicTime last_client_time_ = MonotonicTime::min();
  MonotonicTime last_fold_time_ = MonotonicTime::min();
  bool is_compaction_urgent_ = false;
  ShareQueue queue_;                    // Counts a byte as a nanosecond.
  Duration virtual_time_{};             // Of the read that began last.
  uint64_t window_ = get_min_window();  // Per device.
  std::list<Read> reads_;               // In flight, oldest first.
  uint64_t in_flight_cost_ = 0;
  Condition has_changed_;
};

}  // namespace varve
