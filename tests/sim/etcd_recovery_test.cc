#include <google/protobuf/text_format.h>

#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "support/known_failure.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

// A whole cluster loses etcd. The rules of the metadata journal have their tests in tests/meta.

namespace varve {
namespace {

class RecoveryCluster : public NodeCluster {
 public:
  explicit RecoveryCluster(uint64_t seed = 1) : NodeCluster(seed, 5) {
    run_for(5s);
    EXPECT_OK(create_disk("a"));
  }

  Status create_disk(const std::string& name) {
    admin::Change change;
    auto& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name(name);
    disk.set_size_bytes(mebibyte);
    return run(apply_change(change));
  }
  Result<std::unique_ptr<nbd::NbdClient>> connect_to_disk(const std::string& name) {
    return run(
        nbd::NbdClient::connect(get_driver(), draw_nbd_address(/*uses_gateway=*/true), name));
  }
  Status write_block(nbd::NbdClient& client, uint64_t index) {
    Buffer block = Buffer::allocate(block_size);
    std::ranges::fill(block, static_cast<std::byte>(index + 1));
    return run(client.write(index * block_size, std::move(block)), 1min);
  }
  Status check_blocks(nbd::NbdClient& client, uint64_t block_count) {
    VARVE_ASSIGN_OR_RETURN(const Buffer bytes, run(client.read(0, block_count * block_size), 1min));
    for (uint64_t offset = 0; offset < bytes.size(); ++offset) {
      if (bytes.data()[offset] != static_cast<std::byte>(offset / block_size + 1))
        return make_error(StatusCode::kDataLoss, "the byte at offset={} is wrong", offset);
    }
    return {};
  }
  Status apply_text_change(const std::string& text) {
    admin::Change change;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &change)) << text;
    return run(apply_change(change), 2min);
  }
  admin::DiskDetails describe_disk(const std::string& name) {
    admin::Query query;
    query.set_describe_disk(name);
    return run(get_admin().run_query(query), 2min).value().details();
  }
  uint64_t read_history_bytes(const std::string& project_name) {
    run_for(2s);  // A report repeats a sample of the last second.
    admin::Query query;
    query.mutable_read_usage()->set_project_name(project_name);
    return run(get_admin().run_query(query), 2min).value().usage().sum().history_bytes();
  }
  // Writes the first block_count blocks through a connection of its own.
  Status write_blocks(const std::string& name, uint64_t block_count) {
    VARVE_ASSIGN_OR_RETURN(const auto client, connect_to_disk(name));
    for (uint64_t index = 0; index < block_count; ++index)
      VARVE_RETURN_IF_ERROR(write_block(*client, index));
    run(client->disconnect());
    return {};
  }
  Status collect_garbage() {
    admin::Query query;
    query.mutable_collect_garbage();
    return run(get_admin().run_query(query), 2min).status();
  }
};

TEST(EtcdRecoveryTest, RunningClientLosesNothingWithEtcdAndTwoNodes) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(5); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RecoveryCluster cluster(seed);
    const auto client = cluster.connect_to_disk("a").value();
    for (uint64_t index = 0; index < 40; ++index) {
      ASSERT_OK(cluster.write_block(*client, index));
      cluster.run_for(cluster.get_random().draw_duration({0s, 1s}));
      if (index == 20) ASSERT_OK(cluster.collect_garbage());
    }
    ASSERT_OK(cluster.create_disk("b"));
    cluster.get_etcd().lose_data();
    for (const uint64_t index : {seed % 5, (seed + 1) % 5}) {
      cluster.get_host(index).cut_power();
      cluster.get_host(index).get_disk().wipe();
    }
    ASSERT_OK(cluster.run(cluster.recover_etcd(cluster.get_host((seed + 2) % 5))));
    ASSERT_OK(cluster.write_block(*client, 40));
    EXPECT_OK(cluster.check_blocks(*client, 41));
    for (size_t index = 0; index < 5; ++index)
      cluster.start_node_if_stopped(cluster.get_host(index));
    cluster.run_for(2min);
    EXPECT_OK(cluster.run(cluster.check_health()));
    EXPECT_OK(cluster.collect_garbage());
    EXPECT_OK(cluster.run(cluster.scrub()));
    cluster.restart_all_nodes();
    EXPECT_OK(cluster.check_blocks(*client, 41));
    EXPECT_OK(cluster.connect_to_disk("b"));
  }
}

