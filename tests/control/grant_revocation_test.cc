#include "control/grant_revocation.h"

#include <gmock/gmock.h>

#include "control/etcd_grant_checker.h"
#include "control/grants.h"
#include "control/revocation_receiver.h"
#include "disk/catalog/catalog.h"
#include "node/compat/unrecorded_revocations.h"
#include "runtime/combinators.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::control {
namespace {

using testing::ElementsAre;

constexpr DiskId first_disk{1}, second_disk{2};

MATCHER_P2(HasError, code, text, "") {
  return arg.code() == code && arg.message().find(text) != absl::string_view::npos;
}

// The grants of one node, with two server threads on its only event loop.
struct GrantServer {
  explicit GrantServer(SimulatedNode& node)
      : first_checker(node.get_context().meta, cache, 0, [this] { return lacks_etcd; }),
        second_checker(node.get_context().meta, cache, 1, [this] { return lacks_etcd; }),
        receiver(node.get_context().meta, node.get_rpc_server(), cache) {
    for (int count = 0; count < 2; ++count) cache.add_thread(node.get_runtime(), tasks);
  }

  Task<> hold_connection(std::unique_ptr<exports::GrantUse> grant) {
    ++connection_count;
    co_await grant->wait_until_revoked();
    co_await sleep_for(close_delay);
    --connection_count;
    grant.reset();
  }
  Task<Status> open_connection(std::string client_name, DiskId disk_id) {
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_granted,
                              co_await first_checker.is_granted(client_name, disk_id));
    if (!is_granted) co_return absl::PermissionDeniedError("not granted");
    tasks.spawn(hold_connection(second_checker.use_grant(client_name, disk_id)));
    co_return Status();
  }

  bool lacks_etcd = false;
  Duration close_delay = 1ms;
  int connection_count = 0;
  GrantCache cache;
  EtcdGrantChecker first_checker, second_checker;
  RevocationReceiver receiver;
  TaskGroup tasks;
};

// Node 1 runs the commands. Node 3 has a connection to each of two granted disks.
struct GrantCluster : SimulatedCluster {
  explicit GrantCluster(meta::ClusterVersion version = meta::supported_cluster_version)
      : SimulatedCluster(1, 3, [this](SimulatedNode& node) -> Task<Status> {
          servers[node.get_id()] = &node.create_object<GrantServer>(node);
          co_return Status();
        }) {
    set_cluster_version(version);
    EXPECT_OK(run(start_stopped_nodes()));
    for (const DiskId disk_id : {first_disk, second_disk}) {
      grant_disk(disk_id);
      EXPECT_OK(open_connection(disk_id));
    }
    run_for(1s);
  }

  static std::string get_disk_name(DiskId disk_id) { return fmt::format("disk-{}", disk_id); }
  GrantServer& get_server(size_t node_index = 2) {
    return *servers.at(get_node(node_index).get_id());
  }
  void grant_disk(DiskId disk_id, const std::string& client_name = "client") {
    admin::Grant grant;
    grant.set_client_name(client_name);
    grant.set_disk_id(get_value(disk_id));
    grant.set_disk_name(get_disk_name(disk_id));
    get_etcd().put(get_grant_key(client_name, disk_id), grant.SerializeAsString());
  }
  Status open_connection(DiskId disk_id, size_t node_index = 2,
                         std::string client_name = "client") {
    return run(get_node(node_index)
                   .call(get_server(node_index).open_connection(std::move(client_name), disk_id)));
  }
  Task<Status> start_revocation(std::vector<std::string> names = {get_disk_name(first_disk)}) {
    return get_node(0).call(revoke_grants(get_node(0).get_context(), "client", std::move(names)));
  }
  Status revoke_first_disk() { return run(start_revocation()); }
  // Fails if the command succeeds although node_index has more than expected_count connections.
  Status check_revocation(size_t node_index = 2, int expected_count = 1) {
    if (!revoke_first_disk().ok() || get_server(node_index).connection_count == expected_count)
      return {};
    return absl::InternalError("a connection outlasted its revocation");
  }
  void start_task(size_t node_index, Task<> task) {
    get_node(node_index).get_runtime().run_in_scope([&] {
      get_server(node_index).tasks.spawn(std::move(task));
    });
  }
  void start_controller() { start_task(1, deliver_revocations(get_node(1).get_context())); }
  void cut_off_from_etcd(size_t node_index = 2) {
    get_network().partition(get_host(node_index), get_etcd().get_host());
    get_server(node_index).lacks_etcd = true;
  }
  Result<bool> may_resume(DiskId disk_id, std::string client_name = "client") {
    return run(
        get_node(2).call(get_server().first_checker.may_resume(std::move(client_name), disk_id)));
  }
  size_t count_keys(const std::string& prefix) {
    const simulator::RevisionedStore& store = get_etcd().get_store();
    return store.list(prefix, store.get_revision()).entries.size();
  }

