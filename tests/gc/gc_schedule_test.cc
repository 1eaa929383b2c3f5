#include "gc/gc_schedule.h"

#include <gtest/gtest.h>

namespace varve::gc {
namespace {

UsageList create_usage(uint64_t live_gibibytes, uint64_t free_gibibytes) {
  UsageList list;
  GcUsage& usage = *list.Add();
  usage.set_live_bytes(live_gibibytes * gibibyte);
  usage.set_free_bytes(free_gibibytes * gibibyte);
  usage.set_is_full(free_gibibytes == 0);
  return list;
}

GcBaseline create_baseline(Duration age, Duration duration, const UsageList& usage = {}) {
  GcBaseline baseline{.age = age};
  baseline.summary.set_end_time_ns(duration.count());
  *baseline.summary.mutable_final_usage() = usage;
  return baseline;
}

TEST(GcScheduleTest, MinimumGrowthFollowsTheNodeCount) {
  const auto create_cluster_usage = [](uint64_t live_mebibytes) {
    UsageList list;
    for (uint32_t id = 1; id <= 250; ++id) {
      GcUsage& usage = *list.Add() = create_usage(0, 1000)[0];
      usage.set_node_id(id);
      usage.set_live_bytes(live_mebibytes * mebibyte);
    }
    return list;
  };
  const GcBaseline baseline = create_baseline(1min, 0s, create_cluster_usage(0));
  EXPECT_EQ(find_immediate_reason({}, baseline, create_cluster_usage(100), false), "");
  EXPECT_EQ(find_immediate_reason({}, baseline, create_cluster_usage(1024), false), "growth");
}

TEST(GcScheduleTest, FollowsGrowthAndFreeSpace) {
  const UsageList before = create_usage(100, 1000);
  const UsageList full = create_usage(1100, 0);
  const struct {
    GcBaseline baseline;
    UsageList usage;
    std::string_view expected_reason;
  } cases[] = {
      {create_baseline(50h, 2h, before), create_usage(140, 960), ""},
      {create_baseline(1min, 0s, before), create_usage(150, 950), "growth"},
      {create_baseline(1min, 0s, create_usage(1, 1000)), create_usage(3, 998), ""},
      {create_baseline(1min, 0s, create_usage(1000, 100)), create_usage(1051, 49), "free_space"},
      {create_baseline(1s, 20s, create_usage(1000, 100)), create_usage(1005, 95), "free_space"},
      {create_baseline(1s, 20s, create_usage(1000, 100)), create_usage(1002, 98), ""},
      {create_baseline(1min, 1h, before), full, "full"},
      {create_baseline(1min, 1h, full), full, ""},
      {create_baseline(1h, 1h, full), full, "full"},
      {create_baseline(1s, 0s, before), full, ""},
      {create_baseline(1min, 0s), before, ""},  // A node that was down has not grown.
  };
  for (size_t index = 0; index < std::size(cases); ++index) {
    const auto& [baseline, usage, expected_reason] = cases[index];
    EXPECT_EQ(find_immediate_reason({}, baseline, usage, false), expected_reason)
        << "case index=" << index;
  }
}

TEST(GcScheduleTest, RepeatsForLossesSuspectsAndSkippedNodesAtABoundedCost) {
  EXPECT_EQ(find_immediate_reason({}, create_baseline(9h, 1h), {}, true), "");
  EXPECT_EQ(find_immediate_reason({}, create_baseline(10h, 1h), {}, true), "loss");
  GcBaseline baseline = create_baseline(1min, 1h);
  baseline.summary.add_warnings("node 1 kept its garbage");
  EXPECT_EQ(find_immediate_reason({}, baseline, {}, false), "");
  baseline.damage.add_suspect_partitions(1);
  EXPECT_EQ(find_immediate_reason({}, baseline, {}, false), "check");
  baseline.damage.add_disks();
  EXPECT_EQ(find_immediate_reason({}, baseline, {}, false), "");
  baseline.damage.Clear();
  baseline.age = 10h;
  EXPECT_EQ(find_immediate_reason({}, baseline, {}, false), "retry");
}

TEST(GcScheduleTest, StartsACycleOnlyForEnoughExpectedGarbage) {
  constexpr uint64_t million = 1'000'000;
  GcBaseline baseline = create_baseline(5h, 1h);
  baseline.summary.set_reference_count(100 * million);
  baseline.summary.set_initial_object_count(330 * million);
  baseline.summary.set_deleted_object_count(30 * million);
  const auto find_reason = [&](uint64_t reference_count, uint64_t object_count) {
    return find_estimated_reason({}, baseline, {reference_count * million, object_count * million});
  };
  EXPECT_EQ(find_reason(100, 300), "");
  EXPECT_EQ(find_reason(140, 420), "");  // Nothing has expired.
  EXPECT_EQ(find_reason(100, 327), "");
  EXPECT_EQ(find_reason(100, 330), "garbage");
  EXPECT_EQ(find_reason(80, 300), "garbage");  // Disks were purged.
  EXPECT_EQ(find_reason(0, 300), "interval");
  baseline.age = 72h;
  EXPECT_EQ(find_reason(100, 300), "age");
}

TEST(GcScheduleTest, TakesAtMostTwelveMarksPerWriteAtFortyThousandDisks) {
  constexpr uint64_t reference_count = 1'366'000'000'000;
  constexpr uint64_t mark_count = reference_count * 105 / 100;
  constexpr uint64_t writes_per_second = 1'500'000;
  for (const Duration duration : {3h, 6h, 12h}) {
    GcBaseline baseline = create_baseline(0s, duration);
    baseline.summary.set_reference_count(reference_count);
    baseline.summary.set_initial_object_count(3 * reference_count);
    uint64_t write_count = 0;
    do {
      baseline.age += get_estimate_interval({});
      write_count = (duration + baseline.age) / 1s * writes_per_second;
    } while (
        find_estimated_reason({}, baseline, {reference_count, 3 * (reference_count + write_count)})
            .empty());
    EXPECT_LE(mark_count, 12 * write_count);
    EXPECT_LE(write_count, reference_count / 8);
  }
}

}  // namespace
}  // namespace varve::gc
