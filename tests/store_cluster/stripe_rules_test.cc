// One scenario for each safety rule of stripes. Each fails without its rule.

#include "store/stripe/locator_scrubber.h"
#include "store/stripe/stripe_node.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

using Breakpoint = StripeCluster::Breakpoint;

// Suspends the collection of a nearly dead stripe, and lets revive_blocks put its blocks again.
Status collect_during_revival(Breakpoint::Position position, const auto& revive_blocks,
                              ptrdiff_t live_count = 1) {
  StripeCluster cluster;
  const auto blocks = cluster.create_objects(6);
  VARVE_RETURN_IF_ERROR(cluster.put(blocks));
  const GcEpoch epoch = cluster.begin_epoch();
  const Breakpoint breakpoint{position};
  const Future<Status> collection =
      cluster.start_collection(epoch, {blocks.begin(), blocks.begin() + live_count}, breakpoint);
  VARVE_RETURN_IF_ERROR(revive_blocks(cluster, blocks, epoch));
  breakpoint.may_continue.set_value(true);
  cluster.run(collection.wait_for_value()).IgnoreError();
  return cluster.wait_and_check_redundancy(blocks);
}

NodeId find_spare_node(StripeCluster& cluster, const std::vector<NodeId>& members) {
  std::vector<NodeId> ids = cluster.get_store_ids();
  for (const NodeId id : members) std::erase(ids, id);
  return ids.front();
}

TEST(StripeRulesTest, StripesOfOneSecondHaveDistinctIds) {
  expect_rule_is_necessary("stripe.id_is_unique", "is corrupt", [] {
    StripeCluster cluster;
    const auto blocks = cluster.create_objects(60);
    for (const EncodedObject& block : blocks) VARVE_RETURN_IF_ERROR(cluster.put({block}));
    return cluster.read_and_compare(blocks);
  });
}

TEST(StripeRulesTest, BlockWithTheSamePrefixIsNoDuplicate) {
  expect_rule_is_necessary("stripe.duplicate_matches_whole_hash", "one block is stored", [] {
    StripeCluster cluster;
    auto blocks = cluster.create_objects(2);
    std::memcpy(&blocks[1].hash.bytes, &blocks[0].hash, key_prefix_size);
    for (const EncodedObject& block : blocks) VARVE_RETURN_IF_ERROR(cluster.put({block}));
    VARVE_RETURN_IF_ERROR(cluster.read_and_compare({blocks[0]}));
    return cluster.find_records(blocks[0].hash).size() == 2
               ? Status()
               : absl::DataLossError("one block is stored");
  });
}

TEST(StripeRulesTest, DuplicateKeepsItsStripeThroughTheCycle) {
  for (const char* rule : {"stripe.put_probes_every_fragment", "stripe.used_stripe_is_kept"}) {
    expect_rule_is_necessary(rule, "lacks redundancy", [] {
      return collect_during_revival(Breakpoint::Position::before_retirement,
                                    std::mem_fn(&StripeCluster::put));
    });
  }
}

TEST(StripeRulesTest, PutDoesNotRelyOnARetiredStripe) {
  expect_rule_is_necessary("stripe.retired_fragment_fails_probe", "lacks redundancy", [] {
    return collect_during_revival(Breakpoint::Position::after_retirement,
                                  std::mem_fn(&StripeCluster::put));
  });
}

TEST(StripeRulesTest, RetainedBlockKeepsThreeLocatorsThroughTheSweep) {
  expect_rule_is_necessary("stripe.found_locator_is_replicated", "lacks redundancy", [] {
    StripeCluster cluster;
    const auto blocks = cluster.create_objects(3);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    const GcEpoch epoch = cluster.begin_epoch();
    VARVE_RETURN_IF_ERROR(cluster.call(cluster.get_client().retain(collect_hashes(blocks), epoch)));
    cluster.collect_garbage(epoch, {});
    return cluster.check_redundancy(blocks);
  });
}

