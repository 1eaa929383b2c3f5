#include <gmock/gmock.h>

#include "disk/catalog/catalog_index.h"
#include "disk/disk_cluster.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class DiskAdminTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.create_disk("a"));
    const Result<TestClient> client = cluster_.attach(0, "a");
    ASSERT_OK(client);
    client_ = *client;
    ASSERT_OK(cluster_.write_text(client_, "first"));
  }

  CatalogSnapshot get_catalog() { return cluster_.run_admin(read_catalog(get_meta())).value(); }
  meta::MetaStore& get_meta() { return cluster_.get_node(4).get_context().meta; }
  Status create_image(std::string name) {
    NewDisk image = DiskCluster::make_new_disk(std::move(name), DiskVersion{"a", {}});
    image.is_image = true;
    return cluster_.run_admin(admin_.create_disk(std::move(image))).status();
  }
  std::set<std::string> list_names(DiskKind kind) {
    std::set<std::string> names;
    const DiskPage page = cluster_.run_admin(list_disk_page(get_meta(), {.kind = kind})).value();
    for (const DiskRecord& record : page.records) names.insert(record.name());
    return names;
  }
  // A page omits the records of other kinds, so only this makes a read of all records visible.
  void add_unparsable_disk_record() {
    meta::Transaction transaction;
    transaction.put(get_disk_key(DiskId{1}), meta::Revision{}, "\xff");
    ASSERT_TRUE(cluster_.run_admin(get_meta().commit(transaction))->is_applied);
  }

  DiskCluster cluster_;
  DiskAdmin& admin_ = cluster_.get_admin();
  TestClient client_;
};

TEST_F(DiskAdminTest, RefusesDuplicateNamesUnknownSourcesAndPointsOutsideTheHistory) {
  EXPECT_TRUE(absl::IsAlreadyExists(cluster_.create_disk("a")));
  EXPECT_TRUE(absl::IsInvalidArgument(cluster_.create_disk("b", uint64_t{0})));
  EXPECT_TRUE(absl::IsNotFound(cluster_.create_disk("b", DiskVersion{"absent", {}})));
  EXPECT_THAT(cluster_.create_disk("b", DiskVersion{"a", SequenceNumber{2}}).ToString(),
              HasSubstr("sequences 0 to 1"));
  for (const Duration distance : {-1h, 1h}) {
    const DiskVersion version{"a", cluster_.get_wall_time() + distance};
    EXPECT_TRUE(absl::IsOutOfRange(cluster_.create_disk("b", version)));
  }
}

TEST_F(DiskAdminTest, ImageIndexGainsEarlierImagesAndReadsNoOtherRecord) {
  ASSERT_OK(create_image("earlier"));
  const meta::KeyValue entry = cluster_.run_admin(get_meta().list(image_key_prefix))->entries.at(0);
  meta::Transaction removal;
  removal.remove(entry.key, entry.revision);
  ASSERT_TRUE(cluster_.run_admin(get_meta().commit(removal))->is_applied);
  EXPECT_THAT(list_names(DiskKind::image), testing::Contains("earlier"));

  ASSERT_OK(cluster_.run_admin(complete_image_index(get_meta())));
  ASSERT_OK(create_image("later"));
  EXPECT_THAT(list_names(DiskKind::image), ElementsAre("earlier", "later"));
  ASSERT_OK(cluster_.run_admin(admin_.delete_disk("earlier")));
  ASSERT_OK(cluster_.run_admin(admin_.purge_disk("earlier")));
  add_unparsable_disk_record();
  EXPECT_THAT(list_names(DiskKind::image), ElementsAre("later"));
  EXPECT_EQ(cluster_.run_admin(get_meta().list(image_key_prefix))->entries.size(), 1);
}

