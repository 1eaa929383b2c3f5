#include "api/service/project_limiter.h"

#include <absl/cleanup/cleanup.h>

#include "api/api_error.h"
#include "runtime/combinators.h"

namespace varve::api {
namespace {

Status make_limit_error(std::string_view description) {
  return attach_http_status(make_error(StatusCode::kResourceExhausted,
                                       "the project has {}; try again later", description),
                            429);
}

}  // namespace

Task<Result<Semaphore::Permit>> ProjectLimiter::admit_request() {
  if (waiting_count_ == max_waiting_request_count)
    co_return make_limit_error(fmt::format("{} waiting requests", waiting_count_));
  ++waiting_count_;
  const absl::Cleanup end_wait = [this] { --waiting_count_; };
  const auto acquire_slot = [this]() -> Task<Result<Semaphore::Permit>> {
    co_return co_await slots_.acquire();
  };
  Result<Semaphore::Permit> slot = co_await run_with_timeout(max_wait_duration, acquire_slot());
  if (slot.ok()) co_return slot;
  co_return make_limit_error(fmt::format("{} running requests", max_running_request_count));
}

Status ProjectLimiter::admit_change(MonotonicTime now, size_t weight,
                                    size_t running_operation_count) {
  if (running_operation_count >= max_running_operation_count)
    return make_limit_error(fmt::format("{} running operations", running_operation_count));
  const std::chrono::duration<double> elapsed = now - allowance_time_.value_or(now);
  allowance_time_ = now;
  change_allowance_ =
      std::min(max_change_burst, change_allowance_ + elapsed.count() * changes_per_second);
  if (change_allowance_ < weight)
    return make_limit_error(fmt::format("exceeded {} changes per second", changes_per_second));
  change_allowance_ -= weight;
  return {};
}

}  // namespace varve::api
