#include "control/revoked_credentials.h"

#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::control {
namespace {

using testing::UnorderedElementsAre;

TEST(RevokedCredentialsTest, NodeThatStartsWithoutANameDoesNotWithdrawIt) {
  SimulatedCluster cluster(1, 1, {});
  const auto meta = cluster.get_etcd().create_client(cluster.get_driver().get_host());
  const auto start_node = [&](NodeId node_id, std::vector<std::string> configured_names) {
    rpc::RevocationList revocations(std::move(configured_names));
    RevocationFollower follower(*meta, revocations);
    EXPECT_EQ(cluster.run(follower.publish_and_load(node_id)), Status());
    return revocations.get_names();
  };

  EXPECT_THAT(start_node(NodeId{1}, {"first"}), UnorderedElementsAre("first"));
  EXPECT_THAT(start_node(NodeId{1}, {}), UnorderedElementsAre("first"));
  EXPECT_THAT(start_node(NodeId{1}, {"second"}), UnorderedElementsAre("first", "second"));
  EXPECT_THAT(start_node(NodeId{2}, {}), UnorderedElementsAre("first", "second"));
}

}  // namespace
}  // namespace varve::control
