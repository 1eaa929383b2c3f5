#include <gmock/gmock.h>

#include "gc/gc_cluster.h"
#include "gc/gc_protocol.h"
#include "gc/gc_requests.h"
#include "gc/gc_scheduler.h"
#include "gc/owner_lookup.h"
#include "meta/transaction_runner.h"
#include "meta/transactions.h"
#include "runtime/combinators.h"
#include "store/controller/store_controller.h"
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

  Task<> run_and_store_cycle() { result = co_await get_coordinator().run_cycles({}, true); }
  // Returns when some tasks have finished, and others have not.
  void start_marking() {
    get_client_node().get_runtime().spawn(run_and_store_cycle());
    const GcStatus& status = get_coordinator().get_status();
    ASSERT_TRUE(run_until([&] { return status.finished_task_count >= 1; }));
    ASSERT_LT(status.finished_task_count, status.task_count / 2);
  }
  GcSummary finish_cycle() {
    EXPECT_TRUE(run_until([&] { return result.has_value(); }));
    return result.value().value().last_summary();
  }

  std::optional<Result<GcCycleRecord>> result;
};

TEST_F(GcCoordinatorTest, SweepsTheGarbageAndInTheEndEverything) {
  const GcSummary summary = run_cycle().value();
  EXPECT_EQ(summary.swept_node_count(), 5);
  EXPECT_GE(summary.deleted_object_count(), 3 * 200);
  EXPECT_EQ(summary.retained_object_count(), count_all_copies());
  EXPECT_THAT(summary.warnings(), ElementsAre());
  EXPECT_THAT(read_record().damage().suspect_partitions(), ElementsAre());
  ASSERT_OK(verify_all_disks());

  while (!disks.empty()) ASSERT_OK(call(delete_disk(disks.begin()->first)));
  start_controller();
  GcSummary last_summary = call(request(RequestKind::collection)).value().last_summary();
  EXPECT_GT(call(compact_nodes(get_client_node().get_context(), last_summary)).value(), 0);
  EXPECT_EQ(count_all_copies(), 0);
  run_for(1s);
  EXPECT_THAT(call(get_client_node().get_context().meta.list("gc/work/"))->entries, ElementsAre());
}

TEST_F(GcCoordinatorTest, ReassignsTheTaskOfAWorkerThatDies) {
  start_marking();
  get_store_host(NodeId{3}).kill();
  const GcSummary summary = finish_cycle();
  EXPECT_EQ(summary.swept_node_count(), 4);
  EXPECT_THAT(summary.warnings(), ElementsAre(HasSubstr("node 3 kept its garbage")));
  EXPECT_OK(verify_all_disks());
}

TEST_F(GcCoordinatorTest, NodesThatRestartOrPauseDuringMarkingStillSweep) {
  start_marking();
  get_store_host(NodeId{4}).pause();
  get_store_host(NodeId{2}).cut_power();
  ASSERT_OK(restart_node(NodeId{2}));
  run_for(3s);
  get_store_host(NodeId{4}).resume();
  const GcSummary summary = finish_cycle();
  EXPECT_THAT(summary.warnings(), ElementsAre());
  EXPECT_GE(summary.deleted_object_count(), 3 * 200);
  EXPECT_OK(verify_all_disks());
}

TEST_F(GcCoordinatorTest, ASuccessorContinuesTheCycle) {
  start_marking();
  const uint64_t epoch = read_record().open_cycle().summary().epoch();
  const GcSummary summary = call(create_coordinator().run_cycles({}, false)).value().last_summary();
  EXPECT_EQ(summary.epoch(), epoch);
  EXPECT_GE(summary.deleted_object_count(), 3 * 200);
  ASSERT_TRUE(run_until([&] { return result.has_value(); }));
  EXPECT_EQ(result->status().code(), StatusCode::kAborted);
  EXPECT_OK(verify_all_disks());
}

TEST_F(GcCoordinatorTest, AnUnreadableRootSuspendsTheCycleUntilItsDiskIsDeleted) {
  const uint64_t copy_count_before = count_all_copies();
  get_etcd().put("heads/99", serialize_hash(history::get_model_hash(1)));
  const Status status = run_cycle().status();
  EXPECT_EQ(status.code(), StatusCode::kNotFound);
  EXPECT_THAT(status.ToString(), HasSubstr("of 'heads/99', so nothing was swept"));
  EXPECT_EQ(get_failure(read_record()), status);
  EXPECT_EQ(count_all_copies(), copy_count_before);

  ASSERT_OK(call(delete_disk(99)));
  EXPECT_GE(run_cycle().value().deleted_object_count(), 3 * 200);
  EXPECT_THAT(read_record().damage().disks(), ElementsAre());
}

