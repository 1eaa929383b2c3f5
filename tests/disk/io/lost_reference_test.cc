// An unfolded write whose blocks went straight to the store, and are then lost.

#include <gmock/gmock.h>

#include "disk/log_filler.h"
#include "disk/lost_reference_cluster.h"
#include "gc/cycle_record.h"
#include "runtime/combinators.h"
#include "support/discard_result.h"

namespace varve::disk {
namespace {

class LostReferenceTest : public testing::Test, public LostReferenceCluster {};

TEST_F(LostReferenceTest, BlocksNeitherCollectionNorFolds) {
  destroy_copies();
  EXPECT_OK(collect_garbage());
  EXPECT_OK(fold_disk("intact"));
  EXPECT_OK(fold_disk("damaged"));
  EXPECT_FALSE(check_contents(0, "damaged", lost_text).ok());
}

TEST_F(LostReferenceTest, BlocksNoSuccessor) {
  destroy_copies();
  ASSERT_OK(run(start_node(0)));
  ASSERT_OK(attach(1, "intact"));
  EXPECT_OK(collect_garbage());
  ASSERT_OK(attach(1, "damaged"));
  EXPECT_OK(fold_disk("damaged"));
}

TEST_F(LostReferenceTest, PartialWriteToALostBlockNamesItsDisk) {
  destroy_copies();
  ASSERT_OK(write_text(attach(0, "damaged").value(), "patch"));
  EXPECT_FALSE(fold_disk("damaged").ok());
  run_for(10s);
  const DiskServerStatus status = run(get_node(0).call(get_service(0).get_status()));
  EXPECT_THAT(status.wait_reasons, testing::Contains(testing::ContainsRegex(
                                       "disk 'damaged:[0-9a-f]{16}' needs a missing object")));
  EXPECT_TRUE(status.has_unavailable_disks);
}

// On full devices, the entries of "damaged" cannot be stored, so every fold fails.
TEST_F(LostReferenceTest, ErrorOfAnotherDisksFoldDoesNotNameTheDamagedDisk) {
  destroy_copies();
  ASSERT_OK(write_text(attach(0, "damaged").value(), "patch"));
  for (size_t index = 0; index < node_count; ++index) {
    simulator::SimulatedDisk& device = get_host(index).get_disk();
    device.get_options().capacity_bytes = device.get_used_bytes();
  }
  run_for(5s);
  const std::string error = fold_disk("intact").ToString();
  EXPECT_THAT(error, testing::HasSubstr("needs a missing object"));
  EXPECT_THAT(error, testing::Not(testing::HasSubstr("damaged")));
  EXPECT_THAT(fold_disk("damaged").ToString(), testing::HasSubstr("disk 'damaged:"));
  EXPECT_THAT(run(get_node(0).call(get_service(0).get_status())).wait_reasons,
              testing::Contains(testing::HasSubstr("disk 'damaged:")));
}

TEST_F(LostReferenceTest, PartialWriteToALostBlockStopsNoOtherFold) {
  destroy_copies();
  ASSERT_OK(write_text(attach(0, "damaged").value(), "patch"));
  EXPECT_OK(fold_disk("intact"));
}

TEST_F(LostReferenceTest, PartialWriteToALostBlockStopsNoOtherFoldWhileANodeIsDown) {
  destroy_copies();
  get_host(1).kill();
  ASSERT_OK(write_text(attach(0, "damaged").value(), "patch"));
  EXPECT_OK(fold_disk("intact"));
}

TEST_F(LostReferenceTest, UnavailableReferenceStopsNoOtherFoldOfASuccessor) {
  destroy_copies();
  get_host(0).kill();
  ASSERT_OK(attach(1, "damaged"));
  ASSERT_OK(write_text(attach(1, "intact").value(), "more"));
  EXPECT_OK(fold_disk("intact"));
  EXPECT_THAT(fold_disk("damaged").ToString(), testing::HasSubstr("disk 'damaged:"));
}

class UnfoldableDiskTest : public testing::Test, public UnfoldableDiskCluster {};

TEST_F(UnfoldableDiskTest, KeepsItsWritesThroughTakeoversUntilTheBlockReturns) {
  remove_unnamed_data();
  expect_unfolded_writes(client);
  for (const size_t node_index : {1, 2}) {
    ASSERT_OK(run(start_node(node_index - 1)));
    client = attach(node_index, "damaged").value();
    ASSERT_OK(write_text(attach(node_index, "intact").value(), "more"));
    ASSERT_OK(fold_disk("intact"));
    remove_unnamed_data();
    expect_unfolded_writes(client);
    EXPECT_EQ(read_damaged_record().fenced_streams_size(), 0);
    EXPECT_EQ(read_damaged_record().stored_entries().last_sequence(), 4);
  }
  restore_lost_block(2);
  ASSERT_OK(fold_disk("damaged"));
  remove_unnamed_data();
  EXPECT_OK(check_contents(2, "damaged", patched_text));
  EXPECT_FALSE(read_damaged_record().has_stored_entries());
}

TEST_F(UnfoldableDiskTest, ItsWritesWaitUntilTheBlockReturns) {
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

TEST_F(UnfoldableDiskTest, HoldsNoLogOfItsFormerOwnerAfterAMove) {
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

TEST_F(UnfoldableDiskTest, ItsWritesAreInNoLog) {
  const DiskRecord record = read_damaged_record();
  EXPECT_EQ(record.stored_entries().last_sequence(), 4);
  EXPECT_EQ(record.fenced_streams_size(), 0);
  run_for(1min);
  EXPECT_TRUE(read_stream(StreamId{record.owner_stream_id()}).has_idle_after_batch());
}

TEST_F(UnfoldableDiskTest, ItsCopyOutlastsTheLossOfEveryLogInTurn) {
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

// Only the store keeps the unfolded writes of "damaged", and no owner marks their blocks.
Status read_stored_entries_after_collection() {
  LostReferenceCluster cluster;
  cluster.destroy_copies();
  const TestClient client = cluster.attach(0, "damaged").value();
  VARVE_RETURN_IF_ERROR(cluster.write_text(client, "patch"));
  // The entries take several chunks, and one of them is compressed.
  std::string text(48 * block_size, 'z');
  for (int write_count = 0; write_count < 8; ++write_count) {
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.submit_and_wait(
        client, {.offset = 2 * block_size, .length = 48 * block_size, .payload = to_bytes(text)})));
    if (write_count < 7) std::ranges::generate(text, std::mt19937(write_count));
  }
  const std::string referenced_text(block_size, 'c');
  const Buffer reference = cluster.store_text(client, referenced_text);
  VARVE_RETURN_IF_ERROR(
      cluster.run(cluster.submit_and_wait(client, {.offset = block_size,
                                                   .length = block_size,
                                                   .payload = to_bytes(referenced_text),
                                                   .reference = reference})));
  VARVE_RETURN_IF_ERROR(cluster.fold_disk("intact"));
  EXPECT_EQ(cluster.read_damaged_record().stored_entries().chunks_size(), 2);
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_node(0)));
  VARVE_RETURN_IF_ERROR(cluster.attach(1, "intact").status());
  for (int cycle = 0; cycle < 3; ++cycle) VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
  VARVE_ASSIGN_OR_RETURN(const TestClient reader, cluster.attach(1, "damaged"));
  VARVE_ASSIGN_OR_RETURN(const std::string contents,
                         cluster.read_text(reader, block_size, 49 * block_size));
  return contents == referenced_text + text ? Status() : absl::DataLossError("wrong contents");
}

TEST(StoredEntriesTest, OutlastCollection) {
  expect_rule_is_necessary("disk.stored_entries_are_roots", "store node has",
                           read_stored_entries_after_collection);
}

TEST(StoredEntriesTest, TheirBlocksOutlastCollection) {
  expect_rule_is_necessary("disk.mark_references_of_stored_entries", "store node has",
                           read_stored_entries_after_collection);
}

// The cycle's roots have no stored entries, and the log has dropped them when the cycle reads it.
TEST(StoredEntriesTest, TheirBlocksOutlastTheCycleDuringWhichTheyAreStored) {
  expect_rule_is_necessary("disk.mark_entries_stored_during_cycle", "store node has", [] {
    LostReferenceCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.fold_disk("damaged"));
    cluster.destroy_copies();
    const TestClient client = cluster.attach(0, "damaged").value();
    VARVE_RETURN_IF_ERROR(cluster.write_text(client, "patch"));
    const std::string text(block_size, 'c');
    const Buffer reference = cluster.store_text(client, text);
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.submit_and_wait(client, {.offset = block_size,
                                                                       .length = block_size,
                                                                       .payload = to_bytes(text),
                                                                       .reference = reference})));
    VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.attach(0, "intact").value(), "more"));
    // An attempt to fold "damaged" would mark the block. The first precedes the cycle, and the
    // owner dies before the second.
    TaskGroup tasks;
    tasks.spawn(
        discard_result(cluster.get_node(4).call(cluster.get_admin().resolve_range("intact", {}))));
    cluster.run_for(100ms);
    Semaphore mutex(1);
    bool is_owner_killed = false;
    cluster.set_before_marking([&]() -> Task<> {
      const Semaphore::Permit lock = co_await mutex.acquire();
      if (std::exchange(is_owner_killed, true)) co_return;
      const auto range = co_await cluster.get_admin().resolve_range("intact", {});
      EXPECT_OK(range);
      cluster.get_host(0).kill();
      const Status status = co_await cluster.get_admin().move_disk("intact", NodeId{2});
      EXPECT_OK(status);
    });
    VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    EXPECT_EQ(cluster.read_damaged_record().stored_entries().last_sequence(), 3);
    return cluster.run_admin(cluster.get_store(4).get(compute_hash(to_bytes(text)))).status();
  });
}

