// The rules that keep a stripe and the mark of its put through rollbacks and handoffs. At most one
// node is lost at a time.

#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

using Breakpoint = StripeCluster::Breakpoint;
using Snapshot = simulator::SimulatedDisk::Snapshot;

// Has one stripe, which the current cycle has not marked. No node publishes the count
// of its marks, which would reveal their rollback.
class DeadStripeCluster : public StripeCluster {
 public:
  explicit DeadStripeCluster(bool has_separate_owners)
      : StripeCluster({.store_node_count = has_separate_owners ? 7U : 5U,
                       .node = {.publish_interval = 1h,
                                .write_mark_interval = 1h,
                                .repair_retry_interval = 100ms},
                       .client = {.request_timeout = 1h, .retry_timeout = 1h}}) {
    get_network().get_options().connect_timeout = 1h;
    Objects all_blocks = create_objects(has_separate_owners ? 0 : 9);
    all_blocks.push_back(blocks[0]);
    EXPECT_OK(put(all_blocks));
    if (has_separate_owners) EXPECT_OK(restart_node(add_node().get_id()));
    EXPECT_OK(wait_and_check_redundancy(blocks));
    members = get_members(blocks[0]);
    fragment_id_ = get_locator(blocks[0]).fragment_id;
    // The requests for the locator would reveal the restarts of members.
    std::vector<NodeId> spare_ids = get_store_ids();
    for (const NodeId id : members) std::erase(spare_ids, id);
    if (has_separate_owners) set_owners(blocks[0], {spare_ids[0], spare_ids[1], spare_ids[2]});
    run_for(61s);
    begin_saved_epoch();
  }

  void begin_saved_epoch() {
    epoch = begin_epoch();
    // A node that has not saved the epoch counts everything as marked after a restart.
    for (const NodeId id : members)
      EXPECT_OK(run(get_store_node(id).call(find_store(id)->probe({}, epoch))));
  }

  bool has_mark(FragmentIndex index) {
    const Hash key = encode_fragment_key({fragment_id_.stripe_id, index});
    const NodeId id = members[index];
    return run(get_store_node(id).call(find_store(id)->find_used({key}, epoch))).value().front();
  }

  Snapshot take_snapshot(NodeId id) { return get_store_host(id).get_disk().take_snapshot(); }

  // The node cannot regain its marks until the returned block ends.
  simulator::SimulatedNetwork::BlockId roll_back_node(NodeId id, const Snapshot& snapshot) {
    simulator::Host& host = get_store_host(id);
    host.kill();
    host.get_disk().roll_back(snapshot);
    std::vector<simulator::LinkFilter> links;
    for (const NodeId peer_id : get_running_store_ids())
      links.push_back({&host, &get_store_host(peer_id)});
    const auto block_id = get_network().block(links);
    EXPECT_OK(restart_node(id));
    run_for(100ms);
    return block_id;
  }

  Status finish_comparison(simulator::SimulatedNetwork::BlockId block_id) {
    get_network().unblock(block_id);
    run_for(50ms);
    return wait_until_repaired();
  }

  const Objects blocks = create_objects(1);
  std::vector<NodeId> members;
  GcEpoch epoch{};

 private:
  FragmentId fragment_id_;
};

Status replace_all_members(DeadStripeCluster& cluster) {
  for (const NodeId id : cluster.members) {
    cluster.add_node();
    cluster.get_store_node(id).update_record(
        [](meta::NodeRecord& record) { record.set_is_draining(true); });
  }
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
  return cluster.wait_and_check_redundancy(cluster.blocks);
}

