#include "control/change_journal.h"

#include <gmock/gmock.h>
#include <google/protobuf/unknown_field_set.h>

#include "control/admin_client.h"
#include "control/admin_conversions.h"
#include "control/control_methods.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::control {
namespace {

constexpr size_t node_count = 3;

// Nodes that serve changes through a ChangeJournal. Applying one increments a counter.
class JournalCluster : public SimulatedCluster {
 public:
  explicit JournalCluster(uint64_t seed = 1, ChangeJournalOptions options = {})
      : SimulatedCluster(seed, node_count, [this, options](SimulatedNode& node) {
          return start_service(node, options);
        }) {
    VARVE_CHECK(run(start_stopped_nodes()).ok(), "the nodes did not start");
    AdminClientOptions client_options{.cluster_id = "test"};
    for (size_t index = 0; index < node_count; ++index) {
      client_options.control_addresses.push_back(get_node(index).get_address());
    }
    client.emplace(get_driver(), nullptr, client_options);
  }

  Result<admin::ChangeResponse> apply_change() { return run(client->apply_change({})); }

  bool supports_preparation = true;
  std::set<NodeId> upgraded_ids;  // The other nodes respond like those of cluster version 2.
  std::set<NodeId> applying_ids;
  uint64_t apply_count = 0;
  Duration apply_duration = 1s;
  Status apply_status;
  // Each is called once, on the node that responds to the next hello, or starts to apply a change.
  std::function<void(simulator::Host&)> after_hello;
  std::function<void(simulator::Host&)> during_apply;
  std::map<NodeId, ChangeJournal*> journals;
  std::optional<AdminClient> client;

 private:
  Task<> run_fault(std::function<void(simulator::Host&)> fault, simulator::Host& host) {
    co_await sleep_for(1ns);
    fault(host);
  }
  void trigger_fault(std::function<void(simulator::Host&)>& fault, SimulatedNode& node) {
    if (fault) get_driver().spawn(run_fault(std::exchange(fault, nullptr), node.get_host()));
  }

  Task<Result<admin::HelloResponse>> handle_hello(SimulatedNode& node) {
    trigger_fault(after_hello, node);
    admin::HelloResponse response;
    response.set_cluster_id("test");
    if (upgraded_ids.contains(node.get_id())) response.set_supported_version(4);
    response.set_cluster_time_ns(get_time_ns(node.get_context().get_cluster_time().wall_time));
    co_return response;
  }

  Task<Result<admin::ChangeResponse>> increment_counter(SimulatedNode& node) {
    admin::ChangeResponse response;
    response.set_last_sequence(++apply_count);
    applying_ids.insert(node.get_id());
    trigger_fault(during_apply, node);
    co_await sleep_for(apply_duration);
    VARVE_CO_RETURN_IF_ERROR(apply_status);
    co_return response;
  }