TEST(StoredEntriesTest, TheirPayloadStripesOutlastTheOwnerAndCollection) {
  LostReferenceCluster cluster(meta::supported_cluster_version, store::BlockLayout::stripes);
  cluster.destroy_copies();
  const TestClient client = cluster.attach(0, "damaged").value();
  ASSERT_OK(cluster.write_text(client, "patch"));
  std::string text(48 * block_size, 0);
  std::ranges::generate(text, std::mt19937(1));
  const Buffer reference = cluster.store_text(client, text);
  // A reference without locators has only its header and the hashes.
  ASSERT_GT(reference.size(), 49 * sizeof(Hash));
  ASSERT_OK(cluster.run(cluster.submit_and_wait(client, {.offset = block_size,
                                                         .length = 48 * block_size,
                                                         .payload = to_bytes(text),
                                                         .reference = reference})));
  ASSERT_OK(cluster.fold_disk("intact"));
  ASSERT_EQ(cluster.read_damaged_record().stored_entries().last_sequence(), 3);
  ASSERT_OK(cluster.run(cluster.start_node(0)));
  ASSERT_OK(cluster.attach(1, "intact"));
  for (int cycle = 0; cycle < 3; ++cycle) {
    cluster.run_for(20s);
    ASSERT_OK(cluster.collect_garbage());
  }
  const TestClient reader = cluster.attach(1, "damaged").value();
  EXPECT_EQ(cluster.read_text(reader, block_size, text.size()).value_or(""), text);
  ASSERT_OK(cluster.write_text(cluster.attach(1, "intact").value(), lost_text));
  ASSERT_OK(cluster.fold_disk("intact"));
  ASSERT_OK(cluster.fold_disk("damaged"));
  ASSERT_OK(cluster.collect_garbage());
  EXPECT_OK(cluster.check_contents(1, "damaged", "patch" + lost_text.substr(5) + text));
}