TEST_F(DiskAdminTest, DeletedCatalogSpansSeveralTransactionsAndReadsNoOtherRecord) {
  std::set<std::string> expected_names;
  for (size_t index = 0; index < meta::max_transaction_operation_count + 2; ++index) {
    const std::string name = *expected_names.insert(fmt::format("deleted-{}", index)).first;
    ASSERT_OK(cluster_.create_disk(name));
    ASSERT_OK(cluster_.run_admin(admin_.delete_disk(name)));
  }
  ASSERT_OK(cluster_.run_admin(admin_.undelete_disk("deleted-1")));
  ASSERT_OK(cluster_.run_admin(admin_.purge_disk("deleted-2")));
  expected_names.erase("deleted-1");
  expected_names.erase("deleted-2");
  add_unparsable_disk_record();
  cluster_.get_etcd().get_options().stale_read_probability = 1;
  EXPECT_EQ(list_names(DiskKind::deleted_disk), expected_names);
}

TEST_F(DiskAdminTest, RefusesRangesThatStartInTheFutureOrAfterTheirEnd) {
  const auto resolve_range = [&](EntryRange range) {
    return cluster_.run_admin(admin_.resolve_range("a", range)).status();
  };
  EXPECT_TRUE(absl::IsOutOfRange(resolve_range({.first = cluster_.get_wall_time() + 1h})));
  EXPECT_OK(resolve_range({.first = SequenceNumber{2}}));
  EXPECT_TRUE(absl::IsInvalidArgument(resolve_range({SequenceNumber{2}, SequenceNumber{0}})));
}

TEST_F(DiskAdminTest, RestoresToATimeBetweenTwoWrites) {
  cluster_.run_for(1s);
  const WallTime time = cluster_.get_wall_time();
  cluster_.run_for(1s);
  ASSERT_OK(cluster_.write_text(client_, "later"));
  ASSERT_OK(cluster_.create_disk("b", DiskVersion{"a", time}));
  EXPECT_OK(cluster_.check_contents(1, "b", "first"));
}

TEST_F(DiskAdminTest, RestoreToATimeThatPassesDuringItsFoldHasEveryEarlierWrite) {
  cluster_.get_etcd().set_commit_hook([&](const simulator::Host& client, const meta::Transaction&) {
    return &client == &cluster_.get_host(0) ? simulator::CommitFault::hold
                                            : simulator::CommitFault::none;
  });
  const DiskVersion version{"a", cluster_.get_wall_time() + 300ms};
  std::optional<Result<DiskRecord>> clone;
  Condition has_clone;
  TaskGroup tasks;
  tasks.spawn(store_result(
      cluster_.get_node(4).call(admin_.create_disk(DiskCluster::make_new_disk("b", version))),
      clone, has_clone));
  cluster_.run_for(200ms);
  ASSERT_GT(cluster_.get_etcd().get_held_commit_count(), 0);
  ASSERT_OK(cluster_.write_text(client_, "later"));
  cluster_.run_for(200ms);
  cluster_.get_etcd().set_commit_hook({});
  cluster_.get_etcd().release_held_commits();
  ASSERT_TRUE(cluster_.run_until([&] { return clone.has_value(); }));
  EXPECT_OK(cluster_.check_contents(1, "b", "later"));
}

TEST_F(DiskAdminTest, StaleReadsNeverSelectAnEarlierDiskOfTheSameName) {
  cluster_.detach(client_);
  for (uint64_t size_bytes = 1; size_bytes <= 20; ++size_bytes) {
    ASSERT_OK(cluster_.run_admin(admin_.delete_disk("a", true)));
    ASSERT_OK(cluster_.create_disk("a", size_bytes));
    cluster_.get_etcd().get_options().stale_read_probability = 1;
    const Result<DiskDescription> description = cluster_.run_admin(admin_.describe_disk("a"));
    cluster_.get_etcd().get_options().stale_read_probability = 0;
    ASSERT_OK(description);
    EXPECT_EQ(description->listing.record.size_bytes(), size_bytes);
  }
}

