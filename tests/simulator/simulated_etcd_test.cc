#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::simulator {
namespace {

class SimulatedEtcdTest : public testing::Test {
 protected:
  Result<meta::CommitResult> create_key(const std::string& key,
                                        CommitFault fault = CommitFault::none) {
    etcd_.set_commit_hook([fault](const Host&, const meta::Transaction&) { return fault; });
    meta::Transaction transaction;
    transaction.put(key, meta::Revision{}, "value");
    return simulator_.run(meta_->commit(transaction));
  }
  bool has_key(const std::string& key) const { return etcd_.get_store().get(key).exists(); }

  Simulator simulator_;
  SimulatedEtcd& etcd_ = simulator_.get_etcd();
  Host& host_ = simulator_.add_host("host");
  std::unique_ptr<meta::MetaStore> meta_ = etcd_.create_client(host_);
};

TEST_F(SimulatedEtcdTest, FailedComparisonReturnsCurrentValues) {
  const meta::CommitResult first = *create_key("a");
  const meta::CommitResult second = *create_key("a");
  EXPECT_TRUE(first.is_applied);
  ASSERT_FALSE(second.is_applied);
  EXPECT_EQ(second.current_values.at(0).revision, first.revision);
}

TEST_F(SimulatedEtcdTest, ListsPastRevisionUntilCompacted) {
  const meta::Revision revision = create_key("p/a")->revision;
  etcd_.put("p/a", "new");
  etcd_.put("p/b", "new");
  const meta::ListResult past = *simulator_.run(meta_->list("p/", revision));
  ASSERT_EQ(past.entries.size(), 1);
  EXPECT_EQ(past.entries[0].value, "value");
  etcd_.compact();
  EXPECT_FALSE(simulator_.run(meta_->list("p/", revision)).ok());
}

TEST_F(SimulatedEtcdTest, RejectsDuplicateKeysAndTooManyOperations) {
  meta::Transaction duplicate;
  meta::Transaction oversized;
  for (size_t index = 0; index < 2; ++index) duplicate.put("a", meta::Revision{}, "");
  for (size_t index = 0; index <= meta::max_transaction_operation_count; ++index) {
    oversized.put(std::to_string(index), meta::Revision{}, "");
  }
  for (const meta::Transaction& transaction : {duplicate, oversized}) {
    EXPECT_EQ(simulator_.run(meta_->commit(transaction)).status().code(),
              StatusCode::kInvalidArgument);
  }
}

TEST_F(SimulatedEtcdTest, AmbiguousCommitsLandNeverBeforeOrAfterTheError) {
  EXPECT_FALSE(create_key("lost", CommitFault::lose_request).ok());
  EXPECT_FALSE(create_key("held", CommitFault::hold).ok());
  EXPECT_FALSE(create_key("applied", CommitFault::lose_reply).ok());
  EXPECT_FALSE(create_key("late", CommitFault::apply_after_delay).ok());
  EXPECT_TRUE(has_key("applied"));
  EXPECT_FALSE(has_key("late"));
  simulator_.run_for(10s);
  EXPECT_TRUE(has_key("late"));
  EXPECT_FALSE(has_key("held"));
  etcd_.release_held_commits();
  EXPECT_TRUE(has_key("held"));
  EXPECT_FALSE(has_key("lost"));
}

TEST_F(SimulatedEtcdTest, ServesStaleReadsAndFailsWhenPartitioned) {
  etcd_.put("a", "value");
  etcd_.get_options().stale_read_probability = 1;
  EXPECT_FALSE(simulator_.run(meta_->get("a"))->exists());
  simulator_.get_network().isolate(host_);
  EXPECT_EQ(simulator_.run(meta_->get("a")).status().code(), StatusCode::kUnavailable);
}

TEST_F(SimulatedEtcdTest, WatchWakesOnlyForItsPrefix) {
  simulator_.schedule_after(1s, [&] { etcd_.put("q/a", ""); });
  simulator_.schedule_after(2s, [&] { etcd_.put("p/a", ""); });
  simulator_.run(meta_->wait_for_change("p/", etcd_.get_store().get_revision()));
  EXPECT_EQ(simulator_.get_time() / 1s, 2);
}

}  // namespace
}  // namespace varve::simulator
