#include "health/second_domain_timeout.h"
#include "store_cluster/store_cluster.h"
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

}  // namespace
}  // namespace varve::store