  Task<Status> start_service(SimulatedNode& node, ChangeJournalOptions options) {
    auto& journal = node.create_object<ChangeJournal>(node.get_context(), options);
    journals[node.get_id()] = &journal;
    rpc::RpcServer& server = node.get_rpc_server();
    server.register_message_handler<admin::HelloRequest>(
        hello_method, [this, &node](const auto& /*request*/) { return handle_hello(node); });
    server.register_message_handler<admin::ChangeRequest>(
        change_method, [this, &node, &journal](const admin::ChangeRequest& request) {
          admin::AuditRecord record;
          *record.mutable_id() = request.id();
          if (request.is_preparation() && supports_preparation)
            return journal.prepare_change(record);
          return journal.apply_once(
              record,
              [this, &node](const meta::OperationGuard&) { return increment_counter(node); },
              meta::Revision{request.prepared_revision()});
        });
    server.register_message_handler<admin::ChangeId>(
        change_progress_method, [&journal](admin::ChangeId id) -> Task<Result<admin::Activity>> {
          admin::Activity activity;
          activity.set_is_running(journal.is_running(id));
          co_return activity;
        });
    co_return Status();
  }
};

TEST(ChangeJournalTest, DoesNotApplyARequestThatWaitedInAPausedNode) {
  expect_rule_is_necessary("control.claim_change_once", "apply_count=2", [] {
    JournalCluster cluster;
    simulator::Host* paused_host = nullptr;
    // The request that waits is then one that applies the change.
    cluster.supports_preparation = false;
    cluster.after_hello = [&](simulator::Host& host) { (paused_host = &host)->pause(); };
    VARVE_RETURN_IF_ERROR(cluster.apply_change().status());
    paused_host->resume();
    cluster.run_for(10s);
    if (cluster.apply_count == 1) return Status();
    return make_error(StatusCode::kInternal, "apply_count={}", cluster.apply_count);
  });
}

TEST(ChangeJournalTest, ReturnsTheFirstOutcomeWhenItsReplyIsLost) {
  for (const Status& expected : {Status(), absl::AlreadyExistsError("the name is taken")}) {
    JournalCluster cluster;
    cluster.apply_status = expected;
    cluster.during_apply = [&](simulator::Host& host) {
      cluster.get_network().partition(host, cluster.get_driver().get_host());
    };
    EXPECT_EQ(cluster.apply_change().status(), expected);
    EXPECT_EQ(cluster.apply_count, 1);
  }
}

TEST(ChangeJournalTest, ReportsAnUnknownOutcomeWhenTheApplyingNodeFails) {
  for (const auto fault :
       {&simulator::Host::kill, &simulator::Host::pause, &simulator::Host::cut_power}) {
    JournalCluster cluster;
    cluster.during_apply = fault;
    EXPECT_EQ(cluster.apply_change().status().code(), StatusCode::kUnknown);
    EXPECT_EQ(cluster.apply_count, 1);
  }
}

TEST(ChangeJournalTest, AppliesEachChangeOnceDespiteAmbiguousCommits) {
  JournalCluster cluster;
  cluster.get_etcd().get_options().commit_fault_probability = 0.1;
  cluster.get_host(0).pause();
  for (uint64_t expected_count = 1; expected_count <= 50; ++expected_count) {
    const Result<admin::ChangeResponse> response = cluster.apply_change();
    ASSERT_OK(response);
    ASSERT_EQ(response->last_sequence(), expected_count);
  }
}

TEST(ChangeJournalTest, RefusesARequestWhoseRecordHasBeenTrimmed) {
  JournalCluster cluster(
      1, {.max_change_age = 10s, .min_record_age = 20s, .retained_record_count = 0});
  simulator::Host* paused_host = nullptr;
  cluster.supports_preparation = false;
  cluster.after_hello = [&](simulator::Host& host) { (paused_host = &host)->pause(); };
  ASSERT_OK(cluster.apply_change());
  SimulatedNode& node = cluster.get_node(paused_host == &cluster.get_host(0) ? 1 : 0);
  ChangeJournal& journal = *cluster.journals[node.get_id()];
  for (const size_t expected_count : {1, 0}) {
    ASSERT_OK(cluster.run(node.call(journal.trim_records())));
    EXPECT_EQ(cluster.run(node.call(journal.read_records()))->size(), expected_count);
    cluster.run_for(20s);
  }
  paused_host->resume();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.apply_count, 1);
}

TEST(ChangeJournalTest, DoesNotDenyATrimmedChangeThatWasIssuedInTheFuture) {
  JournalCluster cluster(
      1, {.max_change_age = 10s, .min_record_age = 30s, .retained_record_count = 0});
  SimulatedNode& node = cluster.get_node(0);
  ChangeJournal& journal = *cluster.journals[node.get_id()];
  admin::AuditRecord record;
  record.mutable_id()->set_issued_at_ns(
      get_time_ns(node.get_context().get_cluster_time().wall_time + 8s));
  const auto apply = [](const auto& /*claim*/) -> Task<Result<admin::ChangeResponse>> {
    co_return admin::ChangeResponse();
  };
  ASSERT_OK(cluster.run(node.call(journal.apply_once(record, apply, {}))));
  cluster.run_for(32s);
  ASSERT_OK(cluster.run(node.call(journal.trim_records())));
  ASSERT_TRUE(cluster.run(node.call(journal.read_records()))->empty());
  EXPECT_EQ(cluster.run(node.call(journal.apply_once(record, apply, {}))).status().code(),
            StatusCode::kUnknown);
}

TEST(ChangeJournalTest, CallerCannotChooseTheAuditTime) {
  JournalCluster cluster;
  SimulatedNode& node = cluster.get_node(0);
  ChangeJournal& journal = *cluster.journals[node.get_id()];
  const auto get_now_ns = [&] {
    return get_time_ns(node.get_context().get_cluster_time().wall_time);
  };
  const auto apply = [](const meta::OperationGuard&) -> Task<Result<admin::ChangeResponse>> {
    co_return admin::ChangeResponse();
  };
  const int64_t start_time_ns = get_now_ns();
  const std::vector<Duration> offsets{24h, 5min, 0s, -5min};
  for (const Duration offset : offsets) {
    admin::AuditRecord record;
    record.mutable_id()->set_issued_at_ns(get_now_ns() + offset.count());
    record.mutable_id()->set_nonce(offset.count());
    EXPECT_EQ(cluster.run(node.call(journal.apply_once(record, apply))).ok(), offset != 24h);
  }
  const auto records = cluster.run(node.call(journal.read_records())).value();
  ASSERT_EQ(records.size(), offsets.size());
  for (size_t index = 0; index < records.size(); ++index) {
    EXPECT_EQ(records[index].id().nonce(), offsets[index].count());
    EXPECT_GE(get_audit_time_ns(records[index]), start_time_ns);
    EXPECT_LE(get_audit_time_ns(records[index]), get_now_ns());
  }
}

