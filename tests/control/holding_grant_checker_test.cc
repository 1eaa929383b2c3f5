#include "control/holding_grant_checker.h"

#include "control/etcd_grant_checker.h"
#include "control/grants.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::control {
namespace {

constexpr DiskId disk_id{1};

// Two server threads of one node. A connection to the first has just closed.
class HoldingGrantCheckerTest : public testing::Test, public SimulatedCluster {
 protected:
  HoldingGrantCheckerTest() : SimulatedCluster(1, 1) {
    grant_.set_client_name("client");
    grant_.set_disk_id(get_value(disk_id));
    get_etcd().put(get_grant_key("client", disk_id), grant_.SerializeAsString());
    TaskGroup connection;
    connection.spawn(first_.wait_until_revoked("client", disk_id));
    run_for(5min);
  }

  HoldingGrantChecker create_checker() {
    return {std::make_unique<EtcdGrantChecker>(
                *store_, [this] { return list_grants(*peer_); }, notices_),
            held_grants_, [this] { return lacks_etcd_; }};
  }
  void cut_node_off() {
    get_network().partition(get_host(0), get_etcd().get_host());
    lacks_etcd_ = true;
  }
  bool may_resume(std::string client_name = "client", DiskId id = disk_id) {
    return run(second_.may_resume(std::move(client_name), id)).value_or(false);
  }

  admin::Grant grant_;
  bool lacks_etcd_ = false;
  std::unique_ptr<meta::MetaStore> peer_ = get_etcd().create_client(get_driver().get_host());
  std::unique_ptr<meta::MetaStore> store_ = get_etcd().create_client(get_host(0));
  RevocationNotices notices_;
  std::shared_ptr<HeldGrants> held_grants_ = std::make_shared<HeldGrants>();
  HoldingGrantChecker first_ = create_checker();
  HoldingGrantChecker second_ = create_checker();
};

TEST_F(HoldingGrantCheckerTest, OnlyARecentlyUsedGrantResumesWithoutEtcd) {
  cut_node_off();
  run_for(50s);
  EXPECT_TRUE(may_resume());
  EXPECT_FALSE(may_resume("other"));
  EXPECT_FALSE(may_resume("client", DiskId{2}));
}

TEST_F(HoldingGrantCheckerTest, GatewayResumesWithoutEtcdAfterALongAbsence) {
  cut_node_off();
  run_for(1h);
  EXPECT_TRUE(may_resume());
}

TEST_F(HoldingGrantCheckerTest, HoldEndsWhileEtcdResponds) {
  run_for(70s);
  cut_node_off();
  EXPECT_FALSE(may_resume());
}

TEST_F(HoldingGrantCheckerTest, ConnectionThatOpensJustBeforeAnOutageResumes) {
  run_for(70s);
  ASSERT_TRUE(run(first_.is_granted("client", disk_id)).value());
  cut_node_off();
  TaskGroup connection;
  connection.spawn(first_.wait_until_revoked("client", disk_id));
  run_for(10s);
  EXPECT_TRUE(may_resume());
}

TEST_F(HoldingGrantCheckerTest, RevocationBeforeTheOutageHolds) {
  ASSERT_OK(run(remove_grant(*peer_, grant_)));
  EXPECT_FALSE(may_resume());
  run_for(1s);
  cut_node_off();
  EXPECT_FALSE(may_resume());
}

TEST_F(HoldingGrantCheckerTest, RevocationThatOnlyAPeerKnowsEndsTheResumedConnection) {
  cut_node_off();
  ASSERT_TRUE(may_resume());
  TaskGroup connection;
  connection.spawn(second_.wait_until_revoked("client", disk_id));
  run_for(10s);
  EXPECT_FALSE(connection.empty());
  ASSERT_OK(run(remove_grant(*peer_, grant_)));
  run_for(3s);
  EXPECT_TRUE(connection.empty());
  EXPECT_FALSE(may_resume());
}

}  // namespace
}  // namespace varve::control