// The fold that frees the batch of the detachment writes no head for its disk.
TEST(StoredEntriesTest, DetachmentOfASkippedDiskOutlastsItsOwner) {
  expect_rule_is_necessary("disk.fold_relogs_detachments", "is attached", []() -> Status {
    LostReferenceCluster cluster;
    cluster.destroy_copies();
    const TestClient client = cluster.attach(0, "damaged").value();
    VARVE_RETURN_IF_ERROR(cluster.write_text(client, "patch"));
    cluster.get_node(0).get_runtime().run_in_scope([&] { client.get_attachment().detach(); });
    cluster.run_for(100ms);
    VARVE_RETURN_IF_ERROR(cluster.fold_disk("intact"));
    cluster.get_host(0).kill();
    VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.attach(1, "intact").value(), lost_text));
    VARVE_RETURN_IF_ERROR(cluster.fold_disk("intact"));
    return cluster.run_admin(cluster.get_admin().delete_disk("damaged"));
  });
}

// The log has no space for a copy of the entries of "damaged".
class UncopyableDiskTest : public LostReferenceTest {
 protected:
  UncopyableDiskTest() {
    destroy_copies();
    client = attach(0, "damaged").value();
    EXPECT_OK(write_text(client, "patch"));
    std::string text(48 * block_size, 0);
    std::ranges::generate(text, std::mt19937(get_node(0).get_context().runtime.get_random()));
    EXPECT_OK(run(submit_and_wait(client, {.offset = block_size,
                                           .length = static_cast<uint32_t>(text.size()),
                                           .payload = to_bytes(text)})));
    fill_log(*this);
  }

  TestClient client;
};

TEST_F(UncopyableDiskTest, FoldsResumeOnceTheBlockReturns) {
  ASSERT_FALSE(fold_disk("damaged").ok());
  run_for(2s);
  store_text(client, lost_text);
  ASSERT_OK(fold_disk("intact"));
  EXPECT_OK(fold_disk("damaged"));
  EXPECT_EQ(read_text(client, 0, block_size).value_or(""), "patch" + lost_text.substr(5));
}

