#include "bench/workload.h"

#include <gmock/gmock.h>

#include <set>

namespace varve::bench {
namespace {

TEST(WorkloadTest, EveryRequestFitsItsDiskAndUniqueContentNeverRepeats) {
  for (const auto& [name, workload] : get_workloads_by_name()) {
    const BenchOptions options = resolve_options({.workload = workload,
                                                  .disk_count = 40,
                                                  .disk_size = 16 * mebibyte,
                                                  .read_percent = 50},
                                                 1)
                                     .value();
    std::set<checker::ContentId> contents{get_image_content(options, 0),
                                          get_prefill_content(options, 0)};
    for (uint32_t disk_index = 0; disk_index < options.disk_count; ++disk_index) {
      RequestGenerator generator(options, disk_index);
      for (int count = 0; count < 1000; ++count) {
        const DiskRequest request = generator.generate_request();
        ASSERT_GT(request.length, 0) << name;
        ASSERT_LE(request.offset + request.length, options.disk_size) << name;
        ASSERT_EQ((request.offset | request.length) % checker::sector_size, 0) << name;
        ASSERT_TRUE(workload != Workload::unaligned || request.offset % block_size != 0);
        ASSERT_TRUE(request.is_read || workload == Workload::upgrade ||
                    contents.insert(request.content).second)
            << name;
      }
    }
  }
}

TEST(WorkloadTest, UpgradeAndBootStormAreTheSameOnEveryDisk) {
  for (const Workload workload : {Workload::upgrade, Workload::boot_storm}) {
    const BenchOptions options = resolve_options({.workload = workload}, 1).value();
    RequestGenerator left(options, 0);
    RequestGenerator right(options, 7);
    for (int count = 0; count < 5000; ++count) {
      const DiskRequest expected = left.generate_request();
      const DiskRequest request = right.generate_request();
      ASSERT_EQ(std::pair(request.offset, request.content),
                std::pair(expected.offset, expected.content));
    }
  }
}

TEST(WorkloadTest, FleetHasTheDocumentedRateSkewBurstsAndSizes) {
  const BenchOptions options =
      resolve_options({.workload = Workload::fleet, .disk_count = 200, .duration = 100s}, 1)
          .value();
  double request_count = 0;
  double hot_request_count = 0;
  double byte_count = 0;
  int bursty_disk_count = 0;
  for (uint32_t disk_index = 0; disk_index < options.disk_count; ++disk_index) {
    RequestGenerator generator(options, disk_index);
    std::vector<int> counts_per_second(100);
    for (Duration time; (time = generator.generate_due_time()) < options.duration;) {
      ++counts_per_second[time / 1s];
      ++request_count;
      hot_request_count += disk_index < 4 ? 1 : 0;
      byte_count += generator.generate_request().length;
    }
    if (disk_index >= 4 && std::ranges::max(counts_per_second) > 150) ++bursty_disk_count;
  }
  EXPECT_NEAR(request_count / 100 / 200, 37, 0.5);
  EXPECT_NEAR(hot_request_count / request_count, 0.6, 0.01);
  EXPECT_NEAR(byte_count / request_count / kibibyte, 31, 1);
  EXPECT_NEAR(bursty_disk_count, 40, 15);
}

TEST(WorkloadTest, ProductionReadsEveryFilledByteEquallyOftenAndRewritesAFifth) {
  const BenchOptions options =
      resolve_options(
          {.workload = Workload::production, .disk_count = 200, .disk_size = 100 * gibibyte}, 1)
          .value();
  uint64_t filled_bytes = 0, hot_filled_bytes = 0;
  double write_count = 0, rewrite_count = 0, overwrite_count = 0;
  for (uint32_t disk_index = 0; disk_index < options.disk_count; ++disk_index) {
    const FillLayout layout = get_fill_layout(options, disk_index);
    EXPECT_GT(layout.extent_count * layout.stride, options.disk_size * 9 / 10);
    filled_bytes += layout.extent_count * layout.extent_size;
    if (disk_index < 4) hot_filled_bytes = filled_bytes;
    RequestGenerator generator(options, disk_index);
    uint64_t last_write_offset = UINT64_MAX;
    for (int count = 0; count < 500; ++count) {
      const DiskRequest request = generator.generate_request();
      const bool is_filled = request.offset / layout.stride < layout.extent_count &&
                             request.offset % layout.stride + request.length <= layout.extent_size;
      ASSERT_TRUE(is_filled || !request.is_read);
      if (request.is_read) continue;
      ++write_count;
      overwrite_count += is_filled ? 1 : 0;
      rewrite_count += std::exchange(last_write_offset, request.offset) == request.offset ? 1 : 0;
    }
  }
  EXPECT_NEAR(1.0 * hot_filled_bytes / filled_bytes, 0.6, 0.06);
  EXPECT_NEAR(rewrite_count / write_count, 0.2, 0.01);
  EXPECT_NEAR(overwrite_count / write_count, 0.25, 0.04);
}

TEST(WorkloadTest, NamesTheInvalidOption) {
  const std::pair<BenchOptions, const char*> cases[] = {{{.disk_count = 0}, "--disks"},
                                                        {{.disk_size = 4096}, "--disk-size"},
                                                        {{.request_size = 100}, "--request-size"},
                                                        {{.read_percent = 101}, "--read-percent"},
                                                        {{.queue_depth = 0}, "--queue-depth"},
                                                        {{.rate = std::nan("")}, "--rate"},
                                                        {{.fill_size = gibibyte}, "--fill-size"},
                                                        {{.interval = 0s}, "--interval"},
                                                        {{.shard_index = 1}, "--shard-index"},
                                                        {{.shard_count = 2}, "--seed"}};
  for (const auto& [options, option_name] : cases) {
    EXPECT_THAT(resolve_options(options, 1).status().ToString(), testing::HasSubstr(option_name));
  }
}

}  // namespace
}  // namespace varve::bench
