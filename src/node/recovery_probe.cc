#include "node/recovery_probe.h"

#include <atomic>
#include <thread>

#include "node/data_directory.h"

namespace varve::node {

std::function<bool()> start_recovery_probe(Path directory) {
  using Clock = std::chrono::steady_clock;
  constexpr Duration probe_interval = 1s;
  // The result of a probe expires, since the next one may never return.
  constexpr Duration result_lifetime = 3s;
  const auto expiry_time =
      std::make_shared<std::atomic<Clock::time_point>>(Clock::time_point::min());
  std::thread([=, directory = std::move(directory)] {
    for (;; std::this_thread::sleep_for(probe_interval)) {
      // The first check prevents a write below the mount point of an unmounted device.
      const bool is_working =
          is_data_directory_claimed(directory) && probe_data_directory(directory).ok();
      *expiry_time = is_working ? Clock::now() + result_lifetime : Clock::time_point::min();
    }
  }).detach();
  return [expiry_time] { return Clock::now() < expiry_time->load(); };
}

}  // namespace varve::node
