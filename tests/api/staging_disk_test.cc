#include "api/api_cluster.h"
#include "support/status_matchers.h"

namespace varve::api {
namespace {

Status create_temporary_disk(ApiCluster& cluster, const std::string& name) {
  admin::Change change;
  admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
  disk.set_name(name);
  disk.set_size_bytes(mebibyte);
  disk.set_is_temporary(true);
  return cluster.run(cluster.apply_change(std::move(change)));
}

TEST(StagingDiskTest, AnAbandonedStagingDiskReleasesItsQuota) {
  ApiCluster cluster;
  const std::string restore_name = "restore-0000000000000001-0000000000000002";
  ASSERT_OK(create_temporary_disk(cluster, "acme/import-1"));
  ASSERT_OK(create_temporary_disk(cluster, restore_name));
  ASSERT_OK(create_temporary_disk(cluster, "restore-of-version-3"));
  for (int count = 0; count < 4; ++count) {
    cluster.write_text("acme/import-1", "data");
    cluster.run_for(40s);
    ASSERT_EQ(cluster.expect_success({"GET", acme})["disk_count"], 1);
  }
  cluster.run_for(2min);
  EXPECT_EQ(cluster.expect_success({"GET", acme})["disk_count"], 0);
  EXPECT_OK(cluster.run(cluster.get_admin().describe_disk(restore_name)));
  EXPECT_OK(cluster.run(cluster.get_admin().describe_disk("restore-of-version-3")));
}

TEST(StagingDiskTest, ListsTheHeadsInPagesOfOneRevision) {
  ApiCluster cluster;
  std::multiset<std::string> expected_names;
  for (int index = 0; index < 7; ++index) {
    cluster.create_disk(acme, fmt::format("d{}", index));
    expected_names.insert(fmt::format("acme/d{}", index));
  }
  admin::Query query;
  admin::ListHeads& request = *query.mutable_list_heads();
  request.set_page_bytes(100);
  std::multiset<std::string> names;
  do {
    const Result<admin::QueryResponse> page = cluster.run(cluster.get_admin().run_query(query));
    ASSERT_OK(page);
    ASSERT_LE(page->heads_size(), 2);
    for (const admin::DiskHead& head : page->heads()) names.insert(head.disk().name());
    request.set_revision(page->catalog().revision());
    request.set_after_id(page->catalog().next_after_id());
    cluster.create_disk(acme, fmt::format("later-{:x}", request.after_id()));
  } while (request.after_id() != 0);
  EXPECT_EQ(names, expected_names);
}

}  // namespace
}  // namespace varve::api
