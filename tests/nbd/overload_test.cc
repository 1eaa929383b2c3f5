#include "nbd/nbd_cluster.h"

namespace varve::nbd {
namespace {

// A gateway with many disks, each of which has a pending write when its connection is reset.
class OverloadTest : public testing::Test {
 protected:
  static constexpr size_t disk_count = 100;

  OverloadTest() {
    for (size_t index = 0; index < disk_count; ++index) {
      const std::string name = fmt::format("disk-{}", index);
      cluster_.get_exports().add_disk(name, block_size);
      clients_.push_back(cluster_.connect(NbdCluster::gateway_address, name));
    }
  }

  void reset_connections_and_write() {
    for (size_t index = 0; index < NbdCluster::node_count; ++index)
      cluster_.get_network().reset_connections({&cluster_.get_host(index), &gateway_host_});
    cluster_.get_exports().attach_call_count = 0;
    for (const auto& client : clients_) {
      client->submit({NbdCommand::write, 0, 0, 1, make_filled_buffer(1, 1)},
                     [this](const Result<NbdReply>& reply) { success_count_ += reply.ok(); });
    }
  }
  bool wait_for_all_writes(Duration time_limit) {
    return cluster_.run_until([this] { return success_count_ == disk_count; }, time_limit);
  }

  NbdCluster cluster_;
  simulator::Host& gateway_host_ = cluster_.start_gateway();
  std::vector<std::unique_ptr<NbdClient>> clients_;
  size_t success_count_ = 0;
};

// Each connection takes 4.5 s to open, and each request 1.5 s.
TEST_F(OverloadTest, SlowHandshakesFinish) {
  for (size_t index = 0; index < NbdCluster::node_count; ++index)
    cluster_.get_network().set_send_delay(cluster_.get_host(index), {1500ms, 1500ms});
  reset_connections_and_write();
  EXPECT_TRUE(wait_for_all_writes(30s));
  EXPECT_LT(cluster_.get_exports().attach_call_count, 5 * disk_count);
}

TEST_F(OverloadTest, ResumptionsThatOutlastTheAttemptTimeoutFinish) {
  cluster_.get_exports().attach_delay = 7s;
  reset_connections_and_write();
  EXPECT_TRUE(wait_for_all_writes(1min));
}

TEST_F(OverloadTest, DisksShareOneRateOfRetriesAndResumeTogether) {
  cluster_.get_exports().isolated_nodes = {0, 1, 2, 3};
  reset_connections_and_write();
  cluster_.run_for(20s);
  cluster_.get_exports().attach_call_count = 0;
  cluster_.run_for(20s);
  EXPECT_LT(cluster_.get_exports().attach_call_count, 20 * disk_count * 2 / 3);
  ASSERT_EQ(success_count_, 0);
  cluster_.get_exports().isolated_nodes.clear();
  EXPECT_TRUE(wait_for_all_writes(1s));
}

// Neither process runs for 3 s, and the gateway continues first. While it ran, the write has waited
// for only 50 ms.
TEST(StarvedGatewayTest, OwnDelayDoesNotMakeItSuspectTheOwner) {
  NbdCluster cluster;
  simulator::Host& gateway_host = cluster.start_gateway();
  const auto client = cluster.connect(NbdCluster::gateway_address);
  cluster.run_for(3s);
  cluster.get_exports().attach_call_count = 0;
  simulator::Host& owner_host = cluster.get_owner_host();
  owner_host.pause();
  cluster.schedule_after(40ms, [&] { gateway_host.pause(); });
  cluster.schedule_after(3s, [&] { gateway_host.resume(); });
  cluster.schedule_after(3s + 10ms, [&] { owner_host.resume(); });
  EXPECT_OK(cluster.run(client->write(0, make_filled_buffer(1, 1))));
  EXPECT_EQ(cluster.get_exports().attach_call_count, 0);
}

// The other nodes refuse the first round of the search, whose last attempt is at the former owner.
TEST(SearchTest, FormerServerThatOpensNothingDelaysTheNextRoundBriefly) {
  NbdCluster cluster;
  simulator::Host& gateway_host = cluster.start_gateway();
  const auto client = cluster.connect(NbdCluster::gateway_address);
  const size_t owner_index = cluster.get_owner_index();
  MemoryExports& exports = cluster.get_exports();
  exports.isolated_nodes = {0, 1, 2, 3};
  exports.attach_call_count = 0;
  exports.before_attach = [&] {
    if (exports.attach_call_count < NbdCluster::node_count) return;
    exports.isolated_attach_delay = 1min;
    exports.isolated_nodes = {owner_index};
    cluster.get_disk().owner.reset();
  };
  cluster.get_network().reset_connections({&cluster.get_owner_host(), &gateway_host});
  EXPECT_OK(cluster.run(run_with_timeout(2s, client->write(0, make_filled_buffer(1, 1)))));
}

TEST_F(OverloadTest, IdleGatewaySendsOnlyTwoPingsPerSecond) {
  cluster_.run_for(30s);
  const uint64_t initial_count = cluster_.get_network().get_send_count();
  cluster_.run_for(100s);
  // A ping and its reply, to the owner and to its successor; and three lists of the servers.
  EXPECT_LT(cluster_.get_network().get_send_count() - initial_count, 100 * 4 * 3 / 2);
}

// A gateway has restarted, and its disks were on node 0.
class RestartedGatewayTest : public testing::Test {
 protected:
  static constexpr size_t disk_count = 50;

