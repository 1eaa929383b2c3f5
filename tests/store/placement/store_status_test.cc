#include "store/placement/store_status.h"

#include "store/controller/table_update.h"
#include "support/known_failure.h"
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
    lost_domains_[id] = members_.at(id).failure_domain;
    members_.erase(id);
    update_table();
  }

  // Loses the three owners of partition 0, and repairs it after the return of the first.
  void run_outage_with_one_return() {
    const auto owner_ids = table_.entries[0].owners;
    for (const NodeId id : owner_ids) declare_lost(id);
    complete_repair();
    members_[owner_ids[0]] = {fmt::to_string(get_value(owner_ids[0])), gibibyte};
    update_table();
    complete_repair();
  }

  size_t count_unreadable_partitions() {
    std::map<NodeId, StoreNodeStatus> nodes;
    for (const auto& [id, inventory] : inventory_) {
      StoreNodeStatus& node = nodes[id];
      node.is_responsive = members_.contains(id) && !down_ids_.contains(id);
      node.failure_domain = lost_domains_[id];
      serialize_inventory(inventory, *node.report.mutable_inventory());
      if (!node.is_responsive) continue;
      *node.report.mutable_stripes() = stripe_reports_[id];
      node.report.mutable_stripes()->set_table_version(get_value(table_.version));
    }
    return compute_store_status(table_, nodes).value().unreadable_partition_count;
  }

  std::map<NodeId, TableMember> members_;
  std::map<NodeId, std::string> lost_domains_;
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

TEST_F(UnreadablePartitionTest, OutageThatHasEndedDoesNotCountWithLaterLosses) {
  run_outage_with_one_return();
  for (size_t loss_count = 0; loss_count < 3; ++loss_count) {
    declare_lost(table_.entries[0].owners[0]);
    complete_repair();
    EXPECT_EQ(count_unreadable_partitions(), 0) << "loss_count=" << loss_count;
  }
}

TEST_F(UnreadablePartitionTest, FallbackHoldersOfOneLostDomainDoNotCount) {
  for (auto& [id, member] : members_) member.failure_domain = fmt::to_string(get_value(id) % 4);
  update_table();
  complete_repair();
  const NodeId rack_ids[] = {NodeId{4}, NodeId{8}, NodeId{12}};
  for (const NodeId id : rack_ids)
    inventory_[id].try_emplace(0, InventoryEntry{.synchronized_version = table_.version});
  down_ids_ = {std::begin(rack_ids), std::end(rack_ids)};
  for (const NodeId id : rack_ids) {
    declare_lost(id);
    EXPECT_EQ(count_unreadable_partitions(), 0);
  }
  EXPECT_EQ(table_.entries[0].lost_copy_count, copy_count);
  complete_repair();
  EXPECT_EQ(count_unreadable_partitions(), 0);
}

TEST_F(UnreadablePartitionTest, SecondOutageCounts) {
  run_outage_with_one_return();
  const auto owner_ids = table_.entries[0].owners;
  down_ids_ = {owner_ids.begin(), owner_ids.end()};
  const size_t expected_count = count_unreadable_partitions();
  for (const NodeId id : owner_ids) declare_lost(id);
  complete_repair();
  EXPECT_GE(count_unreadable_partitions(), expected_count);
}

TEST_F(UnreadablePartitionTest, OutageThatHasEndedDoesNotCountWithAnEarlierLoss) {
  declare_lost(table_.entries[0].owners[0]);
  complete_repair();
  run_outage_with_one_return();
  expect_known_failure("count as unreadable", [&]() -> Status {
    const size_t count = count_unreadable_partitions();
    if (count == 0) return {};
    return make_error(StatusCode::kInternal, "{} repaired partitions count as unreadable", count);
  });
}

TEST_F(UnreadablePartitionTest, TwoLostOwnersCountAfterTheThirdIsRemoved) {
  const auto owner_ids = table_.entries[0].owners;
  for (const NodeId id : owner_ids) declare_lost(id);
  complete_repair();
  ASSERT_GT(count_unreadable_partitions(), 0);
  inventory_.erase(owner_ids[0]);
  expect_known_failure("counts as readable", [&]() -> Status {
    if (count_unreadable_partitions() > 0) return {};
    return make_error(StatusCode::kInternal, "partition 0 counts as readable");
  });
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

// A restarted member reports a group as incomplete until all other members respond.
TEST_F(UnreadableGroupTest, EmptiedGroupDoesNotCountAfterAMemberRestarts) {
  table_.groups[0].exceeds_domain_limit = true;
  down_ids_ = {NodeId{4}, NodeId{5}, NodeId{6}};
  ASSERT_EQ(count_unreadable_partitions(), 0);
  stripe_reports_[NodeId{7}].add_incomplete_groups(0);
  expect_known_failure("counts as unreadable", [&]() -> Status {
    if (count_unreadable_partitions() == 0) return {};
    return absl::InternalError("the emptied group 0 counts as unreadable");
  });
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
