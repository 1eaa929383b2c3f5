#include "meta/cluster/incarnation.h"

#include "meta/transactions.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::meta {
namespace {

class IncarnationTest : public testing::Test, public simulator::Simulator {
 protected:
  IncarnationTest() : Simulator(1) { run(first_.register_process(*first_store_)); }

  std::unique_ptr<MetaStore> connect_process(Incarnation& incarnation) {
    return incarnation.guard_commits(get_etcd().create_client(get_driver().get_host()));
  }

  Result<CommitResult> create_key(MetaStore& store, std::string key) {
    Transaction transaction;
    transaction.put(std::move(key), Revision{}, "value");
    return run(store.commit(std::move(transaction)));
  }

  Incarnation first_{NodeId{3}};
  Incarnation second_{NodeId{3}};
  std::unique_ptr<MetaStore> first_store_ = connect_process(first_);
  std::unique_ptr<MetaStore> second_store_ = connect_process(second_);
};

TEST_F(IncarnationTest, FailedComparisonReportsOnlyTheKeysOfTheCaller) {
  EXPECT_TRUE(create_key(*first_store_, "a").value().is_applied);
  const CommitResult result = create_key(*first_store_, "a").value();
  ASSERT_EQ(result.current_values.size(), 1);
  EXPECT_EQ(result.current_values.front().key, "a");
}

TEST_F(IncarnationTest, SupersededProcessCommitsNothingEvenBeforeItNotices) {
  run(second_.register_process(*second_store_));
  EXPECT_EQ(create_key(*first_store_, "a").status().code(), StatusCode::kUnavailable);
  EXPECT_TRUE(create_key(*second_store_, "a").value().is_applied);
  EXPECT_EQ(run(first_.wait_until_superseded(*first_store_)).code(), StatusCode::kAlreadyExists);
}

TEST_F(IncarnationTest, StaleReadsAndLostRepliesSupersedeNoProcess) {
  get_etcd().get_options().stale_read_probability = 0.9;
  get_etcd().get_options().commit_fault_probability = 0.2;
  run(second_.register_process(*second_store_));
  EXPECT_EQ(run(second_.wait_until_superseded(*second_store_), 1min).code(),
            StatusCode::kDeadlineExceeded);
}

TEST_F(IncarnationTest, OtherNodesLearnOfAReplacementFromEtcd) {
  Incarnation observer{NodeId{1}};
  const std::unique_ptr<MetaStore> store = connect_process(observer);
  run(observer.register_process(*store));
  const rpc::PeerIncarnation peer =
      observer.get_table().observe_peer(first_.get_table().encode_own_incarnation());
  EXPECT_OK(peer.check_is_latest());
  run(second_.register_process(*second_store_));
  run(observer.wait_until_superseded(*store), 1s).IgnoreError();
  EXPECT_FALSE(peer.check_is_latest().ok());
}

}  // namespace
}  // namespace varve::meta
