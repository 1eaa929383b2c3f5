#include "api/service/encryption_burst.h"

#include <gmock/gmock.h>

#include <random>

#include "simulator/simulator.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

namespace varve::api {
namespace {

using testing::ElementsAre;

constexpr int64_t millisecond_ns = 1'000'000;

// Entry N writes one block in millisecond N - 1.
struct History {
  Timeline make_timeline(int64_t first_ms, int64_t last_ms, int64_t bucket_count) const {
    const int64_t max_bucket_ms = (last_ms - first_ms) / bucket_count + 1;
    Timeline timeline;
    for (int64_t start_ms = first_ms; start_ms <= last_ms; start_ms += max_bucket_ms) {
      const int64_t bucket_ms = std::min(max_bucket_ms, last_ms + 1 - start_ms);
      int64_t good_count = bucket_ms;
      for (const auto& [first, last] : incompressible_sequences) {
        good_count -= std::max<int64_t>(
            0, std::min(last, start_ms + bucket_ms) - std::max(first - 1, start_ms));
      }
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

  std::vector<int64_t> find_burst_sequences() const {
    const auto read_timeline = [&](int64_t from_ns, int64_t to_ns,
                                   uint32_t bucket_count) -> Task<Result<Timeline>> {
      co_return make_timeline(from_ns / millisecond_ns, to_ns / millisecond_ns, bucket_count);
    };
    simulator::Simulator simulator;
    const auto bursts =
        simulator.run(find_bursts(make_timeline(0, entry_count - 1, 24), read_timeline));
    std::vector<int64_t> sequences;
    for (const Burst& burst : bursts.value()) sequences.push_back(burst.first_sequence);
    return sequences;
  }

  int64_t entry_count = 100'000;
  std::map<int64_t, int64_t> incompressible_sequences;  // Inclusive ranges.
};

TEST(EncryptionBurstTest, FindsTheExactStartWhereverItFallsInABucket) {
  for (int64_t burst_sequence = 1; burst_sequence < 90'000; burst_sequence += 997) {
    const History history{.incompressible_sequences = {{burst_sequence, 200'000}}};
    EXPECT_THAT(history.find_burst_sequences(), ElementsAre(burst_sequence));
  }
}

TEST(EncryptionBurstTest, FindsEachBurstOfMinutesInThreeDaysBesideAMuchLargerOne) {
  const History history{
      72h / 1ms, {{1'000'003, 40'000'000}, {90'000'007, 90'300'000}, {91'000'001, 91'300'000}}};
  EXPECT_THAT(history.find_burst_sequences(), ElementsAre(1'000'003, 90'000'007, 91'000'001));
}

TEST(EncryptionBurstTest, FindsABurstOfOneSecondInThreeDays) {
  const History history{72h / 1ms, {{123'456'789, 123'457'789}}};
  EXPECT_THAT(history.find_burst_sequences(), ElementsAre(123'456'789));
}

TEST(EncryptionBurstTest, ListsManyBurstsAndStartsNoneLate) {
  History history{.entry_count = 500'000};
  for (int64_t first = 1234; first < 495'000; first += 5003)
    history.incompressible_sequences[first] = first + 600;
  const std::vector<int64_t> sequences = history.find_burst_sequences();
  ASSERT_EQ(sequences.size(), history.incompressible_sequences.size());
  for (int64_t index = 0; index < std::ssize(sequences); ++index) {
    EXPECT_LE(sequences[index], 1234 + 5003 * index);
    EXPECT_GE(sequences[index], 1234 + 5003 * index - 502);
  }
}

TEST(EncryptionBurstTest, FlagsNeitherCompressibleNorEmptyBuckets) {
  Timeline timeline = History().make_timeline(0, 99'999, 24);
  timeline.emplace_back();
  const auto read_timeline = [&](int64_t, int64_t, uint32_t) -> Task<Result<Timeline>> {
    co_return timeline;
  };
  simulator::Simulator simulator;
  EXPECT_TRUE(simulator.run(find_bursts(timeline, read_timeline)).value().empty());
}

// Single writes at arbitrary times, which are read as a node reads them.
struct SparseHistory {
  struct Write {
    uint64_t length = 0;
    bool is_incompressible = false;
  };

  Timeline make_timeline(int64_t first_ms, int64_t last_ms, int64_t bucket_count) const {
    first_ms = std::max(first_ms, writes_by_time_ms.begin()->first);
    const int64_t bucket_ms = (last_ms - first_ms) / bucket_count + 1;
    Timeline timeline;
    for (int64_t start_ms = first_ms; start_ms <= last_ms; start_ms += bucket_ms) {
      const int64_t end_ms = std::min(start_ms + bucket_ms, last_ms + 1);
      admin::TimelineBucket& bucket = timeline.emplace_back();
      bucket.set_start_time_ns(start_ms * millisecond_ns);
      bucket.set_end_time_ns(end_ms * millisecond_ns);
      for (auto entry = writes_by_time_ms.lower_bound(start_ms);
           entry != writes_by_time_ms.end() && entry->first < end_ms; ++entry) {
        const auto [length, is_incompressible] = entry->second;
        bucket.set_written_bytes(bucket.written_bytes() + length);
        bucket.set_compressed_bytes(bucket.compressed_bytes() +
                                    length / (is_incompressible ? 1 : 8));
        if (!is_incompressible || bucket_ms > 500) continue;
        if (bucket.incompressible_bytes() == 0)
          bucket.set_first_incompressible_time_ns(entry->first * millisecond_ns);
        bucket.set_last_incompressible_time_ns(entry->first * millisecond_ns);
        bucket.set_incompressible_bytes(bucket.incompressible_bytes() + length);
      }
    }
    return timeline;
  }

  std::vector<int64_t> find_start_times_ms() const {
    const auto read_timeline = [&](int64_t from_ns, int64_t to_ns,
                                   uint32_t bucket_count) -> Task<Result<Timeline>> {
      co_return make_timeline(from_ns / millisecond_ns, to_ns / millisecond_ns, bucket_count);
    };
    simulator::Simulator simulator;
    const Timeline overview = make_timeline(0, writes_by_time_ms.rbegin()->first, 24);
    const auto bursts = simulator.run(find_bursts(overview, read_timeline));
    std::vector<int64_t> times_ms;
    for (const Burst& burst : bursts.value())
      times_ms.push_back(burst.start_time_ns / millisecond_ns);
    return times_ms;
  }

  std::map<int64_t, Write> writes_by_time_ms;
};

// Bursts from 64 KiB within 0.25 s follow each other closely, some of them beside a busy log.
TEST(EncryptionBurstTest, FindsTheFirstWriteOfEveryBurstWhateverTheLengthOfTheHistory) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(50); ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_number = [&](int64_t limit) { return static_cast<int64_t>(random() % limit); };
    SparseHistory history;
    history.writes_by_time_ms[1h / 1ms] = {block_size, false};
    int64_t time_ms = 1h / 1ms + 1 + draw_number(seed % 2 == 0 ? 70h / 1ms : 1min / 1ms);
    std::vector<int64_t> expected_times_ms;
    for (int burst_count = 0; burst_count < 12; ++burst_count) {
      const int64_t start_ms = time_ms + 1001 + draw_number(draw_number(2) == 0 ? 500 : 40'000);
      const int64_t write_interval_ms = 1 + draw_number(16);
      const int64_t end_ms = start_ms + 16 * write_interval_ms;
      if (draw_number(2) == 0) {
        for (; time_ms < end_ms; time_ms += 20)
          history.writes_by_time_ms[time_ms] = {16 * kibibyte, false};
      }
      const uint64_t length = draw_number(3) == 0 ? block_size << draw_number(14) : block_size;
      for (time_ms = start_ms; time_ms < end_ms; time_ms += write_interval_ms)
        history.writes_by_time_ms[time_ms] = {length, true};
      expected_times_ms.push_back(start_ms);
    }
    ASSERT_EQ(history.find_start_times_ms(), expected_times_ms) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace varve::api
