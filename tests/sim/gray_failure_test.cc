#include <gmock/gmock.h>

#include "base/metrics.h"
#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "support/status_matchers.h"

// Nodes that are slow or half broken, with the default timeouts, in virtual time.

namespace varve {
namespace {

using testing::Contains;
using testing::HasSubstr;

// One disk behind the gateway, whose client writes every 20 ms.
class GrayFailureTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.run_for(5s);
    create_disk("a");
    cluster_.get_driver().spawn(write_periodically());
    cluster_.run_for(3s);
    ASSERT_OK(cluster_.run(cluster_.check_health()));
    owner_id_ = find_owner_id();
    ASSERT_NE(owner_id_, 0);
  }

  void create_disk(const std::string& name) {
    admin::Change change;
    admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name(name);
    disk.set_size_bytes(mebibyte);
    ASSERT_OK(cluster_.run(cluster_.apply_change(change)));
  }

  Task<> write_periodically() {
    const auto client = co_await nbd::NbdClient::connect(cluster_.get_driver(),
                                                         cluster_.draw_nbd_address(true), "a");
    VARVE_CHECK(client.ok(), "{}", client.status());
    while (true) {
      write_start_time_ = cluster_.get_time();
      if (is_writing_) EXPECT_OK(co_await (*client)->write(0, Buffer::copy_from(to_bytes("data"))));
      max_latency_ = std::max(max_latency_, cluster_.get_time() - write_start_time_);
      co_await sleep_for(20ms);
    }
  }

  Task<> write_random_bytes(Duration think_time) {
    const auto client = co_await nbd::NbdClient::connect(cluster_.get_driver(),
                                                         cluster_.draw_nbd_address(true), "busy");
    VARVE_CHECK(client.ok(), "{}", client.status());
    const auto write_repeatedly = [&]() -> Task<> {
      while (true) {
        const Buffer bytes = Buffer::allocate(64 * kibibyte);
        std::ranges::generate(bytes.get_span(),
                              [&] { return std::byte(cluster_.get_random().draw_word()); });
        EXPECT_OK(co_await (*client)->write(0, bytes));
        co_await sleep_for(think_time);
      }
    };
    TaskGroup writers;
    for (int index = 0; index < 4; ++index) writers.spawn(write_repeatedly());
    co_await writers.wait_until_empty();
  }

  // The gateway puts this disk on the node of its first.
  void start_busy_writers(Duration think_time) {
    create_disk("busy");
    cluster_.get_driver().spawn(write_random_bytes(think_time));
  }

  // Counts the nodes that the status begins to report as slow.
  int count_evacuations(Duration period) {
    int count = 0;
    for (const Duration end_time = cluster_.get_time() + period; cluster_.get_time() < end_time;) {
      cluster_.run_for(200ms);
      const admin::ClusterStatus status = get_status();
      const int slow_count = std::ranges::count_if(
          status.wait_reasons(), testing::Matches(HasSubstr("its process or network is slow")));
      count += std::max(0, slow_count - slow_node_count_);
      slow_node_count_ = slow_count;
    }
    return count;
  }

  // Includes a write that is still pending.
  Duration measure_max_latency(Duration period) {
    max_latency_ = {};
    cluster_.run_for(period);
    return std::max(max_latency_, cluster_.get_time() - write_start_time_ - 20ms);
  }

  admin::ClusterStatus get_status() {
    return cluster_.run(cluster_.get_admin().get_status()).value();
  }

  uint32_t find_owner_id() {
    const admin::ClusterStatus status = get_status();
    for (const admin::NodeStatus& node : status.nodes()) {
      if (node.report().attachment_count() > 0) return node.id();
    }
    return 0;
  }

  simulator::Host& get_owner() { return cluster_.get_host(owner_id_ - 1); }

  void expect_owner_is_reported(const std::string& text) {
    const admin::ClusterStatus status = get_status();
    EXPECT_EQ(status.health(), "degraded");
    EXPECT_THAT(status.wait_reasons(),
                Contains(HasSubstr(fmt::format("node {}{}", owner_id_, text))));
  }

