#include "runtime/scheduler.h"

namespace varve {

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  scheduler_ = &Scheduler::get_current();
  if (wait_list_ != nullptr) wait_list_->push_back(*this);
  if (deadline_ != MonotonicTime::max()) scheduler_->timers_.insert(*this);
}

void Waiter::wake() {
  unlink();
  timer_hook_.unlink();
  scheduler_->ready_waiters_.push_back(*this);
  if (!scheduler_->is_in_iteration_) scheduler_->request_iteration();
}

void Scheduler::run_iteration() {
  const Scope scope(*this);
  is_in_iteration_ = true;
  ++iteration_number_;
  iteration_start_time_ = get_monotonic_time();
  while (!timers_.empty() && timers_.begin()->deadline_ <= iteration_start_time_) {
    Waiter& waiter = *timers_.begin();
    waiter.has_timed_out_ = true;
    waiter.wake();
  }
  ready_waiters_.splice(ready_waiters_.end(), next_iteration_waiters_);
  while (!ready_waiters_.empty() || !end_of_iteration_waiters_.empty()) {
    IntrusiveList<Waiter>& queue =
        ready_waiters_.empty() ? end_of_iteration_waiters_ : ready_waiters_;
    Waiter& waiter = queue.front();
    queue.pop_front();
    waiter.handle_.resume();
  }
  is_in_iteration_ = false;
}

MonotonicTime Scheduler::get_next_iteration_time() const {
  if (!ready_waiters_.empty() || !end_of_iteration_waiters_.empty() ||
      !next_iteration_waiters_.empty()) {
    return MonotonicTime::min();
  }
  return timers_.empty() ? MonotonicTime::max() : timers_.begin()->deadline_;
}

}  // namespace varve