// Only nodes 1 and 2 can journal the change, and both are lost with etcd.
TEST(EtcdRecoveryTest, RecoveryUndoesNoConfirmedDrainOrRemoval) {
  for (const bool is_removal : {false, true}) {
    expect_rule_is_necessary("control.departure_waits_for_journal", "undone", [&]() -> Status {
      RecoveryCluster cluster(get_first_seed());
      for (const size_t index : {2, 3, 4}) cluster.get_host(index).cut_power();
      cluster.run_for(5s);
      admin::Change change;
      is_removal ? change.set_remove_node(5) : change.set_drain_node(5);
      change.set_is_removal_forced(is_removal);
      const Status status = cluster.run(cluster.apply_change(change), 5min);
      cluster.get_etcd().lose_data();
      for (const size_t index : {0, 1}) cluster.get_host(index).cut_power();
      for (const size_t index : {2, 3, 4}) cluster.start_node_if_stopped(cluster.get_host(index));
      cluster.run_for(5s);
      VARVE_RETURN_IF_ERROR(cluster.run(cluster.recover_etcd(cluster.get_host(2))));
      VARVE_ASSIGN_OR_RETURN(
          const auto node, meta::parse_versioned<meta::NodeRecord>(
                               cluster.get_etcd().get_store().get(meta::get_node_key(NodeId{5}))));
      if (status.ok() && !node.value.is_removed() && !node.value.is_draining())
        return absl::DataLossError("a confirmed change is undone");
      EXPECT_THAT(status.ToString(), testing::HasSubstr("metadata journals"));
      return {};
    });
  }
}

// A repeated command has this effect too, since an interrupted recovery continues on its node.
TEST(EtcdRecoveryTest, SecondRecoveryDuringTheRestartDelaysNoTakeover) {
  RecoveryCluster cluster;
  const auto client = cluster.connect_to_disk("a").value();
  ASSERT_OK(cluster.write_block(*client, 0));
  cluster.get_etcd().lose_data();
  cluster.run_for(100ms);
  ASSERT_OK(cluster.write_block(*client, 1));
  for (const size_t index : {3, 4}) cluster.get_host(index).cut_power();
  ASSERT_OK(cluster.run(cluster.recover_etcd(cluster.get_host(0))));
  std::set<size_t> running_indexes{0, 1, 2};
  ASSERT_TRUE(cluster.run_until([&] {
    std::erase_if(running_indexes,
                  [&](size_t index) { return !cluster.get_host(index).is_running(); });
    return running_indexes.empty();
  }));
  cluster.get_etcd().lose_data();
  cluster.run_for(5s);
  ASSERT_OK(cluster.run(cluster.recover_etcd(cluster.get_host(0))));
  ASSERT_OK(cluster.write_block(*client, 2));
  EXPECT_OK(cluster.check_blocks(*client, 3));
}

TEST(EtcdRecoveryTest, SecondRecoveryWhileTheLogOpensDelaysNoTakeover) {
  RecoveryCluster cluster(get_first_seed());
  const auto client = cluster.connect_to_disk("a").value();
  ASSERT_OK(cluster.write_block(*client, 0));
  cluster.get_etcd().lose_data();
  cluster.run_for(100ms);
  ASSERT_OK(cluster.write_block(*client, 1));
  for (const size_t index : {3, 4}) cluster.get_host(index).cut_power();
  ASSERT_OK(cluster.run(cluster.recover_etcd(cluster.get_host(0))));
  // A log that opens registers its start, and then publishes its position.
  std::map<const simulator::Host*, int> commit_counts;
  std::set<const simulator::Host*> blocked_hosts;
  cluster.get_etcd().set_commit_hook([&](const simulator::Host& host,
                                         const meta::Transaction& transaction) {
    const auto is_log_record = [](const meta::Transaction::Mutation& mutation) {
      return mutation.key.starts_with("log_nodes/");
    };
    if (std::ranges::none_of(transaction.mutations, is_log_record) || ++commit_counts[&host] == 1) {
      return simulator::CommitFault::none;
    }
    blocked_hosts.insert(&host);
    return simulator::CommitFault::lose_request;
  });
  ASSERT_TRUE(cluster.run_until([&] { return blocked_hosts.size() == 3; }));
  cluster.get_etcd().lose_data();
  cluster.get_etcd().set_commit_hook({});
  cluster.run_for(5s);
  ASSERT_OK(cluster.run(cluster.recover_etcd(cluster.get_host(0))));
  ASSERT_OK(cluster.write_block(*client, 2));
  EXPECT_OK(cluster.check_blocks(*client, 3));
}