TEST_F(DiskAdminTest, InPlaceRestoreNeedsForceUnderAWriterThatResumedAtANewOwner) {
  ASSERT_OK(cluster_.write_text(client_, "numbered", 1));
  const exports::ExportInfo info = client_.get_attachment().get_info();
  cluster_.get_host(0).kill();
  ASSERT_OK(cluster_.attach(1, {.resumed_disk_id = info.disk_id,
                                .resumed_session_id = info.session_id,
                                .resumption_secret = info.resumption_secret}));
  EXPECT_TRUE(absl::IsFailedPrecondition(
      cluster_.run_admin(admin_.restore_in_place({"a", SequenceNumber{0}}, false)).status()));
}

TEST_F(DiskAdminTest, InPlaceRestoreNeedsForceUnderAWriterAndCanBeUndone) {
  const DiskVersion empty_version{"a", SequenceNumber{0}};
  EXPECT_TRUE(absl::IsFailedPrecondition(
      cluster_.run_admin(admin_.restore_in_place(empty_version, false)).status()));
  cluster_.detach(client_);
  ASSERT_OK(cluster_.run_admin(admin_.restore_in_place(empty_version, false)));
  EXPECT_OK(cluster_.check_contents(0, "a", std::string(5, '\0')));
  EXPECT_EQ(cluster_.run_admin(admin_.restore_in_place({"a", SequenceNumber{1}}, false)).value(),
            SequenceNumber{3});
  EXPECT_OK(cluster_.check_contents(0, "a", "first"));

  ASSERT_OK(cluster_.create_disk("b"));
  EXPECT_THAT(cluster_.run_admin(admin_.replay_entries("a", {}, "b")).status().ToString(),
              HasSubstr("contains a restore"));
  EXPECT_EQ(cluster_.get_last_sequence("b").value(), SequenceNumber{0});
}

// A gateway reports a fenced resend as possibly applied, but a range error as not applied.
TEST_F(DiskAdminTest, ResentWriteBeyondARestoredSizeIsFenced) {
  ASSERT_OK(cluster_.run_admin(admin_.resize_disk("a", 2 * test_disk_size)));
  const TestClient client = cluster_.attach(0, "a").value();
  const std::string text(test_disk_size + 1, 'x');
  ASSERT_OK(cluster_.write_text(client, text, 1));
  ASSERT_OK(cluster_.run_admin(admin_.restore_in_place({"a", SequenceNumber{1}}, true)));
  EXPECT_EQ(cluster_.write_text(client, text, 1).code(), StatusCode::kPermissionDenied);
}

TEST(ReplayTest, KeepsTheTargetsStackShallow) {
  DiskServerOptions options;
  options.history.max_overlay_chunk_count = 1;  // Each replay then adds one layer.
  DiskCluster cluster(1, options);
  ASSERT_OK(cluster.create_disk("source"));
  ASSERT_OK(cluster.create_disk("target"));
  ASSERT_OK(cluster.write_text(cluster.attach(0, "source").value(), "first"));
  DiskAdmin& admin = cluster.get_admin();
  ASSERT_OK(cluster.attach(DiskCluster::node_count - 1, "target"));
  for (size_t count = 0; count < 4 * history::max_layer_count; ++count)
    ASSERT_OK(cluster.run_admin(admin.replay_entries("source", {}, "target")));
  const Hash head_hash = cluster.run_admin(admin.describe_disk("target")).value().head_hash;
  store::ObjectStore& store = cluster.get_store(DiskCluster::node_count - 1);
  const history::DiskHead head =
      history::DiskHead::decode(cluster.run_admin(store.get(head_hash)).value()).value();
  EXPECT_LE(head.open_interval.checkpoint.layers.size(), 2 * history::max_layer_count);
  EXPECT_OK(cluster.check_contents(DiskCluster::node_count - 1, "target", "first"));
}

TEST_F(DiskAdminTest, ResizeOnlyGrows) {
  EXPECT_TRUE(absl::IsInvalidArgument(cluster_.run_admin(admin_.resize_disk("a", 512)).status()));
  ASSERT_OK(cluster_.run_admin(admin_.resize_disk("a", 2 * test_disk_size)));
  ASSERT_OK(cluster_.write_text(client_, "after"));
  EXPECT_OK(cluster_.check_contents(0, "a", "after" + std::string(2 * test_disk_size - 5, '\0')));
}

