// The ways out of a full store.

#include <random>

#include "disk/disk_cluster.h"
#include "runtime/combinators.h"
#include "store/placement/placement_view.h"

namespace varve::disk {
namespace {

// Node 0 owns "large", which holds nearly all data, and "kept".
class FullStoreCluster : public DiskCluster {
 public:
  static constexpr uint32_t large_size = 8 * mebibyte;
  static constexpr Duration retention = 1h;
  static constexpr Duration short_retention = 3min;

  FullStoreCluster() : DiskCluster(1, {.max_fold_delay = 1h}) {}

  void create_disks(Duration large_retention = retention) {
    NewDisk disk = make_new_disk("large", large_size);
    disk.settings.set_retention_ns(large_retention.count());
    ASSERT_OK(run_admin(get_admin().create_disk(disk)));
    ASSERT_OK(create_disk("kept"));
    large = attach(0, "large").value();
    kept = attach(0, "kept").value();
    std::string text(large_size, 0);
    std::ranges::generate(text, std::mt19937(get_node(0).get_context().runtime.get_random()));
    ASSERT_OK(write_text(large, text));
    ASSERT_OK(fold_disk("large"));
  }

  // Other files take all but free_bytes of each device.
  void fill_devices(uint64_t free_bytes) {
    run_for(5s);
    for (size_t index = 0; index < node_count; ++index) {
      simulator::SimulatedDisk& device = get_host(index).get_disk();
      device.get_options().capacity_bytes = device.get_used_bytes() + free_bytes;
    }
    run_for(3s);
    ASSERT_TRUE(get_store(0).is_full());
  }

  void delete_with_unfolded_writes() {
    create_disks();
    ASSERT_OK(write_text(large, "unfolded"));
    ASSERT_OK(write_text(kept, "kept"));
    fill_devices(0);
    ASSERT_FALSE(fold_disk("large").ok());
    EXPECT_EQ(run_admin(get_admin().delete_disk("large")).code(), StatusCode::kFailedPrecondition);
    ASSERT_OK(run_admin(get_admin().delete_disk("large", /*is_forced=*/true)));
    EXPECT_FALSE(read_text(large, 0, 1).ok());
  }

  Status trim_range(uint64_t offset, uint32_t length) {
    return run(
        submit_and_wait(large, {.operation = Operation::trim, .offset = offset, .length = length}));
  }

  // Takes all the space that restores and checkpoints may use.
  void exhaust_metadata_reserve() {
    for (const size_t size : {16 * kibibyte, uint64_t{64}}) {
      Status status;
      while (status.ok()) {
        Buffer object = Buffer::allocate_zeroed(size);
        for (std::byte& value : object) value = std::byte(get_random().draw_between(0, 255));
        store::ObjectWriter writer(get_store(0), GcEpoch{});
        writer.add_object(std::move(object));
        status = run(get_node(0).call(writer.flush()));
        run_for(50ms);
      }
      ASSERT_EQ(status.code(), StatusCode::kResourceExhausted);
    }
  }

  // Node 0 recovers its disks only after the store has filled, and restores have taken the rest.
  void leave_write_without_space() {
    ASSERT_OK(run(start_node(0)));
    fill_devices(1536 * kibibyte);
    exhaust_metadata_reserve();
    large = attach(0, "large").value();
    kept = attach(0, "kept").value();
  }

  // All blocks of "large" are then garbage after short_retention.
  void create_trimmed_disk() {
    create_disks(short_retention);
    ASSERT_OK(trim_range(0, large_size));
    ASSERT_OK(fold_disk("large"));
  }

  Status check_expired(const std::string& name) {
    VARVE_ASSIGN_OR_RETURN(const auto description, run_admin(get_admin().describe_disk(name)));
    if (description.oldest_sequence == description.last_sequence) return {};
    return make_error(StatusCode::kUnknown, "oldest_sequence={} has not expired",
                      description.oldest_sequence);
  }

