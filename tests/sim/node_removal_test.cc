#include <gmock/gmock.h>

#include "nbd/nbd_client.h"
#include "runtime/combinators.h"
#include "sim_harness/node_cluster.h"
#include "support/status_matchers.h"

// An administrator repeats each removal until the cluster accepts it.

namespace varve {
namespace {

constexpr uint64_t write_size = 512 * kibibyte;
constexpr uint64_t disk_size = 8 * write_size;

class RemovalScenario {
 public:
  explicit RemovalScenario(store::BlockLayout layout, uint64_t size_bytes = disk_size)
      : cluster_(/*seed=*/1, /*node_count=*/6, layout), contents_(Buffer::allocate(size_bytes)) {
    cluster_.run_for(10s);
    EXPECT_OK(cluster_.run(cluster_.check_health()));
    admin::Change change;
    admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name("a");
    disk.set_size_bytes(size_bytes);
    EXPECT_OK(cluster_.run(cluster_.apply_change(change)));
    for (std::byte& value : contents_) {
      value = std::byte(cluster_.get_random().draw_between(0, 255));
    }
  }

  Task<Result<std::unique_ptr<nbd::NbdClient>>> connect_to_node(size_t node_index) {
    return nbd::NbdClient::connect(cluster_.get_driver(),
                                   cluster_.get_host(node_index).get_name() + ":10809", "a");
  }

  Task<Status> write_disk(size_t node_index, uint64_t size, uint64_t request_size) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto client, co_await connect_to_node(node_index));
    for (uint64_t offset = 0; offset < size; offset += request_size) {
      VARVE_CO_RETURN_IF_ERROR(
          co_await client->write(offset, contents_.slice(offset, request_size)));
    }
    co_return Status();
  }

  Task<Status> verify_disk(size_t node_index, uint64_t size) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto client, co_await connect_to_node(node_index));
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer data, co_await client->read(0, size));
    co_return std::ranges::equal(data, contents_.slice(0, size))
        ? Status()
        : absl::DataLossError("the disk differs from its writes");
  }

  Status remove_node(size_t node_index, bool is_forced = false) {
    admin::Change change;
    change.set_remove_node(node_index + 1);
    change.set_is_removal_forced(is_forced);
    return cluster_.run(cluster_.apply_change(change));
  }

  // The node's data is destroyed as soon as its removal is accepted.
  void remove_node_when_accepted(size_t node_index) {
    const Duration deadline = cluster_.get_time() + 5min;
    while (!remove_node(node_index).ok()) {
      ASSERT_LT(cluster_.get_time(), deadline) << remove_node(node_index);
      cluster_.run_for(50ms);
    }
    wipe_node(node_index);
  }

  void wipe_node(size_t node_index) {
    cluster_.get_host(node_index).kill();
    cluster_.get_host(node_index).get_disk().wipe();
  }

  void write_and_fold_disk() {
    ASSERT_OK(cluster_.run(write_disk(0, disk_size, write_size)));
    cluster_.run_for(30s);
  }

  // Empties the caches first.
  void expect_disk_is_intact(size_t node_index, uint64_t size) {
    cluster_.run_for(30s);
    cluster_.restart_all_nodes();
    cluster_.run_for(10s);
    EXPECT_OK(cluster_.run(run_with_timeout(1min, verify_disk(node_index, size))));
  }

  // The stores of two nodes return without the blocks of unfolded writes, and cannot know that.
  // The third holder stays down until its removal is refused.
  Status remove_node_after_two_rollbacks() {
    VARVE_RETURN_IF_ERROR(cluster_.run(write_disk(0, block_size, block_size)));
    std::map<size_t, simulator::SimulatedDisk::Snapshot> snapshots;
    for (const size_t index : {3, 4})
      snapshots[index] = cluster_.get_host(index).get_disk().take_snapshot();
    VARVE_RETURN_IF_ERROR(cluster_.run(write_disk(0, contents_.size(), mebibyte)));
    for (size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_host(index).kill();
    for (const auto& [index, snapshot] : snapshots) roll_back_store(index, snapshot);
    for (size_t index = 0; index < 5; ++index)
      cluster_.start_node_if_stopped(cluster_.get_host(index));
    cluster_.run_for(15s);
    if (const Status status = remove_node(5); !status.ok()) {
      EXPECT_THAT(status.ToString(), testing::HasSubstr("unfolded writes, since node"));
      cluster_.start_node_if_stopped(cluster_.get_host(5));
    }
    cluster_.run_for(30s);
    return cluster_.run(run_with_timeout(1min, verify_disk(1, contents_.size())));
  }

  // Leaves the log of the node as it is.
  void roll_back_store(size_t node_index, const simulator::SimulatedDisk::Snapshot& snapshot) {
    simulator::SimulatedDisk& disk = cluster_.get_host(node_index).get_disk();
    simulator::SimulatedDisk::Snapshot state = disk.take_snapshot();
    const auto is_store_file = [](const auto& file) {
      return file.first.starts_with("/data/store");
    };
    std::erase_if(state.files, is_store_file);
    std::ranges::copy_if(snapshot.files, std::inserter(state.files, state.files.end()),
                         is_store_file);
    disk.roll_back(state);
  }

  NodeCluster cluster_;
  Buffer contents_;
};

