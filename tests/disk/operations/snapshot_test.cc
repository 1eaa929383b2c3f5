// Snapshots of disks and of groups, and restores of groups.

#include <gmock/gmock.h>

#include "disk/catalog/groups.h"
#include "disk/catalog/snapshots.h"
#include "disk/operations/operation_cluster.h"

namespace varve::disk {
namespace {

using testing::HasSubstr;

// Long enough for a few commands, and short enough to pass in a test.
constexpr Duration retention = 20s;

class SnapshotCluster : public OperationCluster {
 public:
  SnapshotCluster() : OperationCluster(1, retention) {}

  Result<SnapshotRecord> create_snapshot(std::string disk_name, std::string name,
                                         DiskPoint point = {}) {
    return run_admin(
        get_admin().create_snapshot({std::move(disk_name), std::move(point)}, std::move(name)));
  }
  DiskId find_disk_id(std::string name) {
    return DiskId{run_admin(find_live_or_deleted_disk(get_meta(), std::move(name)))->value.id()};
  }
  Status delete_snapshot(std::string disk_name, std::string name) {
    return run_admin(disk::delete_snapshot(get_meta(), find_disk_id(std::move(disk_name)),
                                           std::move(name),
                                           get_node(4).get_context().get_cluster_time(), {}));
  }
  // Afterwards only the current states and the snapshots are stored.
  Status expire_and_collect() {
    for (const char* name : disk_names) fold_disk(name).IgnoreError();
    for (int cycle_count = 0; cycle_count < 2; ++cycle_count) {
      run_for(2 * retention);
      VARVE_RETURN_IF_ERROR(run_admin(get_admin().expire_history()));
      VARVE_RETURN_IF_ERROR(collect_garbage());
    }
    return {};
  }
  bool is_stored(const std::string& text) {
    restart_all_nodes();
    return run_admin(get_store(4).get(compute_hash(to_bytes(text)))).ok();
  }

  Status create_group_of_all() {
    return run_admin(create_group(get_meta(), "vm", {disk_names.begin(), disk_names.end()}));
  }
  Status restore_group(RestoreMember member, std::string id = operation_id) {
    OperationRequest request = make_request({});
    member.set_source_name("vm");
    *request.mutable_restore_group() = std::move(member);
    return run_operation(std::move(request), std::move(id));
  }
  static RestoreMember make_snapshot_member(std::string source_name, std::string snapshot,
                                            std::string new_name = "") {
    RestoreMember member = make_member(std::move(source_name), 0, std::move(new_name));
    member.set_snapshot(std::move(snapshot));
    return member;
  }
};

class SnapshotTest : public testing::Test, public SnapshotCluster {};

TEST(SnapshotRuleTest, SnapshotOutlivesTheRetention) {
  expect_rule_is_necessary("disk.snapshots_are_roots", "hash=", [] {
    SnapshotCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.create_snapshot("b", "old", SequenceNumber{1}));
    VARVE_RETURN_IF_ERROR(cluster.expire_and_collect());
    EXPECT_TRUE(absl::IsOutOfRange(cluster.attach(2, "b@1").status()));
    EXPECT_FALSE(cluster.is_stored(SnapshotCluster::make_text("a", "first")));
    return cluster.check_contents(2, "b@snapshot:old", SnapshotCluster::make_text("b", "first"));
  });
}

TEST(SnapshotRuleTest, SnapshotIsBuiltAgainAfterACycle) {
  expect_rule_is_necessary("disk.snapshot_requires_gc_epoch", "hash=", [] {
    SnapshotCluster cluster;
    const auto create = [&]() -> Task<> {
      EXPECT_OK(co_await cluster.get_admin(3).create_snapshot({"b", {}}, "new"));
    };
    cluster.get_node(3).get_runtime().spawn(create());
    cluster.hold_commit([](const meta::Transaction& transaction) {
      return !transaction.mutations.empty() &&
             transaction.mutations.front().key.starts_with(snapshot_key_prefix);
    });
    for (int cycle_count = 0; cycle_count < 2; ++cycle_count)
      VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    cluster.release_commits();
    cluster.run_for(5s);
    cluster.restart_all_nodes();
    return cluster.check_contents(2, "b@snapshot:new", SnapshotCluster::make_text("b", "later"));
  });
}

TEST(SnapshotRuleTest, DeletedSnapshotStaysForTheRetentionEvenIfThatIsShortened) {
  expect_rule_is_necessary("disk.deleted_snapshot_is_retained", "has no snapshot", [] {
    SnapshotCluster cluster;
    const std::string text = SnapshotCluster::make_text("b", "first");
    VARVE_RETURN_IF_ERROR(cluster.create_snapshot("b", "old", SequenceNumber{1}));
    VARVE_RETURN_IF_ERROR(cluster.expire_and_collect());
    VARVE_RETURN_IF_ERROR(
        cluster.run_admin(cluster.get_admin().change_settings("b", {.retention = 1s})));
    VARVE_RETURN_IF_ERROR(cluster.delete_snapshot("b", "old"));
    cluster.run_for(retention / 2);
    VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().expire_history()));
    VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    VARVE_RETURN_IF_ERROR(cluster.check_contents(2, "b@snapshot:old", text));
    VARVE_RETURN_IF_ERROR(cluster.expire_and_collect());
    EXPECT_TRUE(absl::IsNotFound(cluster.attach(2, "b@snapshot:old").status()));
    EXPECT_FALSE(cluster.is_stored(text));
    return Status();
  });
}