// The journals of nodes 1 and 2 lack the fold of block 1. With loses_restarts, they also lack a
// restart of each other node, and the log has a later write. Those three nodes miss the forced
// recovery, and return after it. A restarted log finds block 1 again, unless idle_duration lets it
// release the folded file.
Result<std::unique_ptr<nbd::NbdClient>> force_stale_recovery(RecoveryCluster& cluster,
                                                             bool loses_restarts = false,
                                                             Duration idle_duration = 30s) {
  VARVE_ASSIGN_OR_RETURN(auto client, cluster.connect_to_disk("a"));
  VARVE_RETURN_IF_ERROR(cluster.write_block(*client, 0));
  cluster.run_for(30s);
  for (const size_t index : {0, 1})
    cluster.get_etcd().block_change_streams(cluster.get_host(index), true);
  VARVE_RETURN_IF_ERROR(cluster.write_block(*client, 1));
  cluster.run_for(idle_duration);
  if (loses_restarts) {
    for (const size_t index : {2, 3, 4}) {
      cluster.get_host(index).cut_power();
      cluster.start_node_if_stopped(cluster.get_host(index));
      cluster.run_for(15s);
    }
    VARVE_RETURN_IF_ERROR(cluster.write_block(*client, 2));
  }
  cluster.get_etcd().lose_data();
  for (const size_t index : {2, 3, 4}) cluster.get_host(index).cut_power();
  for (const size_t index : {0, 1})
    cluster.get_etcd().block_change_streams(cluster.get_host(index), false);
  simulator::Host& host = cluster.get_host(0);
  EXPECT_TRUE(absl::IsFailedPrecondition(cluster.run(cluster.recover_etcd(host)).status()));
  VARVE_ASSIGN_OR_RETURN(
      const meta::RecoverResponse response,
      cluster.run(cluster.recover_etcd(host, /*is_confirmed=*/true, /*is_forced=*/true)));
  EXPECT_THAT(response.excess_missing_node_ids(), testing::ElementsAre(3, 4, 5));
  EXPECT_GT(response.journals(0).seen_revision(), response.journals(0).revision());
  for (const size_t index : {2, 3, 4}) cluster.start_node_if_stopped(cluster.get_host(index));
  cluster.run_for(30s);
  return client;
}

// A log that continues after the dropped batches of a lost fold has a gap, as after a loss of
// nodes.
Status accept_losses(RecoveryCluster& cluster) {
  admin::Query query;
  query.mutable_list_lost_streams();
  VARVE_ASSIGN_OR_RETURN(const auto response,
                         cluster.run(cluster.get_admin().run_query(query), 2min));
  if (response.lost_streams().empty()) return {};
  admin::Change change;
  admin::AcceptLosses& losses = *change.mutable_accept_losses();
  for (const admin::LostStream& stream : response.lost_streams())
    losses.add_stream_ids(stream.id());
  losses.set_are_hosts_off(true);
  losses.set_suffix("");
  return cluster.run(cluster.apply_change(change), 2min);
}

