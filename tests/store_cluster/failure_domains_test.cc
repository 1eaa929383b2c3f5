#include "health/second_domain_timeout.h"
#include "store_cluster/store_cluster.h"
#include "store_cluster/stripe_cluster.h"
#include "support/known_failure.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// The first three store nodes share a failure domain, and the other two share another.
struct TwoDomains {
  TwoDomains() {
    for (size_t index = 0; index < ids.size(); ++index) {
      cluster.get_store_node(ids[index]).update_record([=](meta::NodeRecord& record) {
        record.set_failure_domain(index < 3 ? "a" : "b");
      });
    }
    cluster.run_for(10s);
    EXPECT_OK(cluster.wait_until_repaired());
  }

  StoreCluster cluster;
  const std::vector<NodeId> ids = cluster.get_store_ids();
  const StoreCluster::Objects objects = cluster.create_objects(20);
};

TEST(StoreFailureDomainsTest, PutWaitsForASecondDomainThatIsLate) {
  expect_rule_is_necessary("store.two_failure_domains", "no responsive store node has", [] {
    TwoDomains domains;
    auto& [cluster, ids, objects] = domains;
    for (const size_t index : {3, 4}) {
      cluster.get_network().partition(cluster.get_client_host(),
                                      cluster.get_store_host(ids[index]));
      for (const size_t other_index : {0, 1, 2}) {
        cluster.get_network().partition(cluster.get_store_host(ids[other_index]),
                                        cluster.get_store_host(ids[index]));
      }
    }
    const Future<Status> put = cluster.start_call(
        cluster.get_client().put(objects, ObjectClass::block, {}, Priority::fold));
    if (!cluster.run_until([&] { return put.is_ready(); }, health::second_domain_timeout / 2)) {
      cluster.get_network().unblock_all();
    }
    VARVE_RETURN_IF_ERROR(cluster.run(put.wait_for_value()));
    for (const NodeId id : ids) cluster.get_store_host(id).kill();
    cluster.get_network().unblock_all();
    for (const size_t index : {3, 4}) VARVE_RETURN_IF_ERROR(cluster.restart_node(ids[index]));
    return cluster.read_and_compare(objects);
  });
}

TEST(StoreFailureDomainsTest, PutNeedsOnlyOneNodeOfTheSecondDomain) {
  TwoDomains domains;
  auto& [cluster, ids, objects] = domains;
  cluster.get_store_host(ids[3]).pause();
  ASSERT_OK(cluster.put(objects));
  for (const size_t index : {0, 1, 2}) cluster.get_store_host(ids[index]).kill();
  EXPECT_OK(cluster.read_and_compare(objects));
}

TEST(StoreFailureDomainsTest, PutContinuesOnceTheOnlyOtherDomainIsMarkedDown) {
  TwoDomains domains;
  auto& [cluster, ids, objects] = domains;
  for (const size_t index : {3, 4}) cluster.get_store_host(ids[index]).kill();
  const Future<Status> put =
      cluster.start_call(cluster.get_client().put(objects, ObjectClass::block, {}, Priority::fold));
  EXPECT_FALSE(cluster.run_until([&] { return put.is_ready(); }, 1s));
  for (const size_t index : {3, 4}) cluster.set_node_state(ids[index], meta::NODE_STATE_DOWN);
  EXPECT_TRUE(cluster.run_until([&] { return put.is_ready(); }, 500ms));
  EXPECT_OK(cluster.run(put.wait_for_value()));
  EXPECT_OK(cluster.check_copy_counts(objects, copy_count, copy_count));
}

