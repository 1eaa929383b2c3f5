#include "bench/start_barrier.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::bench {
namespace {

using testing::HasSubstr;

constexpr uint64_t run_seed = 7;

BenchOptions create_options(uint32_t shard_index, uint64_t seed = run_seed) {
  return {.seed = seed, .shard_index = shard_index, .shard_count = 3, .barrier_address = "first:1"};
}

class StartBarrierTest : public testing::Test {
 protected:
  Task<> run_first_shard() {
    const BenchOptions options = create_options(0);
    const auto barrier = StartBarrier::create(Runtime::get_current(), options).value();
    const Status status = co_await barrier->wait_for_shards();
    statuses_[0] = status;
    if (status.ok()) barrier->release_shards();
    co_await sleep_for(1s);
  }
  Task<> run_other_shard(BenchOptions options) {
    const Status status = co_await wait_at_start_barrier(Runtime::get_current(), options);
    statuses_[options.shard_index] = status;
  }
  void start_shard(uint32_t shard_index, uint64_t seed = run_seed) {
    host_.get_runtime().spawn(
        shard_index == 0 ? run_first_shard() : run_other_shard(create_options(shard_index, seed)));
    simulator_.run_for(10s);
  }

  std::map<uint32_t, Status> statuses_;  // Of the shards that have left the barrier.
  simulator::Simulator simulator_{1};
  simulator::Host& host_ = simulator_.add_host("first");
};

TEST_F(StartBarrierTest, ReleasesShardsOnlyWhenAllHaveArrived) {
  start_shard(1);
  start_shard(0);
  EXPECT_TRUE(statuses_.empty());
  start_shard(2);
  ASSERT_EQ(statuses_.size(), 3);
  for (const auto& [shard_index, status] : statuses_) EXPECT_OK(status);
}

TEST_F(StartBarrierTest, ShardOfAnotherRunIsRefusedAndReportedAsMissing) {
  start_shard(0);
  start_shard(1);
  start_shard(2, run_seed + 1);
  ASSERT_EQ(statuses_.size(), 1);
  EXPECT_THAT(statuses_.at(2).ToString(), HasSubstr("no --shard-index 2 with --seed 8"));
  simulator_.run_for(BenchOptions().failure_timeout);
  EXPECT_THAT(statuses_.at(0).ToString(), HasSubstr("shards 2 have not reached --barrier"));
  EXPECT_TRUE(absl::IsAborted(statuses_.at(1)));
}

TEST_F(StartBarrierTest, ShardFailsIfTheFirstNeverListens) {
  start_shard(1);
  simulator_.run_for(BenchOptions().failure_timeout);
  EXPECT_THAT(statuses_.at(1).ToString(), HasSubstr("cannot reach shard 0 at --barrier first:1"));
}

}  // namespace
}  // namespace varve::bench
