#include "disk/delayed_store_client.h"
#include "disk/disk_cluster.h"
#include "meta/gc_epoch.h"
#include "runtime/combinators.h"
#include "support/known_failure.h"

namespace varve::disk {
namespace {

// Loses the commit of every fold while is_lost returns true. The folds' reads succeed.
// The disk's owner is node 0. Other nodes write the records of their idle streams at any time.
void lose_fold_commits(DiskCluster& cluster, std::function<bool()> is_lost) {
  cluster.get_etcd().set_commit_hook(
      [is_lost, owner = &cluster.get_node(0).get_host()](const simulator::Host& client,
                                                         const meta::Transaction& transaction) {
        const bool is_fold = std::ranges::any_of(transaction.mutations, [](const auto& mutation) {
          return mutation.key.starts_with("streams/");
        });
        return is_fold && &client == owner && is_lost() ? simulator::CommitFault::lose_request
                                                        : simulator::CommitFault::none;
      });
}

// Leaves disk "a" with a write whose fold cannot commit for delay.
Status start_slow_fold(DiskCluster& cluster, Duration delay) {
  VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
  VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(0, "a"));
  VARVE_RETURN_IF_ERROR(cluster.write_text(client, "first"));
  lose_fold_commits(cluster, [] { return true; });
  cluster.schedule_after(delay, [&] { cluster.get_etcd().set_commit_hook({}); });
  return {};
}

TEST(SlowFoldTest, CommandOutlastsAFoldOfFortySeconds) {
  DiskCluster cluster;
  ASSERT_OK(start_slow_fold(cluster, 40s));
  EXPECT_OK(cluster.create_disk("b", DiskVersion{"a", LatestPoint{}}));
}

TEST(SlowFoldTest, CommandOutlastsTheTimeoutOfItsRequestToTheOwner) {
  DiskCluster cluster(1, {.operation_timeout = 5s});
  ASSERT_OK(start_slow_fold(cluster, 40s));
  ASSERT_OK(cluster.create_disk("b", DiskVersion{"a", LatestPoint{}}));
  EXPECT_OK(cluster.check_contents(1, "b", "first"));
}

void schedule_gc_epoch(DiskCluster& cluster, Duration delay) {
  const auto begin_epoch = [](meta::MetaStore& meta, Duration start_delay) -> Task<> {
    co_await sleep_for(start_delay);
    const meta::Revision revision = (co_await meta.get(meta::gc_epoch_key)).value().revision;
    meta::Transaction transaction;
    transaction.put(meta::gc_epoch_key, revision, "");
    EXPECT_TRUE((co_await meta.commit(std::move(transaction))).value().is_applied);
  };
  SimulatedNode& node = cluster.get_node(1);
  node.get_runtime().spawn(begin_epoch(node.get_context().meta, delay));
}

TEST(SlowFoldTest, CloneIsRetriedIfACollectionCycleBeginsDuringItsFold) {
  DiskCluster cluster;
  ASSERT_OK(start_slow_fold(cluster, 40s));
  schedule_gc_epoch(cluster, 10s);
  ASSERT_OK(cluster.create_disk("b", DiskVersion{"a", LatestPoint{}}));
  EXPECT_OK(cluster.check_contents(1, "b", "first"));
}

TEST(SlowFoldTest, CloneIsRetriedIfAnotherCollectionCycleBeginsJustAfterItsFold) {
  int commit_count = 0;
  DiskCluster cluster;
  ASSERT_OK(start_slow_fold(cluster, 40s));
  schedule_gc_epoch(cluster, 10s);
  // The second epoch begins during the put of the attempt that follows the first conflict.
  const auto observe_commit = [&](const auto&, const meta::Transaction& transaction) {
    const bool is_creation = std::ranges::count(transaction.mutations, get_name_key("b"),
                                                &meta::Transaction::Mutation::key) > 0;
    if (is_creation && ++commit_count == 1) {
      dynamic_cast<DelayedStoreClient&>(cluster.get_store(4))
          .delay_next_put(store::ObjectClass::metadata, 2s);
      schedule_gc_epoch(cluster, 1s);
    }
    return simulator::CommitFault::none;
  };
  cluster.schedule_after(40s + 1ns, [&] { cluster.get_etcd().set_commit_hook(observe_commit); });
  ASSERT_OK(cluster.create_disk("b", DiskVersion{"a", LatestPoint{}}));
  EXPECT_EQ(commit_count, 3);
  EXPECT_OK(cluster.check_contents(1, "b", "first"));
}

// Slow devices stand in for a slow link, which in the simulator would also carry the heartbeats.
TEST(SlowFoldTest, FoldCompletesAlthoughItsPutsTakeOverFiveSeconds) {
  DiskCluster cluster;
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  ASSERT_OK(cluster.write_text(client, "first"));
  for (size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.get_host(index).get_disk().get_options().latency = {6s, 6s};
  }
  cluster.fold_disk("a").IgnoreError();
  cluster.run_for(5min);
  const DiskServerStatus status =
      cluster.run(cluster.get_node(0).call(cluster.get_service(0).get_status()));
  EXPECT_EQ(status.unfolded_bytes, 0) << testing::PrintToString(status.wait_reasons);
}

// A whole collection cycle runs between the arrival of a put's objects and the end of that put.
void check_fold_beside_cycle(store::ObjectClass object_class) {
  DiskCluster cluster(1, {.max_fold_delay = 1h});
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  ASSERT_OK(cluster.write_text(client, "first"));
  auto& store = dynamic_cast<DelayedStoreClient&>(cluster.get_store(0));
  store.delay_next_put(object_class, 35s);
  std::optional<Result<SequenceNumber>> result;
  Condition has_result;
  TaskGroup tasks;
  tasks.spawn(store_result(
      cluster.get_node(4).call(cluster.get_admin().resize_disk("a", 2 * test_disk_size)), result,
      has_result));
  cluster.run_for(1s);
  ASSERT_OK(cluster.collect_garbage());
  ASSERT_FALSE(result);
  cluster.run_for(1min);
  ASSERT_TRUE(result);
  EXPECT_OK(*result);
  EXPECT_OK(cluster.check_contents(0, "a", "first"));
}

TEST(SlowFoldTest, CommandOutlastsAPutOfBlocksThatSpansACollectionCycle) {
  check_fold_beside_cycle(store::ObjectClass::block);
}

TEST(SlowFoldTest, CommandOutlastsAPutOfMetadataThatSpansACollectionCycle) {
  check_fold_beside_cycle(store::ObjectClass::metadata);
}

TEST(SlowFoldTest, CommandOutlastsTwoPutsThatEachSpanACollectionCycle) {
  const auto run_scenario = []() -> Status {
    DiskCluster cluster(1, {.max_fold_delay = 1h});
    VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
    VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(0, "a"));
    VARVE_RETURN_IF_ERROR(cluster.write_text(client, "first"));
    auto& store = dynamic_cast<DelayedStoreClient&>(cluster.get_store(0));
    store.delay_next_put(store::ObjectClass::block, 35s);
    std::optional<Result<SequenceNumber>> result;
    Condition has_result;
    TaskGroup tasks;
    tasks.spawn(store_result(
        cluster.get_node(4).call(cluster.get_admin().resize_disk("a", 2 * test_disk_size)), result,
        has_result));
    cluster.run_for(1s);
    VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    store.delay_next_put(store::ObjectClass::block, 20s);  // The put of the repeated fold.
    cluster.run_for(40s);
    VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    cluster.run_for(1min);
    return result ? result->status() : absl::InternalError("the resize has not ended");
  };
  EXPECT_OK(run_scenario());
}

