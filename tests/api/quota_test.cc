#include "disk/catalog/quota.h"

#include "api/api_cluster.h"
#include "runtime/combinators.h"

namespace varve::api {
namespace {

using simulator::CommitFault;

MATCHER(ExceedsQuota, "") { return arg.status == 403 && arg.body["code"] == "resource_exhausted"; }

TestRequest make_creation(const std::string& name, uint64_t size_bytes, size_t node_index = 0) {
  return {.method = "POST",
          .path = acme + "/disks",
          .body = nlohmann::json{{"name", name}, {"size_bytes", size_bytes}}.dump(),
          .node_index = node_index};
}

class QuotaTest : public testing::Test {
 protected:
  void set_quota(const std::string& body) { cluster_.expect_success({"PATCH", acme, body}); }
  TestResponse call(const std::string& method, const std::string& path,
                    const std::string& body = "") {
    return cluster_.call({method, acme + path, body, token_});
  }

  ApiCluster cluster_;
  const std::string token_ = cluster_.issue_token("acme", "admin");
};

TEST_F(QuotaTest, EveryWayToAddADiskIsCounted) {
  cluster_.create_disk(acme, "deleted");
  call("DELETE", "/disks/deleted");
  cluster_.create_disk(acme, "a");
  call("POST", "/groups", R"({"name": "g", "disks": ["a"]})");
  call("POST", "/groups/g/snapshots", R"({"name": "s"})");
  const TestRequest requests[] = {
      {"POST", "/disks", R"({"name": "b", "size_bytes": 1048576})"},
      {"POST", "/disks", R"({"name": "c", "source": "a"})"},
      {"POST", "/images", R"({"name": "d", "source": "a"})"},
      {"PUT", "/images/e", std::string(mebibyte, 'e')},
      {"POST", "/disks/a:restore", R"({"sequence": 0, "as": "f"})"},
      {"POST", "/disks:restore", R"({"restores": [{"name": "a", "sequence": 0, "as": "h"}]})"},
      {"POST", "/groups/g:restore", R"({"snapshot": "s", "as": "i"})"},
      {"POST", "/disks/deleted:undelete"}};
  for (uint64_t count = 1; const TestRequest& request : requests) {
    SCOPED_TRACE(request.path);
    const auto send_with_quota = [&](uint64_t disk_count, uint64_t size_bytes) {
      set_quota(nlohmann::json{{"max_disks", disk_count}, {"max_size_bytes", size_bytes}}.dump());
      return call(request.method, request.path, request.body);
    };
    EXPECT_THAT(send_with_quota(count++, 0), ExceedsQuota());
    EXPECT_THAT(send_with_quota(0, count * mebibyte - 1), ExceedsQuota());
    EXPECT_THAT(send_with_quota(count, count * mebibyte), HasStatus(200));
    const nlohmann::json project = call("GET", "").body;
    EXPECT_EQ(project["disk_count"], count);
    EXPECT_EQ(project["provisioned_bytes"], count * mebibyte);
  }
}

TEST_F(QuotaTest, RestoreInPlaceAlwaysPassesAndFreesNoQuota) {
  set_quota(R"({"max_size_bytes": 16384})");
  cluster_.create_disk(acme, "a", 4096);
  EXPECT_THAT(call("PATCH", "/disks/a", R"({"size_bytes": 16385})"), ExceedsQuota());
  EXPECT_THAT(call("PATCH", "/disks/a", R"({"size_bytes": 16384})"), HasStatus(200));
  EXPECT_THAT(call("POST", "/disks/a:restore", R"({"sequence": 0, "in_place": true})"),
              HasStatus(200));
  EXPECT_EQ(call("GET", "/disks/a").body["size_bytes"], 4096);
  EXPECT_THAT(cluster_.call(make_creation("b", 4096)), ExceedsQuota());
  set_quota(R"({"max_size_bytes": 1})");
  EXPECT_THAT(call("POST", "/disks/a:restore", R"({"sequence": 1, "in_place": true})"),
              HasStatus(200));
  EXPECT_THAT(call("DELETE", "/disks/a"), HasStatus(200));
  EXPECT_THAT(cluster_.call(make_creation("b", 1)), HasStatus(200));
}

TEST_F(QuotaTest, LimitsOfEachDiskApplyToOldNewAndUndeletedOnes) {
  cluster_.create_disk(acme, "old");
  cluster_.create_disk(acme, "deleted");
  call("DELETE", "/disks/deleted");
  set_quota(R"({"max_iops": 1000, "max_bytes_per_second": 1000000, "max_retention_seconds": 60})");
  call("POST", "/disks/deleted:undelete");
  cluster_.create_disk(acme, "new");
  call("POST", "/disks:restore",
       R"({"restores": [{"name": "old", "sequence": 0, "as": "other"}]})");
  const nlohmann::json disks = call("GET", "/disks").body["disks"];
  ASSERT_EQ(disks.size(), 4);
  for (const nlohmann::json& disk : disks) {
    EXPECT_EQ(disk["max_iops"], 1000) << disk;
    EXPECT_EQ(disk["max_bytes_per_second"], 1000000) << disk;
    const bool is_new = disk["name"] == "new" || disk["name"] == "other";
    EXPECT_EQ(disk["retention_seconds"], is_new ? 60 : 72 * 3600) << disk;
  }
  for (const char* body :
       {R"({"max_iops": 1001})", R"({"max_iops": 0})", R"({"retention_seconds": 61})",
        R"({"max_bytes_per_second": 1000001})"}) {
    EXPECT_THAT(call("PATCH", "/disks/new", body), ExceedsQuota()) << body;
  }
  EXPECT_THAT(call("POST", "/disks", R"({"name": "x", "size_bytes": 1, "max_iops": 1001})"),
              ExceedsQuota());
  EXPECT_THAT(call("PATCH", "/disks/new", R"({"max_iops": 10})"), HasStatus(200));
  EXPECT_EQ(call("POST", "/disks", R"({"name": "x", "source": "new"})").body["max_iops"], 10);
}

TEST_F(QuotaTest, DeletedDisksAreBoundedButCanBeUndeleted) {
  set_quota(R"({"max_disks": 5})");
  cluster_.create_disk(acme, "a");
  call("DELETE", "/disks/a");
  for (uint64_t index = 2; index < disk::min_deleted_disk_limit; ++index)
    cluster_.get_etcd().put(fmt::format("project_deleted_names/acme/x/{:016x}", index), "");
  cluster_.create_disk(acme, "b");
  call("DELETE", "/disks/b");
  EXPECT_THAT(cluster_.call(make_creation("c", 1)), ExceedsQuota());
  EXPECT_THAT(call("POST", "/disks/a:undelete"), HasStatus(200));
  EXPECT_THAT(cluster_.call(make_creation("c", 1)), HasStatus(200));
}

TEST_F(QuotaTest, ReservationOfAFailedNodeEndsWithItsChange) {
  set_quota(R"({"max_disks": 1})");
  cluster_.set_commit_fault("project_names/", [&] {
    cluster_.schedule_after(0s, [&] { cluster_.get_host(0).kill(); });
    return CommitFault::hold;
  });
  EXPECT_THAT(cluster_.call(make_creation("a", 1)), HasStatus(0));
  EXPECT_THAT(cluster_.call(make_creation("b", 1, 1)), ExceedsQuota());
  cluster_.run_for(30s);
  EXPECT_THAT(cluster_.call(make_creation("b", 1, 1)), HasStatus(200));
  cluster_.get_etcd().release_held_commits();
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.count_keys("project_names/"), 1);
  EXPECT_EQ(cluster_.count_keys("quota_reservations/"), 0);
}

TEST(QuotaRuleTest, ConcurrentCreationsOnAllNodesFillTheQuotaExactly) {
  expect_rule_is_necessary("disk.quota_counts_reservations", "disk_count=([4-9]|[1-9][0-9])", [] {
    ApiCluster cluster;
    cluster.expect_success({"PATCH", acme, R"({"max_disks": 3})"});
    std::vector<Task<TestResponse>> requests;
    requests.reserve(15);
    for (size_t index = 0; index < 15; ++index)
      requests.push_back(cluster.send_request(make_creation(std::to_string(index), 1, index % 5)));
    cluster.run(wait_for_all(std::move(requests)));
    const size_t count = cluster.count_keys("project_names/");
    return count == 3 ? Status() : make_error(StatusCode::kInternal, "disk_count={}", count);
  });
}

// The deletion has found the project empty, and its commit is delayed until a disk exists.
TEST(QuotaRuleTest, DeletedProjectLeavesNoDiskBehind) {
  expect_rule_is_necessary("disk.project_deletion_excludes_creations", "without a project", [] {
    ApiCluster cluster;
    cluster.set_commit_fault("projects/", [] { return CommitFault::hold; });
    cluster.call({"DELETE", acme, "", "", "Prefer: respond-async\r\n"});
    EXPECT_TRUE(cluster.run_until([&] { return cluster.get_etcd().get_held_commit_count() == 1; }));
    cluster.expect_success(make_creation("a", 1, 1));
    cluster.get_etcd().release_held_commits();
    cluster.run_for(5s);
    return cluster.count_keys("projects/") == 1 ? Status()
                                                : absl::InternalError("a disk without a project");
  });
}

TEST_F(QuotaTest, RefusedDeletionOfAProjectKeepsItsTokens) {
  cluster_.set_commit_fault("projects/", [] { return CommitFault::hold; });
  cluster_.call({"DELETE", acme, "", "", "Prefer: respond-async\r\n"});
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_etcd().get_held_commit_count() == 1; }));
  cluster_.expect_success(make_creation("a", 1, 1));
  cluster_.get_etcd().release_held_commits();
  cluster_.run_for(5s);
  EXPECT_THAT(call("GET", "/disks/a"), HasStatus(200));
}

