// A disk that needs a lost block, before cluster version 3.

#include "disk/lost_reference_cluster.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

class EntryCopyTest : public testing::Test, public UnfoldableDiskCluster {
 protected:
  EntryCopyTest() : UnfoldableDiskCluster(meta::ClusterVersion::v2) {}
};

TEST_F(EntryCopyTest, KeepsItsWritesThroughTakeoversUntilTheBlockReturns) {
  remove_unnamed_data();
  expect_unfolded_writes(client);
  for (const size_t node_index : {1, 2}) {
    ASSERT_OK(run(start_node(node_index - 1)));
    client = attach(node_index, "damaged").value();
    ASSERT_OK(write_text(attach(node_index, "intact").value(), "more"));
    ASSERT_OK(fold_disk("intact"));
    remove_unnamed_data();
    expect_unfolded_writes(client);
    EXPECT_EQ(read_damaged_record().fenced_streams_size(), 1);
  }
  restore_lost_block(2);
  ASSERT_OK(fold_disk("damaged"));
  remove_unnamed_data();
  EXPECT_OK(check_contents(2, "damaged", patched_text));
  EXPECT_EQ(read_damaged_record().fenced_streams_size(), 0);
}

TEST_F(EntryCopyTest, ItsWritesWaitUntilTheBlockReturns) {
  std::optional<Status> status;
  Condition has_status;
  TaskGroup tasks;
  tasks.spawn(store_result(submit_and_wait(client, {.length = 1, .payload = to_bytes("m")}), status,
                           has_status));
  run_for(1min);
  EXPECT_FALSE(status.has_value());
  restore_lost_block(0);
  run_for(1min);
  EXPECT_OK(status.value_or(absl::UnknownError("the write still waits")));
  ASSERT_OK(fold_disk("damaged"));
  EXPECT_FALSE(run(get_node(0).call(get_service(0).get_status())).has_unavailable_disks);
  ASSERT_OK(run(start_node(0)));
  EXPECT_OK(check_contents(1, "damaged", "m" + patched_text.substr(1)));
}

TEST_F(EntryCopyTest, HoldsNoLogOfItsFormerOwnerAfterAMove) {
  ASSERT_OK(run(start_node(0)));
  for (const char* name : {"damaged", "intact"}) ASSERT_OK(attach(1, name));
  remove_unnamed_data();
  const StreamId stream_id{read_damaged_record().owner_stream_id()};
  ASSERT_OK(run_admin(get_admin().move_disk("damaged", get_node(2).get_id())));
  remove_unnamed_data();
  const uint64_t folded_through = read_stream(stream_id).folded_through();
  ASSERT_OK(write_text(attach(1, "intact").value(), "more"));
  ASSERT_OK(fold_disk("intact"));
  EXPECT_GT(read_stream(stream_id).folded_through(), folded_through);
  expect_unfolded_writes(attach(2, "damaged").value());
}

TEST_F(EntryCopyTest, ItsCopyLeavesADrainingNode) {
  get_node(3).update_record([](meta::NodeRecord& record) { record.set_is_draining(true); });
  run_for(1min);
  const DiskRecord record = read_damaged_record();
  ASSERT_EQ(record.fenced_streams_size(), 1);
  const log::StreamRecord copy = read_stream(StreamId{record.fenced_streams(0).stream_id()});
  EXPECT_THAT(
      log::list_distinct_nodes(log::list_batch_holders(copy)),
      testing::AllOf(testing::SizeIs(4), testing::Not(testing::Contains(get_node(3).get_id()))));
  run_for(1min);
  EXPECT_EQ(read_damaged_record().fenced_streams(0).stream_id(),
            record.fenced_streams(0).stream_id());
}

