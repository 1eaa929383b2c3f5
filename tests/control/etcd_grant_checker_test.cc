#include "control/etcd_grant_checker.h"

#include "control/grants.h"
#include "disk/catalog/catalog.h"
#include "meta/transactions.h"
#include "runtime/combinators.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::control {
namespace {

struct GrantCluster : SimulatedCluster {
  GrantCluster() : SimulatedCluster(1, 1, {}) {}

  static admin::Grant make_grant(DiskId disk_id) {
    admin::Grant grant;
    grant.set_client_name("client");
    grant.set_disk_id(get_value(disk_id));
    grant.set_disk_name(fmt::format("disk-{}", disk_id));
    return grant;
  }
  void grant_disk(DiskId disk_id) {
    meta::Transaction transaction;
    transaction.put(get_grant_key("client", disk_id), {}, make_grant(disk_id).SerializeAsString());
    EXPECT_OK(run(meta->commit(transaction)));
  }
  Task<> deliver_notice(admin::RevocationNotice notice) {
    notices.add_notice(notice);
    co_return;
  }
  Task<Status> revoke_with_notices(meta::MetaStore& store, DiskId disk_id) {
    return remove_grant(store, make_grant(disk_id), {},
                        std::bind_front(&GrantCluster::deliver_notice, this));
  }

  std::unique_ptr<meta::MetaStore> meta = get_etcd().create_client(get_driver().get_host());
  RevocationNotices notices;
  EtcdGrantChecker checker{*meta, [this] { return list_grants(*meta); }, notices};
};

TEST(EtcdGrantCheckerTest, RevokedGrantIsRefusedDespiteStaleReads) {
  expect_rule_is_necessary(
      "control.grant_reads_are_current", "a revoked grant was accepted", []() -> Status {
        GrantCluster cluster;
        cluster.get_etcd().get_options().stale_read_probability = 1;
        for (int round = 0; round < 20; ++round) {
          cluster.grant_disk(DiskId{1});
          VARVE_RETURN_IF_ERROR(
              cluster.run(remove_grant(*cluster.meta, GrantCluster::make_grant(DiskId{1}))));
          VARVE_ASSIGN_OR_RETURN(const bool is_granted,
                                 cluster.run(cluster.checker.is_granted("client", DiskId{1})));
          if (is_granted) return absl::InternalError("a revoked grant was accepted");
        }
        return {};
      });
}

TEST(EtcdGrantCheckerTest, ListsNoNameThatHasPassedToAnotherDisk) {
  GrantCluster cluster;
  meta::Transaction transaction;
  for (const auto& [id, name] : {std::pair{1, "disk-1"}, {4, "disk-2"}}) {
    disk::DiskRecord record;
    record.set_id(id);
    record.set_name(name);
    transaction.put(disk::get_disk_key(DiskId{record.id()}), {}, record.SerializeAsString());
  }
  ASSERT_OK(cluster.run(cluster.meta->commit(transaction)));
  for (const uint64_t id : {1, 2, 3}) cluster.grant_disk(DiskId{id});
  EXPECT_THAT(cluster.run(cluster.checker.list_granted_names("client")).value(),
              testing::ElementsAre("disk-1"));
}

TEST(EtcdGrantCheckerTest, ReportsOnlyTheRevokedGrants) {
  GrantCluster cluster;
  std::array<TaskGroup, 3> watches;
  for (const uint64_t index : {0, 1}) {
    cluster.grant_disk(DiskId{index});
    watches[index].spawn(cluster.checker.wait_until_revoked("client", DiskId{index}));
  }
  cluster.run_for(1min);
  watches[2].spawn(cluster.checker.wait_until_revoked("client", DiskId{2}));
  cluster.run_for(1s);
  EXPECT_TRUE(watches[2].empty());
  EXPECT_FALSE(watches[1].empty());
  ASSERT_OK(cluster.run(remove_grant(*cluster.meta, GrantCluster::make_grant(DiskId{1}))));
  cluster.run_for(1s);
  EXPECT_TRUE(watches[1].empty());
  EXPECT_FALSE(watches[0].empty());
}

// A client of etcd whose watches never fire.
class StoreWithDeadWatches final : public meta::MetaStore {
 public:
  explicit StoreWithDeadWatches(meta::MetaStore& store) : store_(store) {}

  Task<Result<std::vector<meta::KeyValue>>> get_many(std::vector<std::string> keys) override {
    return store_.get_many(std::move(keys));
  }
  Task<Result<meta::ListResult>> list(std::string prefix, meta::Revision revision) override {
    return store_.list(std::move(prefix), revision);
  }
  Task<Result<meta::CommitResult>> commit(meta::Transaction transaction) override {
    return store_.commit(std::move(transaction));
  }
  Task<> wait_for_change(std::string /*prefix*/, meta::Revision /*revision*/) override {
    co_await sleep_until(MonotonicTime::max());
  }

