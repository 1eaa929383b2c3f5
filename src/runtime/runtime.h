#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <string_view>

#include "runtime/deferred_input.h"
#include "runtime/file_system.h"
#include "runtime/loop_scheduler.h"
#include "runtime/scheduler.h"
#include "runtime/socket.h"

namespace varve {

// One event loop, and the only way in which protocol code reaches clocks, randomness, sockets,
// files and other threads. Thread: only post and try_run_between_iterations may be called from
// another thread.
class Runtime : public Scheduler {
 public:
  using Callback = absl::AnyInvocable<void()>;

  static Runtime& get_current() { return static_cast<Runtime&>(Scheduler::get_current()); }

  // The host's clock, which may be wrong and may jump.
  virtual WallTime get_wall_time() = 0;
  // The total time that this loop has spent running tasks and system calls, not waiting.
  virtual Duration get_busy_time() = 0;
  // Uniform, unique across processes, and unpredictable from other results.
  virtual uint64_t get_random() = 0;
  // Always false in production. The simulator enables a random subset of the named points per
  // seed, which then sometimes return true, to force a legal but rare path.
  virtual bool should_inject_fault(std::string_view /*point_name*/) { return false; }

  LoopScheduler& get_loop_scheduler() { return loop_scheduler_; }

  // Until deadline the loop polls instead of sleeping, which trades CPU time for latency.
  virtual void poll_until(MonotonicTime /*deadline*/) {}
  // If the loop sleeps after this loop iteration, only a timer wakes it before deadline, so that
  // the I/O completions and posted callbacks of that time share one wake-up.
  virtual void defer_events_until(MonotonicTime /*deadline*/) {}
  // A sleeping loop wakes for I/O only once more operations have completed than the sum of all
  // values of change. A caller adds the replies that are useless before a later completion, and
  // subtracts each when it arrives or is late. Other input waits at most as long as those replies.
  void change_silent_completion_count(int change) { silent_completion_count_ += change; }
  int get_silent_completion_count() const { return silent_completion_count_; }
  virtual DeferredInput& get_deferred_input() = 0;
  // When this loop next sends a periodic batch. In the past while it sends none.
  MonotonicTime get_next_reaping_time() { return get_deferred_input().get_next_reaping_time(); }

  // Runs callback on this loop, later, in order per calling thread.
  virtual void post(Callback callback) = 0;
  // Calls function on the calling thread and returns true, unless this loop is in an iteration. The
  // next one waits for function, which may therefore use the loop's data, but not wake its tasks.
  virtual bool try_run_between_iterations(absl::FunctionRef<void()> function) = 0;
  // Runs work on a worker thread of the process.
  virtual void post_to_worker(Callback work) = 0;

  // An address is HOST:PORT, [IPV6]:PORT, or the path of a Unix socket, which contains a slash.
  virtual Task<Result<std::unique_ptr<Socket>>> connect(std::string address) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(std::string address) = 0;
  virtual FileSystem& get_file_system() = 0;

 private:
  LoopScheduler loop_scheduler_;
  int silent_completion_count_ = 0;
};

// A long computation awaits this between steps of at most about LoopScheduler::slice_duration.
inline Task<> yield_if_due(Priority priority) {
  return Runtime::get_current().get_loop_scheduler().yield_if_due(priority);
}

}  // namespace varve