TEST(QuotaRuleTest, InterruptedDeletionOfAProjectLeavesNoValidToken) {
  expect_rule_is_necessary("disk.token_needs_its_project", "was accepted", [] {
    for (const bool is_name_reused : {true, false}) {
      ApiCluster cluster;
      const std::string token = cluster.issue_token("acme", "admin");
      cluster.set_commit_fault("tokens/", [&] {
        cluster.schedule_after(0s, [&] { cluster.get_host(1).kill(); });
        return CommitFault::lose_request;
      });
      cluster.call({"DELETE", acme, "", "", "", 1});
      EXPECT_EQ(cluster.count_keys("tokens/"), 1);
      if (cluster.call({"GET", acme, "", token}).status != 401)
        return absl::InternalError("the token of a deleted project was accepted");
      if (is_name_reused) {
        cluster.expect_success({"POST", "/v1/projects", R"({"name": "acme"})"});
      } else {
        cluster.run_for(11min);
      }
      EXPECT_EQ(cluster.count_keys("tokens/"), 0);
    }
    return Status();
  });
}

// The commit of request is delayed until the quota has been lowered.
Status lower_quota_during_request(TestRequest request, const std::string& key_prefix,
                                  const std::string& disk_name) {
  ApiCluster cluster;
  cluster.expect_success({"PATCH", acme, R"({"max_iops": 5000})"});
  for (const char* name : {"a", "deleted"}) cluster.create_disk(acme, name);
  cluster.expect_success({"DELETE", acme + "/disks/deleted"});
  cluster.expect_success({"POST", acme + "/groups", R"({"name": "g", "disks": ["a"]})"});
  cluster.expect_success({"POST", acme + "/groups/g/snapshots", R"({"name": "s"})"});
  // The change of the quota then finds nothing to lower.
  if (request.method == "PATCH")
    cluster.expect_success({"PATCH", acme + "/disks/a", R"({"max_iops": 10})"});
  cluster.set_commit_fault(key_prefix, [] { return CommitFault::hold; });
  request.path = acme + request.path;
  request.headers = "Prefer: respond-async\r\n";
  const TestResponse response = cluster.call(request);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_etcd().get_held_commit_count() == 1; }));
  const TestResponse lowering = cluster.call({"PATCH", acme, R"({"max_iops": 100})", "", "", 1});
  EXPECT_THAT(lowering, HasStatus(200));
  cluster.get_etcd().release_held_commits();
  cluster.wait_for_operation(response, 0);
  const nlohmann::json max_iops =
      cluster.expect_success({"GET", acme + "/disks/" + disk_name})["max_iops"];
  return max_iops == 100 ? Status()
                         : make_error(StatusCode::kInternal, "max_iops={}", max_iops.dump());
}

