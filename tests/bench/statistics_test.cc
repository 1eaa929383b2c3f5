#include "bench/statistics.h"

#include <gmock/gmock.h>

#include <fstream>

#include "bench/bench_report.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace varve::bench {
namespace {

// One shard of two, which completed write_count writes with latency in the second of its 2 s.
bench::BenchResult create_shard_result(uint32_t shard_index, int write_count, Duration latency) {
  bench::BenchResult result;
  result.set_version(bench_result_version);
  result.set_shard_count(2);
  result.add_shard_indexes(shard_index);
  result.set_duration_ns(Duration(2s).count());
  result.set_interval_ns(Duration(1s).count());
  const MonotonicTime start_time(10s);
  RequestRecorder recorder(result, start_time, 2s, 1s);
  for (int count = 0; count < write_count; ++count) {
    recorder.record_completion(false, block_size, start_time + 1s, start_time + 1s + latency);
  }
  return result;
}

TEST(StatisticsTest, PercentileErrorIsBoundedAtEveryScale) {
  for (Duration latency = 100ns; latency < 1h; latency = latency * 11 / 10) {
    bench::Histogram histogram;
    record_latency(histogram, latency);
    record_latency(histogram, 2h);
    ASSERT_GE(compute_percentile(histogram, 0.5), latency);
    ASSERT_LE(compute_percentile(histogram, 0.5), latency + std::max<Duration>(latency / 64, 1us));
    ASSERT_EQ(compute_percentile(histogram, 0.51), 2h);
  }
}

TEST(StatisticsTest, LateRequestCountsForLatencyButNotForThroughput) {
  const auto report = create_report(create_shard_result(0, 1, 5s));
  EXPECT_EQ(report["writes"]["count"], 0);
  EXPECT_EQ(report["writes"]["max_ms"], 5000);
  EXPECT_EQ(report["intervals"].size(), 2);
}

TEST(StatisticsTest, MergesShardsFromFilesAndChargesTheCostToAllOfThem) {
  bench::BenchResult first = create_shard_result(0, 980, 1ms);
  first.mutable_cost()->set_node_cpu_seconds(0.03);
  first.mutable_cost()->set_etcd_cpu_seconds(0.01);
  first.mutable_cost()->set_device_bytes_written(6000 * block_size);
  EXPECT_TRUE(create_report(first)["cost"].is_null());
  const TemporaryDirectory directory;
  ASSERT_OK(write_result_file(first, directory.get_path("result")));
  const auto report =
      create_report(merge_shard_results({create_shard_result(1, 20, 80ms),
                                         read_result_file(directory.get_path("result")).value()})
                        .value());
  EXPECT_EQ(report["writes"]["per_second"], 500);
  EXPECT_NEAR(report["writes"]["p50_ms"], 1, 0.02);
  EXPECT_EQ(report["writes"]["p99_ms"], 80);
  EXPECT_EQ(report["intervals"][1]["writes"]["count"], 1000);
  EXPECT_DOUBLE_EQ(report["cost"]["cpu_microseconds_per_write"], 40);
  EXPECT_EQ(report["cost"]["device_bytes_per_client_byte"], 6);
  EXPECT_THAT(format_report(report, true), testing::HasSubstr("25000 writes"));
}

TEST(StatisticsTest, RefusesRepeatedShardsOtherRunsAndMalformedFiles) {
  const bench::BenchResult first = create_shard_result(0, 1, 1ms);
  bench::BenchResult other_run = create_shard_result(1, 1, 1ms);
  other_run.set_seed(5);
  EXPECT_EQ(merge_shard_results({first, first}).status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(merge_shard_results({first, other_run}).status().code(), StatusCode::kInvalidArgument);
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("result");
  EXPECT_EQ(read_result_file(path).status().code(), StatusCode::kNotFound);
  for (const char* text : {"{", "{}", R"({"version": 1})"}) {
    std::ofstream(path) << text;
    EXPECT_EQ(read_result_file(path).status().code(), StatusCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace varve::bench
