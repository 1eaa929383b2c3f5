#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

// At its quota, etcd refuses every transaction that has a put.
TEST(EtcdQuotaTest, FoldWaitsAtTheQuotaAndLosesNothing) {
  DiskCluster cluster;
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  ASSERT_OK(cluster.write_text(client, "first"));
  ASSERT_OK(cluster.fold_disk("a"));
  bool is_at_quota = true;
  cluster.get_etcd().set_commit_hook([&](const auto&, const meta::Transaction& transaction) {
    const bool has_put = std::ranges::any_of(
        transaction.mutations, [](const auto& mutation) { return mutation.value.has_value(); });
    return is_at_quota && has_put ? simulator::CommitFault::lose_request
                                  : simulator::CommitFault::none;
  });
  ASSERT_OK(cluster.write_text(client, "second"));
  EXPECT_FALSE(cluster.fold_disk("a").ok());

  is_at_quota = false;
  EXPECT_OK(cluster.fold_disk("a"));
  EXPECT_OK(cluster.check_contents(0, "a@2", "second"));
}

}  // namespace
}  // namespace varve::disk
