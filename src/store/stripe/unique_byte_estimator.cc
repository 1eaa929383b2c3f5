#include "store/stripe/unique_byte_estimator.h"

#include "store/client/fragment_client.h"

namespace varve::store {

namespace {

constexpr Duration max_scan_wait = 100ms;
constexpr int pause_per_scan_duration = 100;
constexpr Duration max_pause = 1h;

MonotonicTime get_time() { return Scheduler::get_current().get_monotonic_time(); }

}  // namespace

Task<uint64_t> UniqueByteEstimator::estimate_unique_bytes() {
  if (!placement_.get_table()->groups.empty() && scans_.empty() && get_time() >= next_scan_time_) {
    scans_.spawn(scan_fragments());
    if (!scans_.empty()) co_await has_scan_ended_.wait_for(max_scan_wait);
  }
  co_return static_cast<uint64_t>(unique_ratio_ *
                                  static_cast<double>(store_.get_usage().live_bytes));
}

Task<> UniqueByteEstimator::scan_fragments() {
  const MonotonicTime start_time = get_time();
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  double excess_bytes = 0;  // Over what the same bytes would count as copies.
  for (GroupIndex index = 0; index < table->groups.size(); ++index) {
    const StripeCode code = table->groups[index].code;
    const auto [first_key, last_key] = get_group_range(index);
    const Result<uint64_t> size = co_await store_.sum_fragment_sizes(first_key, last_key);
    excess_bytes += static_cast<double>(size.value_or(0)) *
                    (static_cast<double>(code.data_count) / code.get_width() - 1.0 / copy_count);
  }
  unique_ratio_ =
      std::min(1.0, 1.0 / copy_count +
                        excess_bytes / static_cast<double>(store_.get_usage().live_bytes + 1));
  next_scan_time_ =
      start_time + std::min((get_time() - start_time) * pause_per_scan_duration, max_pause);
  has_scan_ended_.notify_all();
}

}  // namespace varve::store
