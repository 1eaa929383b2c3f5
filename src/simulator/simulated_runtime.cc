#include "simulator/simulated_runtime.h"

#include "simulator/simulator.h"

namespace varve::simulator {
namespace {

// A loop iteration takes virtual time, so that a task that yields in a loop cannot stop the clock.
constexpr DurationRange iteration_latency{1us, 20us};
constexpr Duration busy_time_per_iteration = 10us;

}  // namespace

void SimulatedRuntime::resume() {
  is_paused_ = false;
  request_iteration();
}

MonotonicTime SimulatedRuntime::get_monotonic_time() { return host_.get_monotonic_time(); }

WallTime SimulatedRuntime::get_wall_time() { return host_.get_wall_time(); }

uint64_t SimulatedRuntime::get_random() { return host_.get_simulator().get_random().draw_word(); }

bool SimulatedRuntime::should_inject_fault(std::string_view point_name) {
  return host_.get_simulator().should_inject_fault(point_name);
}

void SimulatedRuntime::post(Callback callback) {
  if (is_terminated_) return;
  posted_callbacks_.push_back(std::move(callback));
  request_iteration();
}

bool SimulatedRuntime::try_run_between_iterations(absl::FunctionRef<void()> function) {
  if (is_paused_ || should_inject_fault("runtime.loop_is_in_iteration")) return false;
  function();
  return true;
}

void SimulatedRuntime::post_to_worker(Callback work) {
  if (!is_terminated_) host_.post_to_worker(std::move(work));
}

Task<Result<std::unique_ptr<Socket>>> SimulatedRuntime::connect(std::string address) {
  return host_.get_simulator().get_network().connect(host_, std::move(address));
}

Result<std::unique_ptr<Listener>> SimulatedRuntime::listen(std::string address) {
  return host_.get_simulator().get_network().listen(host_, address);
}

FileSystem& SimulatedRuntime::get_file_system() { return host_.get_disk(); }

void SimulatedRuntime::schedule_iteration(Duration delay) {
  Simulator& simulator = host_.get_simulator();
  if (is_terminated_ ||
      scheduled_iteration_time_ <= simulator.get_time() + delay + iteration_latency.max) {
    return;
  }
  delay += simulator.get_random().draw_duration(iteration_latency);
  scheduled_iteration_time_ = simulator.get_time() + delay;
  simulator.schedule_after(delay, [this] { run_scheduled_iteration(); });
}

void SimulatedRuntime::run_scheduled_iteration() {
  if (host_.get_simulator().get_time() != scheduled_iteration_time_) return;  // Superseded.
  scheduled_iteration_time_ = Duration::max();
  if (is_terminated_ || is_paused_ || host_.is_paused()) return;
  const Scope scope(*this);
  for (size_t count = posted_callbacks_.size(); count > 0; --count) {
    Callback callback = std::move(posted_callbacks_.front());
    posted_callbacks_.pop_front();
    callback();
  }
  run_iteration();
  busy_time_ += busy_time_per_iteration;
  const MonotonicTime now = get_monotonic_time();
  const MonotonicTime next_iteration_time = get_next_iteration_time();
  if (next_iteration_time == MonotonicTime::max()) return;
  schedule_iteration(host_.convert_to_true_duration(std::max(next_iteration_time, now) - now));
}

void SimulatedRuntime::terminate() {
  is_terminated_ = true;
  const Scope scope(*this);
  posted_callbacks_.clear();
  for (Call& pending_call : calls_) pending_call.task.cancel_all();
  tasks_.cancel_all();
}

}  // namespace varve::simulator
