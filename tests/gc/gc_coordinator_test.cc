#include <gmock/gmock.h>

#include "gc/gc_cluster.h"
#include "gc/gc_protocol.h"
#include "runtime/combinators.h"
#include "store/placement/store_controller.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Five live disks, and 200 blocks of garbage.
class GcCoordinatorTest : public testing::Test, public GcCluster {
 protected:
  GcCoordinatorTest() {
    for (int count = 0; count < 5; ++count) add_full_disk(200);
    EXPECT_OK(call(delete_disk(add_full_disk(200))));
  }

  Task<> run_and_store_cycle() { result = co_await get_coordinator().run_cycle(); }
  // Returns when the workers have sent some of their marks.
  void start_marking() {
    get_client_node().get_runtime().spawn(run_and_store_cycle());
    ASSERT_TRUE(
        run_until([&] { return get_coordinator().get_status().phase == GcPhase::marking; }));
    run_for(100ms);
    ASSERT_EQ(get_coordinator().get_status().progress.finished_mark_task_count, 0);
  }
  Result<GcSummary> finish_cycle() {
    EXPECT_TRUE(run_until([&] { return result.has_value(); }));
    return result.value_or(absl::UnknownError("the cycle has not ended"));
  }

  std::optional<Result<GcSummary>> result;
};

TEST_F(GcCoordinatorTest, SweepsTheGarbageAndInTheEndEverything) {
  const GcSummary summary = run_cycle().value();
  EXPECT_EQ(summary.swept_node_count, 5);
  EXPECT_GE(summary.deleted_object_count, 3 * 200);
  EXPECT_EQ(summary.retained_object_count, count_all_copies());
  EXPECT_THAT(summary.warnings, ElementsAre());
  ASSERT_OK(verify_all_disks());

  while (!disks.empty()) ASSERT_OK(call(delete_disk(disks.begin()->first)));
  EXPECT_GT(run_cycle().value().reclaimed_bytes, 0);
  EXPECT_EQ(count_all_copies(), 0);
  EXPECT_EQ(get_coordinator().get_status().phase, GcPhase::idle);
}

TEST_F(GcCoordinatorTest, ReassignsTheShareOfAWorkerThatDies) {
  start_marking();
  get_store_host(NodeId{3}).kill();
  const Result<GcSummary> summary = finish_cycle();
  ASSERT_OK(summary);
  EXPECT_EQ(summary->swept_node_count, 4);
  EXPECT_THAT(summary->warnings, ElementsAre(HasSubstr("node 3 kept its garbage")));
  EXPECT_OK(verify_all_disks());
}

TEST_F(GcCoordinatorTest, ANodeThatRestartsOrPausesDuringMarkingDoesNotSweep) {
  start_marking();
  get_store_host(NodeId{4}).pause();
  ASSERT_OK(restart_node(NodeId{2}));
  ASSERT_TRUE(run_until([&] { return get_coordinator().get_status().phase == GcPhase::sweeping; }));
  get_store_host(NodeId{4}).resume();
  EXPECT_EQ(finish_cycle().value().swept_node_count, 3);
  EXPECT_OK(verify_all_disks());
  EXPECT_EQ(run_cycle().value().swept_node_count, 5);
}

TEST_F(GcCoordinatorTest, AnUnreadableRootAbortsTheCycle) {
  const uint64_t copy_count_before = count_all_copies();
  get_etcd().put("heads/absent", serialize_hash(history::get_model_hash(1)));
  const Status status = run_cycle().status();
  EXPECT_EQ(status.code(), StatusCode::kNotFound);
  EXPECT_THAT(status.ToString(), HasSubstr("nothing was swept"));
  EXPECT_EQ(get_coordinator().get_status().last_error, status);
  EXPECT_EQ(count_all_copies(), copy_count_before);
}

TEST_F(GcCoordinatorTest, BackToBackCyclesAreSpacedAndConcurrentCallsShareOne) {
  ASSERT_OK(run_cycle());
  while (!disks.empty()) ASSERT_OK(call(delete_disk(disks.begin()->first)));
  const Duration start_time = get_time();
  for (int count = 0; count < 4; ++count) ASSERT_OK(run_cycle());
  EXPECT_GE(get_time() - start_time, 3 * get_test_options().min_epoch_interval);

  std::vector<Task<Result<GcSummary>>> calls;
  calls.reserve(3);
  for (int count = 0; count < 3; ++count) calls.push_back(get_coordinator().run_cycle());
  const auto summaries = call(wait_for_all(std::move(calls)));
  EXPECT_LT(summaries[0].value().epoch, summaries[1].value().epoch);
  EXPECT_EQ(summaries[1].value().epoch, summaries[2].value().epoch);
}

