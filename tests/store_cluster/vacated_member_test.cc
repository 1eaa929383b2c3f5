// A node that returns empty, in a cluster of sixteen.

#include "store/controller/vacated_members.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr NodeId wiped_id{5};

struct Repair {
  bool was_vacated = false;
  uint64_t min_partition_count = partition_count;  // That the node has owned.
};

// Fails unless all data is intact and the node has its share again in the end.
Repair repair_node(uint64_t capacity_bytes, bool is_wiped) {
  StripeCluster cluster({.store_node_count = 16});
  for (const NodeId id : cluster.get_store_ids()) {
    cluster.get_store_host(id).get_disk().get_options().capacity_bytes = capacity_bytes;
    cluster.get_store_node(id).update_record(
        [&](meta::NodeRecord& record) { record.set_capacity_bytes(capacity_bytes); });
  }
  cluster.run_for(5s);
  StoreCluster::Objects blocks;
  const auto put_stripes = [&] {
    for (int count = 0; count < 10; ++count) {
      const auto new_blocks = cluster.create_objects(10);
      EXPECT_OK(cluster.put(new_blocks));
      blocks.insert(blocks.end(), new_blocks.begin(), new_blocks.end());
    }
  };
  put_stripes();
  simulator::Host& host = cluster.get_store_host(wiped_id);
  const auto snapshot = host.get_disk().take_snapshot();
  put_stripes();
  host.kill();
  is_wiped ? host.get_disk().wipe() : host.get_disk().roll_back(snapshot);
  EXPECT_OK(cluster.restart_node(wiped_id));

  const auto count_partitions = [&](const PartitionTable& table) -> uint64_t {
    return std::ranges::count_if(table.entries,
                                 [](const auto& entry) { return entry.has_owner(wiped_id); });
  };
  Repair repair;
  for (int step = 0; step < 20; ++step, cluster.run_for(50ms)) {
    const PartitionTable table = cluster.read_table();
    repair.was_vacated |= is_vacated(table.members.at(wiped_id));
    repair.min_partition_count = std::min(repair.min_partition_count, count_partitions(table));
  }
  cluster.run_for(30s);
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
  EXPECT_NEAR(count_partitions(cluster.read_table()), partition_count * copy_count / 16.0, 10);
  EXPECT_GT(cluster.find_store(wiped_id)->get_usage().object_count, 0);
  return repair;
}

TEST(VacatedMemberTest, AllNodesRepairALargeNodeWhichThenGetsItsShareAgain) {
  const Repair repair = repair_node(8192 * gibibyte, /*is_wiped=*/true);
  EXPECT_TRUE(repair.was_vacated);
  EXPECT_EQ(repair.min_partition_count, 0);
}

TEST(VacatedMemberTest, SmallNodeIsRefilled) {
  EXPECT_FALSE(repair_node(1024 * gibibyte, /*is_wiped=*/true).was_vacated);
}

TEST(VacatedMemberTest, NodeThatHasKeptSomeDataIsRefilled) {
  EXPECT_FALSE(repair_node(8192 * gibibyte, /*is_wiped=*/false).was_vacated);
}

}  // namespace
}  // namespace varve::store
