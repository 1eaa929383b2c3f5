#include "disk/disk_cluster.h"
#include "support/known_failure.h"

namespace varve::disk {
namespace {

TEST(SlowFoldTest, CommandOutlastsAFoldOfFortySeconds) {
  expect_known_failure("timed out waiting for recent writes to be folded", [] {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
    VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(0, "a"));
    VARVE_RETURN_IF_ERROR(cluster.write_text(client, "first"));
    // Delays the commit of the owner's fold, but not its reads.
    cluster.get_etcd().set_commit_hook([](const auto&, const meta::Transaction& transaction) {
      const bool is_fold = std::ranges::any_of(transaction.mutations, [](const auto& mutation) {
        return mutation.key.starts_with("streams/");
      });
      return is_fold ? simulator::CommitFault::lose_request : simulator::CommitFault::none;
    });
    cluster.schedule_after(40s, [&] { cluster.get_etcd().set_commit_hook({}); });
    return cluster.create_disk("b", DiskVersion{"a", LatestPoint{}});
  });
}

}  // namespace
}  // namespace varve::disk