TEST_F(DiskAdminTest, DeletedDiskFreesItsNameAndStaysRestorable) {
  ASSERT_OK(cluster_.run_admin(admin_.delete_disk("a", true)));
  EXPECT_TRUE(absl::IsUnavailable(cluster_.write_text(client_, "later")));
  EXPECT_TRUE(absl::IsNotFound(cluster_.attach(0, "a").status()));
  EXPECT_OK(cluster_.check_contents(1, "a@1", "first"));
  ASSERT_OK(cluster_.run_admin(admin_.undelete_disk("a")));
  EXPECT_OK(cluster_.check_contents(1, "a", "first"));

  EXPECT_TRUE(absl::IsFailedPrecondition(cluster_.run_admin(admin_.purge_disk("a"))));
  ASSERT_OK(cluster_.run_admin(admin_.delete_disk("a", true)));
  ASSERT_OK(cluster_.create_disk("a"));
  EXPECT_TRUE(absl::IsAlreadyExists(cluster_.run_admin(admin_.undelete_disk("a"))));
  ASSERT_OK(cluster_.run_admin(admin_.purge_disk("a")));
  EXPECT_EQ(get_catalog().disks.size(), 1);
}

TEST_F(DiskAdminTest, DeletedDiskIsDroppedOnlyAfterTheRetentionOfItsWrites) {
  ASSERT_OK(cluster_.run_admin(admin_.change_settings("a", {.retention = 1s})));
  ASSERT_OK(cluster_.run_admin(admin_.delete_disk("a", true)));
  NewDisk short_lived = DiskCluster::make_new_disk("b", test_disk_size);
  short_lived.settings.set_retention_ns(Duration(1s).count());
  ASSERT_OK(cluster_.run_admin(admin_.create_disk(short_lived)));
  ASSERT_OK(cluster_.run_admin(admin_.delete_disk("b")));
  for (int pass = 0; pass < 3; ++pass) {
    cluster_.run_for(5s);
    ASSERT_OK(cluster_.run_admin(admin_.expire_history()));
  }
  const CatalogSnapshot catalog = get_catalog();
  ASSERT_EQ(catalog.disks.size(), 1);
  EXPECT_EQ(catalog.disks[0].value.name(), "a");
}

TEST_F(DiskAdminTest, DeletionAndReplayNeedForceUnderAWriter) {
  EXPECT_THAT(cluster_.run_admin(admin_.delete_disk("a")).ToString(), HasSubstr("--force"));
  EXPECT_THAT(cluster_.run_admin(admin_.replay_entries("a", {}, "a")).status().ToString(),
              HasSubstr("--force"));
  ASSERT_OK(cluster_.write_text(client_, "later"));
  EXPECT_EQ(cluster_.get_last_sequence("a").value(), SequenceNumber{2});
  cluster_.detach(client_);
  ASSERT_OK(cluster_.attach(0, "a"));
  EXPECT_OK(cluster_.run_admin(admin_.replay_entries("a", {}, "a")));
  EXPECT_OK(cluster_.run_admin(admin_.delete_disk("a")));
}

TEST_F(DiskAdminTest, EarlierDiskOfTheSameNameIsAddressedByItsId) {
  const std::string name = fmt::format("a:{:016x}", client_.get_attachment().get_info().disk_id);
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(cluster_.run_admin(admin_.delete_disk("a", true)));
    ASSERT_OK(cluster_.create_disk("a"));
  }
  EXPECT_OK(cluster_.check_contents(1, name + "@1", "first"));
  ASSERT_OK(cluster_.create_disk("b", DiskVersion{name, {}}));
  EXPECT_OK(cluster_.check_contents(1, "b", "first"));
  EXPECT_TRUE(absl::IsNotFound(cluster_.attach(1, name).status()));
  EXPECT_TRUE(absl::IsNotFound(cluster_.run_admin(admin_.delete_disk(name))));
  EXPECT_TRUE(absl::IsAlreadyExists(cluster_.run_admin(admin_.undelete_disk(name))));
  ASSERT_OK(cluster_.run_admin(admin_.delete_disk("a")));
  ASSERT_OK(cluster_.run_admin(admin_.undelete_disk(name)));
  EXPECT_OK(cluster_.check_contents(1, "a", "first"));
}

