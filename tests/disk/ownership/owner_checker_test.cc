#include "disk/ownership/owner_checker.h"

#include "disk/catalog/catalog.h"
#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

Task<OwnerState> check_disk_owner(meta::NodeContext node, store::ObjectStore& store,
                                  DiskId disk_id) {
  const auto disk = co_await meta::get_versioned<DiskRecord>(node.meta, get_disk_key(disk_id));
  const StreamId stream_id{disk.value().value.owner_stream_id()};
  const auto stream =
      co_await meta::get_versioned<log::StreamRecord>(node.meta, log::get_stream_key(stream_id));
  history::HistoryContext history(store, mebibyte);
  ThreadAssignment thread_assignment(1);
  ServerContext context{node, 0, store, history, thread_assignment, {}};
  context.options.owner_timeout = 200ms;  // The deadline then precedes the RPC client's timeouts.
  OwnerChecker checker(context);
  co_return co_await checker.check_owner(stream_id, stream.value().value, disk_id);
}

// Node 1 is cut off from all nodes, and checks node 0 as the owner of a disk. It reaches only node
// 0 again after partition_duration. Returns the verdict and the duration of the check.
std::pair<OwnerState, Duration> check_partitioned_owner(Duration partition_duration) {
  DiskCluster cluster;
  EXPECT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  EXPECT_OK(cluster.write_text(client, "text"));
  for (const size_t index : {0, 2, 3, 4}) {
    const auto id = cluster.get_network().partition(cluster.get_host(1), cluster.get_host(index));
    if (index == 0)
      cluster.schedule_after(partition_duration, [&, id] { cluster.get_network().unblock(id); });
  }
  const Duration start_time = cluster.get_time();
  SimulatedNode& node = cluster.get_node(1);
  const OwnerState state = cluster.run(node.call(check_disk_owner(
      node.get_context(), cluster.get_store(1), client.get_attachment().get_info().disk_id)));
  return {state, cluster.get_time() - start_time};
}

// The check ends with the probes through the owner's successors, which time out after 200 ms.
TEST(OwnerCheckerPartitionTest, AcceptsAResponseThatArrivesDuringTheLastIndirectProbes) {
  const auto [state, duration] = check_partitioned_owner(1h);
  ASSERT_EQ(state, OwnerState::unresponsive);
  EXPECT_EQ(check_partitioned_owner(duration - 100ms).first, OwnerState::alive);
}

// Node 0 owns a disk, whose gateway resumes at node 1.
class OwnerCheckerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.create_disk("a"));
    const Result<TestClient> client = cluster_.attach(0, "a");
    ASSERT_OK(client.status());
    client_ = *client;
    ASSERT_OK(cluster_.write_text(*client, "text"));
    const exports::ExportInfo& info = client->get_attachment().get_info();
    resumption_.resumed_disk_id = info.disk_id;
    resumption_.resumed_session_id = info.session_id;
    resumption_.resumption_secret = info.resumption_secret;
  }

  Duration measure_takeover() {
    const Duration start_time = cluster_.get_time();
    EXPECT_OK(cluster_.attach(1, resumption_).status());
    return cluster_.get_time() - start_time;
  }

  void record_two_takeovers() {
    for (const uint32_t id : {11, 12}) {
      cluster_.get_node(1).get_context().health.record_takeover(NodeId{id});
    }
  }

  DiskCluster cluster_;
  TestClient client_;
  exports::AttachRequest resumption_{.is_resumable = true};
};

TEST_F(OwnerCheckerTest, TakesOverFromAPausedOwnerSoonAfterItsLease) {
  cluster_.get_host(0).pause();
  EXPECT_LT(measure_takeover(), 250ms);
}

TEST_F(OwnerCheckerTest, DelaysTheTakeoverOfAThirdPausedOwner) {
  record_two_takeovers();
  cluster_.get_host(0).pause();
  EXPECT_GT(measure_takeover(), 3s);
}

TEST_F(OwnerCheckerTest, DoesNotDelayTheTakeoverOfAThirdOwnerThatIsDown) {
  record_two_takeovers();
  cluster_.get_host(0).pause();
  cluster_.get_node(0).update_record(
      [](meta::NodeRecord& record) { record.set_state(meta::NODE_STATE_DOWN); });
  EXPECT_LT(measure_takeover(), 300ms);
}

TEST_F(OwnerCheckerTest, OverloadDoesNotMultiplyALengthenedLease) {
  cluster_.get_network().set_send_delay(cluster_.get_host(0), {50ms, 50ms});
  for (int count = 0; count < 100; ++count) ASSERT_OK(cluster_.write_text(client_, "text"));
  cluster_.get_node(1).get_context().health.set_verdict({.is_overloaded = true});
  cluster_.get_host(0).pause();
  const Duration duration = measure_takeover();
  EXPECT_GT(duration, 800ms);
  EXPECT_LT(duration, 1s);
}

TEST_F(OwnerCheckerTest, NeverDelaysTheTakeoverOfAKilledOwner) {
  record_two_takeovers();
  cluster_.get_host(0).kill();
  EXPECT_LT(measure_takeover(), 250ms);
}

TEST_F(OwnerCheckerTest, WaitsForAnOwnerThatItsLogNodesStillHear) {
  const auto block = cluster_.get_network().partition(cluster_.get_host(0), cluster_.get_host(1));
  cluster_.schedule_after(2s, [&] { cluster_.get_network().unblock(block); });
  resumption_.owner_unresponsive_duration = 1s;
  EXPECT_EQ(cluster_.attach(1, resumption_).status().code(), StatusCode::kAlreadyExists);
}

// The direct probe fails while the checker waits for the probes through the owner's successors.
TEST_F(OwnerCheckerTest, SurvivesAProbeThatFailsDuringTheIndirectProbes) {
  for (const size_t index : {0, 2, 3, 4}) {
    cluster_.get_network().partition(cluster_.get_host(1), cluster_.get_host(index));
  }
  EXPECT_EQ(cluster_.attach(1, "a").status().code(), StatusCode::kUnavailable);
  EXPECT_OK(cluster_.write_text(client_, "text"));
}

// After a partition, each connection resumes at its own next retransmission.
TEST_F(OwnerCheckerTest, DoesNotCountTheTimeInWhichItWasCutOff) {
  ASSERT_OK(cluster_.create_disk("b"));
  ASSERT_OK(cluster_.attach(1, "b"));
  for (const size_t index : {0, 2, 3, 4}) {
    const auto id =
        cluster_.get_network().partition(cluster_.get_host(1), cluster_.get_host(index));
    cluster_.schedule_after(index == 0 ? 4s : 2500ms,
                            [this, id] { cluster_.get_network().unblock(id); });
  }
  EXPECT_EQ(cluster_.attach(1, resumption_).status().code(), StatusCode::kAlreadyExists);
  EXPECT_OK(cluster_.write_text(client_, "text"));
}

TEST_F(OwnerCheckerTest, WaitsForAnOwnerWhileOtherNodesAreLateToo) {
  for (const size_t index : {0, 2, 3}) {
    cluster_.get_host(index).pause();
    cluster_.schedule_after(1s, [this, index] { cluster_.get_host(index).resume(); });
  }
  EXPECT_EQ(cluster_.attach(1, resumption_).status().code(), StatusCode::kAlreadyExists);
}

}  // namespace
}  // namespace varve::disk