TEST(QuotaRuleTest, NoRateLimitPassesAConcurrentlyLoweredQuota) {
  const std::tuple<TestRequest, std::string, std::string> cases[] = {
      {{"POST", "/disks:restore", R"({"restores": [{"name": "a", "sequence": 0, "as": "b"}]})"},
       "project_names/",
       "b"},
      {{"POST", "/disks/deleted:undelete"}, "project_names/", "deleted"},
      {{"PATCH", "/disks/a", R"({"max_iops": 5000})"}, "disks/", "a"}};
  for (const auto& test_case : cases) {
    SCOPED_TRACE(std::get<0>(test_case).path);
    EXPECT_OK(std::apply(lower_quota_during_request, test_case));
  }
  expect_rule_is_necessary("disk.rate_limits_compare_project", "max_iops=5000",
                           [&] { return std::apply(lower_quota_during_request, cases[1]); });
  EXPECT_OK(lower_quota_during_request(
      {"POST", "/groups/g:restore", R"({"snapshot": "s", "as": "h"})"}, "project_groups/", "h-a"));
}

TEST_F(QuotaTest, ControllerLowersTheRateLimitsAfterAnInterruptedChangeOfTheQuota) {
  cluster_.create_disk(acme, "a");
  cluster_.set_commit_fault("projects/", [&] {
    cluster_.schedule_after(0s, [&] { cluster_.get_host(1).kill(); });
    return CommitFault::lose_reply;
  });
  cluster_.call({"PATCH", acme, R"({"max_iops": 100})", "", "", 1});
  cluster_.run_for(11min);
  EXPECT_EQ(call("GET", "/disks/a").body["max_iops"], 100);
  EXPECT_EQ(cluster_.count_keys(disk::unfitted_project_key_prefix), 0);
}

TEST_F(QuotaTest, ProjectWithADeletedDiskCannotBeDeleted) {
  cluster_.create_disk(acme, "a");
  call("DELETE", "/disks/a");
  EXPECT_THAT(cluster_.call({"DELETE", acme}), HasStatus(409));
  cluster_.expect_success({"POST", acme + "/disks/a:purge"});
  cluster_.expect_success({"DELETE", acme});
  EXPECT_THAT(cluster_.call(make_creation("a", 1)), HasStatus(404));
}

}  // namespace
}  // namespace varve::api