 private:
  meta::MetaStore& store_;
};

TEST(EtcdGrantCheckerTest, NoticesARevocationDespiteADeadWatch) {
  GrantCluster cluster;
  StoreWithDeadWatches store(*cluster.meta);
  EtcdGrantChecker checker(store, [&] { return list_grants(store); }, cluster.notices);
  cluster.grant_disk(DiskId{1});
  TaskGroup watch;
  watch.spawn(checker.wait_until_revoked("client", DiskId{1}));
  cluster.run_for(2s);
  EXPECT_FALSE(watch.empty());
  ASSERT_OK(cluster.run(remove_grant(*cluster.meta, GrantCluster::make_grant(DiskId{1}))));
  cluster.run_for(1s);
  EXPECT_TRUE(watch.empty());
}

TEST(EtcdGrantCheckerTest, NodeWithoutEtcdLearnsARevocationFromAPeer) {
  GrantCluster cluster;
  const auto store = cluster.get_etcd().create_client(cluster.get_host(0));
  EtcdGrantChecker checker(*store, [&] { return list_grants(*cluster.meta); }, cluster.notices);
  std::array<TaskGroup, 2> watches;
  for (const uint64_t index : {0, 1}) {
    cluster.grant_disk(DiskId{index});
    watches[index].spawn(checker.wait_until_revoked("client", DiskId{index}));
  }
  cluster.run_for(2s);
  cluster.get_network().partition(cluster.get_host(0), cluster.get_etcd().get_host());
  ASSERT_OK(cluster.run(remove_grant(*cluster.meta, GrantCluster::make_grant(DiskId{1}))));
  cluster.run_for(3s);
  EXPECT_TRUE(watches[1].empty());
  EXPECT_FALSE(watches[0].empty());

  cluster.get_etcd().get_options().is_available = false;
  cluster.run_for(5min);
  EXPECT_FALSE(watches[0].empty());
}

TEST(EtcdGrantCheckerTest, NoticesARevocationJustBeforeAnOutageOfEtcd) {
  GrantCluster cluster;
  cluster.grant_disk(DiskId{1});
  TaskGroup watch;
  watch.spawn(cluster.checker.wait_until_revoked("client", DiskId{1}));
  cluster.run_for(2s);
  ASSERT_OK(cluster.run(remove_grant(*cluster.meta, GrantCluster::make_grant(DiskId{1}))));
  cluster.get_etcd().get_options().is_available = false;
  cluster.run_for(1min);
  EXPECT_TRUE(watch.empty());
}

TEST(EtcdGrantCheckerTest, RevocationSucceedsOnlyIfItsConnectionsClose) {
  for (Duration delay = 0ms; delay < 1500ms; delay += delay / 2 + 1ms) {
    GrantCluster cluster;
    cluster.grant_disk(DiskId{1});
    TaskGroup watch;
    watch.spawn(cluster.checker.wait_until_revoked("client", DiskId{1}));
    cluster.run_for(2s);
    std::optional<Status> status;
    Condition is_done;
    TaskGroup revocation;
    revocation.spawn(store_result(remove_grant(*cluster.meta, GrantCluster::make_grant(DiskId{1})),
                                  status, is_done));
    cluster.run_for(delay);
    cluster.get_etcd().get_options().is_available = false;
    cluster.run_for(1min);
    EXPECT_TRUE(watch.empty() || status != Status()) << "delay_ms=" << delay / 1ms;
    // A commit is retried until its outcome is known.
    cluster.get_etcd().get_options().is_available = true;
    for (int count = 0; count < 6000 && !status; ++count) cluster.run_for(10ms);
    ASSERT_TRUE(status) << "delay_ms=" << delay / 1ms;
    EXPECT_TRUE(watch.empty() || !status->ok()) << "delay_ms=" << delay / 1ms;
    cluster.run_for(1min);
    const bool is_revoked = cluster.run(list_grants(*cluster.meta)).value().empty();
    EXPECT_TRUE(is_revoked || !status->ok()) << "delay_ms=" << delay / 1ms;
    EXPECT_EQ(watch.empty(), is_revoked) << "delay_ms=" << delay / 1ms;
  }
}

TEST(EtcdGrantCheckerTest, RevocationWhoseCommandFailedClosesItsConnections) {
  GrantCluster cluster;
  const auto store = cluster.get_etcd().create_client(cluster.get_host(0));
  EtcdGrantChecker checker(*store, [&] { return list_grants(*cluster.meta); }, cluster.notices);
  std::array<TaskGroup, 2> watches;
  for (const uint64_t index : {0, 1}) {
    cluster.grant_disk(DiskId{index});
    watches[index].spawn(checker.wait_until_revoked("client", DiskId{index}));
  }
  cluster.run_for(2s);
  // The watch misses the commit, and etcd is unavailable for the next check.
  cluster.get_network().partition(cluster.get_host(0), cluster.get_etcd().get_host());
  std::optional<Status> status;
  Condition is_done;
  TaskGroup revocation;
  revocation.spawn(
      store_result(cluster.revoke_with_notices(*cluster.meta, DiskId{1}), status, is_done));
  while (cluster.run(list_grants(*cluster.meta))->size() == 2) cluster.run_for(1ms);
  cluster.get_etcd().get_options().is_available = false;
  cluster.run_for(1min);
  ASSERT_TRUE(status && !status->ok());
  EXPECT_TRUE(watches[1].empty());
  EXPECT_FALSE(watches[0].empty());
}

TEST(EtcdGrantCheckerTest, NoticeDoesNotCloseTheConnectionsOfALaterGrant) {
  GrantCluster cluster;
  cluster.grant_disk(DiskId{1});
  ASSERT_OK(cluster.run(cluster.revoke_with_notices(*cluster.meta, DiskId{1})));
  cluster.grant_disk(DiskId{1});
  TaskGroup watch;
  watch.spawn(cluster.checker.wait_until_revoked("client", DiskId{1}));
  cluster.run_for(1s);
  cluster.get_etcd().get_options().is_available = false;
  cluster.run_for(1min);
  EXPECT_FALSE(watch.empty());
}

}  // namespace
}  // namespace varve::control
