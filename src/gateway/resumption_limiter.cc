#include "gateway/resumption_limiter.h"

#include <absl/cleanup/cleanup.h>

namespace varve::gateway {
namespace {

// The default of max_disks_per_home, so that the readers of one failed node rarely wait.
constexpr uint64_t max_concurrent_count = 128;
constexpr uint64_t max_concurrent_count_in_overload = 4;
// An overload outlasts the attempts that started before its last timeout.
constexpr int overload_duration_factor = 2;

Task<Result<Semaphore::Permit>> acquire_slot(Semaphore& slots, bool is_overloaded) {
  co_return co_await slots.acquire(
      is_overloaded ? max_concurrent_count / max_concurrent_count_in_overload : 1);
}

}  // namespace

Task<Result<nbd::OpenResult>> ResumptionLimiter::resume_snapshot(nbd::RemoteServer& server,
                                                                 nbd::ExportChoice choice) {
  DiskLimit& limit = limits_[DiskId{choice.extension->resumed_disk_id.value()}];
  ++limit.attempt_count;
  const absl::Cleanup end_attempt = [&] { --limit.attempt_count; };
  Runtime& runtime = server.get_runtime();
  const auto is_overloaded = [&] { return runtime.get_monotonic_time() < limit.overload_end_time; };
  const auto extend_overload = [&] {
    limit.overload_end_time =
        runtime.get_monotonic_time() + overload_duration_factor * attempt_timeout_;
  };
  Semaphore& slots =
      limit.slots_by_address.try_emplace(server.get_address(), max_concurrent_count).first->second;
  const Result<Semaphore::Permit> slot =
      co_await run_with_timeout(attempt_timeout_, acquire_slot(slots, is_overloaded()));
  if (!slot.ok()) {
    // A long queue alone starts no overload, but the higher bound would restart one.
    if (is_overloaded()) extend_overload();
    co_return slot.status();
  }
  Result<nbd::OpenResult> result =
      co_await run_with_timeout(attempt_timeout_, server.open_export(std::move(choice)));
  if (absl::IsDeadlineExceeded(result.status())) extend_overload();
  co_return result;
}

void ResumptionLimiter::remove_unused_limits(MonotonicTime now) {
  std::erase_if(limits_, [&](const auto& entry) {
    return entry.second.attempt_count == 0 && entry.second.overload_end_time <= now;
  });
}

}  // namespace varve::gateway
