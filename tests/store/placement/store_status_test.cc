#include "store/placement/store_status.h"

#include "store/placement/table_update.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// Twelve nodes, each in its own failure domain, whose repairs end only in complete_repair.
class UnreadablePartitionTest : public testing::Test {
 protected:
  UnreadablePartitionTest() {
    for (uint32_t id = 1; id <= 12; ++id) members_[NodeId{id}] = {fmt::to_string(id), gibibyte};
    update_table();
    complete_repair();
  }

  void update_table() { table_ = compute_next_table(table_, members_, inventory_).value(); }

  void complete_repair() {
    for (const auto& [id, member] : members_) {
      inventory_[id].clear();
      for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
        if (table_.entries[partition].has_owner(id))
          inventory_[id][partition] = {.synchronized_version = table_.version};
      }
    }
    stripe_reports_.clear();
  }

  void declare_lost(NodeId id) {
    members_.erase(id);
    update_table();
  }

  size_t count_unreadable_partitions() {
    std::map<NodeId, StoreNodeStatus> nodes;
    for (const auto& [id, inventory] : inventory_) {
      StoreNodeStatus& node = nodes[id];
      node.is_responsive = members_.contains(id) && !down_ids_.contains(id);
      serialize_inventory(inventory, *node.report.mutable_inventory());
      if (!node.is_responsive) continue;
      *node.report.mutable_stripes() = stripe_reports_[id];
      node.report.mutable_stripes()->set_table_version(get_value(table_.version));
    }
    return compute_store_status(table_, nodes).value().unreadable_partition_count;
  }

  std::map<NodeId, TableMember> members_;
  std::set<NodeId> down_ids_;
  std::map<NodeId, PartitionInventory> inventory_;
  std::map<NodeId, StripeReport> stripe_reports_;
  PartitionTable table_;
};

TEST_F(UnreadablePartitionTest, StaysUnreadableWhileItsThreeOwnersBecomeLost) {
  const auto owner_ids = table_.entries[0].owners;
  down_ids_ = {owner_ids.begin(), owner_ids.end()};
  const size_t expected_count = count_unreadable_partitions();
  EXPECT_GT(expected_count, 0);
  for (const NodeId id : owner_ids) {
    declare_lost(id);
    EXPECT_EQ(count_unreadable_partitions(), expected_count);
  }
  complete_repair();
  EXPECT_EQ(count_unreadable_partitions(), expected_count);

  down_ids_.erase(owner_ids[0]);
  members_[owner_ids[0]] = {"returned", gibibyte};
  update_table();
  EXPECT_EQ(count_unreadable_partitions(), 0);
}

TEST_F(UnreadablePartitionTest, RepairedLossesDoNotCount) {
  for (size_t loss_count = 0; loss_count < 4; ++loss_count) {
    const auto owner_ids = table_.entries[0].owners;
    down_ids_ = {owner_ids[0], owner_ids[1]};
    EXPECT_EQ(count_unreadable_partitions(), 0);
    declare_lost(owner_ids[0]);
    EXPECT_EQ(count_unreadable_partitions(), 0);
    complete_repair();
  }
}

// No partition has an owner here that is down or lost, so only stripe groups count.
class UnreadableGroupTest : public UnreadablePartitionTest {
 protected:
  UnreadableGroupTest() {
    for (PartitionEntry& entry : table_.entries) entry.owners = {NodeId{1}, NodeId{2}, NodeId{3}};
    complete_repair();
    table_.groups = {
        {.code = {3, 2}, .members = {NodeId{4}, NodeId{5}, NodeId{6}, NodeId{7}, NodeId{8}}}};
  }

  void erase_member(NodeId id) {
    members_.erase(id);
    table_.members.erase(id);
  }
};

TEST_F(UnreadableGroupTest, MoreMembersAreDownThanItsParity) {
  down_ids_ = {NodeId{4}, NodeId{5}, NodeId{12}};
  EXPECT_EQ(count_unreadable_partitions(), 0);
  down_ids_.insert(NodeId{6});
  EXPECT_EQ(count_unreadable_partitions(), 1);
}

TEST_F(UnreadableGroupTest, LostMembersCountUntilNarrowingHasEmptiedIt) {
  for (const uint32_t id : {4, 5, 6}) erase_member(NodeId{id});
  stripe_reports_[NodeId{7}].add_narrowing_groups(0);
  EXPECT_EQ(count_unreadable_partitions(), 1);
  complete_repair();
  EXPECT_EQ(count_unreadable_partitions(), 0);
}

TEST_F(UnreadableGroupTest, GroupThatExceedsTheDomainLimitCountsUntilNarrowingHasEmptiedIt) {
  table_.groups[0].exceeds_domain_limit = true;
  down_ids_ = {NodeId{4}, NodeId{5}, NodeId{6}};
  stripe_reports_[NodeId{7}].add_narrowing_groups(0);
  EXPECT_EQ(count_unreadable_partitions(), 1);
  complete_repair();
  EXPECT_EQ(count_unreadable_partitions(), 0);
}

TEST_F(UnreadableGroupTest, ReplacementsCountWhileTheyCannotDecodeAndTheLostNodesMayReturn) {
  for (const uint32_t id : {9, 10, 11}) erase_member(NodeId{id});
  for (const uint32_t id : {4, 5, 6}) {
    EXPECT_EQ(count_unreadable_partitions(), 0);
    stripe_reports_[NodeId{id}].add_undecodable_groups(0);
  }
  EXPECT_EQ(count_unreadable_partitions(), 1);
  for (const uint32_t id : {9, 10, 11}) inventory_.erase(NodeId{id});  // They are removed.
  EXPECT_EQ(count_unreadable_partitions(), 0);
}

}  // namespace
}  // namespace varve::store