  std::map<NodeId, GrantServer*> servers;
};

constexpr const char* outlasted_pattern = "outlasted its revocation";

TEST(GrantRevocationTest, ClosesOnlyTheRevokedConnectionsAndLeavesNoRecord) {
  GrantCluster cluster;
  ASSERT_OK(cluster.revoke_first_disk());
  EXPECT_EQ(cluster.get_server().connection_count, 1);
  EXPECT_EQ(cluster.count_keys(revocation_key_prefix), 0);
  EXPECT_FALSE(cluster.open_connection(first_disk).ok());
  EXPECT_OK(cluster.open_connection(second_disk));
  EXPECT_THAT(cluster.revoke_first_disk(), HasError(StatusCode::kNotFound, "has no grant"));
}

TEST(GrantRevocationTest, UnknownNameRevokesNothing) {
  GrantCluster cluster;
  EXPECT_THAT(cluster.run(cluster.start_revocation({"disk-1", "typo"})),
              HasError(StatusCode::kNotFound, "'typo'"));
  EXPECT_EQ(cluster.count_keys(grant_key_prefix), 2);
}

TEST(GrantRevocationTest, RevokesMoreGrantsThanOneTransactionHolds) {
  GrantCluster cluster;
  std::vector<std::string> names;
  for (uint64_t id = 2; id <= 250; ++id) {
    if (id > 2) cluster.grant_disk(DiskId{id});
    ASSERT_OK(cluster.open_connection(DiskId{id}));
    names.push_back(GrantCluster::get_disk_name(DiskId{id}));
  }
  ASSERT_OK(cluster.run(cluster.start_revocation(names)));
  EXPECT_EQ(cluster.get_server().connection_count, 1);
  EXPECT_EQ(cluster.count_keys(grant_key_prefix), 1);
}

TEST(GrantRevocationTest, WaitsForASlowConnection) {
  expect_rule_is_necessary("control.revocation_awaits_connections", outlasted_pattern, [] {
    GrantCluster cluster;
    cluster.get_server().close_delay = 4700ms;
    return cluster.check_revocation();
  });
}

TEST(GrantRevocationTest, DoesNotSucceedWhileAServerIsPaused) {
  expect_rule_is_necessary("control.revocation_needs_every_server", outlasted_pattern, [] {
    GrantCluster cluster;
    cluster.get_host(2).pause();
    return cluster.check_revocation();
  });
}

TEST(GrantRevocationTest, FailureNamesTheServersAndARepetitionSucceeds) {
  GrantCluster cluster;
  cluster.start_controller();
  cluster.get_host(2).pause();
  for (int count = 0; count < 2; ++count) {
    const Status status = cluster.revoke_first_disk();
    EXPECT_THAT(status, HasError(StatusCode::kFailedPrecondition, "node 3 has not confirmed"));
    EXPECT_THAT(status.message(), testing::Not(testing::HasSubstr("node 2")));
    cluster.run_for(1h);
  }
  cluster.get_host(2).resume();
  cluster.run_for(1min);
  EXPECT_EQ(cluster.get_server().connection_count, 1);
  EXPECT_OK(cluster.revoke_first_disk());
  EXPECT_EQ(cluster.count_keys(revocation_key_prefix), 0);
}

TEST(GrantRevocationTest, RemovedServerIsNotAwaited) {
  GrantCluster cluster;
  cluster.get_host(2).kill();
  ASSERT_FALSE(cluster.revoke_first_disk().ok());
  cluster.get_node(2).update_record([](meta::NodeRecord& node) { node.set_is_removed(true); });
  EXPECT_OK(cluster.revoke_first_disk());
}

TEST(GrantRevocationTest, ReachesAServerThatHasJustJoined) {
  expect_rule_is_necessary(
      "control.revocation_lists_current_servers", outlasted_pattern, []() -> Status {
        GrantCluster cluster;
        // The watchers of a large prefix delay their refreshes.
        for (uint32_t id = 100; id < 400; ++id) {
          meta::NodeRecord node;
          node.set_id(id);
          cluster.get_etcd().put(meta::get_node_key(NodeId{id}), node.SerializeAsString());
        }
        cluster.run_for(1min);
        cluster.add_node();
        VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_node(3)));
        VARVE_RETURN_IF_ERROR(cluster.open_connection(first_disk, 3));
        cluster.cut_off_from_etcd(3);
        return cluster.check_revocation(3, 0);
      });
}

