// Rollbacks during an upgrade from the release that compared recent puts after each restart.

#include "meta/gc_epoch.h"
#include "meta/transactions.h"
#include "store/compat/loss_counts.h"
#include "store/placement/partition_inventory.h"
#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr NodeId victim_id{2};

struct UpgradeCluster : StoreCluster {
  UpgradeCluster() : StoreCluster({.store_node_count = 3, .node = {.write_mark_interval = 1h}}) {}

  // The previous release sets no flags, and has a timestamp in the second reserved word.
  Status put_as_previous_release(NodeId id) {
    const StoreRequestHeader header{.table_version = read_table().version,
                                    .reserved_words = {0, 12345},
                                    .node_id = id,
                                    .priority = Priority::fold};
    VARVE_ASSIGN_OR_RETURN(const Buffer body,
                           call(get_client_node().get_context().rpc.call(
                               get_store_node(id).get_address(), put_objects_method,
                               encode_store_message(header, encode_object_list(objects)), 5s)));
    return body.size() == sizeof(StoreResponseHeader) ? Status()
                                                      : absl::InternalError("it has a payload");
  }

  void roll_back_victim() {
    host.kill();
    host.get_disk().roll_back(snapshot);
  }

  template <typename Message>
  void update_message(const std::string& key, std::function<void(Message&)> mutate) {
    Message message = meta::parse_versioned<Message>(get_etcd().get_store().get(key))->value;
    mutate(message);
    get_etcd().put(key, message.SerializeAsString());
  }

  simulator::Host& host = get_store_host(victim_id);
  const simulator::SimulatedDisk::Snapshot snapshot = host.get_disk().take_snapshot();
  const Objects objects = create_objects(20);
};

TEST(PreviousReleaseTest, RollbackOfItsPutIsRepaired) {
  expect_rule_is_necessary("store.previous_release_awaits_publication", "copy_count=2", [] {
    UpgradeCluster cluster;
    for (const NodeId id : cluster.get_store_ids()) {
      VARVE_RETURN_IF_ERROR(cluster.put_as_previous_release(id));
    }
    cluster.roll_back_victim();
    VARVE_RETURN_IF_ERROR(cluster.restart_node(victim_id));
    return cluster.check_repair(cluster.objects);
  });
}

TEST(PreviousReleaseTest, RollbackAtTheUpgradeOfANodeIsRepaired) {
  expect_rule_is_necessary("store.upgrade_counts_as_loss", "copy_count=2", [] {
    UpgradeCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.put_without_recording(cluster.objects));
    cluster.roll_back_victim();
    cluster.update_message<WriteMarkRecord>(get_published_offset_key({victim_id}),
                                            &WriteMarkRecord::clear_process_id);
    VARVE_RETURN_IF_ERROR(cluster.restart_node(victim_id));
    return cluster.check_repair(cluster.objects);
  });
}

TEST(PreviousReleaseTest, RestartThatItReportsMakesThePeersCopyWholePartitions) {
  UpgradeCluster cluster;
  ASSERT_OK(cluster.put_without_recording(cluster.objects));
  cluster.roll_back_victim();
  ASSERT_OK(cluster.restart_node(victim_id));
  cluster.run_for(5s);
  ASSERT_OK(cluster.check_copy_counts(cluster.objects, 2, 2));
  const TableVersion version = cluster.read_table().version;
  cluster.update_message<InventoryRecord>(get_inventory_key(victim_id), [&](auto& record) {
    record.mutable_restart_versions()->Resize(record.partitions_size(), get_value(version));
  });
  while (cluster.read_table().version == version) cluster.run_for(1ms);
  EXPECT_GT(cluster.read_status().under_replicated_partition_count, 0);
  EXPECT_OK(cluster.check_repair(cluster.objects));
}

// All three owners of every partition restart at once, before the ledger exists.
TEST(PreviousReleaseTest, OnlyLossesThatAreNoPrecautionAreSuspectedAsReal) {
  for (const bool is_wiped : {false, true}) {
    StoreCluster cluster({.store_node_count = 3,
                          .cluster_version = meta::ClusterVersion::v2,
                          .confirms_empty_directories = true});
    ASSERT_OK(cluster.put(cluster.create_objects(20)));
    for (const NodeId id : cluster.get_store_ids()) cluster.get_store_host(id).kill();
    for (const NodeId id : cluster.get_store_ids()) {
      const std::string key = get_published_offset_key({id});
      auto record = meta::parse_versioned<WriteMarkRecord>(cluster.get_etcd().get_store().get(key));
      record->value.clear_process_id();
      cluster.get_etcd().put(key, record->value.SerializeAsString());
      ASSERT_OK(is_wiped ? cluster.wipe_and_restart_node(id) : cluster.restart_node(id));
    }
    cluster.run_for(30s);
    const StoreStatus status = cluster.read_status();
    EXPECT_NE(status.ledger.get_partition(0).suspect_version, TableVersion{});
    EXPECT_EQ(status.suspects_real_loss, is_wiped);
    EXPECT_EQ(cluster.get_etcd().get_store().get(meta::lost_block_key).exists(), is_wiped);
  }
}

