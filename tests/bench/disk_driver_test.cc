#include "bench/disk_driver.h"

#include "nbd/nbd_cluster.h"

namespace varve::bench {
namespace {

class DiskDriverTest : public testing::Test {
 protected:
  // Starts the workload on an attached and filled disk.
  void start_workload(BenchOptions options) {
    options.disk_count = 1;
    options.disk_size = 16 * mebibyte;
    options.nbd_addresses = {nbd::NbdCluster::get_address(0), nbd::NbdCluster::get_address(1)};
    options_ = resolve_options(options, 1).value();
    context_.emplace(cluster_.get_driver(), nullptr, options_);
    driver_.emplace(*context_, "bench", 0, checker::ContentId{});
    ASSERT_OK(cluster_.run(driver_->attach()));
    ASSERT_OK(cluster_.run(driver_->fill_disk(get_prefill_content(options_, 0))));
    tasks_.spawn(run_workload());
  }
  Task<> run_workload() {
    status_ = co_await driver_->run_workload(cluster_.get_driver().get_monotonic_time());
  }
  const bench::BenchResult& finish_workload() {
    cluster_.run(tasks_.wait_until_empty());
    return context_->result;
  }

  nbd::NbdCluster cluster_;
  nbd::MemoryDisk& disk_ = cluster_.get_exports().add_disk("bench", 16 * mebibyte);
  BenchOptions options_;
  std::optional<DriverContext> context_;
  std::optional<DiskDriver> driver_;
  Status status_;
  TaskGroup tasks_;
};

TEST_F(DiskDriverTest, ResendsToAnotherNodeAndKeepsVerifying) {
  start_workload(
      {.request_size = 64 * kibibyte, .read_percent = 50, .queue_depth = 8, .duration = 700ms});
  cluster_.run_for(50ms);
  cluster_.get_host(0).kill();
  const bench::BenchResult& result = finish_workload();
  EXPECT_OK(status_);
  EXPECT_EQ(result.reconnect_count(), 1);
  EXPECT_GE(Duration(result.longest_stall_ns()), 500ms);
  EXPECT_GT(result.verified_read_count(), 100);
  EXPECT_OK(cluster_.run(driver_->read_back_samples()));
}

TEST_F(DiskDriverTest, OpenLoopChargesAStallToEveryRequestThatWasDue) {
  start_workload({.queue_depth = 1, .rate = 200, .duration = 4s});
  cluster_.run_for(1s);
  cluster_.get_host(0).pause();
  cluster_.run_for(1s);
  cluster_.get_host(0).resume();
  const bench::BenchResult& result = finish_workload();
  EXPECT_NEAR(result.writes().request_count(), 800, 100);
  EXPECT_LT(compute_percentile(result.writes().latency(), 0.5), 10ms);
  EXPECT_GT(compute_percentile(result.writes().latency(), 0.9), 400ms);
  EXPECT_EQ(result.unsent_request_count(), 0);
}

TEST_F(DiskDriverTest, OverloadReportsUnsentRequests) {
  start_workload({.queue_depth = 1, .rate = 10000, .duration = 1s});
  const bench::BenchResult& result = finish_workload();
  EXPECT_NEAR(result.writes().request_count() + result.unsent_request_count(), 10000, 400);
  EXPECT_GT(compute_percentile(result.writes().latency(), 0.5), 300ms);
}

TEST_F(DiskDriverTest, DetectsLostWrites) {
  start_workload({.duration = 10ms});
  const std::vector<std::byte> old_data = disk_.data;
  finish_workload();
  disk_.data = old_data;
  EXPECT_THAT(cluster_.run(driver_->read_back_samples()),
              nbd::HasError(StatusCode::kDataLoss, "stale"));
  EXPECT_EQ(context_->result.failed_disk_count(), 1);
}

TEST_F(DiskDriverTest, FailsAfterTheFailureTimeout) {
  start_workload({.request_timeout = 1s, .failure_timeout = 5s});
  cluster_.get_host(0).pause();
  cluster_.get_host(1).kill();
  EXPECT_GE(Duration(finish_workload().longest_stall_ns()), 5s);
  EXPECT_THAT(status_, nbd::HasError(StatusCode::kUnavailable, "no progress"));
}

}  // namespace
}  // namespace varve::bench