// Each put of more than 16 blocks is swept, as if it outlasted the interval of the cycles.
TEST(SlowFoldTest, FoldShrinksUntilItFitsBetweenTwoCollectionCycles) {
  expect_rule_is_necessary("disk.swept_fold_halves_cut", "were collected", []() -> Status {
    DiskCluster cluster(1, {.max_fold_delay = 1h});
    VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
    VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(0, "a"));
    for (int index = 0; index < 64; ++index)
      VARVE_RETURN_IF_ERROR(cluster.write_text(client, fmt::format("{:4096}", index)));
    auto& store = dynamic_cast<DelayedStoreClient&>(cluster.get_store(0));
    store.delay_large_puts(/*min_block_count=*/17, 25s);
    std::optional<Result<SequenceNumber>> result;
    Condition has_result;
    TaskGroup tasks;
    tasks.spawn(store_result(
        cluster.get_node(4).call(cluster.get_admin().resize_disk("a", 2 * test_disk_size)), result,
        has_result));
    for (int cycle_count = 0; cycle_count < 100 && !result; ++cycle_count) {
      cluster.run_for(10s);
      VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    }
    VARVE_RETURN_IF_ERROR(result ? result->status() : absl::InternalError("the resize hangs"));
    return cluster.check_contents(0, "a", fmt::format("{:4096}", 63));
  });
}

