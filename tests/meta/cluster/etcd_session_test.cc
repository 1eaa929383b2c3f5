#include "meta/cluster/etcd_session.h"

#include "runtime/combinators.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::meta {
namespace {

class EtcdSessionTest : public testing::Test, public simulator::Simulator {
 protected:
  EtcdSessionTest() : Simulator(1) { EXPECT_OK(run(first_.register_process(*first_store_))); }

  std::unique_ptr<MetaStore> connect_process(EtcdSession& session) {
    return session.adopt_store(get_etcd().create_client(get_driver().get_host()));
  }

  Result<CommitResult> create_key(MetaStore& store, std::string key) {
    Transaction transaction;
    transaction.put(std::move(key), Revision{}, "value");
    return run(store.commit(std::move(transaction)));
  }

  EtcdSession first_{NodeId{3}, nullptr};
  EtcdSession second_{NodeId{3}, nullptr};
  std::unique_ptr<MetaStore> first_store_ = connect_process(first_);
  std::unique_ptr<MetaStore> second_store_ = connect_process(second_);
};

TEST_F(EtcdSessionTest, FailedComparisonReportsOnlyTheKeysOfTheCaller) {
  EXPECT_TRUE(create_key(*first_store_, "a").value().is_applied);
  const CommitResult result = create_key(*first_store_, "a").value();
  ASSERT_EQ(result.current_values.size(), 1);
  EXPECT_EQ(result.current_values.front().key, "a");
}

TEST_F(EtcdSessionTest, SupersededProcessCommitsNothingEvenBeforeItNotices) {
  EXPECT_OK(run(second_.register_process(*second_store_)));
  EXPECT_EQ(create_key(*first_store_, "a").status().code(), StatusCode::kUnavailable);
  EXPECT_TRUE(create_key(*second_store_, "a").value().is_applied);
  EXPECT_EQ(run(first_.wait_until_superseded(*first_store_)).code(), StatusCode::kAlreadyExists);
}

TEST_F(EtcdSessionTest, StaleReadsAndLostRepliesSupersedeNoProcess) {
  get_etcd().get_options().stale_read_probability = 0.9;
  get_etcd().get_options().commit_fault_probability = 0.2;
  EXPECT_OK(run(second_.register_process(*second_store_)));
  EXPECT_EQ(run(second_.wait_until_superseded(*second_store_), 1min).code(),
            StatusCode::kDeadlineExceeded);
}

TEST_F(EtcdSessionTest, OtherNodesLearnOfAReplacementFromEtcd) {
  EtcdSession observer{NodeId{1}, nullptr};
  const std::unique_ptr<MetaStore> store = connect_process(observer);
  EXPECT_OK(run(observer.register_process(*store)));
  const rpc::PeerIncarnation peer = observer.get_incarnation_table().observe_peer(
      first_.get_incarnation_table().encode_own_incarnation());
  EXPECT_OK(peer.check_is_latest());
  EXPECT_OK(run(second_.register_process(*second_store_)));
  run(observer.wait_until_superseded(*store), 1s).IgnoreError();
  EXPECT_FALSE(peer.check_is_latest().ok());
}

TEST_F(EtcdSessionTest, EveryStoreKnowsOfAnOutageUntilAnyRequestSucceeds) {
  const std::unique_ptr<MetaStore> other_store = connect_process(first_);
  const auto poll_for = [&](Duration duration) {
    run(first_.wait_until_superseded(*first_store_), duration).IgnoreError();
  };
  poll_for(5s);
  EXPECT_FALSE(other_store->lacks_etcd());
  // Without its own timeout, the poll would wait for this one.
  get_etcd().get_options().request_timeout = 1h;
  get_etcd().get_options().is_available = false;
  poll_for(3s);
  EXPECT_TRUE(other_store->lacks_etcd());
  get_etcd().get_options().is_available = true;
  EXPECT_OK(run(other_store->get("a")));
  EXPECT_FALSE(first_store_->lacks_etcd());
}

TEST_F(EtcdSessionTest, PollsThatFailAtOnceAreNoOutageBeforeItsTimeout) {
  get_etcd().get_options().request_timeout = 10ms;
  get_etcd().get_options().is_available = false;
  run_for(1min);
  run(first_.wait_until_superseded(*first_store_), 2400ms).IgnoreError();
  EXPECT_FALSE(first_.lacks_etcd());
  run(first_.wait_until_superseded(*first_store_), 3s).IgnoreError();
  EXPECT_TRUE(first_.lacks_etcd());
}

TEST_F(EtcdSessionTest, OutageIsDetectedWithinThreeSecondsOfAnyResponse) {
  get_etcd().get_options().request_timeout = 1h;
  std::optional<Status> status;
  Condition has_status;
  const Scheduler::Scope scope(get_driver());
  TaskGroup poll;
  poll.spawn(store_result(first_.wait_until_superseded(*first_store_), status, has_status));
  for (Duration phase = 0ms; phase < 4s; phase += 170ms) {
    get_etcd().get_options().is_available = true;
    run_for(5s + phase);
    EXPECT_OK(run(first_store_->get("a")));
    get_etcd().get_options().is_available = false;
    run_for(1900ms);
    EXPECT_FALSE(first_.lacks_etcd());
    run_for(1100ms);
    EXPECT_TRUE(first_.lacks_etcd());
  }
}

TEST_F(EtcdSessionTest, OnlyATransactionWithAPutRaisesTheIdentityKey) {
  RevisionFloor floor(NodeId{1});
  floor.set_is_etcd_accepted(true);
  EtcdSession session(NodeId{1}, &floor);
  const std::unique_ptr<MetaStore> store = connect_process(session);
  const Revision revision = create_key(*store, "a").value().revision;
  Transaction removal;
  removal.remove("a", revision);
  EXPECT_TRUE(run(store->commit(removal)).value().is_applied);
  EXPECT_EQ(get_etcd().get_store().get(get_identity_key(NodeId{1})).revision, revision);
  EXPECT_EQ(floor.get_progress(), (EtcdProgress{get_next(revision), revision}));
}

}  // namespace
}  // namespace varve::meta