// Without the rule, the client continues in about three of four seeds.
TEST(EtcdRecoveryTest, ForcedRecoveryFencesEveryClient) {
  const auto check_fence = []() -> Status {
    for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(6); ++seed) {
      RecoveryCluster cluster(seed);
      VARVE_ASSIGN_OR_RETURN(const auto client, force_stale_recovery(cluster));
      if (cluster.write_block(*client, 3).ok())
        return absl::InternalError("a client continues on a disk that may lack its write");
      VARVE_RETURN_IF_ERROR(accept_losses(cluster));
      if (cluster.write_block(*client, 3).ok())
        return absl::InternalError("a client continues on the clone of its disk");
      VARVE_ASSIGN_OR_RETURN(const auto new_client, cluster.connect_to_disk("a"));
      VARVE_RETURN_IF_ERROR(cluster.check_blocks(*new_client, 1));
    }
    return {};
  };
  expect_rule_is_necessary("disk.forced_recovery_fences_attachments", "continues", check_fence);
#ifdef VARVE_REMOVABLE_RULES
  // Before cluster version 4, no disk is sealed.
  const ScopedRuleRemoval removal("disk.forced_recovery_seals_disks");
  EXPECT_OK(check_fence());
#endif
}

// The recovery has lost the write with sequence 2, and no remaining node has evidence of it.
Status check_lost_sequence_is_unused() {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(6); ++seed) {
    RecoveryCluster cluster(seed);
    VARVE_RETURN_IF_ERROR(
        force_stale_recovery(cluster, /*loses_restarts=*/false, /*idle_duration=*/2min).status());
    VARVE_RETURN_IF_ERROR(accept_losses(cluster));
    VARVE_ASSIGN_OR_RETURN(const auto client, cluster.connect_to_disk("a"));
    for (const uint64_t index : {3, 4}) VARVE_RETURN_IF_ERROR(cluster.write_block(*client, index));
    const auto reader = cluster.connect_to_disk("a@2");
    if (reader.ok() && !cluster.check_blocks(**reader, 2).ok())
      return absl::DataLossError("sequence=2 is used again");
    VARVE_RETURN_IF_ERROR(cluster.check_blocks(*client, 1));
  }
  return {};
}

TEST(EtcdRecoveryTest, ForcedRecoveryReusesNoSequenceNumber) {
  expect_rule_is_necessary("disk.forced_recovery_seals_disks", "is used again",
                           check_lost_sequence_is_unused);
}

TEST(EtcdRecoveryTest, CloneWithTheNameOfASealedDiskReusesNoSequenceNumber) {
  expect_rule_is_necessary("disk.clone_with_sealed_name_begins_later", "is used again",
                           check_lost_sequence_is_unused);
}

// "idle" has no owner, and "deleted" returns after the recovery.
TEST(EtcdRecoveryTest, NoDiskGainsAnEntryBetweenAForcedRecoveryAndItsSealing) {
  RecoveryCluster cluster(get_first_seed());
  for (const char* name : {"idle", "deleted"}) ASSERT_OK(cluster.create_disk(name));
  ASSERT_OK(cluster.apply_text_change("delete_disks { names: 'deleted' }"));
  ASSERT_OK(force_stale_recovery(cluster).status());
  ASSERT_OK(cluster.apply_text_change("undelete_disk: 'deleted'"));
  for (const std::string name : {"a", "idle", "deleted"}) {
    SCOPED_TRACE(name);
    EXPECT_FALSE(cluster.connect_to_disk(name).ok());
    for (const std::string& change :
         {fmt::format("resize {{ name: '{}' size_bytes: 2097152 }}", name),
          fmt::format("restore_in_place {{ version {{ name: '{}' point {{ sequence: 0 }} }} }}",
                      name),
          fmt::format("run_operation {{ operation_id: '{0}' request {{ restore_list {{ members {{ "
                      "source_name: '{0}' sequence: 0 }} }} }} }}",
                      name)}) {
      EXPECT_THAT(cluster.apply_text_change(change).ToString(), testing::HasSubstr("accept-loss"));
    }
  }
  EXPECT_THAT(cluster.apply_text_change("confirm_recovery {}").ToString(),
              testing::HasSubstr("accept-loss"));
  ASSERT_OK(accept_losses(cluster));
  for (const char* name : {"a", "idle", "deleted"}) EXPECT_OK(cluster.connect_to_disk(name));
}