TEST_F(EntryCopyTest, ItsCopyOutlastsTheLossOfEveryLogInTurn) {
  for (const size_t index : {1, 2, 3, 4, 0}) {
    get_host(index).kill();
    // Without a store repair in this cluster, only the log can be lost.
    simulator::SimulatedDisk& device = get_host(index).get_disk();
    for (const std::string& path : device.list_files("/data/log")) device.get_contents(path) = {};
    ASSERT_OK(run(start_node(index)));
    run_for(1min);
  }
  expect_unfolded_writes(attach(1, "damaged").value());
}

TEST_F(EntryCopyTest, IsReplacedByStoredEntriesAfterTheUpgrade) {
  ASSERT_EQ(read_damaged_record().fenced_streams_size(), 1);
  ASSERT_FALSE(read_damaged_record().has_stored_entries());
  set_cluster_version(meta::ClusterVersion::v3);
  run_for(1min);
  EXPECT_EQ(read_damaged_record().fenced_streams_size(), 0);
  EXPECT_EQ(read_damaged_record().stored_entries().last_sequence(), 4);
  ASSERT_OK(run(start_node(0)));
  ASSERT_OK(attach(1, "intact"));
  const TestClient reader = attach(1, "damaged").value();
  remove_unnamed_data();
  expect_unfolded_writes(reader);
}

// Nodes 0 to 2 are in one failure domain, and nodes 3 and 4 in another.
class SingleDomainCopyTest : public testing::Test, public LostReferenceCluster {
 protected:
  SingleDomainCopyTest() : LostReferenceCluster(meta::ClusterVersion::v2) {
    for (size_t index = 0; index < node_count; ++index) {
      get_node(index).update_record(
          [&](meta::NodeRecord& record) { record.set_failure_domain(index < 3 ? "a" : "b"); });
    }
    run_for(1s);
    destroy_copies();
    EXPECT_OK(write_text(attach(0, "damaged").value(), "patch"));
    EXPECT_OK(write_text(attach(0, "intact").value(), "more"));
  }

  // Makes a fold copy the entries of "damaged". The administering node may be unreachable.
  void trigger_copy() {
    EXPECT_OK(run(get_node(0).call(get_admin(0).resolve_range("intact", {}))));
  }

  void set_second_domain_state(meta::NodeState state) {
    for (const size_t index : {3, 4}) {
      get_node(index).update_record([&](meta::NodeRecord& record) { record.set_state(state); });
    }
    run_for(100ms);
  }

  bool is_single_domain_reported() {
    const DiskServerStatus status = run(get_node(0).call(get_service(0).get_status()));
    return std::ranges::count(
               status.wait_reasons,
               "the unfolded writes of disk 'damaged' may be in one failure domain") > 0;
  }

  StreamId get_copy_id() { return StreamId{read_damaged_record().fenced_streams(0).stream_id()}; }

  void expect_one_replacement() {
    const StreamId former_id = get_copy_id();
    run_for(1min);
    const StreamId copy_id = get_copy_id();
    EXPECT_NE(copy_id, former_id);
    EXPECT_THAT(log::list_distinct_nodes(log::list_batch_holders(read_stream(copy_id))),
                testing::SizeIs(node_count));
    EXPECT_FALSE(is_single_domain_reported());
    run_for(2min);
    EXPECT_EQ(get_copy_id(), copy_id);
  }
};

TEST_F(SingleDomainCopyTest, IsReportedAndReplacedAfterAPartition) {
  for (const size_t index : {3, 4}) get_network().partition(get_host(0), get_host(index));
  trigger_copy();
  EXPECT_TRUE(is_single_domain_reported());
  get_network().unblock_all();
  expect_one_replacement();
}

TEST_F(SingleDomainCopyTest, IsReportedAndReplacedAfterADomainWasMarkedDown) {
  set_second_domain_state(meta::NODE_STATE_DOWN);
  trigger_copy();
  EXPECT_TRUE(is_single_domain_reported());
  set_second_domain_state(meta::NODE_STATE_UP);
  expect_one_replacement();
}

}  // namespace
}  // namespace varve::disk
