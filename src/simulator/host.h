#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/network_traffic.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_runtime.h"

namespace varve::simulator {

class Simulator;

// A machine with clocks, a disk and at most one process. The process consists of event loops and
// of the objects that they own; it starts with its first loop. A process must not end itself.
class Host {
 public:
  Host(Simulator& simulator, std::string name);

  Simulator& get_simulator() { return simulator_; }
  // Also the host part of its network addresses.
  const std::string& get_name() const { return name_; }
  SimulatedDisk& get_disk() { return disk_; }
  NetworkTraffic& get_traffic() { return traffic_; }

  // Adds an event loop to the process. This powers the host on.
  SimulatedRuntime& add_runtime();
  // Returns the first loop of the process, and adds it if there is none.
  SimulatedRuntime& get_runtime() { return runtimes_.empty() ? add_runtime() : *runtimes_.front(); }
  const std::vector<SimulatedRuntime*>& get_runtimes() const { return runtimes_; }
  // The end of the process destroys its objects, newest first, each with its runtime current.
  void adopt_object(SimulatedRuntime& runtime, std::shared_ptr<void> object);
  template <typename T, typename... Arguments>
  T& create_object(SimulatedRuntime& runtime, Arguments&&... arguments) {
    const auto object = runtime.run_in_scope(
        [&] { return std::make_shared<T>(std::forward<Arguments>(arguments)...); });
    adopt_object(runtime, object);
    return *object;
  }

  // SIGKILL: peers see their connections end, and each pending disk operation lands or does not.
  void kill();
  // Peers notice nothing, and the disk keeps, drops or tears whatever is not synced.
  void cut_power();
  // SIGSTOP: clocks run, the kernel accepts connections and bytes, and disk operations land.
  void pause() { is_paused_ = true; }
  void resume();
  bool is_running() const { return !runtimes_.empty(); }
  bool is_paused() const { return is_paused_; }
  bool is_powered() const { return is_powered_; }

  MonotonicTime get_monotonic_time() const;
  WallTime get_wall_time() const;
  // For a paused host whose clock has stopped for that long, as that of a suspended machine can.
  void rewind_monotonic_clock(Duration distance) { boot_time_ += distance; }
  void step_wall_clock(Duration distance) { wall_clock_error_ += distance; }
  Duration get_wall_clock_error() const { return wall_clock_error_; }

 private:
  friend class SimulatedRuntime;

  Duration convert_to_true_duration(Duration monotonic_duration) const;
  void post_to_worker(Runtime::Callback work);
  void schedule_work(uint64_t work_id);

  Simulator& simulator_;
  std::string name_;
  SimulatedDisk disk_;
  NetworkTraffic traffic_;
  bool is_paused_ = false;
  bool is_powered_ = true;
  Duration boot_time_;
  double clock_drift_;
  Duration wall_clock_error_{};
  const DurationRange worker_delay_{20us, 500us};
  uint64_t next_work_id_ = 0;
  std::map<uint64_t, Runtime::Callback> pending_work_;
  std::deque<SimulatedRuntime> all_runtimes_;  // Of every process so far.
  std::vector<SimulatedRuntime*> runtimes_;
  std::vector<std::pair<SimulatedRuntime*, std::shared_ptr<void>>> objects_;
};

}  // namespace varve::simulator
