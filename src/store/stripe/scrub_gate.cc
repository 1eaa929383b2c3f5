#include "store/stripe/scrub_gate.h"

#include <absl/cleanup/cleanup.h>

namespace varve::store {

Task<Status> ScrubGate::run_step(Task<Status> step, Duration timeout) {
  const MonotonicTime deadline = Scheduler::get_current().get_monotonic_time() + timeout;
  while (is_closed_ && co_await has_opened_.wait_until(deadline)) continue;
  was_forced_open_ |= is_closed_;
  open();
  ++running_step_count_;
  const absl::Cleanup end_step = [this] { --running_step_count_; };
  co_return co_await std::move(step);
}

}  // namespace varve::store
