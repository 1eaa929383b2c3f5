#include "api/api_cluster.h"
#include "control/operation_submitter.h"
#include "nbd/nbd_client.h"
#include "runtime/combinators.h"
#include "support/seed_range.h"

// A change has at most one effect, and one result that is true, whenever it is interrupted.

namespace varve::api {
namespace {

using simulator::CommitFault;
using testing::HasSubstr;

constexpr const char* key_header = "Idempotency-Key: k\r\n";

bool writes_prefix(const meta::Transaction& transaction, std::string_view key_prefix) {
  return std::ranges::any_of(transaction.mutations, [&](const auto& mutation) {
    return mutation.key.starts_with(key_prefix) && mutation.value;
  });
}

TestResponse repeat_until_finished(ApiCluster& cluster, TestRequest request, size_t node_index) {
  request.node_index = node_index;
  TestResponse response = cluster.call(request);
  for (int count = 0; count < 20 && response.status == 202; ++count)
    response = cluster.call(request);
  return response;
}

Task<> discard_response(ApiCluster& cluster, TestRequest request) {
  co_await cluster.send_request(std::move(request));
}

// Makes etcd unavailable for 8 s from the time at which the reply to transaction is sent.
Task<> interrupt_etcd_after_commit(ApiCluster& cluster, meta::Transaction transaction) {
  simulator::SimulatedEtcd& etcd = cluster.get_etcd();
  const meta::Transaction::Mutation& mutation = transaction.mutations.front();
  while (etcd.get_store().list(mutation.key).entries.at(0).value != mutation.value)
    co_await sleep_for(10us);
  etcd.get_options().is_available = false;
  co_await sleep_for(8s);
  etcd.get_options().is_available = true;
}

// A change with an Idempotency-Key, and another client's later change that reverts it.
struct RevertedChange {
  const char* name;
  TestRequest change;
  std::vector<TestRequest> reversion;
  std::function<bool(ApiCluster&)> is_applied;
};

std::function<bool(ApiCluster&)> has_value(std::string path, std::string pointer,
                                           nlohmann::json value) {
  return [=](ApiCluster& cluster) {
    const TestResponse response = cluster.call({"GET", acme + path, "", "", "", 2});
    const nlohmann::json::json_pointer field(pointer);
    return response.body.contains(field) && response.body[field] == value;
  };
}

const RevertedChange reverted_changes[] = {
    {"Settings",
     {"PATCH", acme + "/disks/a", R"({"max_iops": 7})"},
     {{"PATCH", acme + "/disks/a", R"({"max_iops": 8})"}},
     has_value("/disks/a", "/max_iops", 7)},
    {"Resize",
     {"PATCH", acme + "/disks/a", R"({"size_bytes": 2097152})"},
     {{"POST", acme + "/disks/a:restore", R"({"sequence": 0, "in_place": true})"}},
     has_value("/disks/a", "/size_bytes", 2097152)},
    {"Publication",
     {"PATCH", acme + "/images/i", R"({"published": true})"},
     {{"PATCH", acme + "/images/i", R"({"published": false})"}},
     has_value("/images/i", "/published", true)},
    {"Token",
     {"POST", acme + "/tokens", R"({"name": "t", "role": "viewer"})"},
     {{"DELETE", acme + "/tokens/t"}},
     has_value("/tokens", "/tokens/0/name", "t")},
    {"Creation",
     {"POST", acme + "/disks", R"({"name": "b", "size_bytes": 4096})"},
     {{"DELETE", acme + "/disks/b"}, {"POST", acme + "/disks/b:purge"}},
     has_value("/disks/b", "/name", "b")},
};

class RevertedChangeTest : public testing::TestWithParam<RevertedChange> {};

// The node fails at each of its commits in turn, with a fault that is drawn from the seed.
TEST_P(RevertedChangeTest, IsAppliedOnceWheneverItsNodeFails) {
  int fault_index = 0;
  for (bool has_failed = true; has_failed; ++fault_index) {
    SCOPED_TRACE(fault_index);
    ApiCluster cluster(get_first_seed() + fault_index);
    cluster.create_disk(acme, "a");
    cluster.expect_success({"POST", acme + "/images", R"({"name": "i", "source": "a"})"});
    simulator::Host& host = cluster.get_host(0);
    const std::vector faults{&simulator::Host::kill, &simulator::Host::pause};
    const auto fault = cluster.get_random().draw_element(faults);
    int commit_count = 0;
    cluster.get_etcd().set_commit_hook([&](const simulator::Host& client, const auto& transaction) {
      // The effect may be committed by the disk's owner.
      const bool is_of_change =
          std::ranges::any_of(transaction.comparisons, [](const auto& comparison) {
            return comparison.key.starts_with("audit/") ||
                   comparison.key.starts_with("api_operations/");
          });
      if (!is_of_change || commit_count++ != fault_index) return CommitFault::none;
      cluster.schedule_after(0s, [&] { (host.*fault)(); });
      return &client == &host ? CommitFault::lose_reply : CommitFault::none;
    });
    TestRequest change = GetParam().change;
    change.headers = key_header;
    cluster.get_driver().spawn(discard_response(cluster, change));
    cluster.run_for(20s);
    cluster.get_etcd().set_commit_hook({});
    has_failed = commit_count > fault_index;

    const bool is_reverted = GetParam().is_applied(cluster);
    for (const TestRequest& request : GetParam().reversion) {
      if (is_reverted) ASSERT_THAT(repeat_until_finished(cluster, request, 2), HasStatus(200));
    }
    TestResponse response = repeat_until_finished(cluster, change, 1);
    ASSERT_THAT(response, HasStatus(200));
    if (fault == &simulator::Host::pause && has_failed) host.resume();
    cluster.run_for(10s);
    EXPECT_EQ(GetParam().is_applied(cluster), !is_reverted);
    response.body.erase("token");
    EXPECT_EQ(repeat_until_finished(cluster, change, 3).body, response.body);
    EXPECT_EQ(cluster.count_keys("audit_effects/"), 0);
  }
  EXPECT_GT(fault_index, 5);
}

INSTANTIATE_TEST_SUITE_P(EachChange, RevertedChangeTest, testing::ValuesIn(reverted_changes),
                         [](const auto& info) { return info.param.name; });

TEST(ChangeOutcomeTest, ResentCommitDoesNotRepublishAWithdrawnImage) {
  ApiCluster cluster;
  cluster.create_disk(acme, "a");
  cluster.expect_success({"POST", acme + "/images", R"({"name": "i", "source": "a"})"});
  cluster.set_commit_fault("disks/", [&] {
    cluster.schedule_after(0s, [&] { cluster.get_host(0).pause(); });
    return CommitFault::lose_reply;
  });
  cluster.get_driver().spawn(
      discard_response(cluster, {"PATCH", acme + "/images/i", R"({"published": true})"}));
  cluster.run_for(500ms);
  ASSERT_TRUE(has_value("/images/i", "/published", true)(cluster));
  cluster.expect_success({"PATCH", acme + "/images/i", R"({"published": false})", "", "", 2});
  cluster.get_host(0).resume();
  cluster.run_for(10s);
  EXPECT_TRUE(has_value("/images/i", "/published", false)(cluster));
}

TEST(ChangeOutcomeTest, RefusalOfAPlanIsFinalAndKeepsItsField) {
  ApiCluster cluster;
  const TestRequest update{"PATCH", acme + "/disks/a", R"({"size_bytes": 2097152})", "",
                           key_header};
  const TestResponse refusal = cluster.call(update);
  EXPECT_THAT(refusal, HasStatus(404));
  cluster.create_disk(acme, "a");
  EXPECT_EQ(repeat_until_finished(cluster, update, 1).body, refusal.body);
  EXPECT_TRUE(has_value("/disks/a", "/size_bytes", mebibyte)(cluster));

  const TestRequest creation{"POST", acme + "/disks", R"({"name": "b"})", "",
                             "Idempotency-Key: other\r\n"};
  for (const size_t node_index : {0, 1})
    EXPECT_EQ(repeat_until_finished(cluster, creation, node_index).body["field"], "size_bytes");
}

TEST(ChangeOutcomeTest, OutageAfterAChangeLeavesNoFieldOfItsResponseEmpty) {
  ApiCluster cluster;
  cluster.create_disk(acme, "a");
  cluster.expect_success({"POST", acme + "/disks/a/attachments", R"({"host": "h"})"});
  const std::pair<TestRequest, const char*> cases[] = {
      {{"PATCH", acme + "/disks/a", R"({"max_iops": 7})"}, "/oldest_time"},
      {{"POST", acme + "/groups", R"({"name": "g", "disks": ["a"]})"}, "/disks/0"},
      {{"PATCH", acme, R"({"max_disks": 9})"}, "/created_at"},
      {{"POST", acme + "/disks/a:replay", R"({"onto": "a", "from_sequence": 1, "to_sequence": 1})"},
       "/export_names"}};
  cluster.expect_success({"PATCH", acme + "/disks/a", R"({"size_bytes": 2097152})"});
  for (auto [request, pointer] : cases) {
    SCOPED_TRACE(request.path);
    // The outage begins just after the commit that finishes the audit record.
    int audit_count = 0;
    cluster.get_etcd().set_commit_hook([&](const auto& /*client*/, const auto& transaction) {
      if (writes_prefix(transaction, "audit/") && ++audit_count == 2)
        cluster.get_driver().spawn(interrupt_etcd_after_commit(cluster, transaction));
      return CommitFault::none;
    });
    request.headers = fmt::format("Idempotency-Key: {}\r\n", pointer);
    const TestResponse response = repeat_until_finished(cluster, request, 0);
    cluster.run_for(30s);
    cluster.get_etcd().set_commit_hook({});
    ASSERT_THAT(response, HasStatus(200));
    const nlohmann::json::json_pointer field(pointer);
    EXPECT_TRUE(response.body.contains(field) && !response.body[field].is_null()) << response.body;
  }
}

Task<Status> write_entries(ApiCluster& cluster, std::string export_name, size_t entry_count) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto client, co_await nbd::NbdClient::connect(
                             cluster.get_driver(), cluster.draw_nbd_address(false), export_name));
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(entry_count, 128, [&](size_t) -> Task<Status> {
        co_return get_status(co_await client->call(
            {.command = nbd::NbdCommand::trim, .offset = 0, .length = block_size}));
      }));
  co_await client->disconnect();
  co_return Status();
}

