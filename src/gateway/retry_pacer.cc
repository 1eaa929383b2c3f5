#include "gateway/retry_pacer.h"

#include <absl/cleanup/cleanup.h>

namespace varve::gateway {
namespace {

constexpr Duration delay_step = 10ms;
constexpr Duration max_lone_delay = 250ms;
// Beyond this many waiting disks, the delay grows with their number.
constexpr size_t max_unshared_count = 4;
// Disks that no node can serve delay the others by no more than this.
constexpr Duration max_delay = 4s;
constexpr int woken_count_per_success = 2;

}  // namespace

Task<> RetryPacer::wait_before_retry(size_t attempt_count) {
  const size_t factor = divide_rounding_up(++waiter_count_, max_unshared_count);
  const absl::Cleanup remove_waiter = [this] { --waiter_count_; };
  const Duration lone_delay = std::min<Duration>(delay_step * attempt_count, max_lone_delay);
  const Duration delay = std::min<Duration>(lone_delay * factor, max_delay);
  const Duration jitter(runtime_.get_random() % (delay.count() / 2));
  co_await Waiter(&waiters_, runtime_.get_monotonic_time() + delay - jitter);
}

void RetryPacer::record_success() {
  for (int count = 0; count < woken_count_per_success && !waiters_.empty(); ++count)
    waiters_.front().wake();
}

}  // namespace varve::gateway
