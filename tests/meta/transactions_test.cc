#include "meta/transactions.h"

#include "meta/cluster/etcd_session.h"
#include "meta/cluster/membership.h"
#include "meta/commit_batcher.h"
#include "meta/watch_hub.h"
#include "runtime/combinators.h"
#include "support/seed_range.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::meta {
namespace {

class TransactionsTest : public testing::Test {
 protected:
  KeyValue get_entry(const std::string& key) { return etcd_.get_store().get(key); }

  simulator::Simulator simulator_;
  simulator::SimulatedEtcd& etcd_ = simulator_.get_etcd();
  std::unique_ptr<MetaStore> meta_ = etcd_.create_client(simulator_.get_driver().get_host());
};

TEST_F(TransactionsTest, ReadsCurrentValuesWhileReadsAreStale) {
  etcd_.get_options().stale_read_probability = 1;
  for (int value = 0; value < 10; ++value) etcd_.put("key", std::to_string(value));
  const auto entries = simulator_.run(meta_->get_current({"key", "missing"}));
  ASSERT_OK(entries);
  ASSERT_EQ(entries->size(), 2);
  EXPECT_EQ((*entries)[0].value, "9");
  EXPECT_FALSE((*entries)[1].exists());
}

TEST_F(TransactionsTest, MembershipFollowsEtcdThroughOutageAndSkipsMalformedRecords) {
  const Membership membership(*meta_);
  etcd_.get_options().is_available = false;
  NodeRecord record;
  record.set_id(7);
  etcd_.put(get_node_key(NodeId{7}), record.SerializeAsString());
  etcd_.put(get_node_key(NodeId{8}), "\xff");
  simulator_.run_for(5s);
  EXPECT_TRUE(membership.get_nodes().empty());
  etcd_.get_options().is_available = true;
  simulator_.run_for(5s);
  ASSERT_EQ(membership.get_nodes().size(), 1);

  record.set_state(NODE_STATE_DOWN);
  etcd_.put(get_node_key(NodeId{7}), record.SerializeAsString());
  simulator_.run_for(100ms);
  EXPECT_EQ(membership.find_node(NodeId{7})->state(), NODE_STATE_DOWN);
}

TEST_F(TransactionsTest, MembershipStripsWhitespaceFromFailureDomains) {
  uint32_t id = 0;
  for (const char* domain : {"rack 1", "rack 1\r", " rack 1 "}) {
    NodeRecord record;
    record.set_id(++id);
    record.set_failure_domain(domain);
    etcd_.put(get_node_key(NodeId{id}), record.SerializeAsString());
  }
  Membership membership(*meta_);
  ASSERT_OK(simulator_.run(membership.refresh()));
  ASSERT_EQ(membership.get_nodes().size(), 3);
  for (const auto& [node_id, node] : membership.get_nodes())
    EXPECT_EQ(node.failure_domain(), "rack 1");
}

TEST_F(TransactionsTest, BatcherMergesIndependentTransactionsAndFailsOnlyConflictingOnes) {
  etcd_.put("epoch", "1");
  etcd_.put("key-5", "existing");
  int commit_count = 0;
  etcd_.set_commit_hook([&](const simulator::Host&, const Transaction&) {
    ++commit_count;
    return simulator::CommitFault::none;
  });
  CommitBatcher batcher(*meta_);
  std::vector<Task<Result<CommitResult>>> commits;
  for (int index = 0; index <= 200; ++index) {
    Transaction transaction;
    transaction.put(fmt::format("key-{}", std::min(index, 199)), Revision{}, std::to_string(index));
    transaction.require_revision("epoch", index == 150 ? Revision{} : get_entry("epoch").revision);
    commits.push_back(batcher.commit(std::move(transaction)));
  }
  const auto results = simulator_.run(wait_for_all(std::move(commits)));
  for (int index = 0; index <= 200; ++index)
    EXPECT_EQ(results[index]->is_applied, index != 5 && index != 150 && index != 200) << index;
  ASSERT_EQ(results[5]->current_values.size(), 2);
  EXPECT_EQ(results[5]->current_values[0].value, "existing");
  EXPECT_EQ(get_entry("key-199").value, "199");
  EXPECT_FALSE(get_entry("key-150").exists());
  EXPECT_LE(commit_count, 10);
}

TEST_F(TransactionsTest, BatcherKeepsUncomparedMutationsWithinTheLimitsOfEtcd) {
  CommitBatcher batcher(*meta_);
  std::vector<Task<Result<CommitResult>>> commits;
  for (int index = 0; index < 128; ++index) {
    Transaction transaction;
    transaction.put(fmt::format("key-{}", index), Revision{}, "value");
    transaction.mutations.push_back({fmt::format("uncompared-{}", std::min(index, 120)), "value"});
    commits.push_back(batcher.commit(std::move(transaction)));
  }
  for (const auto& result : simulator_.run(wait_for_all(std::move(commits)))) {
    EXPECT_TRUE(result.value().is_applied);
  }
}

TEST_F(TransactionsTest, BatcherFailsOnlyTheTransactionsThatExceedTheLimitOfEtcdAlone) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(10); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    simulator::Simulator simulator(seed);
    const auto meta = simulator.get_etcd().create_client(simulator.get_driver().get_host());
    // An operator can lower the limit.
    const size_t max_size = seed % 2 == 0 ? max_transaction_size : 20 * kibibyte;
    size_t refusal_count = 0;
    CommitBatcher batcher([&](Transaction transaction) -> Task<Result<CommitResult>> {
      size_t size = 0;
      for (const auto& mutation : transaction.mutations) size += mutation.value->size();
      if (size <= max_size) co_return co_await meta->commit(std::move(transaction));
      ++refusal_count;
      co_return absl::InvalidArgumentError("request is too large");
    });
    std::vector<size_t> sizes;
    std::vector<Task<Result<CommitResult>>> commits;
    for (int index = 0; index < 300; ++index) {
      sizes.push_back(simulator.get_random().draw_between(0, 40 * kibibyte));
      Transaction transaction;
      transaction.put(fmt::format("key-{}", index), Revision{}, std::string(sizes.back(), 'v'));
      commits.push_back(batcher.commit(std::move(transaction)));
    }
    const auto results = simulator.run(wait_for_all(std::move(commits)));
    for (size_t index = 0; index < sizes.size(); ++index)
      ASSERT_EQ(results[index].ok() && results[index]->is_applied, sizes[index] <= max_size);
    if (max_size == max_transaction_size) EXPECT_EQ(refusal_count, 0);
  }
}

