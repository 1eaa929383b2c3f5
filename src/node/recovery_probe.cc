#include "node/recovery_probe.h"

#include <atomic>
#include <thread>

#include "node/data_directory.h"
#include "runtime/scheduler.h"

namespace varve::node {

Task<> wait_until_device_recovers(Path directory) {
  constexpr Duration probe_interval = 1s;
  constexpr Duration poll_interval = 100ms;
  constexpr int required_success_count = 5;
  const auto has_recovered = std::make_shared<std::atomic<bool>>(false);
  std::thread([=, directory = std::move(directory)] {
    for (int success_count = 0; success_count < required_success_count;) {
      std::this_thread::sleep_for(probe_interval);
      // The first check prevents a write below the mount point of an unmounted device.
      const bool is_working =
          is_data_directory_claimed(directory) && probe_data_directory(directory).ok();
      success_count = is_working ? success_count + 1 : 0;
    }
    *has_recovered = true;
  }).detach();
  while (!*has_recovered) co_await sleep_for(poll_interval);
}

}  // namespace varve::node
