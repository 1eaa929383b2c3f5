#include "meta/etcd_retry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "runtime/scheduler.h"

namespace varve::meta {
namespace {

constexpr Duration min_retry_delay = 10ms;
constexpr Duration max_retry_delay = 500ms;

}  // namespace

Duration compute_retry_delay(uint64_t failure_count) {
  return std::min(max_retry_delay, min_retry_delay * (1 << std::min<uint64_t>(failure_count, 8)));
}

Task<> wait_after_failure(Status error, uint64_t failure_count) {
  if (std::has_single_bit(failure_count + 1))
    spdlog::warn("event=waiting_for_etcd error=\"{}\"", error);
  co_await sleep_for(compute_retry_delay(failure_count));
}

}  // namespace varve::meta