TEST(SnapshotRuleTest, DeletedSnapshotStaysForTheLongestRetentionSinceItsDeletion) {
  expect_rule_is_necessary("disk.deleted_snapshot_follows_retention", "has no snapshot", [] {
    SnapshotCluster cluster;
    const std::string text = SnapshotCluster::make_text("b", "first");
    VARVE_RETURN_IF_ERROR(cluster.create_snapshot("b", "old", SequenceNumber{1}));
    VARVE_RETURN_IF_ERROR(cluster.expire_and_collect());
    VARVE_RETURN_IF_ERROR(cluster.delete_snapshot("b", "old"));
    for (const Duration next_retention : {10 * retention, retention}) {
      VARVE_RETURN_IF_ERROR(cluster.run_admin(
          cluster.get_admin().change_settings("b", {.retention = next_retention})));
      VARVE_RETURN_IF_ERROR(cluster.expire_and_collect());
      VARVE_RETURN_IF_ERROR(cluster.check_contents(2, "b@snapshot:old", text));
    }
    const DiskRecord disk = cluster.run_admin(find_live_disk(cluster.get_meta(), "b"))->value;
    VARVE_ASSIGN_OR_RETURN(const SnapshotRecord snapshot,
                           cluster.run_admin(find_snapshot(cluster.get_meta(), disk, "old")));
    EXPECT_EQ(Duration(snapshot.end_time_ns() - snapshot.deleted_at_ns()), 10 * retention);
    VARVE_RETURN_IF_ERROR(cluster.expire_and_collect());
    EXPECT_TRUE(absl::IsNotFound(cluster.attach(2, "b@snapshot:old").status()));
    return Status();
  });
}

TEST(SnapshotRuleTest, DelayedExpiryFailsAfterTheRetentionIsRaised) {
  expect_rule_is_necessary("disk.snapshot_expiry_compares_disk", "has no snapshot", [] {
    SnapshotCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.create_snapshot("b", "old", SequenceNumber{1}));
    VARVE_RETURN_IF_ERROR(cluster.delete_snapshot("b", "old"));
    cluster.run_for(2 * retention);
    const auto expire = [&]() -> Task<> {
      EXPECT_OK(co_await cluster.get_admin(3).expire_history());
    };
    cluster.get_node(3).get_runtime().spawn(expire());
    cluster.hold_commit([](const meta::Transaction& transaction) {
      return !transaction.mutations.empty() &&
             transaction.mutations.front().key.starts_with(snapshot_key_prefix);
    });
    VARVE_RETURN_IF_ERROR(
        cluster.run_admin(cluster.get_admin().change_settings("b", {.retention = 1h})));
    cluster.release_commits();
    cluster.run_for(5s);
    return cluster.check_contents(2, "b@snapshot:old", SnapshotCluster::make_text("b", "first"));
  });
}

TEST_F(SnapshotTest, GroupSnapshotOfATimeWithUnorderedWritesSaysSoAtEachRestore) {
  ASSERT_OK(create_group_of_all());
  const WallTime time = get_wall_time();
  run_for(10ms);
  for (const bool has_time : {true, false}) {
    const std::string name = has_time ? "past" : "current";
    const auto snapshots = run_admin(
        get_admin().snapshot_group("vm", name, {}, has_time ? std::optional(time) : std::nullopt));
    ASSERT_OK(snapshots);
    EXPECT_EQ(std::ranges::any_of(*snapshots, &SnapshotRecord::may_be_unordered), has_time);
    ASSERT_OK(restore_group(make_snapshot_member("vm", name, name), name));
    const OperationReport report = run_admin(read_operation_report(get_meta(), name)).value();
    EXPECT_EQ(std::ranges::any_of(report.result().members(), &MemberResult::may_be_unordered),
              has_time);
  }
}

TEST_F(SnapshotTest, HasTheUnfoldedWritesAndTheirSequence) {
  EXPECT_EQ(create_snapshot("b", "now").value().sequence(), 2);
  ASSERT_OK(write_text(get_client(1), "newer"));
  EXPECT_OK(check_contents(2, "b@snapshot:now", make_text("b", "later")));
  EXPECT_TRUE(absl::IsAlreadyExists(create_snapshot("b", "now").status()));
  EXPECT_TRUE(absl::IsNotFound(attach(2, "a@snapshot:now").status()));
}

