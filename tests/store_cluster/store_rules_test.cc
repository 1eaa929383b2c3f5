// One scenario for each safety rule of the distributed store. Each fails without its rule.

#include "runtime/combinators.h"
#include "store/placement/partition_inventory.h"
#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// Moves one object from old_owner to new_owner, and holds back the last response that old_owner
// needs before it can drop its copy.
struct SuspendedHandoff {
  SuspendedHandoff() {
    EXPECT_OK(cluster.put(objects));
    // The scrub opens the connections between the owners.
    EXPECT_OK(cluster.call(scrub_store(cluster.get_client_node().get_context())));
    cluster.get_network().block_one_way(cluster.get_store_host(owners[2]),
                                        cluster.get_store_host(old_owner));
    cluster.set_owners(objects[0], {new_owner, owners[1], owners[2]});
    cluster.run_for(1s);
    EXPECT_OK(cluster.check_copy_counts(objects, 4, 4));
  }

  StoreCluster cluster{{.store_node_count = 4}};
  const StoreCluster::Objects objects = cluster.create_objects(1);
  const StoreCluster::Owners owners = cluster.get_owners(objects[0]);
  const NodeId old_owner = owners[0];
  const NodeId new_owner = cluster.get_non_owners(objects[0])[0];
};

TEST(StoreRulesTest, RequestsCarryEpoch) {
  expect_rule_is_necessary("store.requests_carry_epoch", "copy_count=[0-2]", []() -> Status {
    StoreCluster cluster;
    const auto objects = cluster.create_objects(10);
    const GcEpoch epoch = cluster.increment_gc_epoch();
    VARVE_RETURN_IF_ERROR(cluster.put(objects, epoch));
    cluster.collect_garbage(epoch, {});
    return cluster.check_copy_counts(objects, 3, 3);
  });
}

TEST(StoreRulesTest, DropFollowsMarkingProbes) {
  expect_rule_is_necessary("store.drop_follows_marking_probes", "copy_count=[0-2]", []() -> Status {
    StoreCluster cluster;
    const auto objects = cluster.create_objects(20);
    cluster.get_store_host(NodeId{2}).kill();
    const GcEpoch epoch = cluster.increment_gc_epoch();
    VARVE_RETURN_IF_ERROR(cluster.put(objects, epoch));
    VARVE_RETURN_IF_ERROR(cluster.restart_node(NodeId{2}));
    VARVE_RETURN_IF_ERROR(cluster.wait_until_repaired());
    cluster.collect_garbage(epoch, {});
    return cluster.check_copy_counts(objects, 3, 3);
  });
}

// Unlike a restart, it causes no comparison. The requests that were sent meanwhile are dropped.
void end_isolation(StoreCluster& cluster, NodeId id) {
  cluster.get_network().reset_connections({.source = &cluster.get_store_host(id)});
  cluster.run_for(10s);
  cluster.get_network().unblock_all();
}

// The node notices only when it reads the damaged copies.
void damage_packs(StoreCluster& cluster, NodeId id, int bit_count) {
  simulator::SimulatedDisk& disk = cluster.get_store_host(id).get_disk();
  for (int count = 0; count < bit_count; ++count) ASSERT_TRUE(disk.flip_random_bit("pack"));
}

TEST(StoreRulesTest, FallbackNodeReportsDamageThatItsHandoffFinds) {
  expect_rule_is_necessary("store.release_follows_loss_report", "copy_count=[0-2]", []() -> Status {
    StoreCluster cluster;
    const auto objects = cluster.create_objects(1);
    const NodeId owner = cluster.get_owners(objects[0])[0];
    cluster.get_network().isolate(cluster.get_store_host(owner));
    VARVE_RETURN_IF_ERROR(cluster.put(objects));
    cluster.run_for(5s);
    for (const NodeId id : cluster.get_non_owners(objects[0])) {
      if (cluster.find_store(id)->get_usage().object_count > 0) damage_packs(cluster, id, 40);
    }
    end_isolation(cluster, owner);
    return cluster.check_repair(objects);
  });
}