// Delivers the put's requests to one member at a time, and rolls back each as soon as it has a
// mark. With replaces_members, the put of the locator waits until all members have been replaced.
Status put_during_rollbacks(Duration delivery_duration, bool replaces_members = false) {
  DeadStripeCluster cluster(/*has_separate_owners=*/true);
  SimulatedNode& writer = cluster.add_client_node();
  auto& client = writer.create_object<StoreClient>(
      writer.get_context(), writer.create_object<ObjectCache>(mebibyte),
      StoreClientOptions{.request_timeout = 1h, .retry_timeout = 1h});
  cluster.run(writer.call(client.wait_for_table()));
  // No request of this priority is hedged.
  const Future<Status> put = cluster.start_call(
      client.put(cluster.blocks, ObjectClass::block, cluster.epoch, Priority::compaction), &writer);
  const auto hold_requests = [&](NodeId id) {
    return cluster.get_network().block_one_way(writer.get_host(), cluster.get_store_host(id));
  };
  std::vector<simulator::SimulatedNetwork::BlockId> block_ids(cluster.members.size());
  std::ranges::transform(cluster.members, block_ids.begin(), hold_requests);
  // The last member of the first round of probes is the first of the second.
  const size_t max_rollback_count = replaces_members ? 2 * cluster.members.size() - 1 : SIZE_MAX;
  for (size_t rollback_count = 0; !put.is_ready() && rollback_count < max_rollback_count;) {
    for (FragmentIndex index = 0; index < cluster.members.size(); ++index) {
      const Snapshot snapshot = cluster.take_snapshot(cluster.members[index]);
      cluster.get_network().unblock(block_ids[index]);
      cluster.run_for(delivery_duration);
      block_ids[index] = hold_requests(cluster.members[index]);
      if (!cluster.has_mark(index)) continue;
      if (++rollback_count == 1 && replaces_members)
        std::ranges::for_each(cluster.get_owners(cluster.blocks[0]), hold_requests);
      VARVE_RETURN_IF_ERROR(
          cluster.finish_comparison(cluster.roll_back_node(cluster.members[index], snapshot)));
    }
  }
  if (replaces_members) VARVE_RETURN_IF_ERROR(replace_all_members(cluster));
  cluster.get_network().unblock_all();
  VARVE_RETURN_IF_ERROR(cluster.run(put.wait_for_value()));
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_collection(cluster.epoch, {}).wait_for_value()));
  return cluster.wait_and_check_redundancy(cluster.blocks);
}

TEST(StripeMarkRulesTest, DuplicateSurvivesRollbacksOfAllMembersDuringItsProbes) {
  for (const char* rule :
       {"stripe.put_spans_no_restart", "stripe.probe_follows_all_acknowledgements"}) {
    expect_rule_is_necessary(rule, "lacks redundancy", [] { return put_during_rollbacks(200ms); });
  }
  EXPECT_OK(put_during_rollbacks(50ms));
}

TEST(StripeMarkRulesTest, DuplicateSurvivesRollbacksOfMembersThatAreThenReplaced) {
  expect_rule_is_necessary("stripe.restart_of_former_member_counts", "lacks redundancy",
                           [] { return put_during_rollbacks(200ms, /*replaces_members=*/true); });
}

TEST(StripeMarkRulesTest, DuplicateSurvivesRollbacksOfAllMembersDuringTheRetirement) {
  expect_rule_is_necessary("stripe.retirement_spans_no_restart", "lacks redundancy", [] {
    DeadStripeCluster cluster(/*has_separate_owners=*/true);
    // Each member publishes its pack list, so that the rollbacks lose only marks. A loss of data
    // would change the table, which ends a listing too.
    for (const NodeId id : cluster.members) VARVE_RETURN_IF_ERROR(cluster.restart_node(id));
    VARVE_RETURN_IF_ERROR(cluster.wait_and_check_redundancy(cluster.blocks));
    cluster.begin_saved_epoch();
    simulator::SimulatedNetwork& network = cluster.get_network();
    std::map<NodeId, Snapshot> snapshots;
    for (const NodeId id : cluster.members) snapshots.emplace(id, cluster.take_snapshot(id));
    SimulatedNode& collector = cluster.add_client_node();
    cluster.set_collector_node(collector);
    const Breakpoint breakpoint{Breakpoint::Position::before_retirement};
    const Future<Status> collection = cluster.start_collection(cluster.epoch, {}, breakpoint);
    VARVE_RETURN_IF_ERROR(cluster.put(cluster.blocks, cluster.epoch));

    // A request that waits for its connection reaches the member's next process, within each step.
    network.get_options().retransmission_delay = {5ms, 50ms};
    std::map<NodeId, simulator::SimulatedNetwork::BlockId> request_block_ids;
    const auto hold_requests = [&](NodeId id) {
      network.reset_connections({&collector.get_host(), &cluster.get_store_host(id)});
      request_block_ids[id] =
          network.block_one_way(collector.get_host(), cluster.get_store_host(id));
    };
    for (const NodeId id : cluster.members) hold_requests(id);
    cluster.run_for(1s);
    breakpoint.may_continue.set_value(true);
    // The last member of the first round is the first of the second.
    std::vector<NodeId> order = cluster.members;
    order.insert(order.end(), cluster.members.begin(), cluster.members.end() - 1);
    for (size_t step = 0; step < order.size(); ++step) {
      const NodeId id = order[step];
      const auto block_id = cluster.roll_back_node(id, snapshots.at(id));
      snapshots.insert_or_assign(id, cluster.take_snapshot(id));
      network.unblock(request_block_ids[id]);
      cluster.run_for(100ms);
      if (step + 1 < cluster.members.size()) hold_requests(id);
      VARVE_RETURN_IF_ERROR(cluster.finish_comparison(block_id));
    }
    VARVE_RETURN_IF_ERROR(cluster.run(collection.wait_for_value()));
    return cluster.wait_and_check_redundancy(cluster.blocks);
  });
}

