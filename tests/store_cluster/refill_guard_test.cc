#include "store/server/refill_guard.h"

#include <gmock/gmock.h>

#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class RefillGuardTest : public testing::Test, public StoreCluster {
 protected:
  RefillGuardTest() { EXPECT_OK(put(objects_)); }

  void wipe_nodes(std::span<const NodeId> ids) {
    for (const NodeId id : ids) {
      get_store_host(id).kill();
      get_store_host(id).get_disk().wipe();
    }
  }

  void expect_refusal(NodeId id) {
    const Status status = restart_node(id);
    EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
    EXPECT_THAT(status.message(), testing::HasSubstr(empty_confirmation_file_name));
    get_store_host(id).kill();
  }

  const Objects objects_ = create_objects(200);
  const std::vector<NodeId> ids_ = get_store_ids();
};

TEST_F(RefillGuardTest, PairsOfEmptyNodesStartAsSoonAsTheRepairHasEnded) {
  for (size_t round = 0; round < 4; ++round) {
    wipe_nodes(std::array{ids_[2 * round % ids_.size()], ids_[(2 * round + 1) % ids_.size()]});
    ASSERT_OK(run(start_stopped_nodes()));
    while (read_status().under_replicated_partition_count > 0) run_for(10ms);
  }
  EXPECT_OK(check_repair(objects_));
}

TEST_F(RefillGuardTest, TwoEmptyNodesStartAgainWhileAllOthersAreDown) {
  for (const NodeId id : ids_) get_store_host(id).kill();
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(wipe_and_restart_node(ids_[0]));
    ASSERT_OK(wipe_and_restart_node(ids_[1]));
  }
  ASSERT_OK(run(start_stopped_nodes()));
  EXPECT_OK(check_repair(objects_));
}

TEST_F(RefillGuardTest, ThirdEmptyNodeIsRefusedUntilItHasItsFormerDirectory) {
  get_store_host(ids_[2]).kill();
  const auto snapshot = get_store_host(ids_[2]).get_disk().take_snapshot();
  wipe_nodes(std::span(ids_).first(3));
  ASSERT_OK(restart_node(ids_[0]));
  ASSERT_OK(restart_node(ids_[1]));
  expect_refusal(ids_[2]);
  set_node_state(ids_[2], meta::NODE_STATE_LOST);
  run_for(2min);
  expect_refusal(ids_[2]);

  get_store_host(ids_[2]).get_disk().roll_back(snapshot);
  set_node_state(ids_[2], meta::NODE_STATE_UP);
  ASSERT_OK(restart_node(ids_[2]));
  run_for(1s);
  EXPECT_OK(check_repair(objects_));
  ASSERT_OK(wipe_and_restart_node(ids_[2]));
  EXPECT_OK(check_repair(objects_));
}

TEST_F(RefillGuardTest, ThirdEmptyNodeStartsAfterAConfirmation) {
  wipe_nodes(std::span(ids_).first(3));
  ASSERT_OK(restart_node(ids_[0]));
  ASSERT_OK(restart_node(ids_[1]));
  expect_refusal(ids_[2]);
  get_cluster_options().confirms_empty_directories = true;
  ASSERT_OK(restart_node(ids_[2]));
  EXPECT_OK(wait_until_repaired());
}

TEST_F(RefillGuardTest, AddedDirectoriesNeedNoConfirmationButReplacedOnesDo) {
  std::vector<std::string>& directories = get_cluster_options().node.local_store.directories;
  for (const NodeId id : ids_) get_store_host(id).kill();
  directories.emplace_back("/data/added");
  ASSERT_OK(run(start_stopped_nodes()));
  ASSERT_OK(check_repair(objects_));

  for (const NodeId id : ids_) get_store_host(id).kill();
  directories.back() = "/data/replacement";
  ASSERT_OK(restart_node(ids_[0]));
  ASSERT_OK(restart_node(ids_[1]));
  expect_refusal(ids_[2]);
  expect_refusal(ids_[2]);
  directories.back() = "/data/added";
  EXPECT_OK(restart_node(ids_[2]));
}

TEST_F(RefillGuardTest, ReplacedDirectoryCountsAfterAStartThatOnlyOpenedTheStore) {
  LocalStoreOptions& options = get_cluster_options().node.local_store;
  for (const NodeId id : ids_) get_store_host(id).kill();
  options.directories.emplace_back("/data/added");
  ASSERT_OK(run(start_stopped_nodes()));
  ASSERT_OK(check_repair(objects_));

  for (const NodeId id : ids_) get_store_host(id).kill();
  options.directories.back() = "/data/replacement";
  ASSERT_OK(restart_node(ids_[0]));
  ASSERT_OK(restart_node(ids_[1]));
  simulator::SimulatedRuntime& runtime = get_store_host(ids_[2]).get_runtime();
  const auto open_store = [&]() -> Task<> {
    EXPECT_OK(co_await LocalStore::open(runtime, options));
  };
  runtime.spawn(open_store());
  run_for(1s);
  get_store_host(ids_[2]).kill();
  expect_refusal(ids_[2]);
  options.directories.back() = "/data/added";
  ASSERT_OK(run(start_stopped_nodes()));
  EXPECT_OK(check_repair(objects_));
}

TEST_F(RefillGuardTest, DirectoryThatIsAddedToSeveralNeedsNoConfirmationAfterAReplacement) {
  std::vector<std::string>& directories = get_cluster_options().node.local_store.directories;
  directories.emplace_back("/data/second");
  for (const NodeId id : ids_) {
    ASSERT_OK(wipe_and_restart_node(id));
    ASSERT_OK(wait_until_repaired());
  }
  for (const NodeId id : ids_) get_store_host(id).kill();
  directories.emplace_back("/data/third");
  ASSERT_OK(run(start_stopped_nodes()));
  EXPECT_OK(check_repair(objects_));
}

}  // namespace
}  // namespace varve::store