TEST(EtcdRecoveryTest, CloneWithTheNameOfASealedDiskTakesItsGroupAndSnapshots) {
  RecoveryCluster cluster(get_first_seed());
  ASSERT_OK(cluster.create_disk("b"));
  auto client = cluster.connect_to_disk("b").value();
  ASSERT_OK(cluster.write_block(*client, 0));
  ASSERT_OK(cluster.apply_text_change("create_snapshot { name: 'old' version { name: 'b' } }"));
  ASSERT_OK(cluster.write_block(*client, 1));
  cluster.run(client->disconnect());
  ASSERT_OK(
      cluster.apply_text_change("change_group { action: CREATE name: 'vm' disk_names: 'b' }"));
  const uint64_t sealed_id = cluster.describe_disk("b").disk().id();
  ASSERT_OK(force_stale_recovery(cluster).status());
  ASSERT_OK(accept_losses(cluster));
  ASSERT_OK(cluster.apply_text_change("confirm_recovery {}"));
  ASSERT_OK(cluster.collect_garbage());

  admin::Query query;
  query.set_list_groups("vm");
  const auto groups = cluster.run(cluster.get_admin().run_query(query), 2min).value().groups();
  EXPECT_EQ(groups[0].members(0).state(), admin::GroupMember::LIVE);
  const auto reader = cluster.connect_to_disk(fmt::format("b:{:016x}@2", sealed_id));
  ASSERT_OK(reader.status());
  EXPECT_OK(cluster.check_blocks(**reader, 2));
  ASSERT_OK(
      cluster.apply_text_change("run_operation { operation_id: 'id' request { restore_list { "
                                "members { source_name: 'b' snapshot: 'old' } } } }"));
  client = cluster.connect_to_disk("b").value();
  EXPECT_OK(cluster.check_blocks(*client, 1));
  EXPECT_FALSE(cluster.check_blocks(*client, 2).ok());
}

// Raises the retention of a clone with change, and then reads a state of its sealed disk.
Status check_sealed_history(const std::string& change) {
  RecoveryCluster cluster(get_first_seed());
  EXPECT_OK(cluster.apply_text_change(
      "create_disks { disks { name: 'b' size_bytes: 8192 retention_ns: 200000000000 } }"));
  EXPECT_OK(cluster.write_blocks("b", 2));
  const uint64_t sealed_id = cluster.describe_disk("b").disk().id();
  EXPECT_OK(force_stale_recovery(cluster).status());
  EXPECT_OK(accept_losses(cluster));
  EXPECT_OK(cluster.apply_text_change(change));
  EXPECT_OK(cluster.apply_text_change("confirm_recovery {}"));
  cluster.run_for(5min);
  EXPECT_OK(cluster.collect_garbage());
  const auto reader = cluster.connect_to_disk(fmt::format("b:{:016x}@1", sealed_id));
  if (!reader.ok())
    return make_error(StatusCode::kDataLoss, "the history has expired: {}", reader.status());
  return cluster.check_blocks(**reader, 1);
}

TEST(EtcdRecoveryTest, ConfirmationGivesASealedDiskTheLongerRetentionOfItsClone) {
  EXPECT_OK(check_sealed_history("change_settings { name: 'b' retention_ns: 3600000000000 }"));
}

TEST(EtcdRecoveryTest, SealedDiskGetsTheLongerRetentionOfACloneWithoutItsLabel) {
  expect_known_failure("the history has expired", [] {
    return check_sealed_history(
        "change_settings { name: 'b' retention_ns: 3600000000000 "
        "label_change { removed_keys: 'recovered-from' } }");
  });
}

TEST(EtcdRecoveryTest, CloneOfASealedDiskKeepsARetentionAboveTheQuota) {
  RecoveryCluster cluster(get_first_seed());
  for (const char* change :
       {"change_project { name: 'acme' is_creation: true }",
        "create_disks { disks { name: 'acme/b' size_bytes: 8192 retention_ns: 3600000000000 } }",
        "change_project { name: 'acme' max_retention_ns: 60000000000 }"}) {
    ASSERT_OK(cluster.apply_text_change(change));
  }
  ASSERT_OK(force_stale_recovery(cluster).status());
  ASSERT_OK(accept_losses(cluster));
  EXPECT_EQ(Duration(cluster.describe_disk("acme/b").disk().retention_ns()), 1h);
}