class NodeRemovalTest : public testing::TestWithParam<store::BlockLayout>, public RemovalScenario {
 protected:
  NodeRemovalTest() : RemovalScenario(GetParam()) {}
};

using RemovalAfterRollbacksTest = testing::TestWithParam<store::BlockLayout>;

TEST_P(NodeRemovalTest, NodeConfirmsItsOwnRemoval) {
  control::AdminClientOptions options{.cluster_id = cluster_.get_options().cluster_id};
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    const auto node = meta::parse_versioned<meta::NodeRecord>(
        cluster_.get_etcd().get_store().get(meta::get_node_key(static_cast<NodeId>(index + 1))));
    options.control_addresses.push_back(node->value.control_address());
    // The journal is slower than the node's watch.
    cluster_.get_host(index).get_disk().get_options().latency = {20ms, 20ms};
  }
  options.first_address_index = 5;
  control::AdminClient client(cluster_.get_driver(), nullptr, options);
  admin::Change change;
  change.set_remove_node(6);
  EXPECT_OK(cluster_.run(client.apply_change(change)));
  EXPECT_TRUE(cluster_.run_until([&] { return !cluster_.get_host(5).is_running(); }));
}

TEST_P(NodeRemovalTest, RemovalOutlastsSlowReadsOfEtcd) {
  const Duration end_time = cluster_.get_time() + 8s;
  cluster_.get_etcd().set_commit_hook([&](const simulator::Host&,
                                          const meta::Transaction& transaction) {
    const bool is_delayed = cluster_.get_time() < end_time &&
                            std::ranges::count(transaction.comparisons, store::partition_table_key,
                                               &meta::Transaction::Comparison::key) > 0;
    return is_delayed ? simulator::CommitFault::hold : simulator::CommitFault::none;
  });
  EXPECT_OK(remove_node(5));
  cluster_.get_etcd().set_commit_hook({});
}

TEST_P(NodeRemovalTest, RemovalDuringTheRefillOfTwoNodesLosesNothing) {
  write_and_fold_disk();
  for (const size_t index : {0, 1}) {
    wipe_node(index);
    cluster_.get_host(index).get_disk().get_options().latency = {10ms, 20ms};
    cluster_.start_node_if_stopped(cluster_.get_host(index));
  }
  const auto is_ready = [](const admin::NodeStatus& node) { return node.report().is_ready(); };
  while (!std::ranges::all_of(cluster_.run(cluster_.get_admin().get_status())->nodes(), is_ready)) {
    cluster_.run_for(10ms);
  }
  EXPECT_THAT(remove_node(2).ToString(), testing::HasSubstr("last copy of some stored blocks"));
  remove_node_when_accepted(2);
  expect_disk_is_intact(3, disk_size);
}