TEST(StripeRulesTest, HandoffKeepsANewerLocatorBesideAnOlderOne) {
  expect_rule_is_necessary("stripe.locators_form_a_set", "lacks redundancy", [] {
    StripeCluster cluster;
    const auto blocks = cluster.create_objects(1);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    const StripeId old_id = cluster.get_locator(blocks[0]).fragment_id.stripe_id;
    for (FragmentIndex index = 0; index < 5; ++index) cluster.drop_fragment({old_id, index});
    const NodeId owner_id = cluster.get_owners(blocks[0])[2];
    cluster.get_store_host(owner_id).kill();
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    VARVE_RETURN_IF_ERROR(cluster.restart_node(owner_id));
    return cluster.wait_and_check_redundancy(blocks);
  });
}

TEST(StripeRulesTest, CollectionCopiesSurvivorsWhoseOwnersLackTheirLocators) {
  expect_rule_is_necessary("stripe.survivors_come_from_manifest", "lacks redundancy", [] {
    StripeCluster cluster;
    const auto blocks = cluster.create_objects(10);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    const GcEpoch epoch = cluster.begin_epoch();
    cluster.collect_garbage(epoch, {});
    VARVE_RETURN_IF_ERROR(
        cluster.run(cluster.start_collection(epoch, {blocks[0]}).wait_for_value()));
    return cluster.wait_and_check_redundancy({blocks[0]});
  });
}

// Only the first block, which is in fragment 0, is live.
Status collect_without_fragments(std::initializer_list<FragmentIndex> indexes) {
  StripeCluster cluster;
  const auto blocks = cluster.create_objects(9);
  VARVE_RETURN_IF_ERROR(cluster.put(blocks));
  const StripeId id = cluster.get_locator(blocks[0]).fragment_id.stripe_id;
  for (const FragmentIndex index : indexes) cluster.drop_fragment({id, index});
  cluster.run_cycle({blocks[0]}).IgnoreError();
  return cluster.wait_and_check_redundancy({blocks[0]});
}

TEST(StripeRulesTest, ManifestSurvivesTheLossOfTwoDataFragments) {
  expect_rule_is_necessary("stripe.missing_manifest_is_decoded", "lacks redundancy",
                           [] { return collect_without_fragments({0, 1}); });
}

TEST(StripeRulesTest, LostBlocksDoNotPreventCopyingTheRestOfTheirStripe) {
  expect_rule_is_necessary("stripe.lost_blocks_are_not_copied", "lacks redundancy",
                           [] { return collect_without_fragments({1, 2, 3}); });
}

TEST(StripeRulesTest, PutDoesNotRelyOnAnUndecodableStripe) {
  expect_rule_is_necessary("stripe.put_probes_every_fragment", "lacks redundancy", [] {
    StripeCluster cluster;
    const auto blocks = cluster.create_objects(9);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    const StripeId id = cluster.get_locator(blocks[0]).fragment_id.stripe_id;
    for (const FragmentIndex index : {1, 2, 3}) cluster.drop_fragment({id, index});
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    return cluster.wait_and_check_redundancy(blocks);
  });
}

TEST(StripeRulesTest, MarksOfAnEarlierCycleDropNothing) {
  expect_rule_is_necessary("stripe.marks_are_of_current_epoch", "lacks redundancy", [] {
    return collect_during_revival(Breakpoint::Position::before_retirement,
                                  [](StripeCluster& cluster, const auto& blocks, GcEpoch epoch) {
                                    VARVE_RETURN_IF_ERROR(cluster.put(blocks, epoch));
                                    cluster.begin_epoch();
                                    return Status();
                                  });
  });
}

Status restart_all_and_put(StripeCluster& cluster, const StoreCluster::Objects& blocks,
                           GcEpoch epoch) {
  for (const NodeId id : cluster.get_store_ids()) VARVE_RETURN_IF_ERROR(cluster.restart_node(id));
  cluster.run_for(10s);
  return cluster.put(blocks, epoch);
}

TEST(StripeRulesTest, PutDoesNotRelyOnARetiredStripeAfterRestarts) {
  expect_rule_is_necessary("stripe.start_loads_drop_lists", "lacks redundancy", [] {
    return collect_during_revival(Breakpoint::Position::after_retirement, restart_all_and_put);
  });
}

