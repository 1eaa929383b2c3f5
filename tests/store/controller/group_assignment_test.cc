#include <gtest/gtest.h>

#include <set>

#include "store/controller/table_update.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

using Members = std::map<NodeId, TableMember>;

Members create_group_members(uint32_t node_count, uint32_t domain_count) {
  Members members;
  for (uint32_t id = 1; id <= node_count; ++id) {
    members[NodeId{id}] = {std::to_string(id % domain_count), gibibyte};
  }
  return members;
}

PartitionTable update_table(const PartitionTable& table, const Members& members) {
  const PartitionTable next = compute_next_table(table, members, {}, BlockLayout::stripes).value();
  return PartitionTable::parse({"", next.serialize(), meta::Revision{1}}).value();
}

size_t count_groups(const PartitionTable& table, NodeId id) {
  return std::ranges::count_if(table.groups, [&](const StripeGroup& group) {
    return group.code == table.groups.front().code && group.has_member(id);
  });
}

TEST(GroupAssignmentTest, CodeFollowsNodesAndFailureDomains) {
  const std::tuple<uint32_t, uint32_t, StripeCode> cases[] = {
      {4, 4, {2, 2}},   {5, 5, {3, 2}},   {7, 7, {3, 2}},    {8, 8, {4, 2}},
      {12, 12, {6, 2}}, {13, 13, {8, 3}}, {200, 20, {8, 3}}, {15, 3, {6, 3}},
      {9, 3, {4, 2}},   {8, 2, {2, 2}},   {5, 1, {3, 2}}};
  for (const auto& [node_count, domain_count, expected_code] : cases) {
    SCOPED_TRACE(testing::Message() << node_count << " nodes in " << domain_count << " domains");
    const PartitionTable table = update_table({}, create_group_members(node_count, domain_count));
    EXPECT_EQ(table.groups.front().code, expected_code);
    for (const StripeGroup& group : table.groups) {
      ASSERT_EQ(std::set(group.members.begin(), group.members.end()).size(),
                group.code.get_width());
      std::map<std::string, size_t> domain_counts;
      for (const NodeId id : group.members) {
        ASSERT_LE(++domain_counts[table.members.at(id).failure_domain],
                  divide_rounding_up(group.code.get_width(), domain_count));
      }
    }
    for (const auto& [id, member] : table.members) {
      EXPECT_NEAR(count_groups(table, id), 5 * expected_code.get_width(), 1);
      const auto holds_data = [&, node_id = id](const StripeGroup& group) {
        return group.code == expected_code &&
               std::ranges::count(std::span(group.members).first(group.code.data_count), node_id) >
                   0;
      };
      EXPECT_NEAR(std::ranges::count_if(table.groups, holds_data), 5 * expected_code.data_count, 2);
    }
  }
  EXPECT_TRUE(update_table({}, create_group_members(3, 3)).groups.empty());
}

TEST(GroupAssignmentTest, TwoNodesOfALargeClusterShareFewPartitionsAndGroups) {
  const PartitionTable table = update_table({}, create_group_members(200, 200));
  // Returns how many pairs of nodes have each number of common sets.
  const auto count_pairs = [](const std::vector<std::span<const NodeId>>& sets) {
    std::map<std::pair<NodeId, NodeId>, int> shared_counts;
    for (const auto ids : sets) {
      for (size_t index = 0; index < ids.size(); ++index) {
        for (const NodeId id : ids.first(index)) ++shared_counts[std::minmax(id, ids[index])];
      }
    }
    std::map<int, int> pair_counts;
    for (const auto& [pair, count] : shared_counts) ++pair_counts[count];
    return pair_counts;
  };
  std::vector<std::span<const NodeId>> owners, members;
  for (const PartitionEntry& entry : table.entries) owners.emplace_back(entry.owners);
  for (const StripeGroup& group : table.groups) {
    if (group.code == table.groups.front().code) members.emplace_back(group.members);
  }
  const auto partition_pairs = count_pairs(owners), group_pairs = count_pairs(members);
  EXPECT_LE(partition_pairs.rbegin()->first, 2) << testing::PrintToString(partition_pairs);
  EXPECT_LE(group_pairs.rbegin()->first, 5) << testing::PrintToString(group_pairs);
}

TEST(GroupAssignmentTest, JoinMovesOneFragmentPerGroupInProportionToCapacity) {
  const PartitionTable table = update_table({}, create_group_members(30, 99));
  Members members = create_group_members(31, 99);
  members[NodeId{31}].capacity_bytes *= 2;
  const PartitionTable next = update_table(table, members);
  EXPECT_NEAR(count_groups(next, NodeId{31}), 2 * count_groups(next, NodeId{1}), 4);
  for (size_t index = 0; index < table.groups.size(); ++index) {
    const StripeGroup& group = table.groups[index];
    ASSERT_EQ(next.groups[index].code, group.code);
    size_t move_count = 0;
    for (size_t member_index = 0; member_index < group.members.size(); ++member_index) {
      move_count += next.groups[index].members[member_index] != group.members[member_index];
    }
    EXPECT_LE(move_count, 1);
  }
}

TEST(GroupAssignmentTest, GroupsSpreadOverFailureDomainsThatJoinAtOnce) {
  Members members = create_group_members(13, 1);
  const PartitionTable table = update_table({}, members);
  for (uint32_t id = 14; id <= 22; ++id)
    members[NodeId{id}] = {std::to_string(1 + id % 3), gibibyte};
  const PartitionTable next = update_table(table, members);
  for (const StripeGroup& group : next.groups) {
    EXPECT_FALSE(next.needs_narrowing(group));
    std::map<std::string, size_t> domain_counts;
    for (const NodeId id : group.members) {
      ASSERT_LE(++domain_counts[members.at(id).failure_domain], group.code.parity_count);
    }
  }
}