struct LedgerlessCluster : StoreCluster {
  LedgerlessCluster()
      : StoreCluster({.store_node_count = 3,
                      .cluster_version = meta::ClusterVersion::v2,
                      .confirms_empty_directories = true}) {
    EXPECT_OK(put(create_objects(20)));
  }

  // Makes the next start of the node look like its first after the previous release.
  Status upgrade_node(NodeId id) {
    get_store_host(id).kill();
    const std::string key = get_published_offset_key({id});
    auto record = meta::parse_versioned<WriteMarkRecord>(get_etcd().get_store().get(key));
    record->value.clear_process_id();
    get_etcd().put(key, record->value.SerializeAsString());
    return restart_node(id);
  }

  void expect_recorded_loss() {
    run_for(30s);
    EXPECT_GE(read_table().entries[0].lost_copy_count, copy_count);
    EXPECT_TRUE(get_etcd().get_store().get(meta::lost_block_key).exists());
  }

  const std::vector<NodeId> ids = get_store_ids();
};

TEST(PreviousReleaseTest, LossThatIsPublishedDuringAnUpdateOfTheTableCounts) {
  LedgerlessCluster cluster;
  for (const NodeId id : cluster.ids) cluster.get_store_host(id).kill();
  simulator::SimulatedEtcd& etcd = cluster.get_etcd();
  etcd.set_commit_hook([](const simulator::Host& /*host*/, const meta::Transaction& transaction) {
    return transaction.mutations.empty() || transaction.mutations[0].key != partition_table_key
               ? simulator::CommitFault::none
               : simulator::CommitFault::hold;
  });
  ASSERT_OK(cluster.wipe_and_restart_node(cluster.ids[0]));
  while (etcd.get_held_commit_count() == 0) cluster.run_for(10ms);
  ASSERT_OK(cluster.wipe_and_restart_node(cluster.ids[1]));
  ASSERT_OK(cluster.wipe_and_restart_node(cluster.ids[2]));
  etcd.set_commit_hook({});
  etcd.release_held_commits();
  cluster.expect_recorded_loss();
}

TEST(PreviousReleaseTest, RealLossOutlastsTheUpgradeOfAnOwner) {
  LedgerlessCluster cluster;
  for (const NodeId id : cluster.ids) cluster.get_store_host(id).kill();
  for (const NodeId id : cluster.ids) ASSERT_OK(cluster.wipe_and_restart_node(id));
  cluster.run_for(60s);
  ASSERT_OK(cluster.upgrade_node(cluster.ids[0]));
  cluster.expect_recorded_loss();
}

TEST(PreviousReleaseTest, NodeThatIsUpgradedDuringItsRefillIsNoIntactWitness) {
  LedgerlessCluster cluster;
  for (const NodeId id : cluster.ids) cluster.get_store_host(id).kill();
  ASSERT_OK(cluster.wipe_and_restart_node(cluster.ids[0]));
  ASSERT_OK(cluster.upgrade_node(cluster.ids[0]));
  ASSERT_OK(cluster.wipe_and_restart_node(cluster.ids[1]));
  ASSERT_OK(cluster.wipe_and_restart_node(cluster.ids[2]));
  cluster.expect_recorded_loss();
}

TEST(PreviousReleaseTest, TwoLossesBesideAnUpgradeAreNotRecordedAsReal) {
  LedgerlessCluster cluster;
  for (const NodeId id : cluster.ids) cluster.get_store_host(id).kill();
  ASSERT_OK(cluster.upgrade_node(cluster.ids[0]));
  ASSERT_OK(cluster.wipe_and_restart_node(cluster.ids[1]));
  ASSERT_OK(cluster.wipe_and_restart_node(cluster.ids[2]));
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.get_etcd().get_store().get(meta::lost_block_key).exists());
}

TEST(PreviousReleaseTest, LossesOfAStripeGroupAreRealWithoutACommonPartition) {
  PartitionTable table{.version = TableVersion{5}};
  table.groups.push_back({{2, 2}, {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}}});
  for (const NodeId id : table.groups[0].members) table.members[id] = {};
  for (PartitionEntry& entry : table.entries) entry.owners = {NodeId{7}, NodeId{8}, NodeId{9}};
  PartitionTable next = table;
  next.version = get_next(table.version);
  ClusterHoldings holdings;
  for (uint32_t id = 1; id <= 3; ++id) {
    EXPECT_FALSE(has_new_real_loss(table, next, holdings));
    holdings[NodeId{id}].partitions[id] = {table.version, table.version};
    next.entries[id].loss_version = next.version;
    next.entries[id].lost_copy_count = 1;
  }
  EXPECT_TRUE(has_new_real_loss(table, next, holdings));
  holdings[NodeId{1}].is_last_loss_precautionary = true;
  EXPECT_FALSE(has_new_real_loss(table, next, holdings));
}

}  // namespace
}  // namespace varve::store