TEST(StripeRulesTest, CollectorWhoseListIsRemovedDropsNothing) {
  const auto revive_blocks = [](StripeCluster& cluster, const auto& blocks, GcEpoch /*epoch*/) {
    // The collector lists its other groups meanwhile, and would end if one showed the next epoch.
    cluster.run_for(1s);
    EXPECT_EQ(cluster.count_drop_lists(), 1);
    const GcEpoch next_epoch = cluster.begin_epoch();
    cluster.run_for(15s);
    EXPECT_EQ(cluster.count_drop_lists(), 0);
    return restart_all_and_put(cluster, blocks, next_epoch);
  };
  expect_rule_is_necessary("stripe.verdict_requires_its_victims", "lacks redundancy", [&] {
    // A collector that has a survivor to copy reads the epoch first, and ends before its verdict.
    return collect_during_revival(Breakpoint::Position::after_retirement, revive_blocks,
                                  /*live_count=*/0);
  });
}

// The successors are running before the list is committed, so none of them loads it.
TEST(StripeRulesTest, VerdictDropsNothingAfterAChangeOfItsGroup) {
  expect_rule_is_necessary("stripe.group_change_prevents_drop", "lacks redundancy", [] {
    StripeCluster cluster({.store_node_count = 4});
    const auto blocks = cluster.create_objects(6);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    const auto toggle_draining = [](SimulatedNode& node) {
      node.update_record(
          [](meta::NodeRecord& record) { record.set_is_draining(!record.is_draining()); });
    };
    for (int count = 0; count < 4; ++count) toggle_draining(cluster.add_node());
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
    VARVE_RETURN_IF_ERROR(cluster.wait_and_check_redundancy(blocks));
    const std::vector<NodeId> members = cluster.get_members(blocks[0]);
    const FragmentRange locator = cluster.get_locator(blocks[0]);
    const GcEpoch epoch = cluster.begin_epoch();
    const Breakpoint breakpoint{Breakpoint::Position::after_retirement};
    const Future<Status> collection = cluster.start_collection(epoch, {}, breakpoint);
    for (const NodeId id : cluster.get_store_ids()) toggle_draining(cluster.get_store_node(id));
    cluster.run_for(3s);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks, epoch));
    EXPECT_EQ(cluster.get_locator(blocks[0]), locator);
    EXPECT_EQ(cluster.count_drop_lists(), 1);
    breakpoint.may_continue.set_value(true);
    cluster.run(collection.wait_for_value()).IgnoreError();
    return cluster.wait_and_check_redundancy(blocks);
  });
}

// A collector's request can arrive after the stripe has been restored from absent members.
TEST(StripeRulesTest, LateRequestDropsNoLocatorThatAPutHasUsed) {
  expect_rule_is_necessary("stripe.used_locator_is_kept", "lacks redundancy", [] {
    StripeCluster cluster;
    const auto blocks = cluster.create_objects(1);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    const GcEpoch epoch = cluster.begin_epoch();
    VARVE_RETURN_IF_ERROR(cluster.put(blocks, epoch));
    FragmentClient client(cluster.get_client_node().get_context(), cluster.get_placement(),
                          cluster.get_peers());
    const NodeId owner_id = cluster.get_owners(blocks[0])[0];
    const FragmentClient::KeysByNode keys{
        {owner_id, {encode_locator_key(blocks[0].hash, cluster.get_locator(blocks[0]))}}};
    const auto responses = cluster.call(client.send_keys(
        {.priority = Priority::compaction, .gc_epoch = epoch}, drop_unused_method, keys));
    VARVE_RETURN_IF_ERROR(responses.at(owner_id));
    return cluster.check_redundancy(blocks);
  });
}

