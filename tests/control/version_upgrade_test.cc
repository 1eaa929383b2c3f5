#include "control/version_upgrade.h"

#include "control/node_lifecycle.h"
#include "runtime/combinators.h"
#include "support/known_failure.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::control {
namespace {

using meta::ClusterVersion;

class VersionUpgradeTest : public testing::Test {
 protected:
  static meta::NodeRecord make_record(uint32_t id) {
    meta::NodeRecord record;
    record.set_id(id);
    record.set_control_address(fmt::format("node{}:7000", id));
    return record;
  }
  void register_older_node(uint32_t id, bool is_removed = false) {
    meta::NodeRecord record = make_record(id);
    record.set_is_removed(is_removed);
    simulator_.get_etcd().put(meta::get_node_key(NodeId{id}), record.SerializeAsString());
  }
  Status register_current_node(uint32_t id) {
    return simulator_.run(register_node(*meta_, make_record(id)));
  }
  meta::KeyValue get_version_entry() {
    return simulator_.get_etcd().get_store().get(meta::cluster_version_key);
  }
  ClusterVersion raise_version() {
    EXPECT_OK(simulator_.run(raise_cluster_version(*meta_, 2s)));
    return parse_version_record(get_version_entry())->version;
  }

  simulator::Simulator simulator_{1};
  std::unique_ptr<meta::MetaStore> meta_ =
      simulator_.get_etcd().create_client(simulator_.get_driver().get_host());
};

TEST_F(VersionUpgradeTest, NewClusterStartsAtTheLatestVersion) {
  ASSERT_OK(simulator_.run(for_each_concurrently(
      20, 20, [&](size_t index) { return register_node(*meta_, make_record(index + 1)); })));
  EXPECT_EQ(parse_version_record(get_version_entry())->version, meta::supported_cluster_version);
  EXPECT_FALSE(meta::NodeRecord().ParseFromString(get_version_entry().value));
}

TEST_F(VersionUpgradeTest, WaitsForEveryNodeThatIsNotRemoved) {
  register_older_node(1);
  register_older_node(2);
  ASSERT_OK(register_current_node(1));
  EXPECT_EQ(raise_version(), ClusterVersion::v1);
  EXPECT_FALSE(get_version_entry().exists());
  register_older_node(2, /*is_removed=*/true);
  EXPECT_EQ(raise_version(), ClusterVersion::v2);
}

TEST_F(VersionUpgradeTest, ReadmitsOlderBinariesIfOneJoinsMeanwhile) {
  register_older_node(1);
  ASSERT_OK(register_current_node(1));
  simulator_.schedule_after(1s, [&] { register_older_node(2); });
  EXPECT_EQ(raise_version(), ClusterVersion::v1);
  EXPECT_FALSE(get_version_entry().exists());
}

// A version 1 binary lists the nodes, and then writes its record without comparing the version.
TEST_F(VersionUpgradeTest, OlderBinaryThatWasPausedAfterItsCheckCannotRegister) {
  expect_known_failure("an older node has registered at version 2", [&] {
    register_older_node(1);
    VARVE_RETURN_IF_ERROR(register_current_node(1));
    if (get_version_entry().exists()) return absl::InternalError("its check would have failed");
    const ClusterVersion version = raise_version();
    meta::Transaction registration;
    registration.put(meta::get_node_key(NodeId{2}), {}, make_record(2).SerializeAsString());
    if (!simulator_.get_etcd().apply(registration).is_applied) return Status();
    return make_error(StatusCode::kInternal, "an older node has registered at version {}", version);
  });
}

TEST_F(VersionUpgradeTest, RefusesABinaryOlderThanTheCluster) {
  const ClusterVersion next_version{get_value(meta::supported_cluster_version) + 1};
  simulator_.get_etcd().put(meta::cluster_version_key,
                            meta::serialize_version_record({next_version, next_version}));
  const Status status = register_current_node(1);
  EXPECT_TRUE(absl::IsFailedPrecondition(status)) << status;
  EXPECT_FALSE(simulator_.get_etcd().get_store().get(meta::get_node_key(NodeId{1})).exists());
}

}  // namespace
}  // namespace varve::control