TEST_F(GcCoordinatorTest, AnUnreadablePageIsRetriedWithoutRepeatingOtherTasks) {
  const prometheus::Counter& mark_count = get_counter("varve_gc_marks_total", "");
  double initial_count = mark_count.Value();
  ASSERT_OK(run_cycle());
  const double marks_per_cycle = mark_count.Value() - initial_count;
  const Hash hash = find_first_chunk(3);
  const std::vector contents{call(create_client().get(hash)).value()};
  drop_all_copies(hash);

  initial_count = mark_count.Value();
  EXPECT_THAT(run_cycle().status().ToString(), HasSubstr("the pages of 'heads/3', so"));
  const uint64_t epoch = read_record().open_cycle().summary().epoch();
  for (const NodeId id : get_store_ids()) get_store_host(id).cut_power();
  for (const NodeId id : get_store_ids()) ASSERT_OK(restart_node(id));
  ASSERT_OK(wait_until_repaired());
  ASSERT_OK(put(store::encode_objects(contents)));
  start_controller();
  ASSERT_TRUE(wait_for_cycle_after(epoch - 1));
  EXPECT_EQ(read_record().last_summary().epoch(), epoch);
  EXPECT_EQ(read_record().last_summary().swept_node_count(), 5);
  EXPECT_EQ(mark_count.Value() - initial_count, marks_per_cycle);
  EXPECT_OK(verify_all_disks());
}

TEST_F(GcCoordinatorTest, ACheckNamesEveryDiskThatNeedsAMissingBlock) {
  ASSERT_OK(call(add_clone(*disks.at(1), SequenceNumber{1})));
  for (const uint64_t block : {7, 8}) {
    drop_all_copies(disks.at(1)->get_state(SequenceNumber{1}).blocks.at(block));
  }
  start_controller();
  GcDamageReport damage = call(request(RequestKind::check)).value().damage();
  ASSERT_EQ(damage.disks_size(), 2);
  const std::string expected_suffix =
      fmt::format(" missing_object_count: 2 check_revision: {}",
                  read_record().last_summary().requests().check_revision());
  EXPECT_EQ(damage.disks(0).ShortDebugString(), R"(name: "heads/1")" + expected_suffix);
  EXPECT_EQ(damage.disks(1).ShortDebugString(), R"(name: "heads/6")" + expected_suffix);

  ASSERT_OK(call(delete_disk(1)));
  EXPECT_EQ(call(request(RequestKind::collection)).value().damage().disks_size(), 1);
  ASSERT_OK(call(delete_disk(6)));
  EXPECT_EQ(call(request(RequestKind::collection)).value().damage().ShortDebugString(), "");
}

TEST_F(GcCoordinatorTest, AnIncompleteCheckDoesNotConfirmADiskWhoseBlockHasReturned) {
  const Hash hash = disks.at(1)->get_state(SequenceNumber{1}).blocks.at(0);
  const std::vector contents{call(create_client().get(hash)).value()};
  drop_all_copies(hash);
  drop_all_copies(disks.at(2)->get_state(SequenceNumber{1}).blocks.at(0));
  start_controller();
  ASSERT_EQ(call(request(RequestKind::check)).value().damage().disks_size(), 2);

  ASSERT_OK(put(store::encode_objects(contents)));
  get_store_host(NodeId{2}).kill();
  const GcDamageReport damage = call(request(RequestKind::check)).value().damage();
  ASSERT_NE(damage.check_error(), "");
  ASSERT_EQ(damage.disks_size(), 2);
  EXPECT_TRUE(damage.disks(0).is_unconfirmed());
}

TEST_F(GcCoordinatorTest, AFailedCheckDoesNotConfirmTheFindingsOfTheCycleThatItResumed) {
  const Hash hash = disks.at(1)->get_state(SequenceNumber{1}).blocks.at(0);
  const std::vector contents{call(create_client().get(hash)).value()};
  drop_all_copies(hash);
  stream_markers[StreamId{1}] = []() -> Task<Status> {
    co_return absl::UnavailableError("the stream's server is down");
  };
  start_controller();
  GcDamageReport damage = call(request(RequestKind::check)).value().damage();
  ASSERT_EQ(damage.disks_size(), 1);
  EXPECT_FALSE(damage.disks(0).is_unconfirmed());

  ASSERT_OK(put(store::encode_objects(contents)));
  damage = call(request(RequestKind::check)).value().damage();
  ASSERT_EQ(damage.disks_size(), 1);
  EXPECT_TRUE(damage.disks(0).is_unconfirmed());
}

