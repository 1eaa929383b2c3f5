#include "control/version_upgrade.h"

#include "control/node_lifecycle.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::control {
namespace {

using meta::ClusterVersion;
using testing::ElementsAre;
using testing::HasSubstr;

// Three running nodes of this release, in a cluster of an earlier version.
class UpgradingCluster : public SimulatedCluster {
 public:
  explicit UpgradingCluster(ClusterVersion version = ClusterVersion::v2) : SimulatedCluster(1, 3) {
    set_cluster_version(version);
    EXPECT_OK(run(start_stopped_nodes()));
  }

  void set_supported_version(size_t node_index, uint32_t version) {
    get_node(node_index).update_record([&](meta::NodeRecord& node) {
      node.set_supported_version(version);
    });
  }
  std::string get_version_text() {
    return get_etcd().get_store().get(meta::cluster_version_key).value;
  }
  meta::Membership& get_membership() { return get_node(0).get_context().membership; }

  VersionUpgrade& create_upgrade(size_t node_index, std::vector<Migration> migrations = {}) {
    SimulatedNode& node = get_node(node_index);
    return node.create_object<VersionUpgrade>(node.get_context(), std::move(migrations));
  }
  Status advance_upgrade(size_t node_index, VersionUpgrade& upgrade) {
    run_for(1s);
    Status status = run(get_node(node_index).call(upgrade.advance_upgrade()));
    run_for(1s);
    return status;
  }
  Status check_upgrade_is_complete(ClusterVersion version = meta::supported_cluster_version) {
    return run(
        get_node(0).call(get_membership().check_upgrade_is_complete(version, "this action")));
  }
};

TEST(VersionUpgradeTest, WaitsForEveryNodeThatIsNotRemoved) {
  UpgradingCluster cluster;
  cluster.set_supported_version(2, 2);
  VersionUpgrade& upgrade = cluster.create_upgrade(0);
  ASSERT_OK(cluster.advance_upgrade(0, upgrade));
  EXPECT_EQ(cluster.get_version_text(), "version=2 min_join_version=2");
  EXPECT_THAT(cluster.check_upgrade_is_complete().ToString(), HasSubstr("until nodes [3] run"));

  cluster.get_node(2).update_record([](meta::NodeRecord& node) { node.set_is_removed(true); });
  ASSERT_OK(cluster.advance_upgrade(0, upgrade));
  EXPECT_EQ(cluster.get_version_text(), "version=4 min_join_version=4");
  EXPECT_OK(cluster.check_upgrade_is_complete());
}

TEST(VersionUpgradeTest, WorkOfVersion3ContinuesDuringTheUpgradeToVersion4) {
  UpgradingCluster cluster(ClusterVersion::v3);
  cluster.set_supported_version(2, 3);
  ASSERT_OK(cluster.advance_upgrade(0, cluster.create_upgrade(0)));
  EXPECT_OK(cluster.check_upgrade_is_complete(ClusterVersion::v3));
  EXPECT_THAT(cluster.check_upgrade_is_complete().ToString(), HasSubstr("until nodes [3] run"));

  cluster.set_supported_version(2, 4);
  const Migration failing_migration{
      "a", MigrationPhase::after_switch,
      [](MigrationContext) -> Task<Status> { co_return absl::InternalError("injected"); }};
  EXPECT_FALSE(cluster.advance_upgrade(0, cluster.create_upgrade(0, {failing_migration})).ok());
  EXPECT_OK(cluster.check_upgrade_is_complete(ClusterVersion::v3));
  EXPECT_THAT(cluster.check_upgrade_is_complete().ToString(), HasSubstr("its migrations"));
}

TEST(VersionUpgradeTest, WaitsForAnOlderNodeThatRegistersAfterItsCheck) {
  expect_rule_is_necessary("control.version_waits_for_late_node", "version has risen", [] {
    UpgradingCluster cluster;
    VersionUpgrade& upgrade = cluster.create_upgrade(0);
    cluster.schedule_after(2s, [&] { cluster.set_supported_version(2, 2); });
    cluster.advance_upgrade(0, upgrade).IgnoreError();
    if (cluster.get_version_text() != "version=2 min_join_version=4")
      return absl::InternalError("the version has risen");
    cluster.set_supported_version(2, 4);
    VARVE_RETURN_IF_ERROR(cluster.advance_upgrade(0, upgrade));
    return cluster.check_upgrade_is_complete();
  });
}

TEST(VersionUpgradeTest, SuccessorRepeatsThePhaseOfAFailedMigration) {
  UpgradingCluster cluster;
  std::vector<std::string> calls;
  std::string failing_name;
  const auto create_migration = [&](const std::string& name, MigrationPhase phase) {
    return Migration{name, phase, [&, name](MigrationContext context) -> Task<Status> {
                       calls.push_back(fmt::format("{}@{}", name,
                                                   context.node.membership.get_cluster_version()));
                       co_return name == failing_name ? absl::InternalError("injected") : Status();
                     }};
  };
  const std::vector<Migration> migrations{create_migration("c", MigrationPhase::after_switch),
                                          create_migration("a", MigrationPhase::before_switch),
                                          create_migration("b", MigrationPhase::before_switch)};
  failing_name = "b";
  EXPECT_THAT(cluster.advance_upgrade(0, cluster.create_upgrade(0, migrations)).ToString(),
              HasSubstr("migration=b failed"));
  EXPECT_FALSE(cluster.get_membership().has_version(ClusterVersion::v4));

  failing_name = "c";
  EXPECT_FALSE(cluster.advance_upgrade(1, cluster.create_upgrade(1, migrations)).ok());
  EXPECT_TRUE(cluster.get_membership().has_version(ClusterVersion::v4));
  EXPECT_THAT(cluster.check_upgrade_is_complete().ToString(), HasSubstr("its migrations"));

  failing_name.clear();
  ASSERT_OK(cluster.advance_upgrade(2, cluster.create_upgrade(2, migrations)));
  ASSERT_OK(cluster.advance_upgrade(0, cluster.create_upgrade(0, migrations)));
  EXPECT_OK(cluster.check_upgrade_is_complete());
  EXPECT_THAT(calls, ElementsAre("a@2", "b@2", "a@2", "b@2", "c@4", "c@4"));
}

Task<Status> write_key_after_delay(MigrationContext context) {
  co_await sleep_for(1min);
  meta::Transaction transaction;
  transaction.put("converted", {}, "");
  co_return (co_await meta::commit_transaction(context.node.meta, {.guard = context.guard},
                                               std::move(transaction)))
      .status();
}

TEST(VersionUpgradeTest, FormerControllerCommitsNoMigration) {
  expect_rule_is_necessary("control.migration_is_guarded", "after the upgrade", [] {
    UpgradingCluster cluster;
    VersionUpgrade& former_upgrade =
        cluster.create_upgrade(0, {{"slow", MigrationPhase::before_switch, write_key_after_delay}});
    const auto advance_former_upgrade = [&]() -> Task<> {
      (co_await former_upgrade.advance_upgrade()).IgnoreError();
    };
    cluster.get_node(0).get_runtime().spawn(advance_former_upgrade());
    cluster.run_for(10s);
    VARVE_RETURN_IF_ERROR(cluster.advance_upgrade(1, cluster.create_upgrade(1)));
    cluster.run_for(2min);
    if (cluster.get_etcd().get_store().get("converted").exists())
      return absl::InternalError("a migration has committed after the upgrade");
    return cluster.check_upgrade_is_complete();
  });
}

TEST(VersionUpgradeTest, OneAttemptSucceedsAlthoughEtcdLosesRequests) {
  UpgradingCluster cluster;
  cluster.get_etcd().put("store/last_loss_report", "1");
  cluster.get_etcd().get_options().commit_fault_probability = 0.15;
  cluster.get_etcd().get_options().stale_read_probability = 0.3;
  EXPECT_OK(cluster.advance_upgrade(0, cluster.create_upgrade(0, list_migrations())));
  EXPECT_EQ(cluster.get_version_text(), "version=4 min_join_version=4");
  EXPECT_FALSE(cluster.get_etcd().get_store().get("store/last_loss_report").exists());
}

TEST(VersionUpgradeTest, FencesARemovedNodeThatMayBePaused) {
  UpgradingCluster cluster;
  for (const char* key : {"incarnations/2", "incarnations/3"}) cluster.get_etcd().put(key, "nonce");
  cluster.get_node(2).update_record([](meta::NodeRecord& node) { node.set_is_removed(true); });
  std::vector<Migration> migrations = list_migrations();
  std::erase_if(migrations,
                [](const Migration& other) { return other.name != "fence_removed_nodes"; });
  ASSERT_OK(cluster.advance_upgrade(0, cluster.create_upgrade(0, migrations)));
  EXPECT_EQ(cluster.get_etcd().get_store().get("incarnations/2").value, "nonce");
  EXPECT_EQ(cluster.get_etcd().get_store().get("incarnations/3").value, "removed");
}

class VersionJoinTest : public testing::Test {
 protected:
  static meta::NodeRecord make_record(uint32_t id) {
    meta::NodeRecord record;
    record.set_id(id);
    record.set_control_address(fmt::format("node{}:7000", id));
    return record;
  }
  meta::KeyValue get_version_entry() {
    return simulator_.get_etcd().get_store().get(meta::cluster_version_key);
  }

  simulator::Simulator simulator_{1};
  std::unique_ptr<meta::MetaStore> meta_ =
      simulator_.get_etcd().create_client(simulator_.get_driver().get_host());
};

TEST_F(VersionJoinTest, NewClusterStartsAtTheLatestVersion) {
  ASSERT_OK(simulator_.run(for_each_concurrently(
      20, 20, [&](size_t index) { return register_node(*meta_, make_record(index + 1)); })));
  EXPECT_TRUE(parse_version_record(get_version_entry())->is_upgrade_complete());
  EXPECT_FALSE(meta::NodeRecord().ParseFromString(get_version_entry().value));
}

TEST_F(VersionJoinTest, RefusesABinaryOlderThanTheCluster) {
  const ClusterVersion next_version{get_value(meta::supported_cluster_version) + 1};
  simulator_.get_etcd().put(meta::cluster_version_key,
                            meta::serialize_version_record({next_version, next_version}));
  const Status status = simulator_.run(register_node(*meta_, make_record(1)));
  EXPECT_TRUE(absl::IsFailedPrecondition(status)) << status;
  EXPECT_FALSE(simulator_.get_etcd().get_store().get(meta::get_node_key(NodeId{1})).exists());
}

}  // namespace
}  // namespace varve::control