// Creates acme/b with eight blocks of data, and expires its history.
Status create_disk_without_history(RecoveryCluster& cluster) {
  VARVE_RETURN_IF_ERROR(
      cluster.apply_text_change("change_project { name: 'acme' is_creation: true }"));
  VARVE_RETURN_IF_ERROR(cluster.apply_text_change(
      "create_disks { disks { name: 'acme/b' size_bytes: 65536 retention_ns: 5000000000 } }"));
  VARVE_RETURN_IF_ERROR(cluster.write_blocks("acme/b", 8));
  cluster.run_for(2min);
  return cluster.collect_garbage();
}

TEST(EtcdRecoveryTest, DataOfASealedDiskIsNoHistory) {
  RecoveryCluster cluster(get_first_seed());
  ASSERT_OK(create_disk_without_history(cluster));
  ASSERT_EQ(cluster.read_history_bytes("acme"), 0);
  ASSERT_OK(force_stale_recovery(cluster).status());
  ASSERT_OK(accept_losses(cluster));
  EXPECT_EQ(cluster.read_history_bytes("acme"), 0);
}

TEST(EtcdRecoveryTest, MovedSnapshotCountsWithItsOverwrittenBlocks) {
  RecoveryCluster cluster(get_first_seed());
  ASSERT_OK(create_disk_without_history(cluster));
  ASSERT_OK(
      cluster.apply_text_change("create_snapshot { name: 'old' version { name: 'acme/b' } }"));
  ASSERT_OK(force_stale_recovery(cluster).status());
  ASSERT_OK(accept_losses(cluster));
  ASSERT_OK(cluster.apply_text_change("confirm_recovery {}"));
  ASSERT_OK(cluster.write_blocks("acme/b", 2));
  cluster.run_for(2min);
  ASSERT_OK(cluster.collect_garbage());
  EXPECT_EQ(cluster.read_history_bytes("acme"), 2 * block_size);
}

TEST(EtcdRecoveryTest, UndeletionAfterTheConfirmationSealsAndClonesTheDisk) {
  RecoveryCluster cluster(get_first_seed());
  ASSERT_OK(cluster.create_disk("b"));
  ASSERT_OK(cluster.write_blocks("b", 2));
  ASSERT_OK(cluster.apply_text_change("delete_disks { names: 'b' is_forced: true }"));
  ASSERT_OK(force_stale_recovery(cluster).status());
  ASSERT_OK(accept_losses(cluster));
  ASSERT_OK(cluster.apply_text_change("confirm_recovery {}"));
  ASSERT_OK(cluster.apply_text_change("undelete_disk: 'b'"));
  const auto client = cluster.connect_to_disk("b");
  ASSERT_OK(client.status());
  ASSERT_OK(cluster.write_block(**client, 2));
  EXPECT_OK(cluster.check_blocks(**client, 3));
  EXPECT_FALSE(cluster.connect_to_disk("b@3").ok());
}

TEST(EtcdRecoveryTest, ConfirmationIsRefusedWhileASealedDiskHasNoClone) {
  RecoveryCluster cluster(get_first_seed());
  ASSERT_OK(force_stale_recovery(cluster).status());
  ASSERT_OK(cluster.create_disk("a-recovered"));
  ASSERT_THAT(cluster.apply_text_change("accept_losses { stream_ids: 0 }").ToString(),
              testing::HasSubstr("no clone yet"));
  EXPECT_THAT(cluster.apply_text_change("confirm_recovery {}").ToString(),
              testing::HasSubstr("no clone yet"));
  ASSERT_OK(accept_losses(cluster));
  EXPECT_OK(cluster.apply_text_change("confirm_recovery {}"));
}