// If the members lost their marks in sequence, none would be left to refuse the retirement.
TEST(StripeRulesTest, RolledBackMemberRegainsItsMark) {
  expect_rule_is_necessary("stripe.members_merge_marks", "has forgotten the put", [] {
    StripeCluster cluster;
    const auto blocks = cluster.create_objects(1);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    const GcEpoch epoch = cluster.begin_epoch();
    // The member saves the epoch, or else its rollback would mark everything.
    VARVE_RETURN_IF_ERROR(cluster.put(cluster.create_objects(1), epoch));
    SimulatedNode& member = cluster.get_store_node(cluster.get_members(blocks[0])[0]);
    const auto snapshot = member.get_host().get_disk().take_snapshot();
    VARVE_RETURN_IF_ERROR(cluster.put(blocks, epoch));
    member.get_host().kill();
    member.get_host().get_disk().roll_back(snapshot);
    VARVE_RETURN_IF_ERROR(cluster.restart_node(member.get_id()));
    VARVE_RETURN_IF_ERROR(cluster.wait_until_repaired());
    const Hash key = encode_fragment_key(cluster.get_locator(blocks[0]).fragment_id);
    const auto is_used =
        cluster.run(member.call(cluster.find_store(member.get_id())->find_used({key}, epoch)));
    return is_used.value().front() ? Status()
                                   : absl::DataLossError("a member has forgotten the put");
  });
}

TEST(StripeRulesTest, StripeIsKeptIfItsSurvivorsCannotBePut) {
  struct FullStore : StoreClient {
    using StoreClient::StoreClient;
    Task<Status> put(std::vector<EncodedObject> /*objects*/, ObjectClass /*object_class*/,
                     GcEpoch /*gc_epoch*/, Priority /*priority*/) override {
      co_return absl::ResourceExhaustedError("the store is full");
    }
  };
  expect_rule_is_necessary("stripe.drop_follows_copies", "lacks redundancy", [] {
    StripeCluster cluster;
    const auto blocks = cluster.create_objects(9);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    SimulatedNode& node = cluster.get_client_node();
    auto& store = node.create_object<FullStore>(node.get_context(),
                                                node.create_object<ObjectCache>(mebibyte));
    const auto collection =
        cluster.start_collection(cluster.begin_epoch(), {blocks[0]}, {}, &store);
    cluster.run(collection.wait_for_value()).IgnoreError();
    return cluster.check_redundancy({blocks[0]});
  });
}

TEST(StripeRulesTest, FragmentsAreKeptAndReadsWaitForThreeLostMembers) {
  const auto scenario = [] {
    StripeCluster cluster({.store_node_count = 7});
    const auto blocks = cluster.create_objects(1);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    const std::vector<NodeId> members = cluster.get_members(blocks[0]);
    const Hash key = encode_locator_key(blocks[0].hash, cluster.get_locator(blocks[0]));
    for (const NodeId id : std::span(members).first(3)) {
      cluster.get_store_host(id).kill();
      cluster.set_node_state(id, meta::NODE_STATE_LOST);
    }
    cluster.run_for(5s);
    VARVE_RETURN_IF_ERROR(cluster.run_cycle(blocks));
    LocatorScrubber& scrubber =
        cluster.find_store_role(members[3])->get_stripe_node().locator_scrubber;
    VARVE_ASSIGN_OR_RETURN(
        const LocatorCheck check,
        cluster.run(cluster.get_store_node(members[3]).call(scrubber.check_locators({key}))));
    const Status read_status = cluster.read_and_compare(blocks);
    cluster.set_node_state(members[2], meta::NODE_STATE_UP);
    VARVE_RETURN_IF_ERROR(cluster.restart_node(members[2]));
    cluster.run_for(10s);
    VARVE_RETURN_IF_ERROR(cluster.check_redundancy(blocks));
    EXPECT_EQ(read_status.code(), StatusCode::kUnavailable);
    if (!check.lost_keys.empty()) return absl::InternalError("a locator counted as lost");
    return cluster.read_and_compare(blocks);
  };
  expect_rule_is_necessary("stripe.absence_needs_every_node", "counted as lost", scenario);
  expect_rule_is_necessary("stripe.unrecoverable_stripe_is_kept", "lacks redundancy", scenario);
}

