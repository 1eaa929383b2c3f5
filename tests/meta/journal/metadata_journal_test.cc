#include "meta/journal/metadata_journal.h"

#include "meta/transaction_runner.h"
#include "runtime/combinators.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::meta {
namespace {

using simulator::CommitFault;
using simulator::Host;
using testing::HasSubstr;

constexpr const char* lost_change_message = "an acknowledged change is lost";

Task<Result<Revision>> put_key(MetaStore& meta, std::string key, std::string value) {
  const auto replace_value = [&](Attempt& attempt) -> Task<Status> {
    VARVE_CO_RETURN_IF_ERROR(co_await attempt.read(key));
    attempt.put(key, value);
    co_return Status();
  };
  co_return co_await run_transaction(meta, {.waits_for_etcd = true}, replace_value);
}

// The parts of a node that use etcd.
struct JournalNode {
  JournalNode(Host& host, const NodeRecord& record, RecoveryCount count, bool sees_recoveries)
      : etcd(host.get_simulator().get_etcd()),
        floor(NodeId{record.id()}),
        session(NodeId{record.id()}, &floor),
        meta(session.adopt_store(etcd.create_client(host, count))),
        membership(*meta),
        server(std::in_place, host.get_runtime(), nullptr),
        journal(record, count,
                {.runtime = host.get_runtime(),
                 .meta = *meta,
                 .session = session,
                 .floor = floor,
                 .membership = membership,
                 .server = *server,
                 .create_record_store =
                     [&] {
                       return sees_recoveries ? etcd.create_recovery_record_client(host)
                                              : etcd.create_client(host);
                     },
                 .create_recovered_store =
                     [this, &host](RecoveryCount new_count) {
                       return etcd.create_client(host, new_count);
                     }},
                {"/data"}) {
    tasks.spawn(run_node(record));
  }
  ~JournalNode() {
    tasks.cancel_all();
    server.reset();
  }

  Task<> run_node(NodeRecord record) {
    co_await journal.load_files();
    EXPECT_OK(server->listen(record.control_address()));
    if (!(co_await journal.wait_until_etcd_is_recovered()).ok()) co_return;
    floor.set_is_etcd_accepted(true);
    tasks.spawn(join_cluster(std::move(record)));
    (co_await journal.watch_for_recovery()).IgnoreError();
  }
  Task<> join_cluster(NodeRecord record) {
    EXPECT_OK(
        co_await put_key(*meta, get_node_key(NodeId{record.id()}), record.SerializeAsString()));
    EXPECT_OK(co_await session.register_process(*meta));
    tasks.spawn(journal.record_join());
    (co_await session.wait_until_superseded(*meta)).IgnoreError();
  }

  simulator::SimulatedEtcd& etcd;
  RevisionFloor floor;
  EtcdSession session;
  std::unique_ptr<MetaStore> meta;
  Membership membership;
  std::optional<rpc::RpcServer> server;
  MetadataJournal journal;
  TaskGroup tasks;
};

// Node ids begin at 1. The key "old" is journaled before a test begins.
class JournalCluster : public simulator::Simulator {
 public:
  explicit JournalCluster(uint32_t node_count = 5, bool sees_recoveries = true,
                          std::vector<std::string> failure_domains = {})
      : sees_recoveries_(sees_recoveries) {
    get_etcd().put(cluster_version_key,
                   serialize_version_record({ClusterVersion::v3, ClusterVersion::v3}));
    for (uint32_t id = 1; id <= node_count; ++id) {
      NodeRecord& record = records_[id];
      record.set_id(id);
      record.set_control_address(add_host(fmt::format("node{}", id)).get_name() + ":7000");
      if (!failure_domains.empty()) record.set_failure_domain(failure_domains.at(id - 1));
      start_node(id);
    }
    run_for(5s);
    EXPECT_OK(put(1, "old", "value"));
    run_for(1s);
  }
  ~JournalCluster() {
    for (const auto& [id, record] : records_) get_host(id).kill();
  }

