#include "api/api_cluster.h"

// Repeated requests, and changes whose node fails.

namespace varve::api {
namespace {

using simulator::CommitFault;

constexpr const char* key_header = "Idempotency-Key: k\r\n";
constexpr const char* async_header = "Prefer: respond-async\r\n";

TestRequest move_to_node(TestRequest request, size_t node_index) {
  request.node_index = node_index;
  return request;
}

TEST(IdempotencyTest, RepetitionReturnsTheFirstResultOnAnyNode) {
  ApiCluster cluster;
  TestRequest creation{"POST", acme + "/disks", R"({"name": "a", "size_bytes": 4096})", "",
                       key_header};
  const nlohmann::json disk = cluster.expect_success(creation);
  cluster.expect_success({"DELETE", acme + "/disks/a"});
  creation.body = R"({ "size_bytes": 4096, "name": "a" })";
  EXPECT_EQ(cluster.expect_success(move_to_node(creation, 1)), disk);
  EXPECT_THAT(cluster.call({"GET", acme + "/disks/a"}), HasStatus(404));

  creation.body = R"({"name": "b", "size_bytes": 4096})";
  EXPECT_THAT(cluster.call(creation), HasStatus(422));
  creation.path = "/v1/projects/default/disks";
  EXPECT_EQ(cluster.expect_success(creation)["project"], "default");
}

TEST(IdempotencyTest, FailureIsFinal) {
  ApiCluster cluster;
  const TestRequest deletion{"DELETE", acme + "/disks/a", "", "", key_header};
  EXPECT_THAT(cluster.call(deletion), HasStatus(404));
  cluster.create_disk(acme, "a");
  EXPECT_THAT(cluster.call(move_to_node(deletion, 1)), HasStatus(404));
  cluster.expect_success({"GET", acme + "/disks/a"});
}

TEST(IdempotencyTest, KeyIsForgottenOnlyAfterAnHour) {
  ApiCluster cluster;
  for (size_t count = 0; count < 120; ++count) cluster.call({"DELETE", acme + "/disks/a"});
  cluster.run_for(59min);
  EXPECT_EQ(cluster.count_keys("api_operations/"), 121);
  cluster.run_for(7min);
  EXPECT_EQ(cluster.count_keys("api_operations/"), 0);
}

// The node applies the replay, and fails before it records the result.
TEST(IdempotencyTest, ResumedOperationAppliesNoStepAgain) {
  expect_rule_is_necessary("api.record_fixes_change_ids", "last_sequence=2", [] {
    ApiCluster cluster;
    cluster.create_disk(acme, "a");
    cluster.create_disk(acme, "b");
    cluster.write_text("acme/a", "text");
    const TestRequest replay{"POST", acme + "/disks/a:replay",
                             R"({"onto": "b", "from_sequence": 1, "to_sequence": 1})", "",
                             key_header};
    int count = 0;
    cluster.get_etcd().set_commit_hook(
        [&](const simulator::Host& /*client*/, const meta::Transaction& transaction) {
          if (transaction.mutations.empty() ||
              !transaction.mutations.front().key.starts_with("api_operations/") || ++count != 2) {
            return CommitFault::none;
          }
          cluster.schedule_after(0s, [&] { cluster.get_host(0).kill(); });
          return CommitFault::lose_request;
        });
    // The response need not wait for that commit.
    const TestResponse first_response = cluster.call(replay);
    cluster.run_for(20s);
    EXPECT_EQ(count, 2);
    const nlohmann::json body = cluster.expect_success(move_to_node(replay, 1));
    if (const int last_sequence = body["last_sequence"]; last_sequence != 1)
      return make_error(StatusCode::kInternal, "last_sequence={}", last_sequence);
    EXPECT_THAT(first_response, testing::AnyOf(HasStatus(0), HasStatus(200)));
    if (first_response.status == 200) EXPECT_EQ(first_response.body, body);
    return Status();
  });
}

// The parameter is the time from the response 202 to the failure of its node.
class FailoverTest : public testing::TestWithParam<Duration> {
 protected:
  nlohmann::json run_with_failure(const std::string& path, const std::string& body, bool pauses) {
    const TestResponse response = cluster_.call({"POST", acme + path, body, "", async_header});
    cluster_.run_for(GetParam());
    pauses ? cluster_.get_host(0).pause() : cluster_.get_host(0).kill();
    nlohmann::json operation = cluster_.wait_for_operation(response, 1);
    pauses ? cluster_.get_host(0).resume() : cluster_.start_node_if_stopped(cluster_.get_host(0));
    cluster_.run_for(30s);
    EXPECT_EQ(cluster_.wait_for_operation(response, 0), operation);
    return operation;
  }

  ApiCluster cluster_;
};

TEST_P(FailoverTest, CreationAndRestoreSucceedOnceOnAnotherNode) {
  for (const bool pauses : {false, true}) {
    const std::string name = pauses ? "paused" : "killed";
    nlohmann::json operation = run_with_failure(
        "/disks", nlohmann::json{{"name", name}, {"size_bytes", 4096}}.dump(), pauses);
    ASSERT_EQ(operation["state"], "succeeded") << operation;
    const std::string path = "/disks/" + name;
    EXPECT_EQ(cluster_.expect_success({"GET", acme + path})["id"], operation["result"]["id"]);

    cluster_.write_text("acme/" + name, "good");
    cluster_.write_text("acme/" + name, "evil");
    operation = run_with_failure(path + ":restore", R"({"sequence": 1, "in_place": true})", pauses);
    ASSERT_EQ(operation["state"], "succeeded") << operation;
    EXPECT_EQ(operation["result"]["undo"], name + "@2");
    EXPECT_EQ(cluster_.expect_success({"GET", acme + path})["last_sequence"], 3);
    EXPECT_EQ(cluster_.read_text("acme/" + name, 4).value(), "good");
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, FailoverTest, testing::Values(0ms, 6ms, 15ms, 30ms, 60ms),
                         [](const auto& info) {
                           return fmt::format("After{}ms", info.param / 1ms);
                         });

TEST(OperationTest, DelayedCommitIsNotAppliedAfterTheReportedFailure) {
  ApiCluster cluster;
  cluster.create_disk(acme, "a");
  cluster.set_commit_fault("project_deleted_names/", [&] {
    cluster.schedule_after(0s, [&] { cluster.get_host(0).kill(); });
    return CommitFault::hold;
  });
  const TestResponse response = cluster.call({"DELETE", acme + "/disks/a", "", "", async_header});
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_etcd().get_held_commit_count(), 1);
  const nlohmann::json operation = cluster.wait_for_operation(response, 1);
  EXPECT_EQ(operation["state"], "failed");
  EXPECT_EQ(operation["code"], "unknown");
  cluster.get_etcd().release_held_commits();
  cluster.run_for(1s);
  cluster.expect_success({"GET", acme + "/disks/a", "", "", "", 1});
}

TEST(OperationTest, SlowChangeReturnsItsOperationAndFinishesWithoutItsClient) {
  ApiCluster cluster;
  cluster.set_commit_fault("project_names/", [&] {
    cluster.get_etcd().get_options().is_available = false;
    return CommitFault::lose_request;
  });
  const TestResponse response =
      cluster.call({"POST", acme + "/disks", R"({"name": "a", "size_bytes": 4096})"});
  cluster.get_etcd().get_options().is_available = true;
  cluster.run_for(20s);
  cluster.expect_success({"GET", acme + "/disks/a"});
  EXPECT_EQ(cluster.wait_for_operation(response, 1)["result"]["name"], "a");
}

}  // namespace
}  // namespace varve::api