// From hold_delay on, an owner that checks the locator of a dropped stripe gets no responses. The
// fragments then return, as they do if their holders restart before saving the drop.
Status revive_stripe_during_locator_check(Duration hold_delay) {
  StripeCluster cluster;
  const auto blocks = cluster.create_objects(1);
  VARVE_RETURN_IF_ERROR(cluster.put(blocks));
  const FragmentRange locator = cluster.get_locator(blocks[0]);
  const std::vector<NodeId> members = cluster.get_members(blocks[0]);
  std::map<NodeId, EncodedObject> fragments;
  for (FragmentId id{locator.fragment_id.stripe_id, 0}; id.index < members.size(); ++id.index) {
    const NodeId node_id = members[id.index];
    auto get = cluster.find_store(node_id)->get({encode_fragment_key(id)});
    VARVE_ASSIGN_OR_RETURN(const auto records,
                           cluster.run(cluster.get_store_node(node_id).call(std::move(get))));
    fragments[node_id] = records.front().value_or(EncodedObject());
    cluster.drop_fragment(id);
  }
  SimulatedNode& owner = cluster.get_store_node(cluster.get_owners(blocks[0])[0]);
  cluster.set_collector_node(owner);
  LocatorScrubber scrubber(owner.get_context(), *cluster.find_store(owner.get_id()),
                           cluster.get_placement(), cluster.get_peers());
  cluster.get_network().get_options().latency = {1ms, 1ms};
  const auto check = cluster.start_call(
      scrubber.check_locators({encode_locator_key(blocks[0].hash, locator)}, {blocks[0].hash}),
      &owner);
  cluster.run_for(hold_delay);
  for (const auto& [id, fragment] : fragments) {
    if (id != owner.get_id())
      cluster.get_network().block_one_way(cluster.get_store_host(id), owner.get_host());
  }
  for (const auto& [id, fragment] : fragments) {
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.get_store_node(id).call(
        cluster.find_store(id)->put({fragment}, ObjectClass::block, {}))));
  }
  VARVE_RETURN_IF_ERROR(cluster.put(blocks));
  // The record that check_locators was given in object_hashes, without which it drops no locator.
  // If it were stored earlier, the put would rely on it instead of the locator.
  VARVE_RETURN_IF_ERROR(cluster.run(
      owner.call(cluster.find_store(owner.get_id())->put(blocks, ObjectClass::block, {}))));
  cluster.get_network().unblock_all();
  VARVE_RETURN_IF_ERROR(cluster.run(check.wait_for_value()));
  return cluster.wait_and_check_redundancy(blocks);
}

TEST(StripeRulesTest, LocatorThatIsPutDuringItsCheckIsKept) {
  expect_rule_is_necessary("stripe.locator_put_during_check_is_kept", "lacks redundancy", [] {
    for (Duration delay = 2ms; delay < 12ms; delay += 800us)
      VARVE_RETURN_IF_ERROR(revive_stripe_during_locator_check(delay));
    return Status();
  });
}

TEST(StripeRulesTest, RolledBackMemberDecodesItsFragments) {
  expect_rule_is_necessary("stripe.members_compare_inventories", "lacks redundancy", [] {
    StripeCluster cluster;
    simulator::Host& host = cluster.get_store_host(NodeId{2});
    const auto snapshot = host.get_disk().take_snapshot();
    const auto blocks = cluster.create_objects(6);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    host.kill();
    host.get_disk().roll_back(snapshot);
    VARVE_RETURN_IF_ERROR(cluster.restart_node(NodeId{2}));
    return cluster.wait_and_check_redundancy(blocks);
  });
}