TEST_F(GcCoordinatorTest, ASecondCoordinatorIsSafe) {
  start_marking();
  const Status status = call(create_coordinator().run_cycle()).status();
  const Status first_status = finish_cycle().status();
  EXPECT_TRUE(status.ok() || first_status.ok()) << status << first_status;
  EXPECT_OK(verify_all_disks());
}

TEST_F(GcCoordinatorTest, KeepsStandInCopiesThatAreTheOnlyOnes) {
  get_store_host(NodeId{2}).kill();
  get_store_host(NodeId{3}).kill();
  add_full_disk(200);
  EXPECT_EQ(run_cycle().value().swept_node_count, 3);
  // Node 6 holds every object of the new disk, many of them only as a stand-in.
  get_store_host(NodeId{4}).kill();
  get_store_host(NodeId{5}).kill();
  EXPECT_OK(call(disks.rbegin()->second->verify_history(create_client())));
}

TEST_F(GcCoordinatorTest, RunsByItselfOnSchedule) {
  get_client_node().get_runtime().spawn(get_coordinator().run_schedule());
  run_for(25s);
  EXPECT_FALSE(get_coordinator().get_status().last_summary);
  run_for(15s);
  EXPECT_TRUE(get_coordinator().get_status().last_summary);
}

TEST_F(GcCoordinatorTest, RejectsMalformedMarkTasks) {
  const auto walk_mark_task = [&](const GcMarkTaskRequest& request) {
    return call(get_client_node().get_context().rpc.call_with_message<GcMarkTaskResponse>(
                    get_store_node(NodeId{2}).get_address(), gc_walk_mark_task_method, request, 5s))
        .status()
        .ToString();
  };
  GcMarkTaskRequest request;
  request.add_layers("\x01truncated");
  EXPECT_THAT(walk_mark_task(request), HasSubstr("malformed tree page"));
  request.add_head_hashes("short");
  EXPECT_THAT(walk_mark_task(request), HasSubstr("size=5"));
  request.add_subscriptions()->add_partitions(store::partition_count);
  EXPECT_THAT(walk_mark_task(request), HasSubstr("partition=4096"));
}

TEST(GcEpochTest, AFoldThatAWholeCycleOvertakesPutsItsObjectsAgain) {
  expect_rule_is_necessary("gc.publish_requires_epoch", []() -> Status {
    GcCluster cluster;
    const size_t disk_id = cluster.add_full_disk(10);
    cluster.disks.at(disk_id)->add_write(cluster.get_timestamp(), 0, block_size, 7);
    cluster.delay_commit = [&]() -> Task<> {
      EXPECT_OK(co_await cluster.get_coordinator().run_cycle());
    };
    const Status status = cluster.call(cluster.fold_disk(disk_id));
    cluster.delay_commit = {};
    if (!status.ok()) VARVE_RETURN_IF_ERROR(cluster.call(cluster.fold_disk(disk_id)));
    return cluster.verify_all_disks();
  });
}

// A count of restored copies is therefore no evidence of a lost one.
TEST(GcScrubTest, RestoresGarbageThatOneNodeHasNotSwept) {
  GcCluster cluster;
  cluster.add_full_disk(100);
  ASSERT_OK(cluster.call(cluster.delete_disk(cluster.add_full_disk(100))));
  const auto count_restored_copies = [&] {
    return cluster.call(store::scrub_store(cluster.get_client_node().get_context()))
        ->restored_copy_count;
  };
  EXPECT_EQ(count_restored_copies(), 0);
  cluster.get_store_host(NodeId{2}).pause();
  ASSERT_OK(cluster.run_cycle());
  cluster.get_store_host(NodeId{2}).resume();
  cluster.run_for(10s);
  EXPECT_GT(count_restored_copies(), 0);
  ASSERT_OK(cluster.run_cycle());
  EXPECT_EQ(count_restored_copies(), 0);
  EXPECT_OK(cluster.verify_all_disks());
}

}  // namespace
}  // namespace varve::gc
