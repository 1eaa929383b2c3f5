#include "api/service/storage_allowance.h"

#include "api/api_cluster.h"
#include "api/service/record_limits.h"
#include "support/seed_range.h"

namespace varve::api {
namespace {

size_t measure_records(ApiCluster& cluster) {
  size_t byte_count = 0;
  for (const char* prefix : {"api_operations/", "audit/", "operations/", "operation_payloads/"}) {
    for (const meta::KeyValue& entry : cluster.get_etcd().get_store().list(prefix).entries)
      byte_count += entry.key.size() + entry.value.size();
  }
  return byte_count;
}

nlohmann::json make_largest_labels() {
  nlohmann::json labels;
  for (int index = 0; index < 32; ++index)
    labels[fmt::format("{:k<128}", index)] = std::string(256, 'v');
  return labels;
}

TEST(StorageAllowanceTest, BoundsTheRecordsOfAProjectOnAllNodesTogether) {
  ApiCluster cluster(get_first_seed());
  cluster.expect_success({"POST", "/v1/projects", R"({"name": "other"})"});
  const std::string token = cluster.issue_token("acme", "member");
  const std::string other_token = cluster.issue_token("other", "member");
  cluster.create_disk(acme, "a");
  TestRequest update{"PATCH", acme + "/disks/a",
                     nlohmann::json{{"labels", make_largest_labels()}}.dump(), token};
  const MonotonicTime start_time = cluster.get_driver().get_monotonic_time();
  size_t refusal_count = 0;
  for (int count = 0; count < 1500; ++count) {
    update.node_index = cluster.get_driver().get_random() % cluster.get_node_count();
    const TestResponse response = cluster.call(update);
    ASSERT_THAT(response, testing::AnyOf(HasStatus(200), HasStatus(429)));
    refusal_count += response.status == 429 ? 1 : 0;
  }
  EXPECT_GT(refusal_count, 0);
  const Duration duration = cluster.get_driver().get_monotonic_time() - start_time;
  EXPECT_LT(measure_records(cluster),
            StorageAllowance::max_burst_bytes + duration / 1s * StorageAllowance::bytes_per_second);

  cluster.expect_success(
      {"POST", "/v1/projects/other/disks", R"({"name": "b", "size_bytes": 1})", other_token});
  cluster.run_for(30s);
  cluster.expect_success(update);
  cluster.run_for(15min);
  EXPECT_EQ(cluster.count_keys("api_allowances/"), 0);
}

TEST(StorageAllowanceTest, ResponseThatExceedsOneValueOfEtcdIsReturnedOnAnyNode) {
  ApiCluster cluster;
  const std::string name = std::string(120, 'd');
  nlohmann::json restores;
  for (int disk_index = 0; disk_index < 32; ++disk_index) {
    const std::string disk_name = name + std::to_string(disk_index);
    cluster.expect_success(
        {"POST", acme + "/disks",
         nlohmann::json{{"name", disk_name}, {"size_bytes", 4096}, {"shared", true}}.dump()});
    for (int host_index = 0; host_index < 64; ++host_index) {
      cluster.expect_success({"POST", fmt::format("{}/disks/{}/attachments", acme, disk_name),
                              nlohmann::json{{"host", name + std::to_string(host_index)}}.dump()});
    }
    restores.push_back({{"name", disk_name}, {"sequence", 0}, {"in_place", true}});
  }
  TestRequest restore{"POST", acme + "/disks:restore",
                      nlohmann::json{{"restores", restores}}.dump(), "", "Idempotency-Key: k\r\n"};
  const nlohmann::json response = cluster.expect_success(restore);
  EXPECT_EQ(response["disks"][31]["export_names"].size(), 64);
  for (const meta::KeyValue& entry : cluster.get_etcd().get_store().list("api_operations/").entries)
    EXPECT_LT(entry.value.size(), 513 * kibibyte);
  restore.node_index = 1;
  EXPECT_TRUE(cluster.expect_success(restore) == response);
}

TEST(RecordLimitsTest, GroupsAndSnapshotsOfDeletedDisksAreBounded) {
  ApiCluster cluster;
  cluster.expect_success({"PATCH", acme, R"({"max_disks": 3})"});
  const std::string token = cluster.issue_token("acme", "member");
  for (const char* name : {"a", "b", "c"}) cluster.create_disk(acme, name);
  const std::string deleted_id = cluster.expect_success({"GET", acme + "/disks/c"})["id"];
  cluster.expect_success({"DELETE", acme + "/disks/c"});
  const auto post = [&](std::string path, std::string body, size_t node_index = 0) {
    return cluster.call({"POST", acme + path, std::move(body), token, "", node_index});
  };

  for (uint64_t index = 0; index < RecordLimits::max_extra_group_count + 2; ++index)
    cluster.get_etcd().put(fmt::format("project_groups/acme/{}", index), "");
  EXPECT_THAT(post("/groups", R"({"name": "g", "disks": ["a"]})"), HasStatus(200));
  EXPECT_THAT(post("/groups", R"({"name": "h", "disks": ["b"]})"), HasStatus(403));
  EXPECT_THAT(post("/groups/g:restore", R"({"time": "0s ago", "as": "h"})"), HasStatus(403));

  EXPECT_THAT(post("/disks/a/snapshots", R"({"name": "s"})"), HasStatus(200));
  meta::Transaction transaction;
  for (uint64_t index = 0; index < RecordLimits::max_deleted_disk_snapshot_count; ++index) {
    transaction.mutations.push_back({fmt::format("snapshots/{}/{}", deleted_id, index), ""});
    if (transaction.mutations.size() == 100)
      cluster.get_etcd().apply(std::exchange(transaction, {}));
  }
  EXPECT_THAT(post("/disks/a/snapshots", R"({"name": "t"})", 1), HasStatus(403));
}

}  // namespace
}  // namespace varve::api
