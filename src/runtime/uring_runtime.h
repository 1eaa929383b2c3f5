#pragma once

#include <condition_variable>
#include <mutex>

#include "base/checksum.h"
#include "runtime/allocation_cache.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "runtime/epoll_deferred_input.h"
#include "runtime/thread_pool.h"
#include "runtime/uring_file_system.h"
#include "runtime/uring_queue.h"

namespace varve {

// The production Runtime: an event loop on io_uring that enters the kernel once per loop iteration.
//
// Thread: created, run and destroyed on one thread, on which it is the current Runtime for its
// whole lifetime. It must outlive its sockets, files and tasks.
class UringRuntime final : public Runtime {
 public:
  // Also raises the process's limit on open files to the hard limit.
  static Result<std::unique_ptr<UringRuntime>> create();
  // Waits for the work that this loop has posted to thread pools.
  ~UringRuntime() override;

  // Runs the loop until task ends, and returns its result.
  template <typename T>
  T run(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      run_until_complete(std::move(task));
    } else {
      std::optional<T> result;
      Condition has_result;
      run_until_complete(store_result(std::move(task), result, has_result));
      return std::move(*result);
    }
  }

  // Like run_in_worker, for a function that blocks in system calls.
  template <typename Function, typename T = std::invoke_result_t<Function>>
  Task<T> run_blocking(Function function) {
    const auto mailbox = std::make_shared<detail::Mailbox<T>>();
    post_to_pool(ThreadPool::get_blocking_pool(),
                 [mailbox, function = std::move(function)]() mutable {
                   detail::Mailbox<T>::deliver_result(mailbox, function());
                 });
    co_return co_await mailbox->wait_for_result();
  }

  MonotonicTime get_monotonic_time() override;
  WallTime get_wall_time() override { return std::chrono::system_clock::now(); }
  Duration get_busy_time() override;
  uint64_t get_random() override;
  void poll_until(MonotonicTime deadline) override {
    poll_deadline_ = std::max(poll_deadline_, deadline);
  }
  void defer_events_until(MonotonicTime deadline) override { deferral_deadline_ = deadline; }
  EpollDeferredInput& get_deferred_input() override { return deferred_input_; }
  void post(Callback callback) override;
  bool try_run_between_iterations(absl::FunctionRef<void()> function) override;
  void post_to_worker(Callback work) override {
    post_to_pool(ThreadPool::get_worker_pool(), std::move(work));
  }
  Task<Result<std::unique_ptr<Socket>>> connect(std::string address) override;
  Result<std::unique_ptr<Listener>> listen(std::string address) override;
  FileSystem& get_file_system() override { return file_system_; }

  void post_to_pool(ThreadPool& pool, Callback work);
  UringQueue& get_queue() { return queue_; }

 private:
  UringRuntime();

  void run_until_complete(Task<> task);
  void run_posted_callbacks();
  void wait_for_events();
  void poll_for_events(MonotonicTime deadline);
  bool has_posted_callbacks();
  Task<> consume_wake_ups();

  AllocationCache allocation_cache_;
  Scope scope_{*this};
  UringQueue queue_;
  EpollDeferredInput deferred_input_;
  UringFileSystem file_system_{*this};
  ChecksumKey random_key_{};
  uint64_t random_count_ = 0;
  SharedDescriptor wake_up_event_;
  std::vector<Callback> running_callbacks_;
  MonotonicTime poll_deadline_;
  MonotonicTime deferral_deadline_;
  Duration polling_time_{};

  std::mutex iteration_mutex_;  // Held while tasks or callbacks run.
  std::mutex mutex_;            // Guards the next four members.
  std::vector<Callback> posted_callbacks_;
  bool is_sleeping_ = false;
  size_t pool_job_count_ = 0;
  std::condition_variable has_no_pool_jobs_;

  TaskGroup tasks_;
};

}  // namespace varve
