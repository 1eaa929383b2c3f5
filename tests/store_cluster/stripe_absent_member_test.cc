// The collection of a stripe while some of its members are down.

#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// Has one stripe, which no put has used in the current epoch. No node publishes the count of its
// marks, which would reveal their rollback.
class SingleStripeCluster : public StripeCluster {
 public:
  explicit SingleStripeCluster(size_t node_count = 5, Duration publish_interval = 1h)
      : StripeCluster({.store_node_count = node_count,
                       .node = {.publish_interval = publish_interval, .write_mark_interval = 1h}}) {
    EXPECT_OK(put(blocks));
    EXPECT_OK(wait_and_check_redundancy(blocks));
    members = get_members(blocks[0]);
    stripe_id = get_locator(blocks[0]).fragment_id.stripe_id;
    run_for(61s);
    epoch = begin_epoch();
    // A node that has not saved the epoch counts everything as marked after a restart.
    for (const NodeId id : members)
      EXPECT_OK(run(get_store_node(id).call(find_store(id)->probe({}, epoch))));
  }

  // Counts those of the running nodes.
  size_t count_fragments() {
    size_t count = 0;
    for (FragmentIndex index = 0; index < members.size(); ++index)
      count += find_records(encode_fragment_key({stripe_id, index})).size();
    return count;
  }

  Status collect_stripes(const Objects& live_blocks) {
    return run(start_collection(epoch, live_blocks).wait_for_value());
  }

  // No member can compare the group afterwards.
  void change_group_while_member_is_down() {
    get_store_host(members[0]).kill();
    EXPECT_OK(restart_node(add_node().get_id()));
    run_for(10s);
  }

  const Objects blocks = create_objects(60);
  std::vector<NodeId> members;
  StripeId stripe_id;
  GcEpoch epoch{};
};

// A put relies on the stripe. Then the first down_count members fail, and the last rollback_count
// lose its mark, which they cannot regain. Fails if the collection drops a fragment.
Status collect_used_stripe(size_t node_count, size_t down_count, size_t rollback_count) {
  SingleStripeCluster cluster(node_count);
  std::map<NodeId, simulator::SimulatedDisk::Snapshot> snapshots;
  for (const NodeId id : std::span(cluster.members).last(rollback_count))
    snapshots.emplace(id, cluster.get_store_host(id).get_disk().take_snapshot());
  VARVE_RETURN_IF_ERROR(cluster.put(cluster.blocks, cluster.epoch));
  for (const NodeId id : std::span(cluster.members).first(down_count))
    cluster.get_store_host(id).kill();
  for (const auto& [id, snapshot] : snapshots) {
    simulator::Host& host = cluster.get_store_host(id);
    host.kill();
    host.get_disk().roll_back(snapshot);
    for (const NodeId peer_id : cluster.get_running_store_ids())
      cluster.get_network().block_one_way(host, cluster.get_store_host(peer_id));
  }
  for (const auto& [id, snapshot] : snapshots) VARVE_RETURN_IF_ERROR(cluster.restart_node(id));
  cluster.run_for(1s);
  cluster.collect_stripes({}).IgnoreError();
  if (const size_t count = cluster.count_fragments(); count < node_count - down_count)
    return make_error(StatusCode::kDataLoss, "a used stripe has fragment_count={}", count);
  return {};
}

TEST(StripeAbsentMemberTest, OneMarkKeepsAStripeWhileAMemberIsDown) {
  EXPECT_OK(collect_used_stripe(/*node_count=*/5, /*down_count=*/1, /*rollback_count=*/3));
}

TEST(StripeAbsentMemberTest, StripeIsKeptUnlessEnoughMembersAreSynchronized) {
  const char* const rule = "stripe.absent_member_needs_synchronized_quorum";
  expect_rule_is_necessary(rule, "a used stripe", [] {
    return collect_used_stripe(/*node_count=*/4, /*down_count=*/2, /*rollback_count=*/2);
  });
  expect_rule_is_necessary(rule, "a used stripe", [] {
    return collect_used_stripe(/*node_count=*/4, /*down_count=*/1, /*rollback_count=*/3);
  });
}

TEST(StripeAbsentMemberTest, UsedStripeIsKeptWhileTwoMembersAreDown) {
  EXPECT_OK(collect_used_stripe(/*node_count=*/4, /*down_count=*/2, /*rollback_count=*/0));
  EXPECT_OK(collect_used_stripe(/*node_count=*/5, /*down_count=*/2, /*rollback_count=*/0));
}