  void expect_writes_after_collection() {
    ASSERT_OK(collect_garbage());
    ASSERT_TRUE(run_until([&] { return !get_store(1).is_full(); }, 1min));
    EXPECT_OK(create_disk("new"));
    EXPECT_OK(write_text(attach(1, "new").value(), "accepted"));
  }

  TestClient large;
  TestClient kept;
};

class FullStoreTest : public testing::Test, public FullStoreCluster {};

TEST_F(FullStoreTest, WriteWaitsAMinuteForADownNodeThatHasSpace) {
  create_disks();
  run_for(5s);
  for (const size_t index : {1, 2}) {
    simulator::SimulatedDisk& device = get_host(index).get_disk();
    device.get_options().capacity_bytes = device.get_used_bytes() + mebibyte;
  }
  const auto set_state = [&](meta::NodeState state) {
    get_node(3).update_record([=](meta::NodeRecord& record) { record.set_state(state); });
    run_for(3s);
  };
  for (const bool does_node_return : {true, false}) {
    set_state(meta::NODE_STATE_DOWN);
    std::optional<Status> status;
    Condition has_status;
    TaskGroup tasks;
    tasks.spawn(store_result(
        submit_and_wait(kept,
                        {.operation = Operation::write, .length = 1, .payload = to_bytes("x")}),
        status, has_status));
    run_for(50s);
    EXPECT_FALSE(status.has_value());
    if (does_node_return) set_state(meta::NODE_STATE_UP);
    run_for(15s);
    EXPECT_EQ(status.value_or(absl::UnknownError("")).code(),
              does_node_return ? StatusCode::kOk : StatusCode::kResourceExhausted);
  }
}

TEST_F(FullStoreTest, DeletingAndPurgingADiskThatCannotBeFoldedFreesItsSpace) {
  delete_with_unfolded_writes();
  ASSERT_OK(run_admin(get_admin().purge_disk("large")));
  ASSERT_OK(collect_garbage());
  ASSERT_TRUE(run_until([&] { return !get_store(1).is_full(); }));
  EXPECT_OK(check_contents(1, "kept", "kept"));
  EXPECT_OK(write_text(attach(1, "kept").value(), "new"));
  EXPECT_OK(fold_disk("kept"));
}

TEST_F(FullStoreTest, DeletionSucceedsIfTheStoreBecomesFullDuringItsFold) {
  create_disks();
  ASSERT_OK(write_text(large, "unfolded"));
  run_for(5s);
  for (size_t index = 0; index < node_count; ++index) {
    simulator::SimulatedDisk& device = get_host(index).get_disk();
    device.get_options().capacity_bytes = device.get_used_bytes();
  }
  ASSERT_FALSE(get_store(0).is_full());
  ASSERT_OK(run_admin(get_admin().delete_disk("large", /*is_forced=*/true)));
  ASSERT_OK(run_admin(get_admin().undelete_disk("large")));
  EXPECT_OK(check_contents(1, "large", "unfolded"));
}

TEST_F(FullStoreTest, ADiskThatIsDeletedBeforeItsFoldKeepsEveryWrite) {
  delete_with_unfolded_writes();
  ASSERT_OK(run_admin(get_admin().undelete_disk("large")));
  EXPECT_OK(check_contents(1, "large", "unfolded"));
  ASSERT_OK(run_admin(get_admin().delete_disk("large")));

  get_host(1).kill();
  for (size_t index = 0; index < node_count; ++index) get_host(index).get_disk().get_options() = {};
  for (int pass = 0; pass < 30; ++pass) {
    run_admin(get_admin().recover_orphans()).IgnoreError();
    run_for(1s);
  }
  meta::MetaStore& meta = get_node(node_count - 1).get_context().meta;
  EXPECT_EQ(run_admin(find_deleted_disk(meta, "large")).value().value.owner_stream_id(), 0);
  ASSERT_OK(run_admin(get_admin().undelete_disk("large")));
  EXPECT_OK(check_contents(2, "large", "unfolded"));
}

TEST_F(FullStoreTest, AcceptsTrimsWithABoundedBacklogAndReclaimsTheirBlocks) {
  create_disks(10s);
  fill_devices(1536 * kibibyte);
  EXPECT_EQ(write_text(kept, "refused").code(), StatusCode::kResourceExhausted);
  ASSERT_OK(trim_range(0, 512));
  for (uint64_t offset = block_size; offset < large_size; offset += block_size) {
    ASSERT_OK(trim_range(offset, block_size)) << "offset=" << offset;
    ASSERT_LT(run(get_node(0).call(get_service(0).get_status())).unfolded_bytes, 256 * kibibyte);
  }
  ASSERT_OK(fold_disk("large"));
  run_for(20s);
  ASSERT_OK(run_admin(get_admin().expire_history()));
  ASSERT_OK(collect_garbage());
  ASSERT_TRUE(run_until([&] { return !get_store(0).is_full(); }));
  EXPECT_OK(write_text(kept, "accepted"));
}

TEST_F(FullStoreTest, RefusesPartialTrimsThatCouldNotBeFolded) {
  create_disks();
  fill_devices(1536 * kibibyte);
  Status status;
  for (uint64_t offset = 0; offset < large_size && status.ok(); offset += block_size) {
    status = trim_range(offset, 512);
  }
  EXPECT_EQ(status.code(), StatusCode::kResourceExhausted);
  EXPECT_OK(trim_range(large_size - block_size, block_size));
  EXPECT_OK(fold_disk("large"));
}

TEST_F(FullStoreTest, TrimWaitsForADownNodeThatHasSpace) {
  create_disks();
  run_for(5s);
  for (const size_t index : {1, 2}) {
    simulator::SimulatedDisk& device = get_host(index).get_disk();
    device.get_options().capacity_bytes = device.get_used_bytes();
  }
  get_node(3).update_record(
      [](meta::NodeRecord& record) { record.set_state(meta::NODE_STATE_DOWN); });
  run_for(3s);
  const Duration start_time = get_time();
  trim_range(0, 512).IgnoreError();
  EXPECT_GT(get_time() - start_time, 50s);
}

TEST_F(FullStoreTest, AttachedDiskExpiresAfterRestoresHaveTakenTheirReserve) {
  create_trimmed_disk();
  fill_devices(1536 * kibibyte);
  exhaust_metadata_reserve();
  run_for(short_retention);
  ASSERT_OK(run_admin(get_admin().expire_history()));
  ASSERT_OK(check_expired("large"));
  expect_writes_after_collection();
}

TEST_F(FullStoreTest, DetachedDiskExpiresAfterRestoresHaveTakenTheirReserve) {
  create_trimmed_disk();
  detach(large);
  fill_devices(1536 * kibibyte);
  exhaust_metadata_reserve();
  run_for(short_retention / 2);
  EXPECT_EQ(run_admin(get_admin().expire_history()).code(), StatusCode::kResourceExhausted);
  ASSERT_FALSE(check_expired("large").ok());
  run_for(short_retention / 2);
  ASSERT_OK(run_admin(get_admin().expire_history()));
  ASSERT_OK(check_expired("large"));
  expect_writes_after_collection();
}

TEST_F(FullStoreTest, LastWritesAreFoldedBeforeRestoresTakeTheirReserve) {
  create_disks();
  ASSERT_OK(write_text(kept, "kept"));
  fill_devices(1536 * kibibyte);
  exhaust_metadata_reserve();
  EXPECT_OK(fold_disk("kept"));
}

// Runs a command that stores metadata. Each call has another index.
using Command = std::function<Status(FullStoreCluster&, uint64_t index)>;

// Node 0 fails with an unfolded write, and command is repeated until the cluster refuses it.
Status fold_after_commands(const Command& command) {
  FullStoreCluster cluster;
  cluster.create_disks();
  std::string text(48 * block_size, 0);
  std::ranges::generate(text, std::mt19937(cluster.get_random().draw_word()));
  VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.kept, text));
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_node(0)));
  VARVE_RETURN_IF_ERROR(cluster.attach(1, "large").status());
  cluster.fill_devices(1536 * kibibyte);
  Status refusal;
  uint64_t index = 0;
  while (refusal.ok()) {
    while (command(cluster, index++).ok()) continue;
    // The stores free some space after a burst of puts, so the first refusal is not final.
    cluster.run_for(1min);
    refusal = command(cluster, index++);
  }
  VARVE_RETURN_IF_ERROR(cluster.fold_disk("kept"));
  VARVE_RETURN_IF_ERROR(cluster.check_contents(DiskCluster::node_count - 1, "kept", text));
  EXPECT_THAT(refusal.message(), testing::HasSubstr("the last writes of a disk"));
  EXPECT_THAT(refusal.message(), testing::Not(testing::HasSubstr("kept")));
  return command(cluster, index);
}