TEST(StoreRulesTest, RestartDoesNotReviveAPublishedLoss) {
  expect_rule_is_necessary(
      "store.save_loss_before_publishing", "count as present again", []() -> Status {
        StoreCluster cluster;
        const auto objects = cluster.create_objects(200);
        VARVE_RETURN_IF_ERROR(cluster.put(objects));
        // A restart closes the pack, after which no recovery reads its objects again.
        VARVE_RETURN_IF_ERROR(cluster.restart_node(NodeId{2}));
        cluster.run_for(2s);
        damage_packs(cluster, NodeId{2}, 4);
        std::vector<Hash> hashes;
        for (const EncodedObject& object : objects) hashes.push_back(object.hash);
        const auto count_present = [&]() -> Result<size_t> {
          VARVE_ASSIGN_OR_RETURN(const auto copies,
                                 cluster.run(cluster.get_store_node(NodeId{2}).call(
                                     cluster.find_store(NodeId{2})->get(hashes))));
          return std::ranges::count_if(copies, [](const auto& copy) { return copy.has_value(); });
        };
        for (const uint32_t id : {3, 4, 5, 6}) cluster.get_store_host(NodeId{id}).pause();
        const auto get_revision = [&] {
          return cluster.get_etcd().get_store().get(get_inventory_key(NodeId{2})).revision;
        };
        const meta::Revision initial_revision = get_revision();
        VARVE_ASSIGN_OR_RETURN(const size_t intact_count, count_present());
        EXPECT_TRUE(cluster.run_until([&] { return get_revision() != initial_revision; }));
        VARVE_RETURN_IF_ERROR(cluster.restart_node(NodeId{2}));
        if (cluster.find_store(NodeId{2})->get_usage().object_count <= intact_count) return {};
        return absl::DataLossError("damaged copies count as present again");
      });
}

TEST(StoreRulesTest, DropChecksTableVersion) {
  expect_rule_is_necessary(
      "store.drop_checks_table_version", "both nodes have dropped", []() -> Status {
        SuspendedHandoff handoff;
        StoreCluster& cluster = handoff.cluster;
        cluster.set_owners(handoff.objects[0], handoff.owners);
        cluster.run_for(1s);
        VARVE_RETURN_IF_ERROR(cluster.check_copy_counts(handoff.objects, 3, 3));
        cluster.get_network().unblock_all();
        if (!cluster.run_until([&] { return cluster.count_all_copies() < 3; }, 2s)) return {};
        return make_error(StatusCode::kDataLoss, "both nodes have dropped their copy");
      });
}

TEST(StoreRulesTest, DropChecksEpoch) {
  expect_rule_is_necessary("store.drop_checks_epoch", "copy_count=[0-2]", []() -> Status {
    SuspendedHandoff handoff;
    StoreCluster& cluster = handoff.cluster;
    // The old owner is a fallback for the new one, whose copy therefore stays unmarked.
    cluster.get_network().partition(cluster.get_client_host(),
                                    cluster.get_store_host(handoff.new_owner));
    const GcEpoch epoch = cluster.increment_gc_epoch();
    VARVE_RETURN_IF_ERROR(cluster.put(handoff.objects, epoch));
    cluster.get_network().reset_connections(
        {&cluster.get_client_host(), &cluster.get_store_host(handoff.new_owner)});
    cluster.get_network().unblock_all();
    VARVE_RETURN_IF_ERROR(cluster.wait_until_repaired());
    cluster.collect_garbage(epoch, {});
    return cluster.check_copy_counts(handoff.objects, 3, 3);
  });
}

TEST(StoreRulesTest, RestartDetectsLoss) {
  expect_rule_is_necessary("store.restart_detects_loss", "copy_count=[0-2]", []() -> Status {
    StoreCluster cluster;
    const auto objects = cluster.create_objects(50);
    VARVE_RETURN_IF_ERROR(cluster.put(objects));
    VARVE_RETURN_IF_ERROR(cluster.wipe_and_restart_node(NodeId{2}));
    return cluster.check_repair(objects);
  });
}