TEST_F(TransactionsTest, FullBatchHasRoomForTheIncarnationAndTheIdentityOfEtcd) {
  EtcdSession session(NodeId{1}, /*floor=*/nullptr);
  ASSERT_OK(simulator_.run(session.register_process(*meta_)));
  const auto store = session.adopt_store(etcd_.create_client(simulator_.get_driver().get_host()));
  CommitBatcher batcher([&](Transaction transaction) {
    transaction.require_revision("stream", Revision{});
    return store->commit(std::move(transaction));
  });
  size_t max_comparison_count = 0;
  etcd_.set_commit_hook([&](const simulator::Host&, const Transaction& transaction) {
    EXPECT_EQ(transaction.comparisons.back().key, "incarnations/1");
    max_comparison_count = std::max(max_comparison_count, transaction.comparisons.size());
    return simulator::CommitFault::none;
  });
  std::vector<Task<Result<CommitResult>>> commits;
  for (int index = 0; index < 300; ++index) {
    Transaction transaction;
    transaction.put(fmt::format("key-{}", index), Revision{}, "value");
    commits.push_back(batcher.commit(std::move(transaction)));
  }
  for (const auto& result : simulator_.run(wait_for_all(std::move(commits)))) {
    EXPECT_TRUE(result.value().is_applied);
  }
  etcd_.set_commit_hook({});
  // The client of a real etcd adds the identity.
  EXPECT_EQ(max_comparison_count, max_transaction_operation_count - 1);
}

TEST_F(TransactionsTest, WatcherAppliesModificationsAndDeletions) {
  std::string values;
  PrefixWatcher watcher(*meta_, "p/", [&](const std::vector<KeyValue>& entries) {
    values.clear();
    for (const KeyValue& entry : entries) values += entry.value;
  });
  const auto apply_changes = [&](const std::string& removed_keys, const std::string& new_values) {
    Transaction transaction;
    for (const char name : removed_keys) {
      const std::string key = std::string("p/") + name;
      transaction.remove(key, get_entry(key).revision);
    }
    for (const char value : new_values) {
      const std::string key = std::string("p/") + static_cast<char>(std::tolower(value));
      transaction.put(key, get_entry(key).revision, std::string(1, value));
    }
    etcd_.apply(transaction);
    simulator_.run_for(1s);
    return values;
  };
  EXPECT_EQ(apply_changes("", "acd"), "acd");
  EXPECT_EQ(apply_changes("", "bC"), "abCd");
  EXPECT_EQ(apply_changes("a", ""), "bCd");
  EXPECT_EQ(apply_changes("d", "e"), "bCe");
  EXPECT_EQ(apply_changes("bce", ""), "");
}

TEST_F(TransactionsTest, WatcherFollowsAHubEvenAfterAChangeThatOnlyItsOwnRefreshSaw) {
  WatchHub hub(simulator_.get_driver(), *meta_);
  const auto follower_meta = etcd_.create_client(simulator_.get_driver().get_host());
  follower_meta->set_watch_hub(&hub);
  size_t key_count = 0;
  PrefixWatcher watcher(*follower_meta, "p/",
                        [&](const auto& entries) { key_count = entries.size(); });
  // The hub delays its refreshes of so large a prefix.
  Transaction transaction;
  for (int index = 0; index < 100; ++index) transaction.put(fmt::format("p/{}", index), {}, "");
  etcd_.apply(transaction);
  simulator_.run_for(5s);
  EXPECT_EQ(key_count, 100);

  transaction = {};
  transaction.put("p/transient", {}, "");
  const Revision revision = etcd_.apply(transaction).revision;
  ASSERT_OK(simulator_.run(watcher.refresh()));
  EXPECT_EQ(key_count, 101);
  transaction = {};
  transaction.remove("p/transient", revision);
  etcd_.apply(transaction);
  simulator_.run_for(5s);
  EXPECT_EQ(key_count, 100);
}

}  // namespace
}  // namespace varve::meta