Status restore_disk(FullStoreCluster& cluster, uint64_t /*index*/) {
  const DiskVersion version{"large", SequenceNumber{1}};
  return cluster.run_admin(cluster.get_admin().restore_in_place(version, true)).status();
}

TEST(FoldReserveTest, LastWritesOfAFailedOwnerAreFoldedAfterRestoresHaveTakenTheirReserve) {
  expect_rule_is_necessary("disk.restore_leaves_fold_reserve", "cannot fold",
                           [] { return fold_after_commands(restore_disk); });
}

TEST(FoldReserveTest, ResizesLeaveIt) {
  EXPECT_OK(fold_after_commands([](FullStoreCluster& cluster, uint64_t index) {
    const uint64_t size_bytes = FullStoreCluster::large_size + (index + 1) * mebibyte;
    return cluster.run_admin(cluster.get_admin().resize_disk("large", size_bytes)).status();
  }));
}

TEST(FoldReserveTest, SnapshotsLeaveIt) {
  EXPECT_OK(fold_after_commands([](FullStoreCluster& cluster, uint64_t index) {
    return cluster
        .run_admin(cluster.get_admin().create_snapshot({"large", {}}, fmt::format("s{}", index)))
        .status();
  }));
}

TEST(FoldReserveTest, ClonesLeaveIt) {
  EXPECT_OK(fold_after_commands([](FullStoreCluster& cluster, uint64_t index) {
    const NewDisk clone =
        DiskCluster::make_new_disk(fmt::format("clone-{}", index), DiskVersion{"large", {}});
    return cluster.run_admin(cluster.get_admin().create_disk(clone)).status();
  }));
}

