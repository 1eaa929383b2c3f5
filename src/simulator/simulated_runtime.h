#pragma once

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <optional>
#include <type_traits>
#include <variant>

#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::simulator {

class Host;

// One event loop of a simulated process. It stays allocated, and inert, after its process ends.
class SimulatedRuntime final : public Runtime {
 public:
  explicit SimulatedRuntime(Host& host) : host_(host) {}

  Host& get_host() { return host_; }

  // Calls function now, with this loop current, so that the tasks that it spawns belong to it.
  template <typename Function>
  decltype(auto) run_in_scope(Function&& function) {
    const Scope scope(*this);
    request_iteration();
    return function();
  }
  // Starts task on this loop. The end of the process cancels it.
  void spawn(Task<> task) {
    run_in_scope([&] { tasks_.spawn(std::move(task)); });
  }
  // Runs task on this loop for a caller on any loop, and cancels it with the caller. If the process
  // ends first, a Status or Result is kAborted; any other T fails a check.
  template <typename T>
  Task<T> call(Task<T> task);

  // Stops this loop only. Its timers, completions and posted callbacks wait.
  void pause() { is_paused_ = true; }
  void resume();

  MonotonicTime get_monotonic_time() override;
  WallTime get_wall_time() override;
  Duration get_busy_time() override { return busy_time_; }
  void add_busy_time(Duration duration) { busy_time_ += duration; }
  uint64_t get_random() override;
  bool should_inject_fault(std::string_view point_name) override;
  DeferredInput& get_deferred_input() override { return deferred_input_; }
  void post(Callback callback) override;
  bool try_run_between_iterations(absl::FunctionRef<void()> function) override;
  void post_to_worker(Callback work) override;
  Task<Result<std::unique_ptr<Socket>>> connect(std::string address) override;
  Result<std::unique_ptr<Listener>> listen(std::string address) override;
  FileSystem& get_file_system() override;

 private:
  friend class Host;
  struct Call : ListHook {
    TaskGroup task;
  };
  template <typename T>
  using ResultSlot = std::optional<std::conditional_t<std::is_void_v<T>, std::monostate, T>>;

  template <typename T>
  static Task<> store_result(Task<T> task, ResultSlot<T>& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      result.emplace();
    } else {
      result.emplace(co_await task);
    }
  }

  void request_iteration() override { schedule_iteration(Duration::zero()); }
  void schedule_iteration(Duration delay);
  void run_scheduled_iteration();
  void terminate();

  Host& host_;
  bool is_paused_ = false;
  bool is_terminated_ = false;
  Duration scheduled_iteration_time_ = Duration::max();
  Duration busy_time_{};
  DeferredInput deferred_input_;
  std::deque<Callback> posted_callbacks_;
  IntrusiveList<Call> calls_;
  TaskGroup tasks_;
};

template <typename T>
Task<T> SimulatedRuntime::call(Task<T> task) {
  ResultSlot<T> result;
  Call pending_call;
  const absl::Cleanup cancel = [&] { run_in_scope([&] { pending_call.task.cancel_all(); }); };
  if (!is_terminated_) {
    calls_.push_back(pending_call);
    run_in_scope([&] { pending_call.task.spawn(store_result(std::move(task), result)); });
    co_await pending_call.task.wait_until_empty();
  }
  if constexpr (std::is_constructible_v<T, Status>) {
    if (!result) co_return make_error(StatusCode::kAborted, "the simulated process ended");
  }
  VARVE_CHECK(result.has_value(), "the simulated process ended during a call");
  if constexpr (!std::is_void_v<T>) co_return std::move(*result);
}

}  // namespace varve::simulator
