#include "simulator/host.h"

#include "simulator/simulator.h"

namespace varve::simulator {
namespace {

constexpr DurationRange initial_uptime{10s, 1000s};
constexpr int64_t max_drift_ppm = 200;

double draw_clock_drift(Random& random) {
  return 1e-6 * (static_cast<double>(random.draw_below(2 * max_drift_ppm + 1)) - max_drift_ppm);
}

}  // namespace

Host::Host(Simulator& simulator, std::string name)
    : simulator_(simulator),
      name_(std::move(name)),
      disk_(simulator),
      boot_time_(simulator.get_time() - simulator.get_random().draw_duration(initial_uptime)),
      clock_drift_(draw_clock_drift(simulator.get_random())) {}

SimulatedRuntime& Host::add_runtime() {
  if (!is_powered_) {
    is_powered_ = true;
    boot_time_ = simulator_.get_time() - initial_uptime.min;
    simulator_.get_network().retry_blocked_traffic();
  }
  runtimes_.push_back(&all_runtimes_.emplace_back(*this));
  return *runtimes_.back();
}

void Host::adopt_object(SimulatedRuntime& runtime, std::shared_ptr<void> object) {
  objects_.emplace_back(&runtime, std::move(object));
}

void Host::kill() {
  for (SimulatedRuntime* runtime : runtimes_) runtime->terminate();
  pending_work_.clear();
  while (!objects_.empty()) {
    objects_.back().first->run_in_scope([&] { objects_.back().second.reset(); });
    objects_.pop_back();
  }
  runtimes_.clear();
  is_paused_ = false;
  disk_.interrupt_operations();
}

void Host::cut_power() {
  is_powered_ = false;
  kill();
  disk_.lose_power();
}

void Host::resume() {
  is_paused_ = false;
  for (SimulatedRuntime* runtime : runtimes_) runtime->request_iteration();
  for (const auto& [work_id, work] : pending_work_) schedule_work(work_id);
}

MonotonicTime Host::get_monotonic_time() const {
  const Duration uptime = simulator_.get_time() - boot_time_;
  return MonotonicTime(uptime + std::chrono::duration_cast<Duration>(uptime * clock_drift_));
}

WallTime Host::get_wall_time() const { return simulator_.get_wall_time() + wall_clock_error_; }

Duration Host::convert_to_true_duration(Duration monotonic_duration) const {
  const Duration bounded_duration = std::min<Duration>(monotonic_duration, 24h);
  return std::chrono::duration_cast<Duration>(bounded_duration / (1 + clock_drift_));
}

void Host::post_to_worker(Runtime::Callback work) {
  pending_work_.emplace(next_work_id_, std::move(work));
  schedule_work(next_work_id_++);
}

void Host::schedule_work(uint64_t work_id) {
  simulator_.schedule_after(worker_delay_, [this, work_id] {
    if (is_paused_) return;
    if (auto work = pending_work_.extract(work_id)) work.mapped()();
  });
}

}  // namespace varve::simulator