Status put_during_wipe(bool wipes_owner) {
  StripeCluster cluster({.client = {.min_put_hedge_delay = 5s}});
  const auto blocks = cluster.create_objects(1);
  const auto owners = cluster.get_owners(blocks[0]);
  // An owner also reveals its restart when it stores the locator.
  const NodeId wiped_id =
      wipes_owner ? owners[0] : find_spare_node(cluster, {owners.begin(), owners.end()});
  for (const NodeId id : cluster.get_store_ids()) {
    if (id == wiped_id || id == owners[0]) continue;
    cluster.get_network().block_one_way(cluster.get_client_host(), cluster.get_store_host(id));
  }
  const auto put =
      cluster.start_call(cluster.get_client().put(blocks, ObjectClass::block, {}, Priority::fold));
  cluster.run_for(200ms);
  VARVE_RETURN_IF_ERROR(cluster.wipe_and_restart_node(wiped_id));
  cluster.run_for(1s);
  cluster.get_network().unblock_all();
  VARVE_RETURN_IF_ERROR(cluster.run(put.wait_for_value()));
  return cluster.wait_and_check_redundancy(blocks);
}

TEST(StripeRulesTest, PutNoticesMemberThatIsWipedBeforeTheOthersHaveFragments) {
  expect_rule_is_necessary("stripe.probe_follows_all_acknowledgements", "lacks redundancy", [] {
    VARVE_RETURN_IF_ERROR(put_during_wipe(/*wipes_owner=*/true));
    return put_during_wipe(/*wipes_owner=*/false);
  });
}

TEST(StripeRulesTest, FormerMembersRefuseAStaleWriter) {
  expect_rule_is_necessary("stripe.stale_table_is_refused", "lacks redundancy", [] {
    StripeCluster cluster({.client = {.min_put_hedge_delay = 5s}});
    const auto blocks = cluster.create_objects(1);
    const NodeId owner_id = cluster.get_owners(blocks[0])[0];
    for (const NodeId id : cluster.get_store_ids()) {
      if (id == owner_id) continue;
      cluster.get_network().block_one_way(cluster.get_client_host(), cluster.get_store_host(id));
    }
    const auto put = cluster.start_call(
        cluster.get_client().put(blocks, ObjectClass::block, {}, Priority::fold));
    cluster.run_for(200ms);
    cluster.get_network().isolate(cluster.get_client_host());
    const NodeId lost_id = cluster.get_non_owners(blocks[0])[0];
    cluster.set_node_state(lost_id, meta::NODE_STATE_LOST);
    SimulatedNode& owner = cluster.get_store_node(owner_id);
    VARVE_RETURN_IF_ERROR(
        cluster.run(owner.call(update_partition_table(owner.get_context(), BlockLayout::stripes))));
    cluster.run_for(1s);
    cluster.get_network().unblock_all();
    cluster.get_network().partition(cluster.get_client_host(), cluster.get_etcd().get_host());
    cluster.run_for(500ms);
    cluster.get_store_host(lost_id).kill();
    cluster.get_network().unblock_all();
    VARVE_RETURN_IF_ERROR(cluster.run(put.wait_for_value()));
    return cluster.wait_and_check_redundancy(blocks);
  });
}

TEST(StripeRulesTest, SecondFailureDomainNarrowsStripesUntilTheFirstCanBeLost) {
  expect_rule_is_necessary(
      "stripe.old_groups_obey_domain_limit", "no responsive store node has", [] {
        StripeCluster cluster;
        const std::vector<NodeId> old_ids = cluster.get_store_ids();
        const auto set_domain = [](SimulatedNode& node, const char* domain) {
          node.update_record([=](meta::NodeRecord& record) { record.set_failure_domain(domain); });
        };
        for (const NodeId id : old_ids) set_domain(cluster.get_store_node(id), "first");
        cluster.run_for(1s);
        auto blocks = cluster.create_objects(30);
        VARVE_RETURN_IF_ERROR(cluster.put(blocks));
        for (int count = 0; count < 2; ++count) set_domain(cluster.add_node(), "second");
        VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
        cluster.run_for(10s);
        blocks.push_back(cluster.create_objects(1).front());
        VARVE_RETURN_IF_ERROR(cluster.put({blocks.back()}));
        const size_t new_width = cluster.get_members(blocks.back()).size();
        VARVE_RETURN_IF_ERROR(cluster.run_cycle(blocks));
        VARVE_RETURN_IF_ERROR(cluster.wait_and_check_redundancy(blocks));
        for (const NodeId id : old_ids) cluster.get_store_host(id).kill();
        VARVE_RETURN_IF_ERROR(cluster.read_and_compare(blocks));
        EXPECT_EQ(new_width, 4);
        return Status();
      });
}