TEST_F(SnapshotTest, IsClonedAndRestoredInPlaceAfterItsSequenceHasExpired) {
  ASSERT_OK(create_snapshot("b", "old", SequenceNumber{1}));
  ASSERT_OK(expire_and_collect());
  ASSERT_OK(create_disk("clone", DiskVersion{"b", SnapshotPoint{"old"}}));
  ASSERT_OK(run_operation(make_request({make_snapshot_member("b", "old")})));
  ASSERT_OK(delete_snapshot("b", "old"));
  ASSERT_OK(expire_and_collect());
  restart_all_nodes();
  for (const char* name : {"b", "clone"}) EXPECT_OK(check_state(name, make_text("b", "first")));
}

TEST_F(SnapshotTest, ReusedNameLeavesTheDeletedSnapshotUnderItsId) {
  const SnapshotRecord deleted = create_snapshot("b", "daily", SequenceNumber{1}).value();
  ASSERT_OK(delete_snapshot("b", "daily"));
  EXPECT_TRUE(absl::IsNotFound(delete_snapshot("b", "daily")));
  ASSERT_OK(create_snapshot("b", "daily"));
  const std::string qualified_name = format_qualified_name("daily", deleted.id());
  EXPECT_TRUE(absl::IsNotFound(delete_snapshot("b", qualified_name)));
  EXPECT_OK(check_contents(2, "b@snapshot:daily", make_text("b", "later")));
  EXPECT_OK(check_contents(2, "b@snapshot:" + qualified_name, make_text("b", "first")));
}

TEST_F(SnapshotTest, FollowsItsDiskThroughDeletionAndEndsWithAPurge) {
  ASSERT_OK(create_snapshot("c", "old", SequenceNumber{1}));
  ASSERT_OK(run_admin(get_admin().delete_disk("c")));
  EXPECT_OK(check_contents(2, "c@snapshot:old", make_text("c", "first")));
  ASSERT_OK(run_admin(get_admin().purge_disk("c")));
  ASSERT_OK(expire_and_collect());
  EXPECT_THAT(get_etcd().get_store().list(snapshot_key_prefix).entries, testing::IsEmpty());
  EXPECT_FALSE(is_stored(make_text("c", "first")));
}

TEST_F(SnapshotTest, GroupIsRestoredFromItsSnapshotInPlaceAndAsANewGroup) {
  ASSERT_OK(create_group_of_all());
  ASSERT_OK(run_admin(get_admin().snapshot_group("vm", "nightly")));
  ASSERT_OK(write_text(get_client(1), "newer"));
  ASSERT_OK(restore_group(make_snapshot_member("vm", "nightly", "copy"), "first"));
  ASSERT_OK(restore_group(make_snapshot_member("vm", "nightly"), "second"));
  EXPECT_EQ(run_admin(read_group(get_meta(), "copy")).value().members.size(), 3);
  for (const std::string name : disk_names) {
    EXPECT_OK(check_state(name, make_text(name, "later")));
    EXPECT_OK(check_state("copy-" + name, make_text(name, "later")));
  }
  EXPECT_TRUE(absl::IsAlreadyExists(restore_group(make_snapshot_member("vm", "nightly", "copy"))));
}

TEST_F(SnapshotTest, GroupIsRestoredToATime) {
  ASSERT_OK(create_group_of_all());
  RestoreMember member;
  member.set_time_ns(get_wall_time().time_since_epoch().count());
  run_for(10ms);
  ASSERT_OK(write_text(get_client(1), "newer"));
  ASSERT_OK(restore_group(member));
  for (const char* name : disk_names) EXPECT_OK(check_state(name, make_text(name, "later")));
}

TEST_F(SnapshotTest, GroupSnapshotIsCreatedForAllMembersOrNone) {
  ASSERT_OK(create_group_of_all());
  ASSERT_OK(create_snapshot("c", "nightly"));
  EXPECT_TRUE(
      absl::IsAlreadyExists(run_admin(get_admin().snapshot_group("vm", "nightly")).status()));
  EXPECT_EQ(get_etcd().get_store().list(snapshot_key_prefix).entries.size(), 1);
}

TEST_F(SnapshotTest, GroupRestoreRefusesSnapshotsThatWereNotCreatedTogether) {
  ASSERT_OK(create_group_of_all());
  for (const char* name : disk_names) ASSERT_OK(create_snapshot(name, "nightly"));
  EXPECT_THAT(restore_group(make_snapshot_member("vm", "nightly")).ToString(),
              HasSubstr("were not created together"));
}

TEST_F(SnapshotTest, GroupNameThatIsTakenBeforeTheCommitAbortsTheRestore) {
  ASSERT_OK(create_group_of_all());
  ASSERT_OK(run_admin(get_admin().snapshot_group("vm", "nightly")));
  OperationRequest request = make_request({});
  *request.mutable_restore_group() = make_snapshot_member("vm", "nightly", "copy");
  start_operation(request);
  hold_decision();
  ASSERT_OK(create_disk("other"));
  ASSERT_OK(run_admin(create_group(get_meta(), "copy", {"other"})));
  release_commits();
  ASSERT_OK(wait_until_finished());
  EXPECT_THAT(get_operation().status_message(), HasSubstr("a group named 'copy' already exists"));
  EXPECT_TRUE(absl::IsNotFound(get_last_sequence("copy-a").status()));
}

}  // namespace
}  // namespace varve::disk
