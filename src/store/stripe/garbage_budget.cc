#include "store/stripe/garbage_budget.h"

#include <algorithm>
#include <ranges>

namespace varve::store {

namespace {

// Uniformly random overwrites without history leave 0.22 if stripes are copied at a third.
constexpr double max_garbage_per_live_byte = 0.2;
// The rest is for the garbage that accumulates until the next cycle.
constexpr double max_garbage_per_spare_byte = 0.25;
// Copying such a stripe costs little more than sampling it in every cycle.
constexpr double max_ratio = 0.9;

// Returns the highest ratio up to which stripes, in ascending order, have at most garbage_bytes.
double find_ratio_by_garbage(const std::vector<StripeGarbage>& stripes, double garbage_bytes) {
  double ratio = 0, previous_ratio = 0;
  for (const StripeGarbage& stripe : stripes) {
    if (stripe.garbage_ratio > previous_ratio) ratio = previous_ratio;
    garbage_bytes -= stripe.byte_count * stripe.garbage_ratio;
    if (garbage_bytes < 0) return ratio;
    previous_ratio = stripe.garbage_ratio;
  }
  return 1;
}

// Returns the lowest ratio above which stripes, in ascending order, have at most live_bytes.
double find_ratio_by_copies(const std::vector<StripeGarbage>& stripes, double live_bytes) {
  for (const StripeGarbage& stripe : std::views::reverse(stripes)) {
    live_bytes -= stripe.byte_count * (1 - stripe.garbage_ratio);
    if (live_bytes < 0) return stripe.garbage_ratio;
  }
  return 0;
}

}  // namespace

double select_budgeted_garbage_ratio(std::vector<StripeGarbage> stripes, GarbageBudget budget,
                                     double min_ratio) {
  std::ranges::sort(stripes, {}, &StripeGarbage::garbage_ratio);
  double stored_bytes = 0, live_bytes = 0;
  for (const auto& [byte_count, garbage_ratio] : stripes) {
    stored_bytes += byte_count;
    live_bytes += byte_count * (1 - garbage_ratio);
  }
  const double spare_bytes = stored_bytes * (1 + budget.free_ratio) - live_bytes;
  const double garbage_bytes =
      std::min(live_bytes * max_garbage_per_live_byte, spare_bytes * max_garbage_per_spare_byte);
  const double ratio =
      std::min({find_ratio_by_garbage(stripes, garbage_bytes),
                find_ratio_by_copies(stripes, static_cast<double>(budget.negligible_copy_bytes)),
                max_ratio});
  return std::max(ratio, min_ratio);
}

}  // namespace varve::store