TEST(EtcdRecoveryTest, ForcedRecoverySuspendsCollectionUntilItIsConfirmed) {
  expect_rule_is_necessary("meta.forced_recovery_awaits_confirmation", "ran", []() -> Status {
    RecoveryCluster cluster(get_first_seed());
    VARVE_RETURN_IF_ERROR(force_stale_recovery(cluster).status());
    VARVE_RETURN_IF_ERROR(accept_losses(cluster));
    const Status status = cluster.collect_garbage();
    if (status.ok()) return absl::InternalError("a collection ran before the confirmation");
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr("recover --confirm"));
    admin::Change change;
    change.mutable_confirm_recovery();
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.apply_change(change)));
    return cluster.collect_garbage();
  });
}

// A fold, both kinds of restore and the controller each apply the retention.
TEST(EtcdRecoveryTest, ForcedRecoverySuspendsExpiryUntilItIsConfirmed) {
  RecoveryCluster cluster(get_first_seed());
  const auto apply_change = [&](const std::string& text) {
    return cluster.apply_text_change(text);
  };
  const auto write_blocks = [&]() -> Status {
    VARVE_ASSIGN_OR_RETURN(const auto client, cluster.connect_to_disk("b"));
    for (uint64_t index = 0; index < 2; ++index)
      VARVE_RETURN_IF_ERROR(cluster.write_block(*client, index));
    cluster.run(client->disconnect());
    return {};
  };
  std::vector<std::string> states{"b@snapshot:old"};
  const auto count_readable_states = [&] {
    return std::ranges::count_if(states, [&](const std::string& name) {
      const auto client = cluster.connect_to_disk(name);
      if (client.ok()) cluster.run((*client)->disconnect());
      return client.ok();
    });
  };
  ASSERT_OK(apply_change(
      "create_disks { disks { name: 'b' size_bytes: 8192 retention_ns: 200000000000 } }"));
  ASSERT_OK(write_blocks());
  ASSERT_OK(apply_change("create_snapshot { name: 'old' version { name: 'b' } }"));
  ASSERT_OK(apply_change("delete_snapshot { name: 'old' disk_name: 'b' }"));
  states.push_back(fmt::format("b:{:016x}@1", cluster.describe_disk("b").disk().id()));
  ASSERT_OK(force_stale_recovery(cluster).status());
  ASSERT_OK(accept_losses(cluster));
  ASSERT_OK(write_blocks());
  const uint64_t sequence = cluster.describe_disk("b").last_sequence();
  states.push_back(fmt::format("b@{}", sequence - 1));
  cluster.run_for(11min);
  ASSERT_OK(apply_change(
      fmt::format("run_operation {{ operation_id: 'id' request {{ restore_list {{ members {{ "
                  "source_name: 'b' sequence: {} }} }} }} }}",
                  sequence)));
  ASSERT_OK(apply_change(fmt::format(
      "restore_in_place {{ version {{ name: 'b' point {{ sequence: {} }} }} }}", sequence)));
  ASSERT_OK(write_blocks());
  const auto client = cluster.connect_to_disk("b").value();  // Its owner keeps the disk.
  cluster.run_for(30s);
  ASSERT_EQ(count_readable_states(), 3);
  ASSERT_OK(apply_change("confirm_recovery {}"));
  cluster.run_for(30s);
  ASSERT_OK(cluster.collect_garbage());
  EXPECT_EQ(count_readable_states(), 0);
}

TEST(EtcdRecoveryTest, ClusterBecomesHealthyAfterAForcedRecoveryFromAStaleJournal) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(3); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RecoveryCluster cluster(seed);
    ASSERT_OK(force_stale_recovery(cluster, /*loses_restarts=*/true).status());
    ASSERT_OK(accept_losses(cluster));
    admin::Change change;
    change.mutable_confirm_recovery();
    ASSERT_OK(cluster.run(cluster.apply_change(change)));
    const auto client = cluster.connect_to_disk("a");
    ASSERT_OK(client.status());
    for (uint64_t index = 1; index < 5; ++index) ASSERT_OK(cluster.write_block(**client, index));
    cluster.run_for(2min);
    EXPECT_OK(cluster.run(cluster.check_health()));
    EXPECT_OK(cluster.collect_garbage());
    cluster.restart_all_nodes();
    EXPECT_OK(cluster.check_blocks(**client, 5));
  }
}