  Host& get_host(uint32_t id) { return *find_host(fmt::format("node{}", id)); }
  MetaStore& get_meta(uint32_t id) { return *nodes_.at(id)->meta; }
  JournalNode& get_node(uint32_t id) { return *nodes_.at(id); }

  void start_node(uint32_t id) {
    Host& host = get_host(id);
    host.cut_power();
    const Seal seal = run(host.get_runtime().call(load_seal(host.get_disk(), {"/data"})));
    nodes_[id] = &host.create_object<JournalNode>(host.get_runtime(), host, records_.at(id),
                                                  seal.recovery_count, sees_recoveries_);
  }
  // Waits for the nodes to notice a recovery, and restarts those that have.
  void restart_recovered_nodes() {
    run_for(20s);
    for (const auto& [id, record] : records_) {
      if (get_host(id).is_running() && nodes_.at(id)->journal.requires_restart()) start_node(id);
    }
    run_for(5s);
  }
  void block_streams(std::initializer_list<uint32_t> ids, bool is_blocked = true) {
    for (const uint32_t id : ids) get_etcd().block_change_streams(get_host(id), is_blocked);
  }
  void kill_nodes(std::initializer_list<uint32_t> ids) {
    for (const uint32_t id : ids) get_host(id).cut_power();
  }

  template <typename T>
  T run_on_node(uint32_t id, Task<T> task, Duration timeout = 20s) {
    return run(get_host(id).get_runtime().call(run_with_timeout(timeout, std::move(task))));
  }
  // Sends one transaction, without a read before it.
  Status put(uint32_t id, const std::string& key, std::string value, Duration timeout = 20s) {
    Transaction transaction;
    transaction.mutations.push_back({key, std::move(value)});
    return run_on_node(id, get_meta(id).commit(std::move(transaction)), timeout).status();
  }

  // The driver coordinates, so that any node may fail. A refusal is kFailedPrecondition.
  Result<RecoverResponse> recover(Duration timeout = 2min, bool is_forced = false) {
    RecoverRequest request;
    request.set_is_confirmed(true);
    request.set_is_forced(is_forced);
    for (const auto& [id, record] : records_)
      (*request.mutable_control_addresses())[id] = record.control_address();
    const Host& host = get_driver().get_host();
    rpc::RpcClient rpc(get_driver(), nullptr);
    const auto record_store = get_etcd().create_recovery_record_client(host);
    const auto create_store = [&](RecoveryCount count) {
      return get_etcd().create_client(host, count);
    };
    VARVE_ASSIGN_OR_RETURN(RecoverResponse response,
                           run(recover_etcd({rpc, *record_store, create_store}, request), timeout));
    if (!response.refusal().empty()) return absl::FailedPreconditionError(response.refusal());
    return response;
  }
  Result<RecoverResponse> lose_and_recover_etcd() {
    get_etcd().lose_data();
    return recover();
  }
  Status check_key_exists(const std::string& key) {
    if (get_etcd().get_store().get(key).exists()) return {};
    return make_error(StatusCode::kDataLoss, "{}: key={}", lost_change_message, key);
  }