TEST_F(GcCoordinatorTest, FindingsOfAnOlderControllerAreConfirmed) {
  drop_all_copies(disks.at(1)->get_state(SequenceNumber{1}).blocks.at(0));
  start_controller();
  ASSERT_EQ(call(request(RequestKind::check)).value().damage().disks_size(), 1);
  stop_controller();
  const auto result = start_call(request(RequestKind::check, 1));
  run_for(1s);

  // An older release rebuilds each Disk, and preserves the unknown fields of the report.
  meta::MetaStore& meta = get_client_node().get_context().meta;
  const meta::KeyValue entry = get_etcd().get_store().get(cycle_key);
  GcCycleRecord record = read_record();
  GcDamageReport::Disk disk;
  disk.set_name(record.damage().disks(0).name());
  *record.mutable_damage()->mutable_disks(0) = disk;
  record.mutable_last_summary()->mutable_requests()->set_check_revision(INT64_MAX);
  meta::Transaction transaction;
  transaction.put(cycle_key, entry.revision, record.SerializeAsString());
  ASSERT_TRUE(call(meta::commit_transaction(meta, {}, transaction)).value().is_applied);
  EXPECT_FALSE(run(result.wait_for_value()).value().damage().disks(0).is_unconfirmed());
}

TEST_F(GcCoordinatorTest, ScheduledCyclesFindAMissingBlock) {
  drop_all_copies(disks.at(2)->get_state(SequenceNumber{1}).blocks.at(0));
  start_controller();
  run_for(80s);
  ASSERT_EQ(read_record().damage().disks_size(), 1);
  EXPECT_EQ(read_record().damage().disks(0).name(), "heads/2");
}

TEST_F(GcCoordinatorTest, APartitionIsCheckedOnlyAfterItsHandoff) {
  for (const uint32_t id : {2, 3}) get_store_host(NodeId{id}).kill();
  add_full_disk(200);
  const store::PartitionTable table = read_table();
  const auto state = disks.rbegin()->second->get_state(SequenceNumber{1});
  for (uint64_t block = 0; block < 200; ++block) {
    const Hash& hash = state.blocks.at(block);
    if (table.get_entry(hash).has_owner(NodeId{2})) drop_all_copies(hash);
  }
  ASSERT_OK(run_cycle());
  EXPECT_THAT(read_record().damage().suspect_partitions(), ElementsAre());
  EXPECT_TRUE(read_record().damage().has_undecided_partitions());

  for (const uint32_t id : {2, 3}) ASSERT_OK(restart_node(NodeId{id}));
  start_controller();
  run_for(3min);
  EXPECT_EQ(read_record().damage().disks_size(), 1);
}

TEST_F(GcCoordinatorTest, ARequestOutlivesItsControllerAndConcurrentOnesShareACycle) {
  std::vector<uint64_t> epochs;
  const auto request_and_store = [&](uint64_t nonce) -> Task<> {
    epochs.push_back(
        (co_await request(RequestKind::collection, nonce)).value().last_summary().epoch());
  };
  for (const uint64_t nonce : {1, 2}) {
    get_client_node().get_runtime().spawn(request_and_store(nonce));
    run_for(500ms);
  }
  run_for(1s);
  const GcStatus& status = start_controller().get_status();
  ASSERT_TRUE(run_until([&] { return status.finished_task_count > 0; }));
  stop_controller();
  const uint64_t epoch = read_record().open_cycle().summary().epoch();
  start_controller();
  get_client_node().get_runtime().spawn(request_and_store(2));  // A resent request.
  run_for(10s);
  EXPECT_THAT(epochs, ElementsAre(epoch, epoch, epoch));
}

TEST_F(GcCoordinatorTest, BackToBackCyclesAreSpaced) {
  const Duration start_time = get_time();
  for (int count = 0; count < 4; ++count) ASSERT_OK(run_cycle());
  EXPECT_GE(get_time() - start_time, 3 * get_test_options().min_epoch_interval);
}

TEST_F(GcCoordinatorTest, MarksServeQueriesOnlyFromTheEndOfTheWalkToThatOfTheCycle) {
  const store::PartitionTable table = read_table();
  const std::vector hashes{disks.at(0)->get_history().get_head_hash(), history::get_model_hash(1)};
  start_marking();
  const GcEpoch epoch{read_record().open_cycle().summary().epoch()};
  const auto find_live = [&] {
    return call(find_live_objects(get_client_node().get_context(), table, epoch, hashes));
  };
  EXPECT_THAT(find_live(), ElementsAre(true, true));
  ASSERT_TRUE(run_until([&] { return get_coordinator().get_status().phase == GcPhase::sweeping; }));
  EXPECT_THAT(find_live(), ElementsAre(true, false));
  finish_cycle();
  EXPECT_THAT(find_live(), ElementsAre(true, true));
}

TEST_F(GcCoordinatorTest, KeepsFallbackNodeCopiesThatAreTheOnlyOnes) {
  get_store_host(NodeId{2}).kill();
  get_store_host(NodeId{3}).kill();
  add_full_disk(200);
  EXPECT_EQ(run_cycle().value().swept_node_count(), 3);
  // Node 6 holds every object of the new disk, many of them only as a fallback node.
  get_store_host(NodeId{4}).kill();
  get_store_host(NodeId{5}).kill();
  EXPECT_OK(call(disks.rbegin()->second->verify_history(create_client())));
}