  void cut_power_and_restart_all_but_owner() {
    for (size_t index = 0; index < 5; ++index) cluster_.get_host(index).cut_power();
    cluster_.run_for(1s);
    for (size_t index = 0; index < 5; ++index) {
      if (index != owner_id_ - 1) cluster_.start_node_if_stopped(cluster_.get_host(index));
    }
  }

  bool is_writing_ = true;
  Duration write_start_time_{};
  Duration max_latency_{};
  uint32_t owner_id_ = 0;
  int slow_node_count_ = 0;
  NodeCluster cluster_{/*seed=*/1, /*node_count=*/5};
};

TEST_F(GrayFailureTest, StalledDeviceIsNamedAndItsNodeIsLostLater) {
  get_owner().get_disk().get_options().latency = {1h, 1h};
  EXPECT_LT(measure_max_latency(6s), 30ms);
  expect_owner_is_reported(": the device of '/data' is stalled");
  is_writing_ = false;
  cluster_.run_for(5min);
  expect_owner_is_reported(" responds, but still counts as lost");
}

TEST_F(GrayFailureTest, UnreadableDeviceIsNamedAndItsNodeIsLostLater) {
  get_owner().get_disk().get_options().read_error_probability = 1;
  cluster_.run_for(6s);
  expect_owner_is_reported(": the device of '/data' has failed");
  is_writing_ = false;
  cluster_.run_for(5min);
  expect_owner_is_reported(" responds, but still counts as lost");
  get_owner().get_disk().get_options() = {};
  cluster_.run_for(1min);
  EXPECT_OK(cluster_.run(cluster_.check_health()));
}

TEST_F(GrayFailureTest, SlowDeviceIsNamedUntilItRecovers) {
  get_owner().get_disk().get_options().latency = {200ms, 300ms};
  EXPECT_LT(measure_max_latency(8s), 30ms);
  expect_owner_is_reported(": the device of '/data' is slow");
  get_owner().get_disk().get_options() = {};
  cluster_.run_for(15s);
  EXPECT_OK(cluster_.run(cluster_.check_health()));
}

TEST_F(GrayFailureTest, RolesReturnAfterATransientWriteError) {
  get_owner().get_disk().get_options().write_error_probability = 1;
  cluster_.run_for(3s);
  expect_owner_is_reported(": the device of '/data' has failed");
  get_owner().get_disk().get_options() = {};
  cluster_.run_for(30s);
  EXPECT_OK(cluster_.run(cluster_.check_health()));
}

TEST_F(GrayFailureTest, HealthIsUnavailableWhileADiskWaitsForALogNode) {
  cut_power_and_restart_all_but_owner();
  EXPECT_GT(measure_max_latency(8s), 8s);
  const admin::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "unavailable");
  EXPECT_THAT(status.wait_reasons(),
              Contains(HasSubstr(fmt::format("waits for log nodes [{}]", owner_id_))));
}

TEST_F(GrayFailureTest, IdleDiskDoesNotWaitForALogNodeAfterACrashOfAllNodes) {
  is_writing_ = false;
  cluster_.run_for(14s);
  cut_power_and_restart_all_but_owner();
  is_writing_ = true;
  EXPECT_LT(measure_max_latency(10s), 3s);
}

// The parameter is the distance from the owner of another node that fails with it.
class FailedOwnerTest : public GrayFailureTest, public testing::WithParamInterface<int> {};

TEST_P(FailedOwnerTest, StallIsLittleLongerThanTheLease) {
  get_owner().cut_power();
  cluster_.get_host((owner_id_ - 1 + GetParam()) % 5).cut_power();
  EXPECT_LT(measure_max_latency(5s), 300ms);
}

INSTANTIATE_TEST_SUITE_P(Distances, FailedOwnerTest, testing::Range(0, 5));

