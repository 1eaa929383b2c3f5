#include "cli/encryption_burst.h"

#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::cli {
namespace {

constexpr int64_t millisecond_ns = 1'000'000;
constexpr int64_t entry_count = 100'000;

// Entry N is written in millisecond N - 1, and is incompressible from burst_sequence on.
Timeline make_timeline(int64_t burst_sequence, int64_t first_ms, int64_t last_ms) {
  const int64_t bucket_ms = (last_ms - first_ms) / 24 + 1;
  Timeline timeline;
  for (int64_t start_ms = first_ms; start_ms <= last_ms; start_ms += bucket_ms) {
    const int64_t good_count = std::clamp<int64_t>(burst_sequence - 1 - start_ms, 0, bucket_ms);
    admin::TimelineBucket& bucket = timeline.emplace_back();
    bucket.set_start_time_ns(start_ms * millisecond_ns);
    bucket.set_end_time_ns((start_ms + bucket_ms) * millisecond_ns);
    bucket.set_first_sequence(start_ms + 1);
    bucket.set_entry_count(bucket_ms);
    bucket.set_written_bytes(bucket_ms * block_size);
    bucket.set_compressed_bytes(bucket.written_bytes() - good_count * block_size / 2);
  }
  return timeline;
}

TEST(EncryptionBurstTest, FindsTheExactStartWhereverItFallsInABucket) {
  simulator::Simulator simulator;
  for (int64_t burst_sequence = 1; burst_sequence < 90'000; burst_sequence += 997) {
    const Timeline timeline = make_timeline(burst_sequence, 0, entry_count - 1);
    const std::vector<bool> is_burst = find_bursts(timeline);
    const size_t burst_index = std::ranges::find(is_burst, true) - is_burst.begin();
    ASSERT_LT(burst_index, timeline.size());
    const auto read_timeline = [&](int64_t from_ns, int64_t to_ns) -> Task<Result<Timeline>> {
      co_return make_timeline(burst_sequence, from_ns / millisecond_ns, to_ns / millisecond_ns);
    };
    EXPECT_EQ(simulator.run(find_burst_start(timeline, burst_index, read_timeline)),
              Result<uint64_t>(burst_sequence));
  }
}

TEST(EncryptionBurstTest, FlagsNeitherCompressibleNorEmptyBuckets) {
  Timeline timeline = make_timeline(2 * entry_count, 0, entry_count - 1);
  timeline.emplace_back();
  EXPECT_EQ(find_bursts(timeline), std::vector<bool>(timeline.size(), false));
}

}  // namespace
}  // namespace varve::cli