// Returns how many groups have more fragments than their parity in some two failure domains.
size_t count_groups_lost_with_two_domains(const PartitionTable& table) {
  return std::ranges::count_if(table.groups, [&](const StripeGroup& group) {
    std::map<std::string, uint32_t> domain_counts;
    for (const NodeId id : group.members) ++domain_counts[table.members.at(id).failure_domain];
    std::multiset<uint32_t, std::greater<>> counts{0};
    for (const auto& [domain, count] : domain_counts) counts.insert(count);
    return *counts.begin() + *std::next(counts.begin()) > group.code.parity_count;
  });
}

TEST(GroupAssignmentTest, GroupsSurviveTwoDomainsOnceThereAreEnoughForTheirCode) {
  const std::tuple<uint32_t, uint32_t, StripeCode> cases[] = {
      {7, 5, {3, 2}}, {12, 8, {6, 2}}, {40, 10, {8, 3}}, {48, 12, {8, 3}}};
  for (const auto& [node_count, domain_count, expected_code] : cases) {
    SCOPED_TRACE(testing::Message() << node_count << " nodes in " << domain_count << " domains");
    const Members members = create_group_members(node_count, domain_count);
    EXPECT_EQ(count_groups_lost_with_two_domains(update_table({}, members)), 0);

    PartitionTable table = update_table({}, create_group_members(node_count, 4));
    EXPECT_GT(count_groups_lost_with_two_domains(table), 0);
    EXPECT_EQ(count_groups_lost_with_two_domains(update_table(table, members)), 0);

    // As an older release has left it.
    table.members = members;
    table = update_table(table, members);
    EXPECT_EQ(count_groups_lost_with_two_domains(table), 0);
    EXPECT_EQ(table.groups.front().code, expected_code);
    for (const StripeGroup& group : table.groups) EXPECT_FALSE(table.needs_narrowing(group));
    EXPECT_FALSE(compute_next_table(table, members, {}, BlockLayout::stripes));
  }
}

TEST(GroupAssignmentTest, SingleNodeInASecondDomainLeavesNoUsableGroup) {
  Members members = create_group_members(5, 1);
  PartitionTable old_table = update_table({}, members);
  members[NodeId{5}].failure_domain = "second";
  EXPECT_TRUE(update_table({}, members).groups.empty());

  old_table.members = members;  // As an older release has left it.
  const PartitionTable table = update_table(old_table, members);
  ASSERT_FALSE(table.groups.empty());
  for (const StripeGroup& group : table.groups) EXPECT_TRUE(group.exceeds_domain_limit);
  EXPECT_FALSE(compute_next_table(table, members, {}, BlockLayout::stripes).has_value());

  members[NodeId{6}] = {"second", gibibyte};
  const PartitionTable grown_table = update_table(table, members);
  for (const StripeGroup& group : grown_table.groups) {
    EXPECT_EQ(group.exceeds_domain_limit, group.code.get_width() > 4);
  }
}

// It may have fragments of any group, and spec/stripe_listing.pml loses them without a comparison.
TEST(GroupAssignmentTest, NodeThatReturnsMakesEveryGroupCompareAgain) {
  expect_rule_is_necessary("stripe.new_node_changes_every_group", "is unchanged", [] {
    const PartitionTable table = update_table({}, create_group_members(20, 20));
    const PartitionTable shrunk = update_table(table, create_group_members(19, 20));
    const PartitionTable regrown = update_table(shrunk, table.members);
    for (const StripeGroup& group : regrown.groups) {
      if (group.change_version != regrown.version)
        return absl::InternalError("a group is unchanged");
    }
    return Status();
  });
}

TEST(GroupAssignmentTest, MemberVersionChangesWheneverTheMemberDoes) {
  const PartitionTable table = update_table({}, create_group_members(20, 20));
  const PartitionTable shrunk = update_table(table, create_group_members(19, 20));
  const PartitionTable regrown = update_table(shrunk, table.members);
  for (size_t group_index = 0; group_index < table.groups.size(); ++group_index) {
    const StripeGroup& group = regrown.groups[group_index];
    for (size_t index = 0; index < group.members.size(); ++index) {
      TableVersion expected_version = regrown.version;
      for (const PartitionTable* earlier : {&shrunk, &table}) {
        if (earlier->groups[group_index].members[index] != group.members[index]) break;
        expected_version = earlier->version;
      }
      EXPECT_EQ(group.get_member_version(index), expected_version);
    }
  }
}

TEST(GroupAssignmentTest, MemberWithoutReplacementKeepsItsIndexUntilItReturns) {
  const PartitionTable table = update_table({}, create_group_members(5, 5));
  const PartitionTable shrunk = update_table(table, create_group_members(4, 5));
  for (const StripeGroup& group : shrunk.groups) {
    EXPECT_EQ(shrunk.needs_narrowing(group), group.code.get_width() == 5);
  }
  const PartitionTable regrown = update_table(shrunk, table.members);
  EXPECT_EQ(regrown.groups.front().members, table.groups.front().members);
  EXPECT_EQ(regrown.groups.front().change_version, regrown.version);
}

}  // namespace
}  // namespace varve::store