TEST(ChangeOutcomeTest, ReplayWhoseNodeFailsNamesWhereItStopped) {
  ApiCluster cluster;
  cluster.create_disk(acme, "a");
  cluster.create_disk(acme, "b");
  cluster.write_text("acme/b", "text");
  ASSERT_OK(cluster.run(write_entries(cluster, "acme/a", 16385)));
  cluster.set_commit_fault("audit_effects/", [&] {
    cluster.schedule_after(0s, [&] { cluster.get_host(0).kill(); });
    return CommitFault::lose_reply;
  });
  const TestRequest replay{"POST", acme + "/disks/a:replay",
                           R"({"onto": "b", "from_sequence": 1, "to_sequence": 16385})", "",
                           key_header};
  cluster.call(replay);
  const TestResponse response = repeat_until_finished(cluster, replay, 1);
  EXPECT_THAT(response, HasStatus(409));
  EXPECT_THAT(response.body.value("error", ""), HasSubstr("stopped at sequence 16385 of 'acme/a'"));
  EXPECT_THAT(response.body.value("error", ""), HasSubstr("acme/b --sequence 1 --in-place"));
  cluster.run_for(20s);
  EXPECT_TRUE(has_value("/disks/b", "/last_sequence", 16385)(cluster));
}

// A suspended command continues with a submission of the same operation.
TEST(ChangeOutcomeTest, RestoreIsNotSubmittedAgainAfterItsRecordHasExpired) {
  ApiCluster cluster;
  cluster.create_disk(acme, "a");
  disk::OperationRequest request;
  disk::RestoreMember& member = *request.mutable_restore_list()->add_members();
  member.set_source_name("acme/a");
  member.set_sequence(0);
  control::AdminClient& admin = cluster.get_admin();
  control::OperationSubmitter submitter(admin, "id",
                                        cluster.run(admin.read_cluster_time_ns()).value());
  ASSERT_OK(cluster.run(submitter.run_operation(request)));
  cluster.write_text("acme/a", "new");
  cluster.run_for(1h);
  meta::Transaction expiry;
  expiry.mutations.push_back({"operations/id", std::nullopt});
  cluster.get_etcd().apply(expiry);
  ASSERT_EQ(cluster.count_keys("operations/"), 0);

  EXPECT_TRUE(absl::IsUnknown(cluster.run(submitter.run_operation(request)).status()));
  EXPECT_TRUE(absl::IsUnknown(cluster.run(submitter.cancel_operation()).status()));
  EXPECT_EQ(cluster.read_text("acme/a", 3).value(), "new");
}

TEST(ClusterStatusTest, ReportsNoTotalsWithoutEtcd) {
  ApiCluster cluster;
  cluster.create_disk(acme, "a");
  EXPECT_EQ(cluster.expect_success({"GET", "/v1/cluster"})["disk_count"], 1);
  cluster.get_etcd().get_options().is_available = false;
  EXPECT_THAT(cluster.call({"GET", "/v1/cluster"}), HasStatus(503));
  const admin::ClusterStatus status = cluster.run(cluster.get_admin().get_status()).value();
  EXPECT_TRUE(status.lacks_disk_totals() && status.lacks_store_totals());
}

}  // namespace
}  // namespace varve::api