// etcd serves each request at once, but its response takes a second.
class StoreWithLateResponses final : public meta::MetaStore {
 public:
  explicit StoreWithLateResponses(meta::MetaStore& store) : store_(store) {}

  Task<Result<std::vector<meta::KeyValue>>> get_many(std::vector<std::string> keys) override {
    return delay_response(store_.get_many(std::move(keys)));
  }
  Task<Result<meta::ListResult>> list(std::string prefix, meta::Revision revision) override {
    return delay_response(store_.list(std::move(prefix), revision));
  }
  Task<Result<meta::CommitResult>> commit(meta::Transaction transaction) override {
    return delay_response(store_.commit(std::move(transaction)));
  }
  Task<> wait_for_change(std::string prefix, meta::Revision revision) override {
    return store_.wait_for_change(std::move(prefix), revision);
  }

 private:
  template <typename T>
  static Task<T> delay_response(Task<T> request) {
    T response = co_await request;
    co_await sleep_for(1s);
    co_return response;
  }

  meta::MetaStore& store_;
};

TEST(GrantRevocationTest, CoversAHandshakeThatHasReadTheGrant) {
  expect_rule_is_necessary(
      "control.revocation_covers_running_reads", outlasted_pattern, []() -> Status {
        GrantCluster cluster;
        StoreWithLateResponses store(cluster.get_node(1).get_context().meta);
        GrantCache& cache = cluster.get_server(1).cache;
        std::optional<Result<bool>> is_granted;
        Condition is_done;
        cluster.start_task(
            1, store_result(cache.read_grant(store, {"client", first_disk}), is_granted, is_done));
        cluster.run_for(100ms);
        Status status = cluster.revoke_first_disk();
        EXPECT_FALSE(is_granted);
        cluster.run_for(2s);
        if (is_granted->value() || cache.contains({"client", first_disk}))
          return absl::InternalError("a handshake outlasted its revocation");
        return status;
      });
}

TEST(GrantRevocationTest, UseThatBeginsAfterTheRevocationIsRevoked) {
  GrantCluster cluster;
  ASSERT_OK(cluster.revoke_first_disk());
  EXPECT_TRUE(cluster.get_server().first_checker.use_grant("client", first_disk)->is_revoked());
}

TEST(GrantRevocationTest, RevokedGrantIsRefusedDespiteStaleReads) {
  expect_rule_is_necessary("control.grant_reads_are_current", "a revoked grant was accepted",
                           []() -> Status {
                             GrantCluster cluster;
                             cluster.get_etcd().get_options().stale_read_probability = 0.9;
                             for (int round = 0; round < 20; ++round) {
                               cluster.grant_disk(first_disk);
                               // A stale list of the nodes can fail the command, but not its
                               // removal of the grant.
                               cluster.revoke_first_disk().IgnoreError();
                               if (cluster.open_connection(first_disk).ok())
                                 return absl::InternalError("a revoked grant was accepted");
                             }
                             return {};
                           });
}

TEST(GrantRevocationTest, ServerWithoutEtcdResumesOnlyCachedGrantsAndConfirms) {
  GrantCluster cluster;
  cluster.cut_off_from_etcd();
  cluster.run_for(1h);
  EXPECT_TRUE(cluster.may_resume(first_disk).value());
  EXPECT_EQ(cluster.may_resume(first_disk, "other").status().code(), StatusCode::kUnavailable);
  ASSERT_OK(cluster.revoke_first_disk());
  EXPECT_EQ(cluster.get_server().connection_count, 1);
  EXPECT_FALSE(cluster.may_resume(first_disk).value_or(false));
  EXPECT_TRUE(cluster.may_resume(second_disk).value());
}

TEST(GrantRevocationTest, ServerThatNoNodeReachesLearnsFromEtcd) {
  GrantCluster cluster;
  cluster.get_network().partition(cluster.get_host(0), cluster.get_host(2));
  EXPECT_FALSE(cluster.revoke_first_disk().ok());
  EXPECT_EQ(cluster.get_server().connection_count, 1);
}

TEST(GrantRevocationTest, ControllerCompletesTheRevocationOfAFailedNode) {
  GrantCluster cluster;
  cluster.start_controller();
  cluster.cut_off_from_etcd();
  cluster.get_network().partition(cluster.get_host(0), cluster.get_host(2));
  TaskGroup tasks;
  std::optional<Status> status;
  Condition is_done;
  tasks.spawn(store_result(cluster.start_revocation(), status, is_done));
  while (cluster.count_keys(grant_key_prefix) == 2) cluster.run_for(100us);
  cluster.get_host(0).kill();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_server().connection_count, 1);
  cluster.run_for(1h);
  EXPECT_EQ(cluster.count_keys(revocation_key_prefix), 1) << "node 1 has not confirmed";
  ASSERT_OK(cluster.run(cluster.start_node(0)));
  cluster.run_for(11min);
  EXPECT_EQ(cluster.count_keys(revocation_key_prefix), 0);
}