// Three members respond to each round between a rollback and the repair of their fragment.
TEST(StripeMarkRulesTest, ListingProvesNoAbsenceAcrossRollbacks) {
  expect_rule_is_necessary("stripe.listing_needs_newest_table", "no store node has", [] {
    DeadStripeCluster cluster(/*has_separate_owners=*/false);
    simulator::SimulatedNetwork& network = cluster.get_network();
    std::map<NodeId, Snapshot> snapshots;
    for (const NodeId id : cluster.members) snapshots.emplace(id, cluster.take_snapshot(id));
    const auto blocks = cluster.create_objects(9);
    network.get_options().retransmission_delay = {10ms, 10ms};
    VARVE_RETURN_IF_ERROR(cluster.put(blocks, cluster.epoch));
    const FragmentId fragment_id = cluster.get_locator(blocks[0]).fragment_id;
    const std::vector<NodeId> members = cluster.get_members(blocks[0]);
    SimulatedNode& lister = cluster.add_client_node();
    cluster.set_collector_node(lister);

    std::map<NodeId, simulator::SimulatedNetwork::BlockId> request_block_ids;
    const auto hold_requests = [&](NodeId id) {
      network.reset_connections({&lister.get_host(), &cluster.get_store_host(id)});
      request_block_ids[id] = network.block_one_way(lister.get_host(), cluster.get_store_host(id));
    };
    for (const size_t index : {0, 1, 2}) hold_requests(members[index]);
    cluster.run_for(1s);
    FragmentClient client(lister.get_context(), cluster.get_placement(), cluster.get_peers());
    const PartitionTable table = cluster.read_table();
    const auto inventory = cluster.start_call(
        client.locate_fragment({.priority = Priority::scrub}, table, fragment_id), &lister);
    // One early round precedes the listing's two. The last member of each is the first of the next.
    for (size_t step = 0; step < 7; ++step) {
      const NodeId id = members[step % 3];
      const auto block_id = cluster.roll_back_node(id, snapshots.at(id));
      network.unblock(request_block_ids[id]);
      cluster.run_for(100ms);
      if (step < 4) hold_requests(id);
      VARVE_RETURN_IF_ERROR(cluster.finish_comparison(block_id));
    }
    VARVE_RETURN_IF_ERROR(cluster.run(inventory.wait_for_value()));
    return cluster.wait_and_check_redundancy(blocks);
  });
}

// Gives all members but the first a successor. The last blocked_count members cannot reach those.
Status begin_blocked_handoff(DeadStripeCluster& cluster, size_t blocked_count) {
  for (const NodeId id : std::span(cluster.members).subspan(1)) {
    const simulator::Host& successor = cluster.add_node().get_host();
    for (const NodeId member_id : std::span(cluster.members).last(blocked_count))
      cluster.get_network().partition(successor, cluster.get_store_host(member_id));
    cluster.get_store_node(id).update_record(
        [](meta::NodeRecord& record) { record.set_is_draining(true); });
  }
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
  cluster.run_for(1s);
  return {};
}

