#include <set>

#include "store/controller/table_update.h"
#include "store/placement/placement_model.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

using Members = std::map<NodeId, TableMember>;

Members create_members(uint32_t node_count, uint32_t domain_count) {
  Members members;
  for (uint32_t id = 1; id <= node_count; ++id) {
    members[NodeId{id}] = {fmt::format("rack{}", id % domain_count), 1000 * gibibyte};
  }
  return members;
}

PartitionTable create_table(const Members& members) {
  return compute_next_table({}, members, {}).value();
}

std::map<NodeId, size_t> count_owned_partitions(const PartitionTable& table) {
  std::map<NodeId, size_t> counts;
  for (const PartitionEntry& entry : table.entries) {
    for (const NodeId id : entry.owners) ++counts[id];
  }
  return counts;
}

size_t count_moved_copies(const PartitionTable& before, const PartitionTable& after) {
  size_t count = 0;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    for (const NodeId id : after.entries[partition].owners) {
      if (!before.entries[partition].has_owner(id)) ++count;
    }
  }
  return count;
}

// The share of the fullest node, relative to its share of the capacity.
double compute_imbalance(const PartitionTable& table) {
  double total_capacity = 0, max_load = 0;
  for (const auto& [id, count] : count_owned_partitions(table)) {
    const auto capacity = static_cast<double>(table.members.at(id).capacity_bytes);
    total_capacity += capacity;
    max_load = std::max(max_load, static_cast<double>(count) / capacity);
  }
  return max_load * total_capacity / (copy_count * partition_count);
}

size_t count_min_domains(const PartitionTable& table) {
  size_t min_count = copy_count;
  for (const PartitionEntry& entry : table.entries) {
    std::set<std::string_view> domains;
    for (const NodeId id : entry.owners) domains.insert(table.members.at(id).failure_domain);
    min_count = std::min(min_count, domains.size());
  }
  return min_count;
}

class TableSizeTest : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {
 protected:
  // Expects a balanced table that has moved little more than the copies of one node.
  void expect_minimal_change(const Members& members, NodeId changed_id) {
    const PartitionTable next = compute_next_table(table_, members, {}).value();
    const size_t necessary_count =
        count_owned_partitions(table_)[changed_id] + count_owned_partitions(next)[changed_id];
    const size_t moved_count = count_moved_copies(table_, next);
    RecordProperty("moved_and_necessary", fmt::format("{}/{}", moved_count, necessary_count));
    EXPECT_LE(moved_count, necessary_count * 11 / 10);
    EXPECT_LT(compute_imbalance(next), 1.02);
    EXPECT_EQ(count_min_domains(next), copy_count);
  }

  Members members_ = create_members(GetParam().first, GetParam().second);
  PartitionTable table_ = create_table(members_);
};

TEST_P(TableSizeTest, IsBalancedStableAndCompact) {
  RecordProperty("imbalance", fmt::format("{:.4f}", compute_imbalance(table_)));
  RecordProperty("size", static_cast<int>(table_.serialize().size()));
  EXPECT_LT(compute_imbalance(table_), 1.02);
  EXPECT_EQ(count_min_domains(table_), copy_count);
  EXPECT_FALSE(compute_next_table(table_, members_, {}).has_value());
  EXPECT_LT(table_.serialize().size(), 32 * kibibyte);
}

TEST_P(TableSizeTest, JoinMovesOnlyTheNewNodesShare) {
  members_[NodeId{1000}] = {"rack1", 1000 * gibibyte};
  expect_minimal_change(members_, NodeId{1000});
}

TEST_P(TableSizeTest, LossMovesOnlyTheLostNodesShare) {
  members_.erase(NodeId{2});
  expect_minimal_change(members_, NodeId{2});
}

TEST_P(TableSizeTest, DrainMovesOnlyTheDrainingNodesShare) {
  members_[NodeId{2}].is_draining = true;
  expect_minimal_change(members_, NodeId{2});
}

INSTANTIATE_TEST_SUITE_P(NodeAndDomainCounts, TableSizeTest,
                         testing::Values(std::pair(5, 5), std::pair(40, 8), std::pair(150, 150),
                                         std::pair(200, 10)));

TEST(PartitionTableTest, FollowsUnequalCapacities) {
  Members members = create_members(30, 10);
  for (auto& [id, member] : members) member.capacity_bytes *= 1 + get_value(id) % 4;
  EXPECT_LT(compute_imbalance(create_table(members)), 1.02);
}

TEST(PartitionTableTest, SpreadsPartnersOfOneNodeOverCluster) {
  std::set<NodeId> partners;
  for (const PartitionEntry& entry : create_table(create_members(150, 150)).entries) {
    if (entry.has_owner(NodeId{1})) partners.insert(entry.owners.begin(), entry.owners.end());
  }
  EXPECT_GT(partners.size(), 80);
}

TEST(PartitionTableTest, UsesAsManyDomainsAsExist) {
  for (const uint32_t domain_count : {1, 2, 3}) {
    const PartitionTable table = create_table(create_members(5, domain_count));
    EXPECT_EQ(count_min_domains(table), domain_count);
    EXPECT_OK(PartitionTable::parse({"", table.serialize(), meta::Revision{1}}));
  }
}

TEST(PartitionTableTest, NeedsThreeNodesAndCountsFilledVacancyAsLoss) {
  EXPECT_FALSE(compute_next_table({}, create_members(2, 2), {}).has_value());
  const PartitionTable shrunk =
      compute_next_table(create_table(create_members(3, 3)), create_members(2, 3), {}).value();
  EXPECT_TRUE(std::ranges::all_of(shrunk.entries, &PartitionEntry::has_unassigned_slot));
  PlacementModel model("abc");
  model.declare_lost(NodeId{3});
  model.complete_repair();
  EXPECT_EQ(model.get_status().under_replicated_partition_count, partition_count);
  const PartitionTable regrown = compute_next_table(shrunk, create_members(3, 3), {}).value();
  EXPECT_EQ(regrown.entries[0].loss_version, regrown.version);
}

TEST(PartitionTableTest, RecordsEachReportedLossOnce) {
  const Members members = create_members(5, 5);
  const PartitionTable table = create_table(members);
  ClusterHoldings inventory;
  inventory[NodeId{1}].partitions[7].loss_version = table.version;
  const PartitionTable next = compute_next_table(table, members, inventory).value();
  EXPECT_EQ(next.entries[7].loss_version, next.version);
  EXPECT_EQ(next.entries[7].change_version, next.version);
  EXPECT_EQ(next.entries[8], table.entries[8]);
  EXPECT_FALSE(compute_next_table(next, members, inventory).has_value());
}

TEST(PartitionTableTest, RoundTripsAndRejectsInvalidRecords) {
  PartitionTable table = create_table(create_members(5, 5));
  const auto parse = [](const std::string& value) {
    return PartitionTable::parse({"", value, meta::Revision{1}});
  };
  const Result<PartitionTable> parsed = parse(table.serialize());
  ASSERT_OK(parsed);
  EXPECT_EQ(parsed->entries, table.entries);
  EXPECT_EQ(parsed->members, table.members);
  EXPECT_FALSE(parse(table.serialize().substr(0, 5000)).ok());
  table.entries[9].owners[0] = table.entries[9].owners[1];
  EXPECT_FALSE(parse(table.serialize()).ok());
  table.entries[9].owners[0] = NodeId{77};
  EXPECT_FALSE(parse(table.serialize()).ok());
}

}  // namespace
}  // namespace varve::store
