#include "gc/gc_schedule.h"

#include <gtest/gtest.h>

namespace varve::gc {
namespace {

UsageByNode create_usage(uint64_t stored_gibibytes, uint64_t available_gibibytes) {
  GcUsage usage;
  usage.set_stored_bytes(stored_gibibytes * gibibyte);
  usage.set_available_bytes(available_gibibytes * gibibyte);
  usage.set_is_full(available_gibibytes == 0);
  return {{NodeId{1}, usage}};
}

TEST(GcScheduleTest, FollowsRetentionGrowthAndFreeSpace) {
  const UsageByNode before = create_usage(100, 1000);
  const UsageByNode full = create_usage(1100, 0);
  const struct {
    GcBaseline baseline;
    UsageByNode usage;
    std::string_view expected_reason;
  } cases[] = {
      {{.age = 4h, .duration = 2h, .usage = before}, create_usage(140, 960), ""},
      {{.age = 5h, .duration = 2h, .usage = before}, before, "interval"},
      {{.age = 2h, .duration = 1min, .usage = before}, before, ""},
      {{.age = 3h, .duration = 1min, .usage = before}, before, "interval"},
      {{.age = 3h, .duration = 1h, .usage = before}, before, ""},
      {{.age = 1min, .usage = before}, create_usage(150, 950), "growth"},
      {{.age = 1min, .usage = create_usage(1, 1000)}, create_usage(3, 998), ""},
      {{.age = 1min, .usage = create_usage(1000, 100)}, create_usage(1051, 49), "free_space"},
      {{.age = 1min, .duration = 1h, .usage = before}, full, "full"},
      {{.age = 1min, .duration = 1h, .usage = full}, full, ""},
      {{.age = 1h, .duration = 1h, .usage = full}, full, "full"},
      {{.age = 1s, .usage = before}, full, ""},
      {{.age = 2min, .has_failed = true, .usage = before}, before, "retry"},
      {{.age = 1min}, before, ""},  // A node that was down has not grown.
  };
  for (size_t index = 0; index < std::size(cases); ++index) {
    const auto& [baseline, usage, expected_reason] = cases[index];
    EXPECT_EQ(find_cycle_reason({}, baseline, usage), expected_reason) << "case index=" << index;
  }
}

}  // namespace
}  // namespace varve::gc
