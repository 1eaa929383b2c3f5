// Faults at each step of an operation, beside collection cycles.

#include "disk/operations/operation_cluster.h"

namespace varve::disk {
namespace {

using Scenario = std::function<Status(OperationCluster&)>;

constexpr size_t min_step_count = 10;

// Calls scenario after each step of the default request in turn, on a new cluster.
Status run_at_each_step(Duration delay, const Scenario& scenario) {
  for (size_t step_count = 1;; ++step_count) {
    OperationCluster cluster(step_count);
    cluster.start_operation(OperationCluster::make_default_request());
    if (!cluster.run_until_step(step_count)) {
      EXPECT_GT(step_count, min_step_count);
      return {};
    }
    cluster.run_for(delay);
    if (const Status status = scenario(cluster); !status.ok())
      return make_error(status.code(), "at step_count={}: {}", step_count, status);
  }
}

Status collect_and_check(OperationCluster& cluster) {
  VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
  cluster.restart_all_nodes();
  return cluster.check_all_or_none();
}

Status expect_commit(OperationCluster& cluster) {
  VARVE_RETURN_IF_ERROR(cluster.wait_until_finished());
  VARVE_RETURN_IF_ERROR(get_abort_status(cluster.get_operation()));
  return collect_and_check(cluster);
}

// The parameter is the time from the sending of a step to the fault: before or after its effect.
class OperationFaultTest : public testing::TestWithParam<Duration> {};

INSTANTIATE_TEST_SUITE_P(, OperationFaultTest, testing::Values(0ms, 4ms), [](const auto& info) {
  return fmt::format("After{}ms", info.param / 1ms);
});

TEST_P(OperationFaultTest, ControllerCompletesTheOperationOfAKilledExecutorAndCommand) {
  EXPECT_OK(run_at_each_step(GetParam(), [](OperationCluster& cluster) {
    cluster.get_host(OperationCluster::executor_index).kill();
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
    cluster.start_controller();
    // A cycle needs the recovery of the killed node's stream, which precedes the resumption.
    for (int attempt_count = 0; attempt_count < 20 && !cluster.collect_garbage().ok();
         ++attempt_count)
      cluster.run_for(250ms);
    if (cluster.get_operation().execution_count() == 0) return cluster.check_all_or_none();
    return expect_commit(cluster);
  }));
}

TEST_P(OperationFaultTest, RepeatedRequestCompletesTheOperationOfAKilledExecutorOnce) {
  EXPECT_OK(run_at_each_step(GetParam(), [](OperationCluster& cluster) {
    cluster.get_host(OperationCluster::executor_index).kill();
    VARVE_RETURN_IF_ERROR(cluster.run_operation(OperationCluster::make_default_request()));
    return cluster.check_all_or_none();
  }));
}

TEST_P(OperationFaultTest, KilledOwnersAreTakenOverAndAbortNothing) {
  EXPECT_OK(run_at_each_step(GetParam(), [](OperationCluster& cluster) {
    cluster.get_host(0).kill();
    cluster.get_host(1).kill();
    VARVE_RETURN_IF_ERROR(cluster.wait_until_finished());
    VARVE_RETURN_IF_ERROR(get_abort_status(cluster.get_operation()));
    return cluster.check_all_or_none();
  }));
}

TEST_P(OperationFaultTest, PowerLossOfAllNodesChangesAllDisksOrNone) {
  EXPECT_OK(run_at_each_step(GetParam(), [](OperationCluster& cluster) {
    for (size_t index = 0; index < DiskCluster::node_count; ++index)
      cluster.get_host(index).cut_power();
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
    cluster.start_controller();
    cluster.run_for(1s);
    if (cluster.get_operation().execution_count() > 0)
      VARVE_RETURN_IF_ERROR(cluster.wait_until_finished());
    return cluster.check_all_or_none();
  }));
}

TEST_P(OperationFaultTest, CancellationChangesAllDisksOrNone) {
  size_t abort_count = 0;
  EXPECT_OK(run_at_each_step(GetParam(), [&](OperationCluster& cluster) {
    VARVE_ASSIGN_OR_RETURN(
        const OperationRecord record,
        cluster.run_admin(cluster.get_admin().cancel_operation(OperationCluster::operation_id)));
    abort_count += record.state() == OperationRecord::ABORTED ? 1 : 0;
    cluster.run_for(5s);
    EXPECT_EQ(cluster.get_operation().state(), record.state());
    return cluster.check_all_or_none();
  }));
  EXPECT_GT(abort_count, 3);
}

// Nothing resumes the operation, so its owners abort it, and the executor returns afterwards.
TEST_P(OperationFaultTest, PausedExecutorCannotCommitAfterTheTimeout) {
  EXPECT_OK(run_at_each_step(GetParam(), [](OperationCluster& cluster) {
    cluster.get_host(OperationCluster::executor_index).pause();
    cluster.run_for(40s);
    cluster.get_host(OperationCluster::executor_index).resume();
    VARVE_RETURN_IF_ERROR(cluster.wait_until_finished());
    return cluster.check_all_or_none();
  }));
}

TEST(OperationOwnerTest, OwnerAbortsBeforeItGivesUpOnADelayedDecision) {
  expect_rule_is_necessary("disk.abort_precedes_release", "contradicts", [] {
    OperationCluster cluster(1, 72h, {.operation_timeout = 3s});
    cluster.start_operation(OperationCluster::make_default_request());
    cluster.hold_decision();
    cluster.get_host(OperationCluster::executor_index).kill();
    cluster.run_for(30s);
    cluster.release_commits();
    cluster.start_controller();
    VARVE_RETURN_IF_ERROR(cluster.wait_until_finished());
    return cluster.check_all_or_none();
  });
}

TEST_P(OperationFaultTest, SupersededExecutorChangesNothingWhenItReturns) {
  EXPECT_OK(run_at_each_step(GetParam(), [](OperationCluster& cluster) {
    cluster.get_host(OperationCluster::executor_index).pause();
    VARVE_RETURN_IF_ERROR(cluster.run_operation(OperationCluster::make_default_request()));
    cluster.get_host(OperationCluster::executor_index).resume();
    cluster.run_for(5s);
    return cluster.check_all_or_none();
  }));
}

// Each step is delayed until two cycles have ended.
Status collect_before_each_step() {
  return run_at_each_step(0ms, [](OperationCluster& cluster) {
    cluster.hold_commit([](const meta::Transaction& transaction) {
      return std::ranges::any_of(transaction.mutations, [](const auto& mutation) {
        return mutation.key.starts_with(intent_key_prefix) ||
               mutation.key.starts_with(operation_key_prefix);
      });
    });
    for (int cycle_count = 0; cycle_count < 2; ++cycle_count)
      VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    cluster.release_commits();
    VARVE_RETURN_IF_ERROR(cluster.wait_until_finished());
    VARVE_RETURN_IF_ERROR(get_abort_status(cluster.get_operation()));
    cluster.restart_all_nodes();
    return cluster.check_all_or_none();
  });
}

TEST(OperationCollectionTest, IntentsAreRoots) {
  expect_rule_is_necessary("disk.intents_are_roots", "hash=", collect_before_each_step);
}

TEST(OperationCollectionTest, IntentsAreBuiltAgainAfterACycle) {
  expect_rule_is_necessary("disk.intent_requires_gc_epoch", "hash=", collect_before_each_step);
}

TEST(OperationOwnerTest, HoldIsRepeatedAtTheNextOwner) {
  expect_rule_is_necessary("disk.hold_is_repeated_at_next_owner", "nothing was restored", [] {
    OperationCluster cluster;
    cluster.start_operation(
        OperationCluster::make_request({OperationCluster::make_member("b", 1)}));
    cluster.hold_commit([](const meta::Transaction& transaction) {
      return std::ranges::any_of(transaction.mutations, [](const auto& mutation) {
        return mutation.key.starts_with(disk_key_prefix);
      });
    });
    cluster.get_host(1).kill();
    // The former owner's transaction stays delayed until its stream is fenced.
    cluster.hold_no_further_commits();
    VARVE_RETURN_IF_ERROR(cluster.wait_until_finished());
    cluster.release_commits();
    VARVE_RETURN_IF_ERROR(get_abort_status(cluster.get_operation()));
    return cluster.check_state("b", OperationCluster::make_text("b", "first"));
  });
}

TEST(OperationEtcdTest, LostAndLateTransactionsChangeAllDisksOrNone) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    OperationCluster cluster(seed);
    simulator::SimulatedEtcdOptions& options = cluster.get_etcd().get_options();
    cluster.get_etcd().set_commit_hook({});
    options.commit_fault_probability = 0.1;
    options.stale_read_probability = 0.3;
    cluster.start_controller();
    const Status status = cluster.run_operation(OperationCluster::make_default_request());
    options = {};
    ASSERT_OK(cluster.wait_until_finished()) << "seed=" << seed;
    cluster.run_for(5s);
    EXPECT_EQ(status.ok(), cluster.get_operation().state() == OperationRecord::COMMITTED);
    EXPECT_OK(cluster.check_all_or_none()) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace varve::disk
