// What the ledger concludes in particular histories.

#include <gmock/gmock.h>

#include "store/compat/ledger_import.h"
#include "store/placement/placement_model.h"
#include "store/placement/redundancy.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

// Twelve nodes, by default each in its own failure domain. Partition 0 has an object.
class PartitionScenario : public PlacementModel {
 public:
  explicit PartitionScenario(std::string_view domains = "abcdefghijkl") : PlacementModel(domains) {
    put_object(0);
  }

  std::array<NodeId, copy_count> get_owners() const { return get_table().entries[0].owners; }
  size_t count_unreadable_partitions() const { return get_status().unreadable_partition_count; }
  bool is_suspect() const {
    return get_status().ledger.get_partition(0).suspect_version != TableVersion{};
  }

  void lose_nodes(std::span<const NodeId> ids) {
    for (const NodeId id : ids) declare_lost(id);
    update_table();
  }
  void lose_and_repair_owner() {
    lose_nodes(std::array{get_owners()[0]});
    complete_repair();
  }
  // Loses the three owners, and returns them once the repair has ended without them.
  std::array<NodeId, copy_count> lose_all_owners() {
    const auto ids = get_owners();
    lose_nodes(ids);
    complete_repair();
    return ids;
  }
  void run_outage_with_one_return() {
    start_node(lose_all_owners()[0]);
    complete_repair();
  }
};

class PartitionLedgerTest : public testing::Test, public PartitionScenario {
 protected:
  ~PartitionLedgerTest() override { EXPECT_OK(check_status()); }
};

TEST_F(PartitionLedgerTest, StaysUnreadableWhileItsThreeOwnersBecomeLost) {
  const auto ids = get_owners();
  for (const NodeId id : ids) stop_node(id);
  for (const NodeId id : ids) {
    EXPECT_GT(count_unreadable_partitions(), 0);
    lose_nodes(std::array{id});
  }
  complete_repair();
  EXPECT_EQ(count_unreadable_partitions(), 1);
  EXPECT_EQ(get_status().last_copy_holders, std::set(ids.begin(), ids.end()));
  start_node(ids[0]);
  update_table();
  EXPECT_EQ(count_unreadable_partitions(), 0);
  EXPECT_THAT(get_status().last_copy_holders, Contains(ids[0]));
  EXPECT_THAT(get_status().last_copy_holders, Not(Contains(ids[1])));
  EXPECT_FALSE(is_suspect());
}

TEST_F(PartitionLedgerTest, RepairedLossesDoNotCount) {
  for (size_t loss_count = 0; loss_count < 4; ++loss_count) {
    const auto ids = get_owners();
    for (const NodeId id : {ids[0], ids[1]}) stop_node(id);
    EXPECT_EQ(count_unreadable_partitions(), 0);
    lose_nodes(std::array{ids[0]});
    EXPECT_EQ(count_unreadable_partitions(), 0);
    start_node(ids[1]);
    complete_repair();
    EXPECT_EQ(get_status().spare_loss_count, 2);
  }
}

TEST_F(PartitionLedgerTest, OutageThatHasEndedDoesNotCountWithLaterLosses) {
  run_outage_with_one_return();
  for (size_t loss_count = 0; loss_count < 3; ++loss_count) {
    lose_and_repair_owner();
    EXPECT_EQ(count_unreadable_partitions(), 0) << "loss_count=" << loss_count;
  }
}

TEST_F(PartitionLedgerTest, SecondOutageCounts) {
  run_outage_with_one_return();
  lose_all_owners();
  EXPECT_EQ(count_unreadable_partitions(), 1);
}

TEST_F(PartitionLedgerTest, OutageThatHasEndedDoesNotCountWithAnEarlierLoss) {
  lose_and_repair_owner();
  run_outage_with_one_return();
  EXPECT_EQ(count_unreadable_partitions(), 0);
  EXPECT_THAT(get_status().last_copy_holders, IsEmpty());
}

TEST_F(PartitionLedgerTest, OutageThatHasEndedDoesNotCountWithALossDuringIt) {
  const auto ids = lose_all_owners();
  put_object(0);
  lose_and_repair_owner();
  start_node(ids[0]);
  update_table();
  EXPECT_EQ(count_unreadable_partitions(), 0);
}