TEST(SlowFoldTest, CommandFailsIfItsFoldMakesNoProgress) {
  DiskCluster cluster;
  ASSERT_OK(start_slow_fold(cluster, 70s));
  EXPECT_THAT(cluster.create_disk("b", DiskVersion{"a", LatestPoint{}}).message(),
              testing::HasSubstr("timed out waiting for recent writes to be folded"));
}

TEST(SlowFoldTest, CommandBlocksWritesForAtMostThirtySeconds) {
  int permitted_commit_count = 0;
  DiskCluster cluster;
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  ASSERT_OK(cluster.write_text(client, "first"));
  lose_fold_commits(cluster, [&] { return std::exchange(permitted_commit_count, 0) == 0; });
  std::optional<Result<SequenceNumber>> result;
  Condition has_result;
  TaskGroup tasks;
  tasks.spawn(store_result(
      cluster.get_node(4).call(cluster.get_admin().resize_disk("a", 2 * test_disk_size)), result,
      has_result));
  cluster.run_for(1s);
  // This write needs a second fold, during which the resize blocks writes.
  ASSERT_OK(cluster.write_text(client, "second"));
  permitted_commit_count = 1;
  cluster.run_for(40s);
  ASSERT_TRUE(result);
  EXPECT_THAT(result->status().message(), testing::HasSubstr("to be folded"));
  EXPECT_OK(cluster.write_text(client, "third"));
}

// Each fold takes 5 s, and a client writes throughout the command.
class SlowFoldCommandTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.create_disk("a"));
    client_ = cluster_.attach(0, "a").value();
    ASSERT_OK(cluster_.write_text(client_, "first"));
    get_store().delay_large_puts(/*min_block_count=*/1, 5s);
  }

  template <typename T>
  Status run_beside_writes(Task<T> command) {
    std::optional<T> result;
    Condition has_result;
    TaskGroup tasks;
    tasks.spawn(store_result(cluster_.get_node(4).call(std::move(command)), result, has_result));
    Duration max_latency{};
    while (!result) {
      const Duration start_time = cluster_.get_time();
      VARVE_RETURN_IF_ERROR(cluster_.write_text(client_, "later"));
      max_latency = std::max(max_latency, cluster_.get_time() - start_time);
      cluster_.run_for(20ms);
    }
    if (max_latency < 1s) return get_status(*result);
    return make_error(StatusCode::kInternal, "a write waited for latency_ms={}", max_latency / 1ms);
  }

  DelayedStoreClient& get_store() {
    return dynamic_cast<DelayedStoreClient&>(cluster_.get_store(0));
  }

  DiskCluster cluster_;
  TestClient client_;
};

// KI-132: a resize blocks writes during its second fold.
TEST_F(SlowFoldCommandTest, ResizeDelaysNoWrite) {
  expect_known_failure("a write waited", [this] {
    return run_beside_writes(cluster_.get_admin().resize_disk("a", 2 * test_disk_size));
  });
}

TEST_F(SlowFoldCommandTest, ShorterRetentionDelaysNoWriteAndKeepsUnfoldedStates) {
  // The running fold has two entries, and a third follows.
  ASSERT_OK(cluster_.write_text(client_, "other"));
  cluster_.run_for(DiskServerOptions().max_fold_delay + 1s);
  ASSERT_OK(cluster_.write_text(client_, "third"));
  ASSERT_OK(run_beside_writes(cluster_.get_admin().change_settings("a", {.retention = 1s})));
  get_store().delay_large_puts(/*min_block_count=*/1, 0s);
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(cluster_.write_text(client_, "final"));
    cluster_.run_for(1min);
  }
  EXPECT_OK(cluster_.check_contents(0, "a@1", "first"));
}

}  // namespace
}  // namespace varve::disk