// The listing precedes the handoff, and the put follows it. The first member is then rolled back.
Status collect_after_handoff(size_t blocked_count) {
  DeadStripeCluster cluster(/*has_separate_owners=*/false);
  VARVE_RETURN_IF_ERROR(begin_blocked_handoff(cluster, blocked_count));
  const Breakpoint breakpoint{Breakpoint::Position::before_retirement};
  const Future<Status> collection = cluster.start_collection(cluster.epoch, {}, breakpoint);
  cluster.get_network().unblock_all();
  VARVE_RETURN_IF_ERROR(cluster.wait_until_repaired());
  const Snapshot snapshot = cluster.take_snapshot(cluster.members[0]);
  VARVE_RETURN_IF_ERROR(cluster.put(cluster.blocks, cluster.epoch));
  const auto block_id = cluster.roll_back_node(cluster.members[0], snapshot);
  // The collector learns of the restart before the retirement begins.
  VARVE_RETURN_IF_ERROR(cluster.call(cluster.get_peers().exchange_messages(
      {.node_id = cluster.members[0], .priority = Priority::repair}, probe_objects_method, {})));
  breakpoint.may_continue.set_value(true);
  VARVE_RETURN_IF_ERROR(cluster.run(collection.wait_for_value()));
  VARVE_RETURN_IF_ERROR(cluster.check_redundancy(cluster.blocks));
  return cluster.finish_comparison(block_id);
}

TEST(StripeMarkRulesTest, RetirementFindsMarksOfMembersThatLackedTheirFragments) {
  expect_rule_is_necessary("stripe.used_stripe_is_kept", "lacks redundancy",
                           [] { return collect_after_handoff(/*blocked_count=*/4); });
  EXPECT_OK(collect_after_handoff(/*blocked_count=*/5));
}

// The first member is rolled back. The others hand their marks to successors that have responded to
// the first round, before they respond to it themselves.
Status collect_during_handoff(size_t blocked_count) {
  DeadStripeCluster cluster(/*has_separate_owners=*/false);
  simulator::SimulatedNetwork& network = cluster.get_network();
  // A block of a used stripe counts as live while it has a locator. Without the sweep, the stripe
  // would be a victim only if the new owners lacked enough of the locators.
  cluster.collect_garbage(cluster.epoch, cluster.blocks);
  // After a restart in the same epoch, a fragment that compaction has moved would count as marked.
  cluster.begin_saved_epoch();
  const Snapshot snapshot = cluster.take_snapshot(cluster.members[0]);
  VARVE_RETURN_IF_ERROR(cluster.put(cluster.blocks, cluster.epoch));
  const auto former_ids = std::span(cluster.members).subspan(1);
  cluster.roll_back_node(cluster.members[0], snapshot);
  VARVE_RETURN_IF_ERROR(begin_blocked_handoff(cluster, blocked_count));
  const Breakpoint breakpoint{Breakpoint::Position::before_retirement};
  const Future<Status> collection = cluster.start_collection(cluster.epoch, {}, breakpoint);
  const auto hold_requests = [&] {
    for (const NodeId id : former_ids)
      network.block_one_way(cluster.get_client_host(), cluster.get_store_host(id));
  };
  hold_requests();
  breakpoint.may_continue.set_value(true);
  cluster.run_for(100ms);
  network.unblock_all();
  hold_requests();
  cluster.run_for(10s);
  network.unblock_all();
  VARVE_RETURN_IF_ERROR(cluster.run(collection.wait_for_value()));
  return cluster.wait_and_check_redundancy(cluster.blocks);
}

TEST(StripeMarkRulesTest, RetirementFindsMarksThatMoveInAHandoff) {
  EXPECT_OK(collect_during_handoff(/*blocked_count=*/4));
  EXPECT_OK(collect_during_handoff(/*blocked_count=*/5));
}

}  // namespace
}  // namespace varve::store