TEST_F(FullStoreTest, CreationLeavesTheReserveWhileWritesAwaitCollection) {
  create_disks();
  ASSERT_OK(write_text(kept, "kept"));
  ASSERT_OK(run(start_node(0)));
  fill_devices(1536 * kibibyte);
  meta::Transaction transaction;
  transaction.put(store::expected_space_key, meta::Revision{}, "1");
  ASSERT_OK(run(get_node(0).call(get_node(0).get_context().meta.commit(transaction))));
  run_for(1s);
  ASSERT_TRUE(get_store(node_count - 1).awaits_nodes_with_space());
  EXPECT_THAT(create_disk("new").message(), testing::HasSubstr("the last writes of a disk"));
}

TEST_F(FullStoreTest, HistoryExpiresBesideAWriteThatCannotBeFolded) {
  create_trimmed_disk();
  ASSERT_OK(write_text(kept, "kept"));
  leave_write_without_space();
  ASSERT_FALSE(fold_disk("kept").ok());
  run_for(short_retention);
  ASSERT_OK(check_expired("large"));
  expect_writes_after_collection();
  EXPECT_OK(fold_disk("kept"));
  EXPECT_OK(check_contents(0, "kept", "kept"));
}

// The write stays in the backlog of its running owner, since the reserve of folds goes at once.
TEST_F(FullStoreTest, HistoryExpiresBesideABacklogThatCannotBeFolded) {
  create_trimmed_disk();
  fill_devices(1536 * kibibyte);
  exhaust_metadata_reserve();
  constexpr uint64_t margin_bytes = 128 * kibibyte;  // Without it, a small fold still fits.
  std::array<uint64_t, node_count> free_bytes{};
  for (size_t index = 0; index < node_count; ++index) {
    simulator::SimulatedDisk& device = get_host(index).get_disk();
    free_bytes[index] = device.get_options().capacity_bytes - device.get_used_bytes();
    device.get_options().capacity_bytes += 64 * mebibyte;
  }
  ASSERT_TRUE(run_until([&] { return !get_store(0).is_full(); }, 1min));
  run_for(3s);
  ASSERT_OK(write_text(kept, "kept"));
  for (size_t index = 0; index < node_count; ++index) {
    simulator::SimulatedDisk& device = get_host(index).get_disk();
    device.get_options().capacity_bytes =
        device.get_used_bytes() + free_bytes[index] - margin_bytes;
  }
  get_host(0).pause();  // Until the other store nodes have measured their space again.
  run_for(3s);
  get_host(0).resume();
  ASSERT_FALSE(fold_disk("kept").ok());
  run_for(short_retention);
  ASSERT_OK(check_expired("large"));
  expect_writes_after_collection();
  EXPECT_OK(fold_disk("kept"));
  EXPECT_OK(check_contents(0, "kept", "kept"));
}

