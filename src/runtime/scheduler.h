#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <utility>

#include "base/units.h"

namespace varve {

// A list element that removes itself from its list when it is destroyed.
using ListHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Element>
using IntrusiveList = boost::intrusive::list<Element, boost::intrusive::constant_time_size<false>>;

class Scheduler;

// Suspends a coroutine until wake() is called or the deadline passes; co_await yields false for
// the deadline. The coroutine resumes from its Scheduler's queue, never inside wake().
class [[nodiscard]] Waiter : public ListHook {
 public:
  // While suspended, the Waiter is an element of wait_list, if that is not null.
  explicit Waiter(IntrusiveList<Waiter>* wait_list, MonotonicTime deadline = MonotonicTime::max())
      : wait_list_(wait_list), deadline_(deadline) {}
  Waiter(const Waiter&) = delete;

  // Precondition: suspended. Thread: that of the suspended coroutine.
  void wake();

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle);
  bool await_resume() const noexcept { return !has_timed_out_; }

 private:
  friend class Scheduler;
  using TimerHook =
      boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  IntrusiveList<Waiter>* wait_list_;
  MonotonicTime deadline_;
  TimerHook timer_hook_;
  Scheduler* scheduler_ = nullptr;
  std::coroutine_handle<> handle_;
  bool has_timed_out_ = false;
};

// The run queue and timers of one event loop. The order of resumption is deterministic.
class Scheduler {
 public:
  // Makes a Scheduler the one on which coroutines of this thread suspend. An event loop holds a
  // Scope whenever it runs, creates or destroys tasks.
  class Scope {
   public:
    explicit Scope(Scheduler& scheduler) : previous_(std::exchange(current, &scheduler)) {}
    Scope(const Scope&) = delete;
    ~Scope() { current = previous_; }

   private:
    Scheduler* previous_;
  };

  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;
  virtual ~Scheduler() = default;

  static Scheduler& get_current() { return *current; }

  // Reads the clock; the value is never cached, so it is valid for checking a lease.
  virtual MonotonicTime get_monotonic_time() = 0;

  // Resumes after the tasks that are ready now, and those that they wake, have run, and before the
  // loop next submits I/O. A sender awaits this to put their messages into one batch.
  Waiter wait_for_end_of_iteration() { return Waiter(&end_of_iteration_waiters_); }
  // Resumes after the loop has polled for I/O. A long computation uses yield_if_due instead.
  Waiter wait_for_next_iteration() { return Waiter(&next_iteration_waiters_); }
  // True once this loop iteration has delayed I/O long enough that a computation should wait for
  // the next.
  bool is_iteration_overdue() { return get_monotonic_time() - iteration_start_time_ > 200us; }
  uint64_t get_iteration_number() const { return iteration_number_; }
  // Reads no clock, so statistics can use it for each request.
  MonotonicTime get_iteration_start_time() const { return iteration_start_time_; }

 protected:
  // Runs expired timers and ready tasks until none is ready.
  void run_iteration();
  // Returns when run_iteration next has work: MonotonicTime::min() for now, max() for never.
  MonotonicTime get_next_iteration_time() const;
  // Called when a Waiter becomes ready outside run_iteration.
  virtual void request_iteration() {}

 private:
  friend class Waiter;
  struct DeadlineOrder {
    bool operator()(const Waiter& left, const Waiter& right) const {
      return left.deadline_ < right.deadline_;
    }
  };
  using TimerSet = boost::intrusive::multiset<
      Waiter, boost::intrusive::member_hook<Waiter, Waiter::TimerHook, &Waiter::timer_hook_>,
      boost::intrusive::compare<DeadlineOrder>, boost::intrusive::constant_time_size<false>>;

  static inline thread_local Scheduler* current = nullptr;

  IntrusiveList<Waiter> ready_waiters_;
  IntrusiveList<Waiter> end_of_iteration_waiters_;
  IntrusiveList<Waiter> next_iteration_waiters_;
  TimerSet timers_;
  MonotonicTime iteration_start_time_;
  uint64_t iteration_number_ = 0;
  bool is_in_iteration_ = false;
};

inline Waiter sleep_until(MonotonicTime deadline) { return Waiter(nullptr, deadline); }
inline Waiter sleep_for(Duration duration) {
  return sleep_until(Scheduler::get_current().get_monotonic_time() + duration);
}

}  // namespace varve