TEST_F(PartitionLedgerTest, TwoLostOwnersCountAfterTheThirdIsRemovedOrReturnsEmpty) {
  const auto ids = lose_all_owners();
  remove_node(ids[0]);
  complete_repair();
  EXPECT_EQ(count_unreadable_partitions(), 1);
  wipe_node(ids[1]);
  start_node(ids[1]);
  complete_repair();
  EXPECT_EQ(count_unreadable_partitions(), 1);
  EXPECT_THAT(get_status().last_copy_holders, ElementsAre(ids[2]));
  EXPECT_FALSE(is_suspect());
  remove_node(ids[2]);
  EXPECT_EQ(count_unreadable_partitions(), 0);
  EXPECT_TRUE(is_suspect());
}

TEST_F(PartitionLedgerTest, SuspicionEndsOnlyWithACheckThatBeginsAfterTheThirdLoss) {
  const auto ids = get_owners();
  for (const NodeId id : {ids[0], ids[1]}) wipe_node(id);
  update_table();
  check_references();
  wipe_node(ids[2]);
  complete_repair();
  EXPECT_TRUE(is_suspect());
  EXPECT_FALSE(get_ledger().has_debts());
  check_references();
  update_table();
  EXPECT_FALSE(is_suspect());
}

TEST(LedgerRulesTest, LostNodeHoldsLastCopiesAfterALaterLoss) {
  expect_rule_is_necessary("ledger.awaited_node_keeps_its_debt", "wrongly says", [] {
    PartitionScenario scenario;
    const auto ids = scenario.lose_all_owners();
    for (const NodeId id : {ids[0], ids[1]}) scenario.remove_node(id);
    scenario.put_object(0);
    scenario.wipe_node(scenario.get_owners()[0]);
    scenario.complete_repair();
    return scenario.check_status();
  });
}

TEST(LedgerRulesTest, LossThatIsPublishedDuringAnUpdateOfTheTableCounts) {
  expect_rule_is_necessary("ledger.racing_loss_is_counted", "1 losses are spare", [] {
    PartitionScenario scenario;
    const auto ids = scenario.get_owners();
    scenario.wipe_node(ids[0]);
    scenario.begin_update();
    scenario.wipe_node(ids[1]);
    scenario.commit_update();
    scenario.update_table();
    return scenario.check_status();
  });
}

TEST(LedgerRulesTest, ThirdOwnerThatReturnsEmptyIsALoss) {
  expect_rule_is_necessary("ledger.change_reopens_stranded_debts", "nothing is lost", [] {
    PartitionScenario scenario;
    const auto ids = scenario.lose_all_owners();
    for (const NodeId id : {ids[0], ids[1]}) scenario.remove_node(id);
    scenario.wipe_node(ids[2]);
    scenario.start_node(ids[2]);
    scenario.complete_repair();
    return scenario.check_status();
  });
}

TEST(FallbackHolderTest, ThoseOfOneLostDomainAreNeededButCauseNoOutage) {
  PartitionScenario scenario("abcdabcdabcd");
  const std::array rack_ids{NodeId{4}, NodeId{8}, NodeId{12}};
  scenario.put_object(0, {rack_ids[0], rack_ids[1], NodeId{1}});
  scenario.put_object(0, {rack_ids[2], NodeId{2}, NodeId{1}});
  for (const NodeId id : rack_ids) scenario.stop_node(id);
  for (const NodeId id : rack_ids) {
    scenario.lose_nodes(std::array{id});
    EXPECT_EQ(scenario.count_unreadable_partitions(), 0);
  }
  scenario.complete_repair();
  EXPECT_EQ(scenario.count_unreadable_partitions(), 0);
  EXPECT_EQ(scenario.get_status().last_copy_holders, std::set(rack_ids.begin(), rack_ids.end()));
}

// Group 0 has a stripe, and no partition has an object.
class GroupScenario : public PlacementModel {
 public:
  explicit GroupScenario(std::string_view domains) : PlacementModel(domains, BlockLayout::stripes) {
    put_stripe(0);
  }

  std::vector<NodeId> get_members() const { return get_table().groups[0].members; }
  Redundancy evaluate_group(std::span<const NodeId> unusable_ids = {}) const {
    const StoreStatus status = get_status();
    return evaluate_redundancy(
        PlacementGroup::from_stripe_group(get_table(), 0, status.ledger.get_group(0)),
        unusable_ids);
  }
  // Adds a node for each of three members, which then drain. They have handed off nothing.
  std::vector<NodeId> replace_three_members() {
    std::vector<NodeId> ids = get_members();
    ids.resize(3);
    for (const char domain : {'x', 'y', 'z'}) add_node(domain);
    for (const NodeId id : ids) set_draining(id, true);
    update_table();
    return ids;
  }
};