TEST(StoreRulesTest, InventoryPrecedesCopies) {
  expect_rule_is_necessary("store.inventory_precedes_copies", "copy_count=[0-2]", []() -> Status {
    StoreCluster cluster({.store_node_count = 4});
    const auto objects = cluster.create_objects(1);
    const NodeId owner = cluster.get_owners(objects[0])[0];
    const NodeId fallback = cluster.get_non_owners(objects[0])[0];
    cluster.get_network().isolate(cluster.get_store_host(owner));
    VARVE_RETURN_IF_ERROR(cluster.put(objects));
    cluster.get_store_host(fallback).kill();
    cluster.set_node_state(fallback, meta::NODE_STATE_LOST);
    end_isolation(cluster, owner);
    return cluster.check_repair(objects);
  });
}

TEST(StoreRulesTest, StaleTableIsRefused) {
  expect_rule_is_necessary("store.stale_table_is_refused", "copy_count=[0-2]", []() -> Status {
    StoreCluster cluster({.client = {.min_put_hedge_delay = 1min, .request_timeout = 1min}});
    const auto objects = cluster.create_objects(1);
    const auto [first, second, third] = cluster.get_owners(objects[0]);
    for (const NodeId id : {second, third}) {
      cluster.get_network().block_one_way(cluster.get_client_host(), cluster.get_store_host(id));
    }
    // The first owner acknowledges and is wiped; its repair ends before the others get the object.
    const auto result = cluster.start_call(
        cluster.get_client().put(objects, ObjectClass::block, {}, Priority::fold));
    cluster.run_for(100ms);
    VARVE_RETURN_IF_ERROR(cluster.wipe_and_restart_node(first));
    cluster.run_for(3s);
    cluster.get_network().unblock_all();
    VARVE_RETURN_IF_ERROR(cluster.run(result.wait_for_value()));
    return cluster.check_repair(objects);
  });
}

TEST(StoreRulesTest, AbsenceNeedsTwoRounds) {
  expect_rule_is_necessary("store.absence_needs_two_rounds", "no store node has", []() -> Status {
    StoreCluster cluster({.store_node_count = 6});
    simulator::SimulatedNetwork& network = cluster.get_network();
    const auto objects = cluster.create_objects(1);
    VARVE_RETURN_IF_ERROR(cluster.put(objects));
    const std::vector<NodeId> new_owners = cluster.get_non_owners(objects[0]);
    std::vector<simulator::LinkFilter> handoff_links;
    std::vector<simulator::LinkFilter> request_links;
    for (const NodeId old_owner : cluster.get_owners(objects[0])) {
      request_links.push_back({&cluster.get_client_host(), &cluster.get_store_host(old_owner)});
      for (const NodeId new_owner : new_owners) {
        handoff_links.push_back(
            {&cluster.get_store_host(old_owner), &cluster.get_store_host(new_owner)});
      }
    }
    const simulator::SimulatedNetwork::BlockId request_block = network.block(request_links);
    const simulator::SimulatedNetwork::BlockId handoff_block = network.block(handoff_links);
    cluster.set_owners(objects[0], {new_owners[0], new_owners[1], new_owners[2]});
    cluster.run_for(200ms);
    // The new owners respond before the handoff, and the old ones after it.
    const auto result = cluster.start_call(cluster.get_client().get(objects[0].hash));
    cluster.run_for(200ms);
    // Otherwise a repeated request of the first round would find the object.
    for (const NodeId new_owner : new_owners)
      network.block_one_way(cluster.get_client_host(), cluster.get_store_host(new_owner));
    network.unblock(handoff_block);
    cluster.run_for(2s);
    network.unblock(request_block);
    cluster.run_for(1s);
    network.unblock_all();
    return cluster.run(result.wait_for_value()).status();
  });
}

}  // namespace
}  // namespace varve::store