TEST(StoreFailureDomainsTest, PutWaitsForAnUnresponsiveDomainOnlyUntilTheTimeout) {
  TwoDomains domains;
  auto& [cluster, ids, objects] = domains;
  EXPECT_EQ(cluster.read_status().single_domain_partition_count, 0);
  for (const size_t index : {3, 4}) cluster.get_store_host(ids[index]).pause();
  const Future<Status> put =
      cluster.start_call(cluster.get_client().put(objects, ObjectClass::block, {}, Priority::fold));
  EXPECT_FALSE(cluster.run_until([&] { return put.is_ready(); }, health::second_domain_timeout));
  EXPECT_TRUE(cluster.run_until([&] { return put.is_ready(); }, 1s));
  ASSERT_OK(cluster.run(put.wait_for_value()));
  EXPECT_GT(cluster.read_status().single_domain_partition_count, 0);

  for (const size_t index : {3, 4}) cluster.get_store_host(ids[index]).resume();
  ASSERT_OK(cluster.wait_until_repaired());
  EXPECT_EQ(cluster.read_status().single_domain_partition_count, 0);
  for (const size_t index : {0, 1, 2}) cluster.get_store_host(ids[index]).kill();
  EXPECT_OK(cluster.read_and_compare(objects));
}

// Ten nodes in five failure domains store blocks. Returns how many sets of lost_count domains have
// some blocks that the others cannot serve.
size_t count_fatal_domain_sets(BlockLayout layout, int lost_count) {
  constexpr uint32_t domain_count = 5;
  StoreCluster cluster({.store_node_count = 2 * domain_count, .layout = layout});
  for (const NodeId id : cluster.get_store_ids()) {
    cluster.get_store_node(id).update_record([=](meta::NodeRecord& record) {
      record.set_failure_domain(std::to_string(get_value(id) % domain_count));
    });
  }
  cluster.run_for(10s);
  EXPECT_OK(cluster.wait_until_repaired());
  const StoreCluster::Objects objects = cluster.create_objects(300);
  EXPECT_OK(cluster.put(objects));
  size_t fatal_count = 0;
  for (uint32_t domains = 0; domains < 1U << domain_count; ++domains) {
    if (std::popcount(domains) != lost_count) continue;
    std::vector<NodeId> ids = cluster.get_store_ids();
    std::erase_if(ids,
                  [&](NodeId id) { return (domains >> get_value(id) % domain_count & 1) == 0; });
    for (const NodeId id : ids) cluster.get_store_host(id).kill();
    fatal_count += cluster.read_and_compare(objects).ok() ? 0 : 1;
    for (const NodeId id : ids) EXPECT_OK(cluster.restart_node(id));
    EXPECT_OK(cluster.wait_until_repaired());
  }
  return fatal_count;
}

TEST(StoreFailureDomainsTest, CopiesSurviveAnyTwoOfFiveDomainsAndStripesOnlyOne) {
  EXPECT_EQ(count_fatal_domain_sets(BlockLayout::replicas, 2), 0);
  EXPECT_EQ(count_fatal_domain_sets(BlockLayout::stripes, 1), 0);
  EXPECT_GT(count_fatal_domain_sets(BlockLayout::stripes, 2), 0);
}

// domains has one character for each node, from id 1. Nodes 1 to 4 are the members of a 2+2 group.
PartitionTable create_table(std::string_view domains) {
  PartitionTable table;
  for (uint32_t index = 0; index < domains.size(); ++index) {
    table.members[NodeId{index + 1}].failure_domain = std::string(1, domains[index]);
  }
  table.groups.push_back({.code = {2, 2}, .members = {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}}});
  return table;
}

TEST(StoreFailureDomainsTest, GroupDependsOnOneDomainWhileAMemberInItIsDraining) {
  StripeCluster cluster;
  const std::vector<NodeId> ids = cluster.get_store_ids();
  ASSERT_OK(cluster.put(cluster.create_objects(30)));
  for (size_t index = 0; index < ids.size(); ++index) {
    cluster.get_store_node(ids[index])
        .update_record([name = index < 3 ? "a" : "b"](meta::NodeRecord& record) {
          record.set_failure_domain(name);
        });
  }
  cluster.run_for(30s);
  EXPECT_GT(cluster.read_status().single_domain_partition_count, 0);
  cluster.get_store_node(ids.front()).update_record([](meta::NodeRecord& record) {
    record.set_is_draining(true);
  });
  cluster.run_for(30s);
  EXPECT_GT(cluster.read_status().single_domain_partition_count, 0);
}