TEST(GroupLedgerTest, MoreMembersAreDownThanItsParity) {
  GroupScenario scenario("abcdefg");
  const std::vector<NodeId> members = scenario.get_members();
  std::vector<NodeId> down_ids = scenario.list_nodes();
  for (const NodeId id : std::span(members).subspan(2)) std::erase(down_ids, id);
  EXPECT_THAT(scenario.evaluate_group(down_ids).awaited_ids, IsEmpty());
  down_ids.push_back(members[2]);
  EXPECT_THAT(scenario.evaluate_group(down_ids).awaited_ids,
              testing::UnorderedElementsAreArray(std::span(members).first(3)));
}

TEST(GroupLedgerTest, ThreeLostMembersCountUntilTheyReturnOrAreRemoved) {
  for (const std::string_view domains : {"abcde", "abcdefg"}) {
    GroupScenario scenario(domains);
    const std::vector<NodeId> members = scenario.get_members();
    for (const NodeId id : std::span(members).first(3)) scenario.declare_lost(id);
    for (const NodeId id : std::span(members).first(3)) {
      scenario.complete_repair();
      EXPECT_GT(scenario.get_status().unreadable_partition_count, 0);
      EXPECT_THAT(scenario.evaluate_group().awaited_ids, Contains(id));
      EXPECT_EQ(scenario.get_ledger().get_group(0).suspect_version, TableVersion{});
      scenario.remove_node(id);
    }
    scenario.complete_repair();
    EXPECT_EQ(scenario.get_status().unreadable_partition_count, 0);
    EXPECT_NE(scenario.get_ledger().get_group(0).suspect_version, TableVersion{});
  }
}

TEST(GroupLedgerTest, LossDuringAnOutageAddsToIt) {
  GroupScenario scenario("abcdefg");
  const std::vector<NodeId> members = scenario.get_members();
  for (const NodeId id : std::span(members).first(3)) scenario.declare_lost(id);
  scenario.complete_repair();
  scenario.wipe_node(members[3]);
  scenario.complete_repair();
  scenario.start_node(members[0]);
  scenario.complete_repair();
  EXPECT_THAT(scenario.evaluate_group().awaited_ids,
              testing::UnorderedElementsAre(members[1], members[2]));
}

TEST(LedgerRulesTest, ThirdFormerMemberIsNeededAfterTheRemovalOfTwo) {
  expect_rule_is_necessary("ledger.former_member_is_a_debt", "wrongly says", [] {
    GroupScenario scenario("abcde");
    const std::vector<NodeId> ids = scenario.replace_three_members();
    for (const NodeId id : {ids[0], ids[1]}) scenario.remove_node(id);
    scenario.update_table();
    return scenario.check_status();
  });
}

TEST(GroupLedgerTest, FormerMembersAreNeededAndNotDrainedUntilTheirHandoff) {
  GroupScenario scenario("abcde");
  const std::vector<NodeId> ids = scenario.replace_three_members();
  EXPECT_THAT(scenario.evaluate_group(std::span(ids).first(2)).awaited_ids, IsEmpty());
  EXPECT_THAT(scenario.evaluate_group(ids).awaited_ids, testing::UnorderedElementsAreArray(ids));
  EXPECT_FALSE(scenario.get_status().nodes.at(ids[0]).is_drained);
  scenario.complete_repair();
  EXPECT_EQ(scenario.evaluate_group(ids).spare_loss_count, 2);
  EXPECT_TRUE(scenario.get_status().nodes.at(ids[0]).is_drained);
}

// Every group exceeds the limit once all nodes but one share a failure domain.
TEST(GroupLedgerTest, EmptiedGroupDoesNotCountAfterAMemberRestarts) {
  for (const bool is_emptied : {false, true}) {
    PlacementModel model("abcde", BlockLayout::stripes);
    model.put_stripe(0);
    if (is_emptied) model.purge_objects();
    for (const uint32_t id : {2, 3, 4}) model.set_domain(NodeId{id}, 'a');
    model.complete_repair();
    ASSERT_TRUE(model.get_table().groups[0].exceeds_domain_limit);
    for (const uint32_t id : {1, 2, 3, 4}) model.stop_node(NodeId{id});
    model.start_node(NodeId{5});
    model.update_table();
    EXPECT_EQ(model.get_status().unreadable_partition_count, is_emptied ? 0 : 1);
  }
}