TEST(StripeRulesTest, BlocksSurviveTheLossOfADomainThatHasAllNodesButOne) {
  expect_rule_is_necessary(
      "stripe.copies_if_no_code_fits_domains", "no responsive store node has", [] {
        StripeCluster cluster;
        const std::vector<NodeId> ids = cluster.get_store_ids();
        const auto first_domain_ids = std::span(ids).subspan(1);
        auto blocks = cluster.create_objects(30);
        VARVE_RETURN_IF_ERROR(cluster.put(blocks));
        for (const NodeId id : first_domain_ids) {
          cluster.get_store_node(id).update_record(
              [](meta::NodeRecord& record) { record.set_failure_domain("first"); });
        }
        cluster.run_for(10s);
        const uint32_t single_domain_count = cluster.read_status().single_domain_partition_count;
        VARVE_RETURN_IF_ERROR(cluster.run_cycle(blocks));
        VARVE_RETURN_IF_ERROR(cluster.wait_until_repaired());
        const uint32_t remaining_count = cluster.read_status().single_domain_partition_count;
        const auto new_blocks = cluster.create_objects(30);
        VARVE_RETURN_IF_ERROR(cluster.put(new_blocks));
        for (const NodeId id : first_domain_ids) cluster.get_store_host(id).kill();
        VARVE_RETURN_IF_ERROR(cluster.read_and_compare(new_blocks));
        // Without the rule the groups stay in one domain, and the status reports that.
        EXPECT_GT(single_domain_count, 0);
        EXPECT_EQ(remaining_count, 0);
        return cluster.read_and_compare(blocks);
      });
}

// A member is draining, and its successor is cut off from the other store nodes.
struct BlockedHandoff {
  BlockedHandoff() {
    EXPECT_OK(cluster.put(blocks));
    members = cluster.get_members(blocks[0]);
    const simulator::Host& successor = cluster.get_store_host(find_spare_node(cluster, members));
    std::vector<simulator::LinkFilter> links;
    links.reserve(members.size());
    for (const NodeId id : members) links.push_back({&cluster.get_store_host(id), &successor});
    block_id = cluster.get_network().block(links);
    cluster.get_store_node(members[0]).update_record([](meta::NodeRecord& record) {
      record.set_is_draining(true);
    });
    cluster.run_for(300ms);
  }

  StripeCluster cluster{{.store_node_count = 6}};
  StoreCluster::Objects blocks = cluster.create_objects(1);
  std::vector<NodeId> members;
  simulator::SimulatedNetwork::BlockId block_id = 0;
};

Status drain_to_failing_successor(bool is_reachable) {
  StripeCluster cluster({.store_node_count = 6});
  const auto blocks = cluster.create_objects(1);
  VARVE_RETURN_IF_ERROR(cluster.put(blocks));
  const std::vector<NodeId> members = cluster.get_members(blocks[0]);
  simulator::Host& successor = cluster.get_store_host(find_spare_node(cluster, members));
  if (is_reachable) {
    successor.get_disk().get_options().capacity_bytes = 0;
  } else {
    cluster.get_network().block({{nullptr, &successor}});
  }
  cluster.get_store_node(members[0]).update_record([](meta::NodeRecord& record) {
    record.set_is_draining(true);
  });
  // Repair can soon restore a dropped fragment.
  for (int step = 0; is_reachable && step < 100; ++step) {
    cluster.run_for(50ms);
    VARVE_RETURN_IF_ERROR(cluster.check_redundancy(blocks));
  }
  cluster.run_for(20s);
  return cluster.check_redundancy(blocks);
}