TEST_F(GrayFailureTest, WritesResumeSoonAfterAPowerLossOfAllNodes) {
  for (size_t index = 0; index < 5; ++index) cluster_.get_host(index).cut_power();
  cluster_.schedule_after(4s, [&] { cluster_.restart_all_nodes(); });
  EXPECT_LT(measure_max_latency(10s), 6s);
}

TEST_F(GrayFailureTest, DiskLeavesAnOwnerWithASlowNetwork) {
  cluster_.get_network().set_send_delay(get_owner(), {20ms, 60ms});
  EXPECT_LT(measure_max_latency(3s), 400ms);
  EXPECT_LT(measure_max_latency(5s), 10ms);
  expect_owner_is_reported(": its process or network is slow");
  cluster_.get_network().set_send_delay(get_owner(), {1us, 1us});
  EXPECT_LT(measure_max_latency(15s), 10ms);
  EXPECT_OK(cluster_.run(cluster_.check_health()));
}

class PausedOwnerTest : public GrayFailureTest, public testing::WithParamInterface<int> {};

TEST_P(PausedOwnerTest, DiskLeavesAnOwnerThatRunsATenthOfTheTime) {
  const Duration period = GetParam() * 1ms;
  for (Duration time{}; time < 20s; time += period) {
    cluster_.schedule_after(time, [&] { get_owner().pause(); });
    cluster_.schedule_after(time + period * 9 / 10, [&] { get_owner().resume(); });
  }
  cluster_.run_for(4s);
  EXPECT_LT(measure_max_latency(5s), 10ms);
  expect_owner_is_reported(": its process or network is slow");
}

INSTANTIATE_TEST_SUITE_P(PeriodsInMilliseconds, PausedOwnerTest, testing::Values(100, 200, 400));

TEST_F(GrayFailureTest, NodeWhoseClientsFillItsLinkKeepsItsDisks) {
  for (size_t index = 0; index < 5; ++index)
    cluster_.get_network().set_link_rate(cluster_.get_host(index), 12'500'000);
  start_busy_writers(/*think_time=*/0ms);
  EXPECT_EQ(count_evacuations(12s), 0);
}

TEST_F(GrayFailureTest, BusyDiskLeavesAnOwnerWithASlowNetwork) {
  start_busy_writers(/*think_time=*/20ms);
  cluster_.run_for(2s);
  cluster_.get_network().set_send_delay(get_owner(), {20ms, 60ms});
  cluster_.run_for(3s);
  expect_owner_is_reported(": its process or network is slow");
  EXPECT_NE(find_owner_id(), owner_id_);
}

TEST_F(GrayFailureTest, RecurringShortDelaysCauseOneEvacuationAndHideNoSlowNode) {
  const auto delay_owner = [&](simulator::DurationRange delay) {
    owner_id_ = find_owner_id();
    cluster_.get_network().set_send_delay(get_owner(), delay);
  };
  int evacuation_count = 0;
  for (int episode_index = 0; episode_index < 6; ++episode_index) {
    delay_owner({15ms, 20ms});
    evacuation_count += count_evacuations(1800ms);
    cluster_.get_network().set_send_delay(get_owner(), {1us, 1us});
    evacuation_count += count_evacuations(9s);
  }
  EXPECT_LE(evacuation_count, 1);
  delay_owner({80ms, 100ms});
  EXPECT_EQ(count_evacuations(3s), 1);
  cluster_.get_network().set_send_delay(get_owner(), {1us, 1us});
  cluster_.run_for(9s);
  delay_owner({15ms, 20ms});
  EXPECT_EQ(count_evacuations(9s), 1);
}

TEST_F(GrayFailureTest, NoNodeIsBlamedIfAllAreSlow) {
  for (size_t index = 0; index < 5; ++index) {
    cluster_.get_network().set_send_delay(cluster_.get_host(index), {20ms, 60ms});
  }
  cluster_.run_for(10s);
  EXPECT_OK(cluster_.run(cluster_.check_health()));
  EXPECT_EQ(find_owner_id(), owner_id_);
}

}  // namespace
}  // namespace varve
