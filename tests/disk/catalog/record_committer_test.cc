#include "disk/catalog/record_committer.h"

#include "disk/disk_cluster.h"
#include "runtime/combinators.h"
#include "support/status_matchers.h"

namespace varve::disk {
namespace {

Task<std::vector<Result<meta::Revision>>> create_keys_concurrently(meta::NodeContext context,
                                                                   std::vector<std::string> keys) {
  const std::unique_ptr<log::StreamWriter> writer =
      co_await log::StreamWriter::create(context, 1, {});
  RecordCommitter committer(*writer);
  std::vector<Task<Result<meta::Revision>>> commits;
  for (const std::string& key : keys) {
    meta::Transaction transaction;
    transaction.put(key, meta::Revision{}, std::to_string(commits.size()));
    transaction.mutations.push_back({"uncompared/" + key, "value"});
    commits.push_back(committer.commit(std::move(transaction)));
  }
  co_return co_await wait_for_all(std::move(commits));
}

TEST(RecordCommitterTest, SharesTransactionsOnlyAmongDistinctKeys) {
  DiskCluster cluster;
  SimulatedNode& node = cluster.get_node(0);
  const auto revisions =
      cluster.run(node.call(create_keys_concurrently(node.get_context(), {"a", "b", "c", "b"})));
  ASSERT_OK(revisions[1]);
  EXPECT_EQ(revisions[1], revisions[2]);
  EXPECT_EQ(revisions[3].status().code(), StatusCode::kAborted);
}

TEST(RecordCommitterTest, KeepsTheMutationCountWithinTheLimitOfEtcd) {
  DiskCluster cluster;
  SimulatedNode& node = cluster.get_node(0);
  std::vector<std::string> keys(meta::max_transaction_operation_count);
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = std::to_string(index);
  const auto revisions = cluster.run(node.call(create_keys_concurrently(node.get_context(), keys)));
  for (const Result<meta::Revision>& revision : revisions) EXPECT_OK(revision);
}

}  // namespace
}  // namespace varve::disk