TEST_F(GcCoordinatorTest, RejectsMalformedWalks) {
  const auto run_walk = [&](GcWalk::Kind kind, const std::string& source) {
    GcTaskRequest request;
    request.set_attempt_id(kind);
    request.add_walks()->set_kind(kind);
    request.mutable_walks(0)->set_source(source);
    request.add_subscriptions()->add_partitions(store::partition_count);
    return call(get_client_node().get_context().rpc.call_with_message<GcTaskResponse>(
                    get_store_node(NodeId{2}).get_address(), run_task_method, request, 5s))
        .value()
        .ShortDebugString();
  };
  EXPECT_THAT(run_walk(GcWalk::LAYER, "\x01truncated"), HasSubstr("malformed tree page"));
  EXPECT_THAT(run_walk(GcWalk::HISTORY, "short"), HasSubstr("size=5"));
}

// Adds a disk whose blocks only a restore entry refers to.
Status add_restored_disk(GcCluster& cluster) {
  cluster.retention = 40s;
  const size_t disk_id = cluster.add_full_disk(50);
  history::ModelDisk& disk = *cluster.disks.at(disk_id);
  for (const uint64_t content_id : {100, 200}) {
    disk.add_write(cluster.get_timestamp(), 0, 50 * block_size, content_id);
    VARVE_RETURN_IF_ERROR(cluster.call(cluster.fold_disk(disk_id)));
    for (int count = 0; count < 3; ++count) {
      cluster.run_for(5s);
      VARVE_RETURN_IF_ERROR(cluster.call(cluster.fold_disk(disk_id)));
    }
  }
  disk.add_restore(cluster.get_timestamp(), SequenceNumber{1});
  while (disk.get_head().oldest_sequence < SequenceNumber{3}) {
    VARVE_RETURN_IF_ERROR(cluster.call(cluster.fold_disk(disk_id)));
    cluster.run_for(2s);
  }
  return {};
}

TEST(GcFindingsTest, AreSavedBeforeTheEndMarkers) {
  expect_rule_is_necessary("gc.findings_precede_end_markers", "no store node has", []() -> Status {
    GcCluster cluster;
    VARVE_RETURN_IF_ERROR(add_restored_disk(cluster));
    // The worker resends its commit, so every copy is lost for longer than a cycle takes.
    std::optional<Duration> fault_end_time;
    cluster.get_etcd().set_commit_hook(
        [&](const simulator::Host& host, const meta::Transaction& sent) {
          const bool is_finding = &host != &cluster.get_client_host() &&
                                  sent.comparisons.front().key.starts_with("gc/work/");
          if (is_finding && !fault_end_time) fault_end_time = cluster.get_time() + 20s;
          return is_finding && cluster.get_time() < fault_end_time
                     ? simulator::CommitFault::lose_request
                     : simulator::CommitFault::none;
        });
    VARVE_RETURN_IF_ERROR(cluster.run_cycle());
    EXPECT_TRUE(fault_end_time.has_value());
    cluster.get_etcd().set_commit_hook({});
    return cluster.verify_all_disks();
  });
}

TEST(GcFindingsTest, AreNotLostByAStaleRead) {
  expect_rule_is_necessary("gc.read_work_at_own_revision", "no store node has", []() -> Status {
    GcCluster cluster;
    VARVE_RETURN_IF_ERROR(add_restored_disk(cluster));
    cluster.get_etcd().get_options().stale_read_probability = 1;
    for (int count = 0; count < 5; ++count) VARVE_RETURN_IF_ERROR(cluster.run_cycle());
    cluster.get_etcd().get_options() = {};
    return cluster.verify_all_disks();
  });
}

TEST(GcEpochTest, AFoldThatAWholeCycleOvertakesPutsItsObjectsAgain) {
  expect_rule_is_necessary("gc.publish_requires_epoch", "no store node has", []() -> Status {
    GcCluster cluster;
    const size_t disk_id = cluster.add_full_disk(10);
    cluster.disks.at(disk_id)->add_write(cluster.get_timestamp(), 0, block_size, 7);
    cluster.delay_commit = [&]() -> Task<> {
      EXPECT_OK(co_await cluster.get_coordinator().run_cycles({}, true));
    };
    const Status status = cluster.call(cluster.fold_disk(disk_id));
    cluster.delay_commit = {};
    if (!status.ok()) VARVE_RETURN_IF_ERROR(cluster.call(cluster.fold_disk(disk_id)));
    return cluster.verify_all_disks();
  });
}

// A count of restored copies therefore does not indicate a lost one.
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
