#pragma once

#include <absl/functional/function_ref.h>

#include "simulator/event_queue.h"
#include "simulator/host.h"
#include "simulator/simulated_etcd.h"
#include "simulator/simulated_network.h"

namespace varve::simulator {

// Runs any number of hosts, a network and etcd on one thread, in virtual time. A run is a function
// of the seed. The test itself runs on the driver, a host that is never faulted and whose loop is
// current outside run. Declare the Simulator before every object that uses it.
class Simulator : public EventQueue {
 public:
  static constexpr Duration default_time_limit = 10min;

  explicit Simulator(uint64_t seed = 1);
  ~Simulator();

  uint64_t get_seed() const { return seed_; }
  // The true wall time.
  WallTime get_wall_time() const;
  Host& add_host(std::string name);
  Host* find_host(std::string_view name);
  SimulatedRuntime& get_driver() { return driver_; }
  SimulatedNetwork& get_network() { return network_; }
  SimulatedEtcd& get_etcd() { return etcd_; }

  // Simulates until task, which runs on the driver, returns. After time_limit it is cancelled: a
  // Status or Result is then kDeadlineExceeded, and any other T fails a check. To run a task on
  // another loop, pass runtime.call(task). The three run functions must not be called from a task.
  template <typename T>
  T run(Task<T> task, Duration time_limit = default_time_limit);
  void run_for(Duration duration);
  // Evaluates predicate after every event. Returns false if it is still false after time_limit.
  bool run_until(absl::FunctionRef<bool()> predicate, Duration time_limit = default_time_limit);

  // Fault injection points are off until this enables a subset that depends on the seed.
  void enable_random_fault_points(bool is_enabled = true) { has_random_fault_points_ = is_enabled; }
  bool should_inject_fault(std::string_view point_name);

 private:
  template <typename T>
  static Task<> run_and_store(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }
  bool run_to_completion(Task<> task, Duration time_limit);

  uint64_t seed_;
  bool has_random_fault_points_ = false;
  std::map<std::string, Host, std::less<>> hosts_;
  SimulatedNetwork network_;
  SimulatedEtcd etcd_;
  SimulatedRuntime& driver_;
  Scheduler::Scope driver_scope_;
};

template <typename T>
T Simulator::run(Task<T> task, Duration time_limit) {
  if constexpr (std::is_void_v<T>) {
    VARVE_CHECK(run_to_completion(std::move(task), time_limit),
                "the task exceeded time_limit={} ms with seed={}", time_limit / 1ms, seed_);
  } else {
    std::optional<T> result;
    if constexpr (std::is_constructible_v<T, Status>) {
      if (!run_to_completion(run_and_store(std::move(task), result), time_limit)) {
        return make_error(StatusCode::kDeadlineExceeded, "the task exceeded time_limit={} ms",
                          time_limit / 1ms);
      }
    } else {
      run(run_and_store(std::move(task), result), time_limit);
    }
    return std::move(*result);
  }
}

}  // namespace varve::simulator