TEST(StoreFailureDomainsTest, StatusNamesASingleNodeThatCannotHoldEveryBlock) {
  const auto get_conditions = [](uint64_t single_node_available_bytes) {
    const PartitionTable table = create_table("aaaab");
    std::map<NodeId, StoreNodeStatus> nodes;
    ClusterHoldings holdings;
    for (const auto& [id, member] : table.members) {
      StoreNodeStatus& node = nodes[id];
      node.is_responsive = true;
      node.report.set_unique_bytes(60);
      node.report.set_live_bytes(100);
      node.report.set_available_bytes(id == NodeId{5} ? single_node_available_bytes : 1000);
      holdings[id].narrowing_groups.set(0);
    }
    return compute_store_status(table, {}, holdings, nodes).blocking_conditions;
  };
  EXPECT_THAT(get_conditions(250), testing::ElementsAre(testing::HasSubstr("that fits")));
  EXPECT_THAT(get_conditions(150),
              testing::ElementsAre(testing::HasSubstr("that may not fit"),
                                   testing::HasSubstr("store node 5 is the only one outside")));
}

TEST(StoreFailureDomainsTest, CancelledDrainInAFullDomainLeavesNoGroupDependentOnIt) {
  StripeCluster cluster({.store_node_count = 6});
  const std::vector<NodeId> ids = cluster.get_store_ids();
  const auto first_domain_ids = std::span(ids).first(3);
  for (size_t index = 0; index < ids.size(); ++index) {
    cluster.get_store_node(ids[index])
        .update_record([name = index < 3 ? "a" : "b"](meta::NodeRecord& record) {
          record.set_failure_domain(name);
        });
  }
  cluster.run_for(30s);
  const auto blocks = cluster.create_objects(30);
  for (const EncodedObject& block : blocks) ASSERT_OK(cluster.put({block}));
  ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
  for (const NodeId id : first_domain_ids) {
    cluster.get_store_host(id).get_disk().get_options().capacity_bytes = 0;
  }
  cluster.run_for(61s);
  for (const bool is_draining : {true, false}) {
    cluster.get_store_node(ids.front()).update_record([=](meta::NodeRecord& record) {
      record.set_is_draining(is_draining);
    });
    cluster.run_for(2min);
  }
  EXPECT_EQ(cluster.read_status().single_domain_partition_count, 0);
  for (const NodeId id : first_domain_ids) cluster.get_store_host(id).kill();
  EXPECT_OK(cluster.read_and_compare(blocks));
}

TEST(StoreFailureDomainsTest, RestartBesideAFullSingleNodeLeavesNoPartitionUnderReplicated) {
  StoreCluster cluster;
  const std::vector<NodeId> ids = cluster.get_store_ids();
  for (const NodeId id : ids) {
    cluster.get_store_node(id).update_record(
        [name = id == ids.back() ? "b" : "a"](meta::NodeRecord& record) {
          record.set_failure_domain(name);
        });
  }
  cluster.run_for(10s);
  ASSERT_OK(cluster.wait_until_repaired());
  auto& disk = cluster.get_store_host(ids.back()).get_disk();
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  cluster.run_for(10s);
  const StoreCluster::Objects objects = cluster.create_objects(20);
  ASSERT_OK(cluster.put(objects));
  cluster.get_store_host(ids.front()).kill();
  ASSERT_OK(cluster.restart_node(ids.front()));
  cluster.run_for(2min);
  EXPECT_OK(cluster.check_copy_counts(objects, copy_count, ids.size()));
  EXPECT_EQ(cluster.read_status().under_replicated_partition_count, 0);
}

}  // namespace
}  // namespace varve::store