  // Returns the number of disks that node 0 serves.
  size_t resume_all_disks(Duration time_limit) {
    const auto resume_disks = [&]() -> Task<Result<size_t>> {
      gateway::GatewayRouter router(cluster_.get_driver(),
                                    {.seed_addresses = {NbdCluster::get_address(1)}});
      std::vector<Task<Result<OpenedExport>>> resumptions;
      for (size_t index = 0; index < disk_count; ++index) {
        const std::string name = fmt::format("disk-{}", index);
        cluster_.get_exports().add_disk(name, block_size).owner = MemoryOwner{0, 0};
        resumptions.push_back(router.resume_after_restart(
            gateway::GatewayAttachment::make_choice(name), NbdCluster::get_address(0)));
      }
      size_t count = 0;
      for (const Result<OpenedExport>& opened : co_await wait_for_all(std::move(resumptions)))
        count += opened.value().address == NbdCluster::get_address(0);
      co_return count;
    };
    return cluster_.run(run_with_timeout(time_limit, resume_disks())).value();
  }

  NbdCluster cluster_;
};

TEST_F(RestartedGatewayTest, FewDisksSearchWhileTheFormerServerIsSlow) {
  cluster_.get_network().set_send_delay(cluster_.get_host(0), {700ms, 700ms});
  EXPECT_GE(resume_all_disks(10s), disk_count - 2);
  EXPECT_LT(cluster_.get_exports().attach_call_count, disk_count * 3 / 2);
}

// The greeting arrives after 0.8 s, and the first reply to an option after 1.6 s.
TEST_F(RestartedGatewayTest, NoDiskSearchesOnceTheFormerServerHasGreeted) {
  cluster_.get_network().set_send_delay(cluster_.get_host(0), {400ms, 400ms});
  EXPECT_EQ(resume_all_disks(10s), disk_count);
  EXPECT_EQ(cluster_.get_exports().attach_call_count, disk_count);
}

// The disks that may search are the last in a queue of 30 s.
TEST_F(RestartedGatewayTest, NoDiskLeavesAServerThatOpensOtherDisks) {
  MemoryExports& exports = cluster_.get_exports();
  exports.before_attach = [&] { exports.attach_delay = 31s - 600ms * exports.attach_call_count; };
  EXPECT_EQ(resume_all_disks(32s), disk_count);
  EXPECT_EQ(exports.attach_call_count, disk_count);
}

TEST_F(RestartedGatewayTest, FewDisksSearchWhileNoServerOpensADisk) {
  cluster_.get_exports().isolated_nodes = {1, 2, 3};
  cluster_.get_exports().isolated_attach_delay = 1s;
  cluster_.get_host(0).pause();
  cluster_.schedule_after(9s, [this] { cluster_.get_host(0).resume(); });
  EXPECT_EQ(resume_all_disks(30s), disk_count);
  EXPECT_LT(cluster_.get_exports().attach_call_count, 3 * disk_count);
}

TEST_F(RestartedGatewayTest, AllDisksFollowTheFirstAwayFromAKilledServer) {
  cluster_.get_host(0).kill();
  // The first two disks, and then all others, each take a takeover of 500 ms.
  EXPECT_EQ(resume_all_disks(1200ms), 0);
}

TEST_F(RestartedGatewayTest, AllDisksFollowTheFirstThroughARelay) {
  cluster_.get_network().partition(cluster_.get_driver().get_host(), cluster_.get_host(0));
  EXPECT_EQ(resume_all_disks(4s), 0);
}

TEST_F(RestartedGatewayTest, AllDisksFollowTheFirstAwayFromAPausedServer) {
  cluster_.get_host(0).pause();
  EXPECT_EQ(resume_all_disks(2500ms), 0);
}

}  // namespace
}  // namespace varve::nbd