TEST_P(NodeRemovalTest, ConsecutiveRemovalsKeepFoldedWrites) {
  write_and_fold_disk();
  for (const size_t index : {1, 2, 3}) remove_node_when_accepted(index);
  expect_disk_is_intact(4, disk_size);
}

// Nodes 1, 6 and 3 are the first members of the segments of node 1.
TEST_P(NodeRemovalTest, ConsecutiveRemovalsKeepUnfoldedWrites) {
  ASSERT_OK(cluster_.run(write_disk(0, 8 * block_size, block_size)));
  for (const size_t index : {0, 5, 2}) remove_node_when_accepted(index);
  expect_disk_is_intact(1, 8 * block_size);
}

TEST_P(NodeRemovalTest, TwoUnresponsiveNodesNeedNoForceButAThirdDoes) {
  write_and_fold_disk();
  for (const size_t index : {0, 1, 2}) cluster_.get_host(index).pause();
  EXPECT_THAT(remove_node(0).ToString(), testing::HasSubstr("--force"));
  cluster_.get_host(2).resume();
  cluster_.run_for(5s);
  for (const size_t index : {0, 1}) {
    EXPECT_OK(remove_node(index));
    wipe_node(index);
    cluster_.run_for(2s);
  }
  expect_disk_is_intact(3, disk_size);
}

TEST_P(NodeRemovalTest, ThreeLostNodesNeedForce) {
  write_and_fold_disk();
  for (const size_t index : {0, 1, 2}) wipe_node(index);
  cluster_.run_for(10s);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_THAT(remove_node(index).ToString(), testing::HasSubstr("--force"));
    EXPECT_OK(remove_node(index, /*is_forced=*/true));
    cluster_.run_for(2s);
  }
}

TEST_P(NodeRemovalTest, LostNodeWithLastCopiesNeedsForceAfterTheRefillOfTwoOthers) {
  write_and_fold_disk();
  cluster_.get_host(2).kill();
  for (const size_t index : {0, 1}) {
    wipe_node(index);
    cluster_.start_node_if_stopped(cluster_.get_host(index));
  }
  cluster_.run_for(cluster_.get_options().control.controller.failure_detector.lost_after + 30s);
  EXPECT_THAT(remove_node(2).ToString(), testing::HasSubstr("last copy of some stored blocks"));
}

// A server of another node has to fold the writes, and the command waits for that.
TEST_P(NodeRemovalTest, DeadServerNeedsNoForceAfterTheRestartOfAnotherNode) {
  ASSERT_OK(cluster_.run(write_disk(0, 2 * mebibyte, mebibyte)));
  wipe_node(0);
  cluster_.get_host(4).kill();
  cluster_.start_node_if_stopped(cluster_.get_host(4));
  cluster_.run_for(2s);
  EXPECT_OK(remove_node(0));
  expect_disk_is_intact(3, 2 * mebibyte);
}

// Each large write selects a random stripe group, which may lack one of the three nodes.
TEST_P(RemovalAfterRollbacksTest, KeepsAnUnfoldedLargeWrite) {
  expect_rule_is_necessary("control.removal_awaits_unverified_writes", "store node has", [] {
    return RemovalScenario(GetParam(), 24 * mebibyte).remove_node_after_two_rollbacks();
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, RemovalAfterRollbacksTest,
                         testing::Values(store::BlockLayout::replicas,
                                         store::BlockLayout::stripes));
INSTANTIATE_TEST_SUITE_P(Layouts, NodeRemovalTest,
                         testing::Values(store::BlockLayout::replicas,
                                         store::BlockLayout::stripes));

}  // namespace
}  // namespace varve
