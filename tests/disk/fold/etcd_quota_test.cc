#include "disk/disk_cluster.h"
#include "support/known_failure.h"

namespace varve::disk {
namespace {

// At its quota, etcd refuses every transaction that has a put.
TEST(EtcdQuotaTest, FoldsContinueAtTheQuota) {
  expect_known_failure("the write was not folded", [] {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
    VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(0, "a"));
    VARVE_RETURN_IF_ERROR(cluster.write_text(client, "first"));
    VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
    cluster.get_etcd().set_commit_hook([](const auto&, const meta::Transaction& transaction) {
      const bool has_put = std::ranges::any_of(
          transaction.mutations, [](const auto& mutation) { return mutation.value.has_value(); });
      return has_put ? simulator::CommitFault::lose_request : simulator::CommitFault::none;
    });
    VARVE_RETURN_IF_ERROR(cluster.write_text(client, "second"));
    const Status status = cluster.fold_disk("a");
    return status.ok() ? status : make_error(status.code(), "the write was not folded: {}", status);
  });
}

}  // namespace
}  // namespace varve::disk
