#include "nbd/server_monitor.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace varve::nbd {
namespace {

TEST(ServerMonitorTest, SharesAPingBudgetOnlyWhenManyServersAreSlow) {
  simulator::Simulator simulator;
  ServerMonitor monitor(simulator.get_driver(), nullptr, {});
  // No address has a listener, so each one that has been pinged is silent afterwards.
  const auto count_pings = [&](int round_index, int server_count) {
    std::vector<std::string> addresses(server_count);
    for (int index = 0; index < server_count; ++index) {
      addresses[index] = fmt::format("server-{}-{}:1", round_index, index);
      monitor.request_ping(addresses[index]);
    }
    // The margin covers the drift of the simulated clock.
    simulator.run_for(monitor.get_options().ping_interval + 5ms);
    return std::ranges::count_if(addresses, [&](const std::string& address) {
      return monitor.get_unresponsive_duration(address) > 0s;
    });
  };
  EXPECT_EQ(count_pings(0, 10), 10);
  EXPECT_EQ(count_pings(1, 200), 200);
  EXPECT_NEAR(count_pings(2, 200), 16, 14);
  count_pings(3, 10);
  EXPECT_EQ(count_pings(4, 10), 10);
}

TEST(ServerMonitorTest, PostponesTheCheckOfAnOwnerThatAnswersOtherDisks) {
  simulator::Simulator simulator;
  ServerMonitor monitor(simulator.get_driver(), nullptr, {});
  OwnerCheckSchedule schedule(monitor);
  const std::string address = "server:1";
  monitor.request_ping(address);
  simulator.run_for(300ms);
  EXPECT_GT(monitor.get_unresponsive_duration(address), 0s);
  monitor.record_reply(address);
  EXPECT_EQ(schedule.poll_owner(address, 300ms, true), std::nullopt);
  EXPECT_EQ(monitor.get_unresponsive_duration(address), 0s);
  EXPECT_EQ(schedule.poll_owner(address, 1s, true), Duration::zero());
}

}  // namespace
}  // namespace varve::nbd
