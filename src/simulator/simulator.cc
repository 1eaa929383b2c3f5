#include "simulator/simulator.h"

#include <absl/strings/numbers.h>

#include <cstdlib>

#include "base/checksum.h"
#include "base/compression.h"

namespace varve::simulator {

namespace {

// Gives a test with a fixed seed another schedule, as any change of the code does.
uint64_t get_seed_offset() {
  uint64_t offset = 0;
  const char* const text = std::getenv("VARVE_SEED_OFFSET");
  return text != nullptr && absl::SimpleAtoi(text, &offset) ? offset : 0;
}

}  // namespace

Simulator::Simulator(uint64_t seed)
    : EventQueue(seed + get_seed_offset()),
      seed_(seed + get_seed_offset()),
      network_(*this),
      etcd_(*this),
      driver_(add_host("driver").get_runtime()),
      driver_scope_(driver_) {
  // Compressed sizes affect the schedule, which must not depend on the processor.
  use_portable_compression();
}

Simulator::~Simulator() {
  driver_.get_host().kill();
  for (auto& [name, host] : hosts_) host.kill();
}

WallTime Simulator::get_wall_time() const {
  return std::chrono::sys_days(std::chrono::January / 1 / 2030) + get_time();
}

Host& Simulator::add_host(std::string name) {
  const auto [position, is_new] = hosts_.try_emplace(name, *this, name);
  VARVE_CHECK(is_new, "a host with name={} exists", name);
  return position->second;
}

Host* Simulator::find_host(std::string_view name) {
  const auto position = hosts_.find(name);
  return position == hosts_.end() ? nullptr : &position->second;
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(absl::FunctionRef<bool()> predicate, Duration time_limit) {
  const Duration deadline = get_time() + time_limit;
  // The test may have started tasks on the driver since its last loop iteration.
  driver_.resume();
  while (!predicate()) {
    if (!run_next_event(deadline)) return predicate();
  }
  return true;
}

bool Simulator::run_to_completion(Task<> task, Duration time_limit) {
  TaskGroup group;
  group.spawn(std::move(task));
  return run_until([&] { return group.empty(); }, time_limit);
}

bool Simulator::should_inject_fault(std::string_view point_name) {
  if (!has_random_fault_points_) return false;
  constexpr std::array probabilities{0.0, 0.0, 0.0, 0.0, 0.0, 0.01, 0.05, 0.25};
  const uint64_t point_hash =
      (compute_crc32c(to_bytes(point_name)) | 1) * ((seed_ + 1) * 0x9e3779b97f4a7c15);
  return get_random().draw_bool(probabilities[point_hash >> 61]);
}

}  // namespace varve::simulator