TEST(StripeRulesTest, FormerHolderKeepsFragmentThatItsSuccessorRefuses) {
  expect_rule_is_necessary("stripe.drop_follows_handoff", "lacks redundancy", [] {
    VARVE_RETURN_IF_ERROR(drain_to_failing_successor(/*is_reachable=*/false));
    return drain_to_failing_successor(/*is_reachable=*/true);
  });
}

TEST(StripeRulesTest, FormerHolderKeepsFragmentWhileTheStripeIsIncomplete) {
  expect_rule_is_necessary("stripe.drop_needs_complete_stripe", "no store node has", [] {
    StripeCluster cluster;
    const auto blocks = cluster.create_objects(1);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    const std::vector<NodeId> members = cluster.get_members(blocks[0]);
    // One host is lost, and returns under a new id, which takes over from a draining node.
    cluster.get_store_host(members[4]).kill();
    cluster.get_store_node(members[0]).update_record([](meta::NodeRecord& record) {
      record.set_is_draining(true);
    });
    const NodeId new_id = cluster.add_node().get_id();
    VARVE_RETURN_IF_ERROR(cluster.restart_node(new_id));
    cluster.run_for(1s);
    cluster.remove_node(members[4]);
    cluster.run_for(20s);
    // It is lost again before the health is ok, together with a second host.
    for (const NodeId id : {new_id, members[2]}) cluster.get_store_host(id).kill();
    for (const NodeId id : {new_id, members[2]})
      VARVE_RETURN_IF_ERROR(cluster.wipe_and_restart_node(id));
    return cluster.read_and_compare(blocks);
  });
}

// The successors would report a complete group, whose stripe only the former members have.
TEST(StripeRulesTest, SuccessorsAwaitFormerMembersThatAreDown) {
  expect_rule_is_necessary(
      "stripe.partial_listing_needs_synchronized_members", "counts as complete", [] {
        StripeCluster cluster;
        const auto blocks = cluster.create_objects(1);
        VARVE_RETURN_IF_ERROR(cluster.put(blocks));
        const GroupIndex group_index =
            cluster.get_locator(blocks[0]).fragment_id.stripe_id.group_index;
        // A successor that had one fragment would report the group for that reason.
        for (const NodeId id : cluster.get_store_ids()) cluster.get_store_host(id).kill();
        for (const NodeId id : cluster.get_store_ids()) {
          cluster.get_store_node(id).update_record(
              [](meta::NodeRecord& record) { record.set_is_draining(true); });
          VARVE_RETURN_IF_ERROR(cluster.restart_node(cluster.add_node().get_id()));
        }
        cluster.run_for(10s);
        const NodeId successor_id = cluster.read_table().groups[group_index].members[0];
        const StripeReport report = cluster.read_status().nodes.at(successor_id).report.stripes();
        if (std::ranges::count(report.incomplete_groups(), group_index) == 0) {
          return absl::DataLossError("the group counts as complete");
        }
        VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
        return cluster.wait_and_check_redundancy(blocks);
      });
}

TEST(StripeRulesTest, InventoryHasFragmentThatMovesDuringTheListing) {
  expect_rule_is_necessary("stripe.inventory_needs_two_rounds", "is not listed", [] {
    auto [cluster, blocks, members, block_id] = BlockedHandoff();
    const StripeId id = cluster.get_locator(blocks[0]).fragment_id.stripe_id;
    const PartitionTable table = cluster.read_table();
    FragmentClient client(cluster.get_client_node().get_context(), cluster.get_placement(),
                          cluster.get_peers());
    cluster.get_network().block_one_way(cluster.get_client_host(),
                                        cluster.get_store_host(members[0]));
    const auto listing =
        cluster.start_call(client.list_stripes({}, table, get_group_range(id.group_index)));
    cluster.run_for(200ms);
    cluster.get_network().unblock(block_id);
    cluster.run_for(2s);
    cluster.get_network().unblock_all();
    InventoryPage page = cluster.run(listing.wait_for_value());
    return page.stripes[id].has_fragment(0) ? page.status
                                            : absl::DataLossError("fragment 0 is not listed");
  });
}

}  // namespace
}  // namespace varve::store
