#include "control/revoked_credentials.h"

#include "support/seed_range.h"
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
    RevocationFollower follower(*meta, revocations, {});
    EXPECT_EQ(cluster.run(follower.publish_and_load(node_id)), Status());
    return revocations.get_names();
  };

  EXPECT_THAT(start_node(NodeId{1}, {"first"}), UnorderedElementsAre("first"));
  EXPECT_THAT(start_node(NodeId{1}, {}), UnorderedElementsAre("first"));
  EXPECT_THAT(start_node(NodeId{1}, {"second"}), UnorderedElementsAre("first", "second"));
  EXPECT_THAT(start_node(NodeId{2}, {}), UnorderedElementsAre("first", "second"));
}

// One node with two directories.
class RevokingNode : public SimulatedCluster {
 public:
  explicit RevokingNode(uint64_t seed = 1) : SimulatedCluster(seed, 1, {}) {}

  // Returns the names that the process refuses before it has read etcd.
  std::vector<std::string> start_process(std::vector<std::string> configured_names = {}) {
    follower_.reset();
    revocations_.emplace(std::move(configured_names));
    run(refuse_saved_names(get_driver().get_file_system(), directories_, *revocations_));
    return revocations_->get_names();
  }
  // Returns the names that it refuses afterwards.
  std::vector<std::string> read_etcd(meta::RecoveryCount count = {}) {
    follower_.emplace(*meta_, *revocations_, RevocationFollower::Options{count, directories_});
    EXPECT_OK(run(follower_->publish_and_load(NodeId{1})));
    return revocations_->get_names();
  }
  void revoke_on_other_node(std::string name) {
    rpc::RevocationList revocations({std::move(name)});
    RevocationFollower follower(*meta_, revocations, {});
    EXPECT_OK(run(follower.publish_and_load(NodeId{2})));
    run_for(5s);
  }
  void delete_lists() {
    for (const meta::KeyValue& entry :
         get_etcd().get_store().list("revoked_credentials/").entries) {
      meta::Transaction transaction;
      transaction.remove(entry.key, entry.revision);
      EXPECT_OK(run(meta_->commit(std::move(transaction))));
    }
  }

 private:
  const std::vector<std::string> directories_{"/first", "/second"};
  const std::unique_ptr<meta::MetaStore> meta_ = get_etcd().create_client(get_driver().get_host());
  std::optional<rpc::RevocationList> revocations_;
  std::optional<RevocationFollower> follower_;
};

TEST(RevokedCredentialsTest, SavedNamesAreRefusedUntilEtcdShowsTheirDeletion) {
  RevokingNode node;
  node.start_process({"first"});
  node.read_etcd();
  node.revoke_on_other_node("second");
  EXPECT_THAT(node.start_process(), UnorderedElementsAre("first", "second"));
  node.delete_lists();
  EXPECT_THAT(node.read_etcd(), testing::IsEmpty());
  EXPECT_THAT(node.start_process(), testing::IsEmpty());
}

TEST(RevokedCredentialsTest, NoRestartOrRecoveryRevivesAName) {
  expect_rule_is_necessary("control.recovery_keeps_revoked_names", "revived", []() -> Status {
    for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(10); ++seed) {
      RevokingNode node(seed);
      meta::RecoveryCount count{};
      for (size_t name_count = 0; name_count < 10; ++name_count) {
        const size_t saved_count = node.start_process().size();
        if (node.get_random().draw_bool(0.3)) {
          node.delete_lists();  // A forced recovery has lost them.
          count = get_next(count);
        }
        if (saved_count != name_count || node.read_etcd(count).size() != name_count)
          return make_error(StatusCode::kInternal, "a name is revived at seed={}", seed);
        node.revoke_on_other_node(fmt::format("name-{}", name_count));
      }
    }
    return {};
  });
}

}  // namespace
}  // namespace varve::control