TEST(GrantRevocationTest, OutageOfEtcdAtAnyMomentLeavesNoConnectionOfARemovedGrant) {
  for (Duration delay = 0ms; delay < 100ms; delay += delay / 8 + 100us) {
    SCOPED_TRACE(fmt::format("delay_us={}", delay / 1us));
    GrantCluster cluster;
    cluster.cut_off_from_etcd();
    std::optional<Status> status;
    Condition is_done;
    TaskGroup revocation;
    revocation.spawn(store_result(cluster.start_revocation(), status, is_done));
    cluster.run_for(delay);
    cluster.get_etcd().get_options().is_available = false;
    cluster.run_for(1min);
    const bool is_removed = cluster.count_keys(grant_key_prefix) == 1;
    EXPECT_TRUE(!is_removed || cluster.get_server().connection_count == 1);
    EXPECT_TRUE(is_removed || status != Status());
    EXPECT_GE(cluster.get_server().connection_count, 1);
  }
}

TEST(GrantRevocationTest, LateDeliveryDoesNotCloseTheConnectionsOfALaterGrant) {
  GrantCluster cluster;
  cluster.get_host(1).kill();
  ASSERT_FALSE(cluster.revoke_first_disk().ok());
  cluster.grant_disk(first_disk);
  ASSERT_OK(cluster.open_connection(first_disk));
  ASSERT_OK(cluster.run(cluster.start_node(1)));
  cluster.start_controller();
  cluster.run_for(1h);
  EXPECT_EQ(cluster.count_keys(revocation_key_prefix), 0);
  EXPECT_EQ(cluster.get_server().connection_count, 2);
  EXPECT_TRUE(cluster.may_resume(first_disk).value());
}

TEST(GrantRevocationTest, CostInEtcdDoesNotFollowTheNumberOfClients) {
  const auto count_revisions = [](int client_count) {
    GrantCluster cluster;
    for (int index = 0; index < client_count; ++index) {
      cluster.grant_disk(first_disk, fmt::format("other-{}", index));
      EXPECT_OK(cluster.open_connection(first_disk, 2, fmt::format("other-{}", index)));
    }
    const meta::Revision first_revision = cluster.get_etcd().get_store().get_revision();
    EXPECT_OK(cluster.revoke_first_disk());
    cluster.run_for(1min);
    EXPECT_EQ(cluster.get_server().connection_count, client_count + 1);
    return get_value(cluster.get_etcd().get_store().get_revision()) - get_value(first_revision);
  };
  EXPECT_EQ(count_revisions(2000), count_revisions(0));
}

TEST(GrantRevocationTest, GrantsOfPurgedDisksLeaveEveryCache) {
  GrantCluster cluster;
  cluster.start_controller();
  cluster.cut_off_from_etcd();
  ASSERT_OK(cluster.run(
      cluster.get_node(0).call(remove_obsolete_grants(cluster.get_node(0).get_context().meta))));
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.get_server().cache.list_grants().empty());
  EXPECT_EQ(cluster.count_keys("grant"), 0);
}

TEST(GrantRevocationTest, RemovalByThePreviousReleaseClosesItsConnections) {
  GrantCluster cluster(meta::ClusterVersion::v2);
  cluster.start_task(2, node::follow_unrecorded_revocations(cluster.get_node(2).get_context(),
                                                            cluster.get_server().cache));
  cluster.run_for(2s);
  meta::Transaction transaction;
  transaction.mutations = {{get_grant_key("client", first_disk), std::nullopt},
                           {"last_revocation", "key"}};
  ASSERT_OK(cluster.run(
      cluster.get_node(0).call(cluster.get_node(0).get_context().meta.commit(transaction))));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_server().connection_count, 1);
}

TEST(GrantRevocationTest, ListsNoNameThatHasPassedToAnotherDisk) {
  GrantCluster cluster;
  for (const auto& [id, name] : {std::pair{1, "disk-1"}, {4, "disk-2"}}) {
    disk::DiskRecord record;
    record.set_id(id);
    record.set_name(name);
    cluster.get_etcd().put(disk::get_disk_key(DiskId{record.id()}), record.SerializeAsString());
  }
  EXPECT_THAT(cluster
                  .run(cluster.get_node(2).call(
                      cluster.get_server().first_checker.list_granted_names("client")))
                  .value(),
              ElementsAre("disk-1"));
}

}  // namespace
}  // namespace varve::control