 private:
  const bool sees_recoveries_;
  std::map<uint32_t, NodeRecord> records_;
  std::map<uint32_t, JournalNode*> nodes_;
};

std::map<std::string, std::string> list_values(const simulator::RevisionedStore& store) {
  std::map<std::string, std::string> values;
  for (const KeyValue& entry : store.list("").entries) values[entry.key] = entry.value;
  values.erase("imported_key_count");
  return values;
}

TEST(MetadataJournalTest, RecoversEveryKeyInTheOrderOfItsRevisionWithoutTwoNodes) {
  JournalCluster cluster;
  // This fills several files, pages and transactions.
  for (int index = 600; index > 0; --index) {
    const std::string key = fmt::format("keys/{}", index % 400);
    cluster.get_etcd().put(key, std::string(index % 100 == 1 ? 700'000 : index * 7, 'v'));
    if (index % 3 == 0) {
      Transaction removal;
      removal.mutations.push_back({key, std::nullopt});
      cluster.get_etcd().apply(removal);
    }
    cluster.run_for(5ms);
  }
  ASSERT_OK(cluster.put(1, "empty", ""));
  const simulator::RevisionedStore former_store = cluster.get_etcd().get_store();
  cluster.kill_nodes({1, 2});
  ASSERT_OK(cluster.lose_and_recover_etcd());
  const simulator::RevisionedStore& store = cluster.get_etcd().get_store();
  EXPECT_TRUE(list_values(store) == list_values(former_store));
  std::vector<KeyValue> entries = former_store.list("keys/").entries;
  std::ranges::sort(entries, {}, &KeyValue::revision);
  EXPECT_TRUE(std::ranges::is_sorted(
      entries, {}, [&](const KeyValue& entry) { return store.get(entry.key).revision; }));
  cluster.restart_recovered_nodes();
  EXPECT_OK(cluster.put(3, "new", "value"));
}

TEST(MetadataJournalTest, CommitReturnsOnlyOnceItIsJournaled) {
  expect_rule_is_necessary("meta.commit_waits_for_journal", lost_change_message, []() -> Status {
    JournalCluster cluster;
    cluster.block_streams({1, 2, 3, 4, 5});
    const Status status = cluster.put(1, "new", "value");
    VARVE_RETURN_IF_ERROR(cluster.lose_and_recover_etcd());
    return cluster.check_key_exists(status.ok() ? "new" : "old");
  });
}

// Each function returns whether a node has seen that "new" has replaced "old".
Status check_read_is_journaled(const std::function<bool(JournalCluster&)>& sees_change) {
  JournalCluster cluster;
  cluster.block_streams({1, 2, 3, 4, 5});
  Transaction transaction;
  transaction.mutations = {{"old", std::nullopt}, {"new", "value"}};
  cluster.get_etcd().apply(transaction);
  const bool has_seen_change = sees_change(cluster);
  VARVE_RETURN_IF_ERROR(cluster.lose_and_recover_etcd());
  return cluster.check_key_exists(has_seen_change ? "new" : "old");
}

TEST(MetadataJournalTest, ReadsReturnOnlyWhatIsJournaled) {
  const std::function<bool(JournalCluster&)> reads[] = {
      [](auto& cluster) { return cluster.run_on_node(1, cluster.get_meta(1).get("new")).ok(); },
      [](auto& cluster) { return cluster.run_on_node(1, cluster.get_meta(1).get("old")).ok(); },
      [](auto& cluster) {
        return cluster.run_on_node(1, cluster.get_meta(1).get_current({"new"})).ok();
      },
      [](auto& cluster) { return cluster.run_on_node(1, cluster.get_meta(1).list("old")).ok(); },
      [](auto& cluster) {
        return cluster.run_on_node(1, cluster.get_meta(1).list_page("old", "", 1, {})).ok();
      },
      [](auto& cluster) {
        return cluster.run_on_node(1, cluster.get_meta(1).list_changes("old", {})).ok();
      }};
  for (const auto& read : reads) {
    expect_rule_is_necessary("meta.read_waits_for_journal", lost_change_message,
                             [&] { return check_read_is_journaled(read); });
  }
}

TEST(MetadataJournalTest, TwoCopiesAreNotEnough) {
  expect_rule_is_necessary("meta.journal_needs_three_copies", lost_change_message, []() -> Status {
    JournalCluster cluster;
    cluster.block_streams({3, 4, 5});
    const Status status = cluster.put(1, "new", "value");
    cluster.kill_nodes({1, 2});
    VARVE_RETURN_IF_ERROR(cluster.lose_and_recover_etcd());
    return cluster.check_key_exists(status.ok() ? "new" : "old");
  });
}

TEST(MetadataJournalTest, RecoveryTakesTheNewestJournal) {
  expect_rule_is_necessary("meta.recovery_takes_newest_journal", lost_change_message,
                           []() -> Status {
                             JournalCluster cluster;
                             cluster.block_streams({1, 2});
                             VARVE_RETURN_IF_ERROR(cluster.put(1, "new", "value"));
                             cluster.kill_nodes({3, 4});
                             VARVE_RETURN_IF_ERROR(cluster.lose_and_recover_etcd());
                             return cluster.check_key_exists("new");
                           });
}

// Only nodes 3, 4 and 5 have "new". lose_copy removes that of node 3.
Status check_recovery_without_all_copies(const std::function<void(JournalCluster&)>& lose_copy) {
  JournalCluster cluster;
  cluster.block_streams({1, 2});
  VARVE_RETURN_IF_ERROR(cluster.put(1, "new", "value"));
  VARVE_RETURN_IF_ERROR(cluster.put(1, "newer", "value"));
  cluster.kill_nodes({3, 4, 5});
  cluster.get_etcd().lose_data();
  lose_copy(cluster);
  cluster.run_for(1s);
  if (cluster.recover().ok()) return cluster.check_key_exists("new");
  cluster.start_node(4);
  cluster.run_for(1s);
  VARVE_RETURN_IF_ERROR(cluster.recover());
  return cluster.check_key_exists("new");
}

TEST(MetadataJournalTest, RecoveryWaitsForAllButTwoNodes) {
  expect_rule_is_necessary("meta.recovery_needs_all_but_two_nodes", lost_change_message, [] {
    return check_recovery_without_all_copies([](JournalCluster& /*cluster*/) {});
  });
}

TEST(MetadataJournalTest, EmptyNodeCountsAsMissing) {
  expect_rule_is_necessary("meta.empty_node_counts_as_missing", lost_change_message, [] {
    return check_recovery_without_all_copies([](JournalCluster& cluster) {
      cluster.get_host(3).get_disk().wipe();
      cluster.start_node(3);
    });
  });
}

TEST(MetadataJournalTest, NodeWithADamagedJournalCountsAsMissing) {
  EXPECT_OK(check_recovery_without_all_copies([](JournalCluster& cluster) {
    simulator::SimulatedDisk& disk = cluster.get_host(3).get_disk();
    for (const std::string& path : disk.list_files("keys-"))
      disk.get_contents(path).flip_bit(50, 0);
    cluster.start_node(3);
  }));
}

TEST(MetadataJournalTest, NodeThatHasLostItsLastFramesCountsAsMissing) {
  expect_rule_is_necessary(
      "meta.journal_records_its_position", lost_change_message, []() -> Status {
        JournalCluster cluster;
        cluster.block_streams({1, 2});
        simulator::SimulatedDisk& disk = cluster.get_host(3).get_disk();
        const simulator::SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
        VARVE_RETURN_IF_ERROR(cluster.put(1, "new", "value"));
        cluster.kill_nodes({3, 4, 5});
        cluster.get_etcd().lose_data();
        simulator::SimulatedDisk::Snapshot damaged_state = disk.take_snapshot();
        for (const std::string& path : disk.list_files("keys-"))
          damaged_state.files.at(path) = snapshot.files.at(path);
        disk.roll_back(damaged_state);
        cluster.start_node(3);
        cluster.run_for(1s);
        if (cluster.recover().ok()) return cluster.check_key_exists("new");
        cluster.start_node(4);
        cluster.run_for(1s);
        VARVE_RETURN_IF_ERROR(cluster.recover());
        return cluster.check_key_exists("new");
      });
}

// Node 3 has the newest journal, and fails between its description and its seal.
TEST(MetadataJournalTest, ForcedRecoveryTakesNoOlderJournalThanItHasSeen) {
  JournalCluster cluster;
  cluster.block_streams({1, 2});
  ASSERT_OK(cluster.put(1, "new", "value"));
  cluster.kill_nodes({4, 5});
  cluster.get_etcd().lose_data();
  cluster.get_etcd().set_commit_hook([&](const Host& host, const Transaction&) {
    if (&host == &cluster.get_driver().get_host()) cluster.kill_nodes({3});
    return simulator::CommitFault::none;
  });
  EXPECT_TRUE(absl::IsAborted(cluster.recover(2min, /*is_forced=*/true).status()));
  cluster.get_etcd().set_commit_hook({});
  cluster.start_node(3);
  cluster.run_for(1s);
  ASSERT_OK(cluster.recover(2min, /*is_forced=*/true));
  EXPECT_OK(cluster.check_key_exists("new"));
}

TEST(MetadataJournalTest, HolderReportsUnwritableFilesUntilTheyWork) {
  JournalCluster cluster;
  const JournalHolder& holder = cluster.get_node(3).journal.get_holder();
  EXPECT_TRUE(holder.can_acknowledge());
  cluster.get_host(3).get_disk().get_options().write_error_probability = 1;
  ASSERT_OK(cluster.put(1, "new", "value"));
  // No request arrives in this time.
  cluster.run_for(15min);
  EXPECT_FALSE(holder.can_acknowledge());
  EXPECT_FALSE(holder.get_write_error().ok());
  cluster.get_host(3).get_disk().get_options().write_error_probability = 0;
  cluster.run_for(5s);
  EXPECT_TRUE(holder.can_acknowledge());
  EXPECT_OK(holder.get_write_error());
}

TEST(MetadataJournalTest, DamagedJournalIsReplacedAtTheNextStart) {
  JournalCluster cluster;
  simulator::SimulatedDisk& disk = cluster.get_host(3).get_disk();
  cluster.kill_nodes({3});
  for (const std::string& path : disk.list_files("keys-")) disk.get_contents(path).flip_bit(50, 0);
  cluster.start_node(3);
  cluster.run_for(5s);
  cluster.kill_nodes({1, 2});
  EXPECT_OK(cluster.lose_and_recover_etcd());
}

// The nodes reach only the former etcd, which returns after the recovery.
Status check_former_etcd_gets_nothing_journaled(bool restarts_nodes) {
  JournalCluster cluster(5, /*sees_recoveries=*/false);
  const simulator::RevisionedStore former_store = cluster.get_etcd().get_store();
  cluster.kill_nodes({1, 2});
  VARVE_RETURN_IF_ERROR(cluster.lose_and_recover_etcd());
  cluster.get_etcd().restore_lost_data(RecoveryCount{}, former_store);
  for (uint32_t id = 1; id <= (restarts_nodes ? 5 : 2); ++id) cluster.start_node(id);
  cluster.run_for(5s);
  return cluster.check_key_exists(cluster.put(1, "new", "value").ok() ? "new" : "old");
}

TEST(MetadataJournalTest, FormerEtcdGetsNothingJournaled) {
  expect_rule_is_necessary("meta.recovery_seals_holders", lost_change_message,
                           [] { return check_former_etcd_gets_nothing_journaled(false); });
}

TEST(MetadataJournalTest, FormerEtcdGetsNothingJournaledAfterARestart) {
  expect_rule_is_necessary("meta.seal_outlives_process", lost_change_message,
                           [] { return check_former_etcd_gets_nothing_journaled(true); });
}

TEST(MetadataJournalTest, NodeThatHasMissedARecoveryReadsNoFormerKey) {
  expect_rule_is_necessary("meta.recovery_removes_former_identities", "stale", []() -> Status {
    JournalCluster cluster;
    cluster.get_host(1).pause();
    const simulator::RevisionedStore snapshot = cluster.get_etcd().get_store();
    VARVE_RETURN_IF_ERROR(cluster.put(2, "new", "value"));
    cluster.get_etcd().restore_lost_data(RecoveryCount{}, snapshot);
    VARVE_RETURN_IF_ERROR(cluster.recover());
    cluster.get_host(1).resume();
    const Result<KeyValue> entry = cluster.run_on_node(1, cluster.get_meta(1).get("old"));
    return entry.ok() ? absl::DataLossError("a stale key was read") : Status();
  });
}

TEST(MetadataJournalTest, NoNodeUsesTheKeysOfAnInterruptedRecovery) {
  expect_rule_is_necessary("meta.recovery_is_published_last", lost_change_message, []() -> Status {
    JournalCluster cluster;
    cluster.get_etcd().lose_data();
    cluster.get_etcd().set_commit_hook([](const Host& /*client*/, const Transaction& transaction) {
      return transaction.mutations.size() > 5 ? CommitFault::lose_request : CommitFault::none;
    });
    EXPECT_THAT(cluster.recover().status().message(), HasSubstr("accepted no write"));
    for (uint32_t id = 1; id <= 5; ++id) cluster.start_node(id);
    const Result<KeyValue> entry = cluster.run_on_node(1, cluster.get_meta(1).get("old"));
    if (entry.ok() && !entry->exists()) return absl::DataLossError(lost_change_message);
    EXPECT_THAT(cluster.get_node(1).journal.get_fault().message(), HasSubstr("repeat it"));
    cluster.get_etcd().set_commit_hook({});
    VARVE_ASSIGN_OR_RETURN(const RecoverResponse response, cluster.recover());
    EXPECT_EQ(response.recovery_count(), 2);
    cluster.restart_recovered_nodes();
    VARVE_RETURN_IF_ERROR(cluster.put(1, "new", "value"));
    return cluster.check_key_exists("old");
  });
}

TEST(MetadataJournalTest, RevisionsKeepGrowingThroughRecoveries) {
  expect_rule_is_necessary(
      "meta.recovery_offsets_revisions", "the epoch has fallen", []() -> Status {
        JournalCluster cluster;
        // Node 5 keeps the journal of count 0, and must not be the source of the second recovery.
        for (int round = 0; round < 2; ++round) {
          VARVE_RETURN_IF_ERROR(cluster.put(1, "gc/epoch", fmt::to_string(round)));
          const Revision epoch = cluster.get_etcd().get_store().get("gc/epoch").revision;
          cluster.kill_nodes({5});
          cluster.get_etcd().lose_data();
          if (round == 1) cluster.start_node(5);
          cluster.run_for(1s);
          VARVE_RETURN_IF_ERROR(cluster.recover());
          const KeyValue entry = cluster.get_etcd().get_store().get("gc/epoch");
          if (entry.revision <= epoch) return absl::DataLossError("the epoch has fallen");
          EXPECT_EQ(entry.value, fmt::to_string(round));
          cluster.restart_recovered_nodes();
        }
        return cluster.put(5, "new", "value");
      });
}

TEST(MetadataJournalTest, StalledWatchesAreReplaced) {
  expect_rule_is_necessary("meta.journal_replaces_stalled_watch", "timed out", [] {
    JournalCluster cluster;
    for (uint32_t id = 1; id <= 5; ++id)
      cluster.get_etcd().stall_change_streams(cluster.get_host(id));
    return cluster.put(1, "new", "value", 500ms);
  });
}

TEST(MetadataJournalTest, WatchThatIsBehindACompactionIsReplacedByAListing) {
  JournalCluster cluster;
  cluster.block_streams({1, 2, 3});
  for (int index = 0; index < 3; ++index) cluster.get_etcd().put("missed", "value");
  cluster.get_etcd().compact();
  ASSERT_OK(cluster.put(1, "new", "value"));
  cluster.kill_nodes({4, 5});
  ASSERT_OK(cluster.lose_and_recover_etcd());
  EXPECT_OK(cluster.check_key_exists("missed"));
}

TEST(MetadataJournalTest, TwoPausedNodesDelayNothing) {
  JournalCluster cluster;
  cluster.get_host(1).pause();
  cluster.get_host(2).pause();
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(cluster.put(5, "new", "value", 20ms));
    cluster.run_for(100ms);
  }
}

TEST(MetadataJournalTest, OtherNodesReplaceFailedHolders) {
  JournalCluster cluster(9);
  EXPECT_THAT(cluster.get_host(9).get_disk().list_files("keys-"), testing::IsEmpty());
  cluster.kill_nodes({1, 2});
  cluster.get_host(3).pause();
  cluster.get_host(4).get_disk().get_options().write_error_probability = 1;
  EXPECT_OK(cluster.put(9, "new", "value", 4s));
}

TEST(MetadataJournalTest, NodesWithoutAJournalCountAsPresent) {
  JournalCluster cluster(9);
  cluster.kill_nodes({1, 2});
  ASSERT_OK(cluster.lose_and_recover_etcd());
  EXPECT_OK(cluster.check_key_exists("old"));
}

TEST(MetadataJournalTest, ThreeNodesWorkAndRecoverWithoutOne) {
  JournalCluster cluster(3);
  cluster.kill_nodes({3});
  ASSERT_OK(cluster.put(1, "new", "value"));
  cluster.kill_nodes({2});
  EXPECT_THAT(cluster.lose_and_recover_etcd().status().message(),
              HasSubstr("nodes [2, 3] are missing, and at most 1 may be"));
  cluster.start_node(3);
  cluster.run_for(1s);
  ASSERT_OK(cluster.recover());
  EXPECT_OK(cluster.check_key_exists("new"));
}

TEST(MetadataJournalTest, OneFailureDomainIsEnoughOnlyWhileTheOthersAreLate) {
  JournalCluster cluster(5, true, {"a", "a", "a", "b", "b"});
  cluster.block_streams({4, 5});
  EXPECT_TRUE(absl::IsDeadlineExceeded(cluster.put(1, "new", "value", 1s)));
  EXPECT_OK(cluster.put(1, "new", "value", 3s));
  EXPECT_OK(cluster.put(1, "new", "value", 20ms));
}

TEST(MetadataJournalTest, TooFewNodesStillReadAndWriteNodeRecordsAndNameTheCause) {
  JournalCluster cluster;
  cluster.kill_nodes({3, 4, 5});
  EXPECT_THAT(cluster.put(1, "new", "value").message(), HasSubstr("node 3 lacks it"));
  EXPECT_THAT(cluster.get_node(1).journal.get_fault().message(), HasSubstr("too few nodes"));
  EXPECT_OK(cluster.put(1, "controller", "value"));
  EXPECT_OK(cluster.run_on_node(1, cluster.get_node(1).membership.refresh()));
  cluster.start_node(3);
  EXPECT_OK(cluster.put(1, "new", "value"));
  EXPECT_OK(cluster.get_node(1).journal.get_fault());
}

TEST(MetadataJournalTest, CopyOfARemovedNodeDoesNotCount) {
  JournalCluster cluster;
  cluster.block_streams({4, 5});
  // The view of node 1 still lacks the removal when its requests leave.
  NodeRecord record;
  record.set_id(3);
  record.set_is_removed(true);
  Transaction removal;
  removal.mutations = {{get_node_key(NodeId{3}), record.SerializeAsString()}, {"new", "value"}};
  EXPECT_FALSE(cluster.run_on_node(1, cluster.get_meta(1).commit(removal)).ok());
}

TEST(MetadataJournalTest, WorkingEtcdIsNotRecovered) {
  JournalCluster cluster;
  EXPECT_THAT(cluster.recover().status().message(), HasSubstr("etcd needs no recovery"));
  EXPECT_OK(cluster.put(1, "new", "value"));
}

TEST(MetadataJournalTest, NoNodeIsSealedWhileEtcdAcceptsNoWrite) {
  JournalCluster cluster;
  cluster.get_etcd().get_options().is_available = false;
  EXPECT_THAT(cluster.recover().status().message(), HasSubstr("accepted no write"));
  cluster.get_etcd().get_options().is_available = true;
  EXPECT_OK(cluster.put(1, "new", "value"));
}

TEST(MetadataJournalTest, IdleClusterSendsNothing) {
  JournalCluster cluster;
  const Revision revision = cluster.get_etcd().get_store().get_revision();
  cluster.run_for(30min);
  EXPECT_EQ(cluster.get_etcd().get_store().get_revision(), revision);
  EXPECT_OK(cluster.put(1, "new", "value", 50ms));
}

}  // namespace
}  // namespace varve::meta