TEST(StripeAbsentMemberTest, SurvivorsAreCopiedAndRestartedMembersDropTheirFragments) {
  for (const std::vector<size_t>& down_indexes : {std::vector<size_t>{0}, {4}, {0, 1}, {2, 4}}) {
    SingleStripeCluster cluster;
    const StoreCluster::Objects survivors(cluster.blocks.begin(), cluster.blocks.begin() + 15);
    for (const size_t index : down_indexes) cluster.get_store_host(cluster.members[index]).kill();
    EXPECT_OK(cluster.collect_stripes(survivors));
    EXPECT_EQ(cluster.count_fragments(), 0);
    EXPECT_OK(cluster.check_redundancy(survivors));
    cluster.run_for(1min);
    EXPECT_EQ(cluster.count_drop_lists(), 1);
    for (const size_t index : down_indexes) ASSERT_OK(cluster.restart_node(cluster.members[index]));
    EXPECT_EQ(cluster.count_fragments(), 0);
    EXPECT_OK(cluster.wait_and_check_redundancy(survivors));
    cluster.run_for(15s);
    EXPECT_EQ(cluster.count_drop_lists(), 0);
  }
}

// The two members could decode the stripe, and the others are restarted before they save the drop.
TEST(StripeAbsentMemberTest, MembersThatWereCutOffDropTheirFragments) {
  SingleStripeCluster cluster(/*node_count=*/4);
  for (const NodeId id : std::span(cluster.members).first(2))
    cluster.get_network().isolate(cluster.get_store_host(id));
  EXPECT_OK(cluster.collect_stripes({}));
  for (const NodeId id : std::span(cluster.members).last(2)) ASSERT_OK(cluster.restart_node(id));
  EXPECT_EQ(cluster.count_fragments(), 2);
  cluster.get_network().unblock_all();
  cluster.run_for(1min);
  EXPECT_EQ(cluster.count_fragments(), 0);
  EXPECT_EQ(cluster.count_drop_lists(), 0);
}

TEST(StripeAbsentMemberTest, VerdictIsRemovedOnceTheAbsentMemberIsLost) {
  SingleStripeCluster cluster;
  cluster.get_store_host(cluster.members[0]).kill();
  EXPECT_OK(cluster.collect_stripes({}));
  EXPECT_EQ(cluster.count_drop_lists(), 1);
  cluster.set_node_state(cluster.members[0], meta::NODE_STATE_LOST);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.count_drop_lists(), 0);
  EXPECT_EQ(cluster.count_fragments(), 0);
}

TEST(StripeAbsentMemberTest, DuplicatesAreNotCopiedWhileAMemberOfBothStripesIsDown) {
  SingleStripeCluster cluster;
  cluster.get_store_host(cluster.members[0]).kill();
  cluster.run_for(10s);
  ASSERT_OK(cluster.put(cluster.blocks, cluster.epoch));
  ASSERT_OK(cluster.restart_node(cluster.members[0]));
  ASSERT_OK(cluster.wait_and_check_redundancy(cluster.blocks));
  const FragmentRange duplicate_locator = cluster.get_locator(cluster.blocks[0]);
  ASSERT_NE(duplicate_locator.fragment_id.stripe_id, cluster.stripe_id);
  cluster.get_store_host(cluster.members[1]).kill();
  cluster.run_for(61s);
  cluster.epoch = cluster.begin_epoch();
  EXPECT_FALSE(cluster.collect_stripes(cluster.blocks).ok());
  EXPECT_EQ(cluster.count_fragments(), 4);
  EXPECT_EQ(cluster.get_locator(cluster.blocks[0]), duplicate_locator);

  ASSERT_OK(cluster.restart_node(cluster.members[1]));
  ASSERT_OK(cluster.wait_and_check_redundancy(cluster.blocks));
  EXPECT_OK(cluster.run_cycle(cluster.blocks));
  EXPECT_EQ(cluster.count_fragments(), 0);
  EXPECT_OK(cluster.wait_and_check_redundancy(cluster.blocks));
}

