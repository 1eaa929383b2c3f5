#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

// Leaves disk "a" with a write whose fold cannot commit for delay. The fold's reads succeed.
Status start_slow_fold(DiskCluster& cluster, Duration delay) {
  VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
  VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(0, "a"));
  VARVE_RETURN_IF_ERROR(cluster.write_text(client, "first"));
  cluster.get_etcd().set_commit_hook([](const auto&, const meta::Transaction& transaction) {
    const bool is_fold = std::ranges::any_of(transaction.mutations, [](const auto& mutation) {
      return mutation.key.starts_with("streams/");
    });
    return is_fold ? simulator::CommitFault::lose_request : simulator::CommitFault::none;
  });
  cluster.schedule_after(delay, [&] { cluster.get_etcd().set_commit_hook({}); });
  return {};
}

TEST(SlowFoldTest, CommandOutlastsAFoldOfFortySeconds) {
  DiskCluster cluster;
  ASSERT_OK(start_slow_fold(cluster, 40s));
  EXPECT_OK(cluster.create_disk("b", DiskVersion{"a", LatestPoint{}}));
}

TEST(SlowFoldTest, CommandOutlastsTheTimeoutOfItsRequestToTheOwner) {
  DiskCluster cluster(1, {.operation_timeout = 5s});
  ASSERT_OK(start_slow_fold(cluster, 40s));
  ASSERT_OK(cluster.create_disk("b", DiskVersion{"a", LatestPoint{}}));
  EXPECT_OK(cluster.check_contents(1, "b", "first"));
}

TEST(SlowFoldTest, CommandFailsIfItsFoldMakesNoProgress) {
  DiskCluster cluster;
  ASSERT_OK(start_slow_fold(cluster, 70s));
  EXPECT_THAT(cluster.create_disk("b", DiskVersion{"a", LatestPoint{}}).message(),
              testing::HasSubstr("timed out waiting for recent writes to be folded"));
}

}  // namespace
}  // namespace varve::disk