TEST_F(UncopyableDiskTest, DiskWhoseCopyDoesNotFitInTheLogStopsNoOtherFold) {
  ASSERT_OK(fold_disk("intact"));
  EXPECT_EQ(run(get_node(0).call(get_service(0).get_status())).unfolded_bytes, 0);
  EXPECT_EQ(read_text(client, 0, 5).value_or(""), "patch");
}

using StalledFoldTest = LostReferenceTest;

// A commit waits through an outage of etcd without an error.
TEST_F(StalledFoldTest, FoldWithoutProgressMakesItsDisksUnavailable) {
  const auto get_server_status = [&] { return run(get_node(0).call(get_service(0).get_status())); };
  get_etcd().set_commit_hook(
      [](const simulator::Host& /*client*/, const meta::Transaction& transaction) {
        const bool changes_stream = std::ranges::any_of(
            transaction.mutations,
            [](const auto& mutation) { return mutation.key.starts_with(log::stream_key_prefix); });
        return changes_stream ? simulator::CommitFault::lose_request : simulator::CommitFault::none;
      });
  ASSERT_FALSE(fold_disk("intact").ok());
  run_for(5s);
  EXPECT_TRUE(get_server_status().has_unavailable_disks);
  EXPECT_THAT(get_server_status().wait_reasons,
              testing::Contains(testing::HasSubstr("no progress")));
  get_etcd().set_commit_hook({});
  ASSERT_OK(fold_disk("intact"));
  EXPECT_FALSE(get_server_status().has_unavailable_disks);
}

using LostTableTest = LostReferenceTest;

TEST_F(LostTableTest, TableOfAStreamWithoutDisksDoesNotSuspendCollection) {
  ASSERT_OK(create_disk("released"));
  const TestClient client = attach(1, "released").value();
  ASSERT_OK(write_text(client, "released"));
  ASSERT_OK(fold_disk("released"));
  const auto catalog = run_admin(read_catalog(get_node(node_count - 1).get_context().meta));
  const auto disk =
      std::ranges::find(catalog.value().disks, "released",
                        [](const VersionedDisk& other) { return other.value.name(); });
  const StreamId stream_id{disk->value.owner_stream_id()};
  detach(client);
  run_for(30s);
  const Hash root = parse_hash(read_stream(stream_id).root()).value();
  ASSERT_FALSE(root.is_zero());
  const auto table =
      run(get_node(1).call(get_store(1).get_many({root}, store::CachePolicy::bypass)));
  destroy_copies(table.value().front());
  EXPECT_OK(collect_garbage());
  EXPECT_OK(check_contents(2, "released", "released"));
}

TEST_F(LostTableTest, CollectionResumesOnceItsDisksAreDiscarded) {
  ASSERT_OK(fold_disk("intact"));
  const auto streams =
      run_admin(get_node(node_count - 1).get_context().meta.list(log::stream_key_prefix));
  for (const meta::KeyValue& entry : streams.value().entries) {
    const Hash root =
        parse_hash(meta::parse_versioned<log::StreamRecord>(entry)->value.root()).value();
    if (root.is_zero()) continue;
    const auto table =
        run(get_node(1).call(get_store(1).get_many({root}, store::CachePolicy::bypass)));
    destroy_copies(table.value().front());
  }
  EXPECT_THAT(collect_garbage().ToString(), testing::HasSubstr("cannot read the heads"));
  const auto catalog = run_admin(read_catalog(get_node(node_count - 1).get_context().meta));
  const auto discard_disk = [&](const VersionedDisk& disk) {
    return run_admin(get_admin().discard_disk_with_lost_head(DiskId{disk.value.id()}));
  };
  EXPECT_THAT(discard_disk(catalog->disks.front()).status().ToString(),
              testing::HasSubstr("still serves the disk"));

  ASSERT_OK(create_disk("later"));
  const auto later =
      run_admin(find_live_disk(get_node(node_count - 1).get_context().meta, "later"));
  EXPECT_FALSE(discard_disk(later.value()).value());
  get_host(0).kill();
  for (int pass_count = 0; pass_count < 4; ++pass_count) {
    run_admin(get_admin().recover_orphans()).IgnoreError();
    run_for(3s);
  }
  ASSERT_OK(run(start_node(0)));
  for (const VersionedDisk& disk : catalog->disks) EXPECT_TRUE(discard_disk(disk).value());
  EXPECT_OK(collect_garbage());
  EXPECT_OK(check_contents(1, "later", std::string(block_size, '\0')));
}

}  // namespace
}  // namespace varve::disk
