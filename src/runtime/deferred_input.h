#pragma once

#include "runtime/condition.h"

namespace varve {

// Lets the sockets that have called Socket::allow_deferred_input share one wake-up of their loop
// per period. See journal/log/decisions/acknowledgement-path.md. Thread: one event loop.
class DeferredInput {
 public:
  // Deferral resumes once no request has called suspend for this long.
  static constexpr Duration suspension_duration = 1s;

  virtual ~DeferredInput() = default;

  // Resumes the receives that have input, and defers later input.
  // The caller calls reap again at next_reaping_time, or calls stop.
  void reap(MonotonicTime now, MonotonicTime next_reaping_time) {
    if (std::exchange(is_suspension_requested_, false))
      suspended_until_ = now + suspension_duration;
    is_active_ = now >= suspended_until_;
    period_ = next_reaping_time - std::exchange(next_reaping_time_, next_reaping_time);
    if (is_reaped_.has_waiters()) wake_readable_sockets();
  }
  // Returns when the sockets have delivered the input that reap found.
  Task<> wait_until_drained() {
    for (int count = 0; count < max_drain_iteration_count; ++count) {
      co_await Scheduler::get_current().wait_for_next_iteration();
      if (!std::exchange(has_unread_input_, false)) break;
    }
  }
  void stop() {
    next_reaping_time_ = {};
    deactivate();
  }
  // Called for a request that must not wait for the period, since more of its kind are likely.
  void suspend() {
    is_suspension_requested_ = true;
    deactivate();
  }

  bool is_active() const { return is_active_; }
  // In the past unless reap is called periodically.
  MonotonicTime get_next_reaping_time() const { return next_reaping_time_; }
  // The time between the last two values of get_next_reaping_time().
  Duration get_period() const { return period_; }
  // Precondition: is_active().
  Waiter wait_for_reaping() { return is_reaped_.wait(); }
  // Called after a receive that has not emptied its socket.
  void record_unread_input() { has_unread_input_ = true; }

 private:
  static constexpr int max_drain_iteration_count = 8;

  virtual void wake_readable_sockets() { is_reaped_.notify_all(); }
  void deactivate() {
    is_active_ = false;
    is_reaped_.notify_all();
  }

  bool is_active_ = false;
  bool has_unread_input_ = false;
  bool is_suspension_requested_ = false;
  MonotonicTime suspended_until_ = MonotonicTime::min();
  MonotonicTime next_reaping_time_;
  Duration period_{};
  Condition is_reaped_;
};

}  // namespace varve