TEST_F(DiskAdminTest, DeletedImageStaysForItsRetention) {
  NewDisk image = DiskCluster::make_new_disk("image", DiskVersion{"a", {}});
  image.is_image = true;
  image.settings.set_retention_ns(Duration(1min).count());
  ASSERT_OK(cluster_.run_admin(admin_.create_disk(image)));
  ASSERT_OK(cluster_.run_admin(admin_.delete_disk("a", true)));
  ASSERT_OK(cluster_.run_admin(admin_.purge_disk("a")));
  const auto undelete_after = [&](Duration delay) {
    EXPECT_OK(cluster_.run_admin(admin_.delete_disk("image")));
    EXPECT_TRUE(absl::IsNotFound(cluster_.attach(1, "image").status()));
    cluster_.run_for(delay);
    EXPECT_OK(cluster_.run_admin(admin_.expire_history()));
    EXPECT_OK(cluster_.collect_garbage());
    return cluster_.run_admin(admin_.undelete_disk("image"));
  };
  ASSERT_OK(undelete_after(40s));
  ASSERT_OK(undelete_after(40s));
  EXPECT_OK(cluster_.check_contents(2, "image", "first"));
  EXPECT_TRUE(absl::IsNotFound(undelete_after(90s)));
}

TEST_F(DiskAdminTest, StaleReadsNeverOpenADeletedImage) {
  for (int count = 0; count < 20; ++count) {
    ASSERT_OK(create_image("image"));
    cluster_.run_for(1s);
    ASSERT_OK(cluster_.run_admin(admin_.delete_disk("image")));
    cluster_.get_etcd().get_options().stale_read_probability = 0.8;
    EXPECT_TRUE(absl::IsNotFound(cluster_.attach(1, "image").status()));
    cluster_.get_etcd().get_options().stale_read_probability = 0;
  }
}

TEST_F(DiskAdminTest, ConnectingTakesOnlyADiskWithoutClients) {
  EXPECT_TRUE(absl::IsAlreadyExists(cluster_.attach(1, "a").status()));
  cluster_.detach(client_);
  EXPECT_OK(cluster_.check_contents(1, "a", "first"));
  cluster_.run_for(15s);
  EXPECT_EQ(get_catalog().disks[0].value.owner_stream_id(), 0);
}

TEST_F(DiskAdminTest, ControllerFoldsOrphanedDisksAndDeletesTheirStreamAndPins) {
  ASSERT_OK(cluster_.create_disk("b"));
  ASSERT_OK(cluster_.attach(0, "b@0"));
  cluster_.get_host(0).kill();
  for (int pass = 0; pass < 20; ++pass) {
    cluster_.run_admin(admin_.recover_orphans()).IgnoreError();
    cluster_.run_for(1s);
  }
  const CatalogSnapshot catalog = get_catalog();
  EXPECT_EQ(catalog.streams.size(), DiskCluster::node_count - 1);
  for (const VersionedDisk& disk : catalog.disks) EXPECT_EQ(disk.value.owner_stream_id(), 0);
  meta::MetaStore& meta = cluster_.get_node(4).get_context().meta;
  EXPECT_TRUE(cluster_.run_admin(meta.list(pin_key_prefix))->entries.empty());
  EXPECT_OK(cluster_.check_contents(1, "a", "first"));
}

