#include "store/placement/last_copy_holders.h"

#include <gtest/gtest.h>

#include "store_cluster/stripe_cluster.h"

namespace varve::store {
namespace {

void check_unresponsive_former_holder(bool has_pending_stripes) {
  StripeCluster cluster({.store_node_count = 8});
  PartitionTable table = cluster.read_table();
  const auto index = static_cast<GroupIndex>(table.groups.size() - 1);
  const StripeGroup& group = table.groups[index];
  std::map<NodeId, StoreNodeStatus> nodes = cluster.read_status().nodes;
  auto& [former_id, former_holder] =
      *std::ranges::find_if(nodes, [&](const auto& node) { return !group.has_member(node.first); });
  former_holder.is_responsive = false;
  table.members.at(former_id).is_draining = !has_pending_stripes;
  former_holder.report.mutable_inventory()->set_has_pending_stripes(has_pending_stripes);
  for (size_t lacking_count = 1; lacking_count <= group.members.size(); ++lacking_count) {
    nodes[group.members[lacking_count - 1]].report.mutable_stripes()->add_incomplete_groups(index);
    EXPECT_EQ(find_last_copy_holders(table, nodes).value().contains(former_id),
              lacking_count > group.code.parity_count)
        << "lacking_count=" << lacking_count;
  }
}

TEST(LastCopyHoldersTest, UnresponsiveFormerHolderMayHaveWhatNewMembersLack) {
  check_unresponsive_former_holder(/*has_pending_stripes=*/true);
}

TEST(LastCopyHoldersTest, UnresponsiveDrainingHolderWithPartitionsMayHaveWhatNewMembersLack) {
  check_unresponsive_former_holder(/*has_pending_stripes=*/false);
}

}  // namespace
}  // namespace varve::store
