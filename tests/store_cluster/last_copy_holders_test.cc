#include "store/placement/last_copy_holders.h"

#include <gtest/gtest.h>

#include "store_cluster/stripe_cluster.h"

namespace varve::store {
namespace {

TEST(LastCopyHoldersTest, UnresponsiveFormerHolderMayHaveWhatNewMembersLack) {
  StripeCluster cluster({.store_node_count = 8});
  const PartitionTable table = cluster.read_table();
  const auto index = static_cast<GroupIndex>(table.groups.size() - 1);
  const StripeGroup& group = table.groups[index];
  std::map<NodeId, StoreNodeStatus> nodes = cluster.read_status().nodes;
  auto& [former_id, former_holder] =
      *std::ranges::find_if(nodes, [&](const auto& node) { return !group.has_member(node.first); });
  former_holder.is_responsive = false;
  former_holder.report.mutable_inventory()->set_has_pending_stripes(true);
  for (size_t lacking_count = 1; lacking_count <= group.members.size(); ++lacking_count) {
    nodes[group.members[lacking_count - 1]].report.mutable_stripes()->add_incomplete_groups(index);
    EXPECT_EQ(find_last_copy_holders(table, nodes).value().contains(former_id),
              lacking_count > group.code.parity_count)
        << "lacking_count=" << lacking_count;
  }
}

}  // namespace
}  // namespace varve::store
