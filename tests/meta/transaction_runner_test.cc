#include "meta/transaction_runner.h"

#include "meta/cluster/node_record.pb.h"
#include "meta/gc_epoch.h"
#include "runtime/combinators.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::meta {
namespace {

using simulator::CommitFault;

Task<Status> append_to_key(Attempt& attempt) {
  VARVE_CO_ASSIGN_OR_RETURN(const KeyValue entry, co_await attempt.read("key"));
  attempt.put("key", entry.value + "+");
  co_return Status();
}

class TransactionRunnerTest : public testing::Test, public simulator::Simulator {
 protected:
  // A current read is a transaction too, whose only mutation is a deletion.
  void inject_fault_into_next_put(CommitFault fault, std::function<void()> handle_put = [] {}) {
    etcd_.set_commit_hook([=, this](const simulator::Host&, const Transaction& transaction) {
      if (!transaction.mutations.front().value) return CommitFault::none;
      etcd_.set_commit_hook({});
      handle_put();
      return fault;
    });
  }
  KeyValue get_entry(const std::string& key) { return etcd_.get_store().get(key); }

  simulator::SimulatedEtcd& etcd_ = get_etcd();
  std::unique_ptr<MetaStore> meta_ = etcd_.create_client(get_driver().get_host());
};

TEST_F(TransactionRunnerTest, SettlesEveryAmbiguousCommitAsApplied) {
  for (const CommitFault fault :
       {CommitFault::lose_request, CommitFault::lose_reply, CommitFault::apply_after_delay}) {
    etcd_.put("removed", "value");
    Transaction transaction;
    transaction.put("key", get_entry("key").revision, "value");
    transaction.remove("removed", get_entry("removed").revision);
    transaction.mutations.push_back({"uncompared", "value"});
    inject_fault_into_next_put(fault);
    const CommitResult result = run(commit_transaction(*meta_, {}, transaction)).value();
    run_for(10s);
    EXPECT_TRUE(result.is_applied);
    EXPECT_EQ(result.revision, get_entry("key").revision);
    EXPECT_FALSE(get_entry("removed").exists());
  }
}

TEST_F(TransactionRunnerTest, UnchangedValueDoesNotProveApplication) {
  etcd_.put("key", "value");
  etcd_.put("fence", "set");
  Transaction transaction;
  transaction.put("key", get_entry("key").revision, "value");
  transaction.require_revision("fence", Revision{});
  inject_fault_into_next_put(CommitFault::lose_reply);
  EXPECT_FALSE(run(commit_transaction(*meta_, {}, transaction)).value().is_applied);
}

TEST_F(TransactionRunnerTest, FinalErrorOfEtcdIsNotResent) {
  std::vector<Transaction> transactions(3);
  transactions[0].put("key", Revision{}, std::string(max_transaction_size + 1, 'x'));
  for (size_t index = 0; index <= max_transaction_operation_count; ++index)
    transactions[1].mutations.push_back({std::to_string(index), ""});
  // etcd would accept this one, but not with the comparisons that a node adds.
  for (size_t index = 1; index < max_transaction_operation_count; ++index)
    transactions[2].put(std::to_string(index), Revision{}, "");
  for (const Transaction& transaction : transactions) {
    EXPECT_EQ(run(commit_transaction(*meta_, {}, transaction), 1s).status().code(),
              StatusCode::kInvalidArgument);
  }
}

TEST_F(TransactionRunnerTest, ReadsOnlyCurrentValuesAndRepeatsTheBodyAfterAConflict) {
  etcd_.get_options().stale_read_probability = 1;
  etcd_.put("key", "old");
  etcd_.put("key", "first");
  inject_fault_into_next_put(CommitFault::none, [&] { etcd_.put("key", "second"); });
  std::vector<std::string> values;
  const auto body = [&](Attempt& attempt) -> Task<Status> {
    values.push_back((co_await attempt.read("key")).value().value);
    EXPECT_FALSE(attempt.may_be_repeated());
    co_return co_await append_to_key(attempt);
  };
  const Revision revision = run(run_transaction(*meta_, {}, body)).value();
  EXPECT_EQ(values, (std::vector<std::string>{"first", "second"}));
  EXPECT_EQ(get_entry("key").value, "second+");
  EXPECT_EQ(get_entry("key").revision, revision);
}

TEST_F(TransactionRunnerTest, ComparesAKeyThatItOnlyReads) {
  inject_fault_into_next_put(CommitFault::none, [&] { etcd_.put("fence", ""); });
  const auto body = [&](Attempt& attempt) -> Task<Status> {
    VARVE_CO_RETURN_IF_ERROR(co_await append_to_key(attempt));
    VARVE_CO_ASSIGN_OR_RETURN(const KeyValue fence, co_await attempt.read("fence"));
    co_return fence.exists() ? absl::FailedPreconditionError("fenced") : Status();
  };
  EXPECT_EQ(run(run_transaction(*meta_, {}, body)).status().message(), "fenced");
  EXPECT_FALSE(get_entry("key").exists());
}

TEST_F(TransactionRunnerTest, BodyLearnsThatAnUnansweredAttemptMayHaveBeenApplied) {
  // The other write lands between the first copy of the commit and the second.
  inject_fault_into_next_put(CommitFault::lose_reply,
                             [&] { schedule_after(5ms, [&] { etcd_.put("key", "other"); }); });
  bool may_be_repeated = false;
  const auto body = [&](Attempt& attempt) {
    may_be_repeated = attempt.may_be_repeated();
    return append_to_key(attempt);
  };
  ASSERT_OK(run(run_transaction(*meta_, {}, body)));
  EXPECT_TRUE(may_be_repeated);
}

TEST_F(TransactionRunnerTest, ScopeEndsATransactionInsteadOfRepeatingIt) {
  etcd_.put("operation", "running");
  const TransactionScope scope{.guard = {"operation", get_entry("operation").revision},
                               .gc_epoch = GcEpoch{}};
  ASSERT_OK(run(run_transaction(*meta_, scope, append_to_key)));
  etcd_.put(gc_epoch_key, "");
  EXPECT_EQ(run(run_transaction(*meta_, scope, append_to_key)).status().code(),
            StatusCode::kAborted);
  etcd_.put("operation", "finished");
  EXPECT_EQ(run(run_transaction(*meta_, scope, append_to_key)).status().code(),
            StatusCode::kCancelled);
  EXPECT_EQ(get_entry("key").value, "+");
}

TEST_F(TransactionRunnerTest, WaitsThroughAnOutageOnlyIfItsScopeSaysSo) {
  etcd_.get_options().is_available = false;
  schedule_after(1min, [&] { etcd_.get_options().is_available = true; });
  EXPECT_EQ(run(run_transaction(*meta_, {}, append_to_key)).status().code(),
            StatusCode::kUnavailable);
  ASSERT_OK(run(run_transaction(*meta_, {.waits_for_etcd = true}, append_to_key), 2min));
  EXPECT_EQ(get_entry("key").value, "+");
}

TEST_F(TransactionRunnerTest, UpdateWritesNoUnchangedMessage) {
  const auto drain_node = [](Versioned<NodeRecord>& node) {
    node.value.set_is_draining(true);
    return Status();
  };
  const auto first = run(update_message<NodeRecord>(*meta_, {}, "node", drain_node)).value();
  const auto second = run(update_message<NodeRecord>(*meta_, {}, "node", drain_node)).value();
  EXPECT_TRUE(second.value.is_draining());
  EXPECT_EQ(second.revision, first.revision);
  EXPECT_EQ(get_entry("node").revision, first.revision);
}

// Each transfer reads its two keys in separate requests, and every fifth only reads.
TEST_F(TransactionRunnerTest, ConcurrentTransfersSeeAndKeepTheirSumUnderFaults) {
  etcd_.put("source", "1000");
  etcd_.put("destination", "0");
  etcd_.get_options().stale_read_probability = 0.5;
  etcd_.get_options().commit_fault_probability = 0.05;
  const auto run_transfer = [&](size_t index) -> Task<Status> {
    const std::string receipt_key = fmt::format("receipts/{}", index);
    const auto body = [&](Attempt& attempt) -> Task<Status> {
      VARVE_CO_ASSIGN_OR_RETURN(const KeyValue source, co_await attempt.read("source"));
      VARVE_CO_ASSIGN_OR_RETURN(const KeyValue destination, co_await attempt.read("destination"));
      EXPECT_EQ(std::stoi(source.value) + std::stoi(destination.value), 1000);
      VARVE_CO_ASSIGN_OR_RETURN(const KeyValue receipt, co_await attempt.read(receipt_key));
      if (index % 5 == 0 || receipt.exists()) co_return Status();
      attempt.put("source", std::to_string(std::stoi(source.value) - 1));
      attempt.put("destination", std::to_string(std::stoi(destination.value) + 1));
      attempt.put(receipt_key, "");
      co_return Status();
    };
    co_return (co_await run_transaction(*meta_, {.waits_for_etcd = true}, body)).status();
  };
  ASSERT_OK(run(for_each_concurrently(250, 20, run_transfer), 1h));
  run_for(10s);
  EXPECT_EQ(get_entry("destination").value, "200");
}

}  // namespace
}  // namespace varve::meta