TEST(ChangeJournalTest, ReturnsAResultThatExceedsARequestOfEtcd) {
  JournalCluster cluster;
  SimulatedNode& node = cluster.get_node(0);
  ChangeJournal& journal = *cluster.journals[node.get_id()];
  admin::AuditRecord record;
  record.mutable_id()->set_issued_at_ns(
      get_time_ns(node.get_context().get_cluster_time().wall_time));
  const auto apply = [](const meta::OperationGuard&) -> Task<Result<admin::ChangeResponse>> {
    admin::ChangeResponse response;
    while (response.recovered_disks_size() < 24000)
      response.add_recovered_disks()->set_clone_name(std::string(200, 'n'));
    co_return response;
  };
  const auto response = cluster.run(node.call(journal.apply_once(record, apply)));
  ASSERT_OK(response);
  EXPECT_EQ(response->recovered_disks_size(), 24000);
  const auto repeated_response = cluster.run(node.call(journal.apply_once(record, apply)));
  ASSERT_OK(repeated_response);
  EXPECT_EQ(repeated_response->affected_count(), 24000);
  EXPECT_LT(repeated_response->ByteSizeLong(), mebibyte);
}

TEST(AdminClientTest, FailsWithoutAmbiguityWhenNoNodeResponds) {
  JournalCluster cluster;
  cluster.get_host(0).kill();
  cluster.get_host(1).pause();
  cluster.get_host(2).cut_power();
  EXPECT_EQ(cluster.apply_change().status().code(), StatusCode::kUnavailable);
}

TEST(AdminClientTest, LongRequestSurvivesAPauseThatEndsJustAfterTheResponseTimeout) {
  JournalCluster cluster;
  cluster.apply_duration = 20s;
  const auto pause_host = [](simulator::Host& host) -> Task<> {
    co_await sleep_for(AdminClientOptions().connect_timeout);
    host.pause();
    co_await sleep_for(AdminClientOptions().response_timeout + 400ms);
    host.resume();
  };
  cluster.during_apply = [&](simulator::Host& host) {
    cluster.get_driver().spawn(pause_host(host));
  };
  EXPECT_OK(cluster.apply_change());
  EXPECT_EQ(cluster.apply_count, 1);
}

TEST(AdminClientTest, RefusesANodeOfAnotherCluster) {
  JournalCluster cluster;
  AdminClient client(
      cluster.get_driver(), nullptr,
      {.cluster_id = "other", .control_addresses = {cluster.get_node(0).get_address()}});
  EXPECT_EQ(cluster.run(client.apply_change({})).status().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(cluster.apply_count, 0);
}

TEST(AdminClientTest, SendsAChangeOnlyToANodeThatKnowsAllItsFields) {
  JournalCluster cluster;
  admin::Change change;
  change.mutable_create_disks()->add_disks()->set_name("a");
  EXPECT_OK(cluster.run(cluster.client->apply_change(change)));
  change.mutable_create_disks()->add_disks()->mutable_version()->mutable_point()->set_snapshot("s");
  const Status refusal = cluster.run(cluster.client->apply_change(change)).status();
  EXPECT_THAT(refusal.ToString(), testing::HasSubstr("'snapshot' is not possible yet"));
  EXPECT_THAT(refusal.ToString(), testing::HasSubstr(cluster.get_node(2).get_address()));
  EXPECT_EQ(cluster.apply_count, 1);

  for (size_t index = 0; index < node_count; ++index) {
    cluster.upgraded_ids = {cluster.get_node(index).get_id()};
    cluster.applying_ids.clear();
    EXPECT_OK(cluster.run(cluster.client->apply_change(change)));
    EXPECT_EQ(cluster.applying_ids, cluster.upgraded_ids);
  }
}

TEST(RequestFieldsTest, NodeRefusesAFieldOfALaterRelease) {
  admin::Change change;
  admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
  EXPECT_OK(check_fields_are_known(change));
  disk.GetReflection()->MutableUnknownFields(&disk)->AddVarint(9999, 1);
  EXPECT_EQ(check_fields_are_known(change).code(), StatusCode::kUnimplemented);
}

}  // namespace
}  // namespace varve::control
