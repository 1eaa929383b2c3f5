#include "nbd/nbd_cluster.h"

namespace varve::nbd {
namespace {

// Node 0 owns the disk, and the client is connected to node 1.
class RelayTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.get_disk().owner = MemoryOwner{0, 0};
    client_ = cluster_.connect(NbdCluster::get_address(1));
  }
  Status write_block(Duration time_limit) {
    return cluster_.run(client_->write(0, make_filled_buffer(block_size, 1)), time_limit);
  }

  NbdCluster cluster_;
  std::unique_ptr<NbdClient> client_;
};

TEST_F(RelayTest, ClosesWhenOwnerIsKilled) {
  cluster_.get_host(0).kill();
  EXPECT_EQ(cluster_.run(client_->wait_until_closed(), 10ms).code(), StatusCode::kUnavailable);
}

TEST_F(RelayTest, ReplacesPausedOwnerAndNeverResends) {
  cluster_.run_for(1min);
  cluster_.get_host(0).pause();
  EXPECT_EQ(write_block(1s).code(), StatusCode::kUnavailable);
  EXPECT_EQ(cluster_.get_owner_index(), 1);
  cluster_.get_host(0).resume();
  cluster_.run_for(1s);
  EXPECT_TRUE(cluster_.get_disk().applied_offsets.empty());
}

TEST_F(RelayTest, ClosesIdleConnectionToUnresponsiveOwnerThatWasReplaced) {
  cluster_.run_for(1min);
  cluster_.get_host(0).pause();
  cluster_.connect(NbdCluster::get_address(2));
  EXPECT_EQ(cluster_.run(client_->wait_until_closed(), 6s).code(), StatusCode::kUnavailable);
}

TEST_F(RelayTest, ClosesWhenOwnerRespondsToPingsWithoutProgress) {
  cluster_.get_exports().stalled_nodes = {0};
  EXPECT_EQ(write_block(1s).code(), StatusCode::kUnavailable);
}

TEST_F(RelayTest, OwnerDropsTheWaitingRequestsOfAClosedRelay) {
  cluster_.get_disk().rate_limit_delay = 20ms;
  for (int count = 0; count < 1000; ++count)
    client_->submit({.command = NbdCommand::trim, .length = 1}, [](const Result<NbdReply>&) {});
  cluster_.run_for(5s);
  cluster_.get_host(1).kill();
  cluster_.run_for(200ms);
  const size_t applied_count = cluster_.get_disk().applied_offsets.size();
  cluster_.run_for(1min);
  EXPECT_EQ(cluster_.get_disk().applied_offsets.size(), applied_count);
}

TEST_F(RelayTest, KeepsSlowOwner) {
  cluster_.get_exports().io_delay = 20s;
  EXPECT_OK(write_block(21s));
  EXPECT_LT(cluster_.get_exports().attach_call_count, 15);
}

TEST_F(RelayTest, AsksNothingOfClusterWhileIdle) {
  const uint64_t attach_call_count = cluster_.get_exports().attach_call_count;
  cluster_.run_for(5min);
  EXPECT_EQ(cluster_.get_exports().attach_call_count, attach_call_count);
  EXPECT_OK(write_block(10ms));
}

TEST_F(RelayTest, FollowsOwnerThatChangesDuringHandshakeWithoutChaining) {
  MemoryExports& exports = cluster_.get_exports();
  const uint64_t attach_call_count = exports.attach_call_count;
  exports.is_node_running = [&](size_t) {
    // Node 2 has been told that node 0 is the owner, and node 0 now names node 3.
    if (exports.attach_call_count > attach_call_count + 1) return true;
    cluster_.get_driver().post([&] { cluster_.get_disk().owner = MemoryOwner{3, 0}; });
    return true;
  };
  client_ = cluster_.connect(NbdCluster::get_address(2));
  cluster_.get_host(0).kill();
  EXPECT_OK(write_block(10ms));
}

}  // namespace
}  // namespace varve::nbd
