#include "nbd/remote_server.h"

#include "nbd/nbd_cluster.h"

namespace varve::nbd {
namespace {

// A server that cannot multiplex needs a handshake for each disk of a gateway that has restarted.
class HandshakeBurstTest : public testing::Test {
 protected:
  static constexpr size_t handshake_count = 100;

  HandshakeBurstTest() {
    cluster_.get_network().get_options().latency = {100ms, 100ms};
    EXPECT_OK(cluster_.run(server_.start_handshake()));
  }

  size_t count_successful_handshakes(Duration time_limit) {
    size_t success_count = 0;
    const auto run_handshake = [&]() -> Task<> {
      const auto handshake =
          co_await server_.run_while_responsive(options_.stall_timeout, server_.start_handshake());
      if (handshake.ok()) ++success_count;
    };
    TaskGroup tasks;
    for (size_t index = 0; index < handshake_count; ++index) tasks.spawn(run_handshake());
    EXPECT_TRUE(cluster_.run_until([&] { return tasks.empty(); }, time_limit));
    return success_count;
  }

  NbdCluster cluster_{1, {.allows_multiplexing = false}};
  OwnerWatchOptions options_;
  RemoteServers servers_{cluster_.get_driver(), nullptr, "", options_};
  RemoteServer& server_ = servers_.get_server(NbdCluster::get_address(0));
};

TEST_F(HandshakeBurstTest, QueuedHandshakesDoNotMakeTheServerUnresponsive) {
  EXPECT_EQ(count_successful_handshakes(5s), handshake_count);
}

TEST_F(HandshakeBurstTest, PausedServerFailsThemInAboutASecond) {
  cluster_.get_host(0).pause();
  EXPECT_EQ(count_successful_handshakes(1200ms), 0);
}

}  // namespace
}  // namespace varve::nbd