// The four fragments take the space of 80 blocks. The survivors take 70 in 2+2, and 105 as copies.
TEST(StripeAbsentMemberTest, SurvivorsAreNotCopiedIfTheyTakeMoreSpaceThanEstimated) {
  SingleStripeCluster cluster;
  const StoreCluster::Objects survivors(cluster.blocks.begin(), cluster.blocks.begin() + 35);
  cluster.get_store_host(cluster.members[0]).kill();
  StripeCluster::Breakpoint breakpoint{StripeCluster::Breakpoint::Position::after_retirement};
  const Future<Status> result = cluster.start_collection(cluster.epoch, survivors, breakpoint);
  cluster.get_store_host(cluster.members[1]).kill();
  cluster.run_for(10s);
  breakpoint.may_continue.set_value(true);
  EXPECT_FALSE(cluster.run(result.wait_for_value()).ok());
  EXPECT_EQ(cluster.count_fragments(), 3);
  EXPECT_FALSE(cluster.find_records(survivors[0].hash).contains(survivors[0].hash));
  EXPECT_OK(cluster.read_and_compare(survivors));
}

TEST(StripeAbsentMemberTest, DeadStripeOfFourMembersIsDroppedWhileOneIsDown) {
  SingleStripeCluster cluster(/*node_count=*/4);
  cluster.get_store_host(cluster.members[0]).kill();
  EXPECT_OK(cluster.collect_stripes({}));
  EXPECT_EQ(cluster.count_fragments(), 0);
}

TEST(StripeAbsentMemberTest, StripeIsKeptIfOnlyTheAbsentMembersMakeItDecodable) {
  SingleStripeCluster cluster;
  for (const NodeId id : std::span(cluster.members).first(2)) cluster.get_store_host(id).kill();
  cluster.drop_fragment({cluster.stripe_id, 2});
  EXPECT_FALSE(cluster.collect_stripes({cluster.blocks[0]}).ok());
  EXPECT_EQ(cluster.count_fragments(), 2);
  EXPECT_EQ(cluster.count_drop_lists(), 0);
}

TEST(StripeAbsentMemberTest, DeadStripeIsDroppedIfANodeJoinsWhileAMemberIsDown) {
  SingleStripeCluster cluster;
  cluster.change_group_while_member_is_down();
  EXPECT_OK(cluster.collect_stripes({}));
  EXPECT_EQ(cluster.count_fragments(), 0);
  ASSERT_OK(cluster.restart_node(cluster.members[0]));
  ASSERT_OK(cluster.wait_until_repaired());
  EXPECT_OK(cluster.run_cycle({}));
  EXPECT_EQ(cluster.count_fragments(), 0);
}

TEST(StripeAbsentMemberTest, SurvivorsAreCopiedWhileOneMemberIsLostAndOneIsDown) {
  SingleStripeCluster cluster;
  const StoreCluster::Objects survivors(cluster.blocks.begin(), cluster.blocks.begin() + 10);
  for (const NodeId id : std::span(cluster.members).first(2)) cluster.get_store_host(id).kill();
  cluster.set_node_state(cluster.members[0], meta::NODE_STATE_LOST);
  cluster.run_for(10s);
  EXPECT_OK(cluster.collect_stripes(survivors));
  EXPECT_EQ(cluster.count_fragments(), 0);
  EXPECT_OK(cluster.read_and_compare(survivors));
}

TEST(StripeAbsentMemberTest, MembersOfAChangedGroupKeepTheirMarksThroughARestart) {
  SingleStripeCluster cluster(/*node_count=*/5, /*publish_interval=*/500ms);
  cluster.change_group_while_member_is_down();
  for (const NodeId id : cluster.get_running_store_ids()) ASSERT_OK(cluster.restart_node(id));
  cluster.run_for(10s);
  cluster.epoch = cluster.begin_epoch();
  EXPECT_OK(cluster.collect_stripes({}));
  // A former holder can miss the verdict.
  EXPECT_LE(cluster.count_fragments(), 1);
  ASSERT_OK(cluster.restart_node(cluster.members[0]));
  ASSERT_OK(cluster.wait_until_repaired());
  EXPECT_OK(cluster.run_cycle({}));
  EXPECT_EQ(cluster.count_fragments(), 0);
}

TEST(StripeAbsentMemberTest, UsedStripeOfAChangedGroupIsKeptWhileAMemberIsDown) {
  SingleStripeCluster cluster;
  ASSERT_OK(cluster.put(cluster.blocks, cluster.epoch));
  cluster.change_group_while_member_is_down();
  cluster.collect_stripes({}).IgnoreError();
  EXPECT_GE(cluster.count_fragments(), 4);
  EXPECT_OK(cluster.read_and_compare(cluster.blocks));
}

}  // namespace
}  // namespace varve::store
