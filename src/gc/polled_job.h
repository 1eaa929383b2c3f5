#pragma once

#include "base/result.h"
#include "runtime/task_group.h"

namespace varve::gc {

// Reclaiming space is useful without a coordinator too.
inline constexpr Duration reclaim_abandon_timeout = 24h;

// Runs at most one long task for a remote caller, which repeats its request until the Response has
// is_finished. Short requests let the caller notice a dead node, and the node a dead caller.
// Thread: one event loop.
template <typename Response>
class PolledJob {
 public:
  using JobId = uint64_t;

  // The task is cancelled when nobody has polled for abandon_timeout.
  PolledJob(Duration poll_duration, Duration abandon_timeout)
      : poll_duration_(poll_duration), abandon_timeout_(abandon_timeout) {}

  // Starts task in place of the current job, unless that has the same id, and waits for at most
  // poll_duration. An error is returned once; the next poll starts the job again.
  Task<Result<Response>> poll(JobId id, Task<Result<Response>> task) {
    last_poll_time_ = Scheduler::get_current().get_monotonic_time();
    if (id_ != id) {
      supervisor_.cancel_all();
      id_ = id;
      result_.reset();
      supervisor_.spawn(supervise(std::move(task)));
    }
    if (!result_) co_await has_ended_.wait_for(poll_duration_);
    if (id_ != id || !result_) co_return Response();
    if (!result_->ok()) id_.reset();
    co_return *result_;
  }

 private:
  Task<> run_task(Task<Result<Response>> task) {
    result_ = co_await task;
    if (result_->ok()) (*result_)->set_is_finished(true);
    has_ended_.notify_all();
  }

  Task<> supervise(Task<Result<Response>> task) {
    TaskGroup group;
    group.spawn(run_task(std::move(task)));
    while (!result_) {
      const MonotonicTime poll_time = last_poll_time_;
      co_await has_ended_.wait_until(poll_time + abandon_timeout_);
      if (!result_ && poll_time == last_poll_time_) {
        id_.reset();
        co_return;
      }
    }
  }

  Duration poll_duration_;
  Duration abandon_timeout_;
  std::optional<JobId> id_;
  std::optional<Result<Response>> result_;
  MonotonicTime last_poll_time_;
  Condition has_ended_;
  TaskGroup supervisor_;
};

}  // namespace varve::gc