TEST(GroupLedgerTest, GroupDependsOnOneDomainUntilItsFragmentsAreHandedOff) {
  // Node 5 has yet to hand off the fragments that node 4 is to hold.
  const auto count_dependent_groups = [](std::string_view domains, bool has_handed_off) {
    PartitionTable table;
    ClusterHoldings holdings;
    std::map<NodeId, StoreNodeStatus> nodes;
    for (uint32_t index = 0; index < domains.size(); ++index) {
      const NodeId id{index + 1};
      table.members[id].failure_domain = std::string(1, domains[index]);
      holdings.try_emplace(id);
      nodes[id].is_responsive = true;
    }
    table.groups.push_back(
        {.code = {2, 2}, .members = {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}}});
    RedundancyLedger ledger;
    if (!has_handed_off) ledger.groups[0].debts.push_back({NodeId{5}, 1U << 3});
    return compute_store_status(table, ledger, holdings, nodes).single_domain_partition_count;
  };
  EXPECT_EQ(count_dependent_groups("aabba", true), 0);
  EXPECT_EQ(count_dependent_groups("aabba", false), 1);
  for (const std::string_view domains : {"aabcb", "aabbb", "abcde", "aaaaa"}) {
    EXPECT_EQ(count_dependent_groups(domains, false), 0) << domains;
  }
}

// Replaces the ledger of model by what its table and inventories imply.
void import_model_ledger(PlacementModel& model) {
  model.get_ledger() = import_ledger(model.get_table(), model.get_holdings());
}

TEST(LedgerImportTest, RepairedLossesLeaveNoDebt) {
  PlacementModel model("abcdefgh", BlockLayout::stripes);
  model.put_object(0);
  model.put_stripe(0);
  for (int count = 0; count < 3; ++count) {
    model.declare_lost(model.get_table().entries[0].owners[0]);
    model.complete_repair();
  }
  import_model_ledger(model);
  EXPECT_THAT(model.get_ledger().partitions, IsEmpty());
  EXPECT_THAT(model.get_status().last_copy_holders, IsEmpty());
}

TEST(LedgerImportTest, LostOwnerIsNeededAfterTheRemovalOfTheOthers) {
  PartitionScenario scenario;
  const auto ids = scenario.lose_all_owners();
  for (const NodeId id : {ids[0], ids[1]}) scenario.remove_node(id);
  import_model_ledger(scenario);
  scenario.complete_repair();
  EXPECT_THAT(scenario.get_status().last_copy_holders, Contains(ids[2]));
  EXPECT_EQ(scenario.count_unreadable_partitions(), 1);
}

TEST(LedgerImportTest, IncompleteRepairOfAGroupKeepsItsLostMembers) {
  GroupScenario scenario("abcdefg");
  const std::vector<NodeId> members = scenario.get_members();
  scenario.put_object(0, {members[0], members[3], members[4]});
  for (const NodeId id : std::span(members).first(3)) scenario.declare_lost(id);
  scenario.complete_repair();
  import_model_ledger(scenario);
  EXPECT_THAT(scenario.evaluate_group().awaited_ids, Not(IsEmpty()));
  EXPECT_OK(scenario.check_status());
}

TEST(LedgerRecordTest, LossOfALargeNodeIsSmallAndInvalidIndexesAreRefused) {
  RedundancyLedger ledger;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    for (const uint32_t id : {1, 2, 3}) {
      ledger.partitions[partition].debts.push_back(
          {NodeId{id}, all_copy_indexes, TableVersion{id}, true});
    }
  }
  EXPECT_LT(ledger.serialize().size(), 25 * kibibyte);
  EXPECT_EQ(RedundancyLedger::parse({.value = ledger.serialize()}).value(), ledger);
  ledger.partitions[partition_count].suspect_version = TableVersion{1};
  EXPECT_EQ(RedundancyLedger::parse({.value = ledger.serialize()}).status().code(),
            StatusCode::kDataLoss);
}

}  // namespace
}  // namespace varve::store