// Three nodes are rolled back while they restart, so no remaining node has the last write.
TEST(EtcdRecoveryTest, LogThatIsRolledBackDuringTheRestartProvesNoAbsence) {
  expect_rule_is_necessary("log.handover_checks_position", "is wrong", []() -> Status {
    RecoveryCluster cluster;
    const auto client = cluster.connect_to_disk("a").value();
    VARVE_RETURN_IF_ERROR(cluster.write_block(*client, 0));
    cluster.get_etcd().lose_data();
    cluster.run_for(100ms);
    std::vector<simulator::SimulatedDisk::Snapshot> snapshots;
    snapshots.reserve(3);
    for (size_t index = 0; index < 3; ++index)
      snapshots.push_back(cluster.get_host(index).get_disk().take_snapshot());
    VARVE_RETURN_IF_ERROR(cluster.write_block(*client, 1));
    for (const size_t index : {3, 4}) cluster.get_host(index).cut_power();
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.recover_etcd(cluster.get_host(0))));
    std::set<size_t> indexes{0, 1, 2};
    const auto roll_back_stopped_log = [&](size_t index) {
      if (cluster.get_host(index).is_running()) return false;
      simulator::SimulatedDisk& disk = cluster.get_host(index).get_disk();
      simulator::SimulatedDisk::Snapshot files = disk.take_snapshot();
      for (const std::string& path : disk.list_files("/data/log/")) files.files.erase(path);
      for (const auto& [path, contents] : snapshots[index].files) {
        if (path.starts_with("/data/log/")) files.files.emplace(path, contents);
      }
      disk.roll_back(files);
      return true;
    };
    EXPECT_TRUE(cluster.run_until([&] {
      std::erase_if(indexes, roll_back_stopped_log);
      return indexes.empty();
    }));
    cluster.run_for(5s);
    const auto reader =
        cluster.run(nbd::NbdClient::connect(cluster.get_driver(), "node1:10809", "a"), 1min);
    return reader.ok() ? cluster.check_blocks(**reader, 2) : Status();
  });
}

TEST(EtcdRecoveryTest, NodesOnTheFormerEtcdAcknowledgeNothing) {
  RecoveryCluster cluster;
  ASSERT_OK(cluster.write_block(*cluster.connect_to_disk("a").value(), 0));
  cluster.run_for(30s);
  const simulator::RevisionedStore former_store = cluster.get_etcd().get_store();
  cluster.get_etcd().lose_data();
  for (const size_t index : {0, 1}) cluster.get_host(index).cut_power();
  ASSERT_OK(cluster.run(cluster.recover_etcd(cluster.get_host(2))));
  cluster.run_for(10s);
  const auto client = cluster.connect_to_disk("a").value();
  ASSERT_OK(cluster.write_block(*client, 1));
  cluster.get_etcd().restore_lost_data(meta::RecoveryCount{}, former_store);
  for (const size_t index : {0, 1}) {
    cluster.hide_recoveries(cluster.get_host(index));
    cluster.start_node_if_stopped(cluster.get_host(index));
  }
  cluster.run_for(30s);
  EXPECT_FALSE(
      cluster.run(nbd::NbdClient::connect(cluster.get_driver(), "node1:10809", "a"), 30s).ok());
  ASSERT_OK(cluster.write_block(*client, 2));
  EXPECT_OK(cluster.check_blocks(*client, 3));
}

TEST(EtcdRecoveryTest, RefusedSnapshotIsRecoveredInPlace) {
  RecoveryCluster cluster;
  const simulator::RevisionedStore snapshot = cluster.get_etcd().get_store();
  ASSERT_OK(cluster.create_disk("b"));
  const auto client = cluster.connect_to_disk("b").value();
  ASSERT_OK(cluster.write_block(*client, 0));
  cluster.run_for(30s);
  cluster.get_etcd().restore_snapshot(snapshot);
  cluster.restart_all_nodes();
  cluster.run_for(10s);
  ASSERT_OK(cluster.run(cluster.recover_etcd(cluster.get_host(0))));
  EXPECT_OK(cluster.check_blocks(*client, 1));
}

}  // namespace
}  // namespace varve