TEST_F(DiskAdminTest, BalancingMovesOnlyDisksThatGatewaysUse) {
  const std::array<const char*, 4> names{"b", "c", "d", "e"};
  // With equal loads, moving the last disk would be a tie.
  std::vector<TestClient> clients{client_, client_};
  for (const char* name : names) {
    ASSERT_OK(cluster_.create_disk(name));
    clients.push_back(cluster_.attach(0, {.export_name = name, .is_resumable = true}).value());
  }
  for (int step = 0; step < 40; ++step) {
    for (const TestClient& client : clients) ASSERT_OK(cluster_.write_text(client, "load"));
    cluster_.get_node(0).get_runtime().add_busy_time(100ms);
    cluster_.run_for(100ms);
  }
  ASSERT_OK(cluster_.run_admin(admin_.balance_load()));

  size_t moved_count = 0;
  for (const auto& [record, revision] : get_catalog().disks) {
    if (record.next_node_id() == 0) continue;
    ++moved_count;
    EXPECT_NE(record.name(), "a");
    EXPECT_TRUE(absl::IsAlreadyExists(cluster_.attach(0, record.name()).status()));
    EXPECT_OK(cluster_.check_contents(record.next_node_id() - 1, record.name(), "load"));
  }
  EXPECT_EQ(moved_count, 4);
}

TEST_F(DiskAdminTest, BalancingMovesTheDominantDiskAndNotItsNeighbor) {
  ASSERT_OK(cluster_.create_disk("hot"));
  ASSERT_OK(cluster_.create_disk("quiet"));
  const auto hot_client = cluster_.attach(0, {.export_name = "hot", .is_resumable = true});
  const auto low_rate_client = cluster_.attach(0, {.export_name = "quiet", .is_resumable = true});
  for (int step = 0; step < 400; ++step) {
    ASSERT_OK(cluster_.write_text((step % 10 == 0 ? low_rate_client : hot_client).value(), "load"));
    cluster_.get_node(0).get_runtime().add_busy_time(10ms);
    cluster_.run_for(10ms);
  }
  ASSERT_OK(cluster_.run_admin(admin_.balance_load()));

  for (const auto& [record, revision] : get_catalog().disks) {
    ASSERT_EQ(record.next_node_id() != 0, record.name() == "hot") << "name=" << record.name();
    if (record.next_node_id() == 0) continue;
    EXPECT_OK(cluster_.check_contents(record.next_node_id() - 1, "hot", "load"));
  }
  EXPECT_OK(cluster_.write_text(low_rate_client.value(), "load"));
}

TEST_F(DiskAdminTest, IopsLimitPacesRequests) {
  ASSERT_OK(cluster_.run_admin(admin_.change_settings("a", {.max_iops = 50})));
  const WallTime start_time = cluster_.get_wall_time();
  for (int index = 0; index < 100; ++index) ASSERT_OK(cluster_.write_text(client_, "paced"));
  EXPECT_NEAR((cluster_.get_wall_time() - start_time) / 1.0s, 1.9, 0.05);
}

TEST_F(DiskAdminTest, BandwidthLimitPacesRequests) {
  ASSERT_OK(cluster_.run_admin(admin_.change_settings("a", {.max_bytes_per_second = 5000})));
  const WallTime start_time = cluster_.get_wall_time();
  for (int index = 0; index < 100; ++index)
    ASSERT_OK(cluster_.write_text(client_, std::string(100, 'x')));
  EXPECT_NEAR((cluster_.get_wall_time() - start_time) / 1.0s, 1.9, 0.05);
}

// An image takes more mutations than comparisons, and etcd limits both.
TEST(ImageCreationTest, ManyConcurrentCreationsFitEtcdTransactions) {
  DiskCluster cluster;
  cluster.get_etcd().get_options().latency = {50ms, 50ms};
  const auto create_image = [&](size_t index) -> Task<Status> {
    NewDisk image = DiskCluster::make_new_disk(fmt::to_string(index), test_disk_size);
    image.is_image = true;
    co_return (co_await cluster.get_admin().create_disk(std::move(image))).status();
  };
  EXPECT_OK(
      cluster.run_admin(run_with_timeout(20s, for_each_concurrently(200, 200, create_image))));
}

}  // namespace
}  // namespace varve::disk