TEST_F(FullStoreTest, DeletedDiskExpiresWithoutAnySpace) {
  create_disks(short_retention);
  detach(large);
  run_for(30s);
  ASSERT_OK(run_admin(get_admin().delete_disk("large")));
  fill_devices(0);
  run_for(short_retention);
  ASSERT_OK(run_admin(get_admin().expire_history()));
  expect_writes_after_collection();
}

TEST_F(FullStoreTest, DeletedDiskThatCannotBeFoldedExpires) {
  delete_with_unfolded_writes();
  meta::MetaStore& meta = get_node(node_count - 1).get_context().meta;
  run_admin(get_admin().expire_history()).IgnoreError();
  ASSERT_OK(run_admin(find_deleted_disk(meta, "large")));
  run_for(retention);
  run_admin(get_admin().expire_history()).IgnoreError();
  ASSERT_EQ(run_admin(find_deleted_disk(meta, "large")).status().code(), StatusCode::kNotFound);
  expect_writes_after_collection();
  EXPECT_OK(check_contents(1, "kept", "kept"));
}

TEST_F(FullStoreTest, LiveDiskExpiresAfterOtherFilesHaveTakenEveryReserve) {
  create_trimmed_disk();
  fill_devices(0);
  run_for(short_retention);
  ASSERT_OK(run_admin(get_admin().expire_history()));
  ASSERT_OK(check_expired("large"));
  expect_writes_after_collection();
}

// The parameter says whether the disk keeps its client.
class FullStoreMergeTest : public FullStoreTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsAttached, FullStoreMergeTest, testing::Bool());

// The checkpoint that follows the trim shadows the blocks, and only a merge drops them.
TEST_P(FullStoreMergeTest, TrimmedBlocksOfAnOlderLayerAreFreedAfterRestoresHaveTakenTheirReserve) {
  create_disks(short_retention);
  run_for(short_retention / 8);
  ASSERT_OK(fold_disk("large"));
  ASSERT_OK(trim_range(block_size, large_size - block_size));
  ASSERT_OK(fold_disk("large"));
  if (!GetParam()) detach(large);
  const uint64_t initial_bytes = get_host(1).get_disk().get_used_bytes();
  fill_devices(1536 * kibibyte);
  exhaust_metadata_reserve();
  run_for(short_retention);
  ASSERT_OK(run_admin(get_admin().expire_history()));
  ASSERT_OK(check_expired("large"));
  ASSERT_OK(collect_garbage());
  run_for(1min);
  EXPECT_LT(get_host(1).get_disk().get_used_bytes() + large_size / 4, initial_bytes);
}

}  // namespace
}  // namespace varve::disk
