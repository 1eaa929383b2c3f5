// Whole cycles on a cluster with stripes.

#include <gmock/gmock.h>

#include "gc/gc_cluster.h"
#include "gc/owner_lookup.h"
#include "runtime/combinators.h"
#include "store/object_encoding.h"
#include "store/protocol/stripe_format.h"
#include "store/stripe/stripe_collector.h"
#include "store/stripe/stripe_node.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

// Has two disks, whose blocks are in separate stripes.
class StripedGcCluster : public GcCluster {
 public:
  explicit StripedGcCluster(GcOptions options = get_test_options())
      : GcCluster(1, options, store::BlockLayout::stripes) {
    for (size_t disk_id = 0; disk_id < 2; ++disk_id) {
      EXPECT_OK(call(add_empty_disk(40)));
      disks.at(disk_id)->add_write(get_timestamp(), 0, 40 * block_size,
                                   history::first_whole_block_content_id + 40 * disk_id);
      EXPECT_OK(call(fold_disk(disk_id)));
      const auto state = disks.at(disk_id)->get_state(SequenceNumber{1});
      std::vector<Hash> hashes(40);
      for (size_t index = 0; index < hashes.size(); ++index) hashes[index] = state.blocks.at(index);
      // A ModelDisk replicates its blocks.
      const auto contents = call(get_client().get_many(hashes, store::CachePolicy::bypass));
      for (const Hash& block_hash : hashes) drop_all_copies(block_hash);
      EXPECT_OK(put(store::encode_objects(contents.value())));
      hash = hashes.front();
    }
    owners = read_table().get_entry(hash).owners;
    locator = store::decode_locator_key(list_keys(owners[0]).at(0));
  }

  std::vector<Hash> list_keys(NodeId id) {
    const auto matches = run(get_store_node(id).call(find_store(id)->find_by_prefix({hash})));
    std::vector<Hash> keys(matches.value().size());
    std::ranges::transform(*matches, keys.begin(), &store::PrefixMatch::key);
    return keys;
  }

  Status put_record(NodeId id, const store::EncodedObject& record) {
    return run(
        get_store_node(id).call(find_store(id)->put({record}, store::ObjectClass::block, {})));
  }

  // Of locator's stripe. All its members must be running.
  size_t count_fragments() {
    const store::StripeId stripe_id = locator.fragment_id.stripe_id;
    const std::vector<NodeId> members = read_table().groups[stripe_id.group_index].members;
    size_t count = 0;
    for (store::FragmentIndex index = 0; index < members.size(); ++index) {
      auto lookup =
          find_store(members[index])->contains({store::encode_fragment_key({stripe_id, index})});
      count += run(get_store_node(members[index]).call(std::move(lookup)))->at(0);
    }
    return count;
  }

  // Flips a bit in three fragments of locator's stripe, and returns their holders.
  std::vector<NodeId> damage_three_fragments() {
    const auto& [id, first_index] = locator.fragment_id;
    const std::vector<NodeId> members = read_table().groups[id.group_index].members;
    std::vector<NodeId> holder_ids;
    for (store::FragmentIndex step = 0; step < 3; ++step) {
      const store::FragmentIndex index = (first_index + step) % members.size();
      const NodeId holder_id = holder_ids.emplace_back(members[index]);
      const auto records = run(get_store_node(holder_id).call(
          find_store(holder_id)->get({store::encode_fragment_key({id, index})})));
      const std::string_view bytes = to_string_view(records.value().front().value().bytes);
      simulator::SimulatedDisk& disk = get_store_host(holder_id).get_disk();
      for (const std::string& path : disk.list_files("pack-")) {
        simulator::FileContents& contents = disk.get_contents(path);
        const size_t offset = to_string_view(contents.read(0, contents.get_size())).find(bytes);
        if (offset != std::string_view::npos) contents.flip_bit(offset + locator.offset, 0);
      }
    }
    return holder_ids;
  }

  // Returns when the record says that the sweep has ended.
  void run_cycle_until_swept() {
    EXPECT_FALSE(call(run_with_timeout(100ms, request(RequestKind::collection))).ok());
    start_controller();
    while (!read_record().open_cycle().has_sweep_summary()) run_for(100us);
  }

  // Of one block of the second disk.
  Hash hash;
  Owners owners{};
  store::FragmentRange locator;
};

TEST(GcStripeTest, CyclesReportAStripeThatHasLostThreeOrAllFragments) {
  for (const store::FragmentIndex lost_count : {3, 5}) {
    StripedGcCluster cluster;
    const auto& [id, first_index] = cluster.locator.fragment_id;
    const std::vector<NodeId> members = cluster.read_table().groups[id.group_index].members;
    for (store::FragmentIndex step = 0; step < lost_count; ++step) {
      const store::FragmentIndex index = (first_index + step) % members.size();
      store::LocalStore& store = *cluster.find_store(members[index]);
      ASSERT_OK(cluster.run(
          cluster.get_store_node(members[index])
              .call(store.drop({store::encode_fragment_key({id, index})}, store.get_epoch()))));
    }
    for (int count = 0; count < 2; ++count) ASSERT_OK(cluster.run_cycle());
    ASSERT_EQ(cluster.read_record().damage().disks_size(), 1);
    EXPECT_EQ(cluster.read_record().damage().disks(0).name(), "heads/1");
  }
}

// As if three holders ran on empty directories for a while.
TEST(GcStripeTest, BlocksAreReadableWhenTheirFragmentsReturnAfterCyclesHaveReportedThem) {
  StripedGcCluster cluster;
  const auto& [id, first_index] = cluster.locator.fragment_id;
  const std::vector<NodeId> members = cluster.read_table().groups[id.group_index].members;
  std::map<NodeId, store::EncodedObject> fragments;
  for (store::FragmentIndex step = 0; step < 3; ++step) {
    const store::FragmentIndex index = (first_index + step) % members.size();
    const Hash key = store::encode_fragment_key({id, index});
    auto& node = cluster.get_store_node(members[index]);
    store::LocalStore& store = *cluster.find_store(members[index]);
    fragments[members[index]] = cluster.run(node.call(store.get({key}))).value().front().value();
    ASSERT_OK(cluster.run(node.call(store.drop({key}, store.get_epoch()))));
  }
  for (int count = 0; count < 3; ++count) ASSERT_OK(cluster.run_cycle());
  ASSERT_EQ(cluster.read_record().damage().disks_size(), 1);

  // The report does not depend on the memory of the owners.
  for (const NodeId node_id : cluster.get_store_ids()) {
    cluster.get_store_host(node_id).kill();
    ASSERT_OK(cluster.restart_node(node_id));
    cluster.run_for(5s);
  }
  ASSERT_OK(cluster.run_cycle());
  ASSERT_EQ(cluster.read_record().damage().disks_size(), 1);

  for (const auto& [node_id, fragment] : fragments)
    ASSERT_OK(cluster.put_record(node_id, fragment));
  for (int count = 0; count < 2; ++count) ASSERT_OK(cluster.run_cycle());
  EXPECT_OK(cluster.verify_all_disks());
  EXPECT_EQ(cluster.read_record().damage().disks_size(), 0);
}

// Takes the fragments of absent_indexes from their holders, which notice that and restart, and
// runs cycles. Only the first fragment returns, so the stripe needs both that were left.
Status read_after_partial_return(const std::array<store::FragmentIndex, 3>& absent_indexes,
                                 bool removes_last_holder) {
  StripedGcCluster cluster;
  const store::StripeId id = cluster.locator.fragment_id.stripe_id;
  const std::vector<NodeId> members = cluster.read_table().groups[id.group_index].members;
  std::vector<store::EncodedObject> fragments;
  for (const store::FragmentIndex index : absent_indexes) {
    const Hash key = store::encode_fragment_key({id, index});
    auto& node = cluster.get_store_node(members[index]);
    store::LocalStore& store = *cluster.find_store(members[index]);
    fragments.push_back(cluster.run(node.call(store.get({key}))).value().front().value());
    VARVE_RETURN_IF_ERROR(cluster.run(node.call(store.drop({key}, store.get_epoch()))));
    VARVE_RETURN_IF_ERROR(cluster.run(node.call(store.save_deletion_marks())));
  }
  for (const store::FragmentIndex index : absent_indexes) {
    cluster.find_store_role(members[index])
        ->get_stripe_node()
        .repairer.invalidate_group(id.group_index);
  }
  cluster.run_for(5s);
  for (const store::FragmentIndex index : absent_indexes)
    cluster.get_store_host(members[index]).kill();
  for (const store::FragmentIndex index : absent_indexes) {
    if (removes_last_holder && index == absent_indexes.back()) {
      cluster.remove_node(members[index]);
    } else {
      VARVE_RETURN_IF_ERROR(cluster.restart_node(members[index]));
    }
  }
  for (int count = 0; count < 3; ++count) {
    cluster.run_for(30s);
    VARVE_RETURN_IF_ERROR(cluster.run_cycle());
  }
  VARVE_RETURN_IF_ERROR(cluster.put_record(members[absent_indexes.front()], fragments.front()));
  const auto state = cluster.disks.at(1)->get_state(SequenceNumber{1});
  std::vector<Hash> hashes;
  hashes.reserve(state.blocks.size());
  for (const auto& [block, hash] : state.blocks) hashes.push_back(hash);
  return cluster.call(cluster.create_client().get_many(hashes, store::CachePolicy::bypass))
      .status();
}

TEST(GcStripeTest, ParityOfALostStripeIsKept) {
  EXPECT_OK(read_after_partial_return({0, 1, 2}, /*removes_last_holder=*/false));
}

TEST(GcStripeTest, LostStripeIsKeptWhileItsGroupIsNarrowed) {
  EXPECT_OK(read_after_partial_return({1, 3, 2}, /*removes_last_holder=*/true));
}

// No partition has more than two of the three empty nodes as owners, and every cycle finds all live
// blocks readable, since they are in a fragment that is left.
TEST(GcStripeTest, UndecodableStripeIsKeptBesideEmptyNodesOfTwoFailureDomains) {
  GcCluster cluster(1, GcCluster::get_test_options(), store::BlockLayout::stripes, 8);
  cluster.get_cluster_options().confirms_empty_directories = true;
  const std::vector<NodeId> ids = cluster.get_store_ids();
  for (size_t index = 0; index < ids.size(); ++index) {
    cluster.get_store_node(ids[index]).update_record([&](meta::NodeRecord& record) {
      record.set_failure_domain(std::to_string(std::max<size_t>(index / 2, 1)));
    });
  }
  cluster.run_for(30s);
  ASSERT_OK(cluster.wait_until_repaired());
  ASSERT_OK(cluster.call(cluster.add_empty_disk(1)));
  cluster.disks.at(0)->add_write(cluster.get_timestamp(), 0, block_size,
                                 history::first_whole_block_content_id);
  ASSERT_OK(cluster.call(cluster.fold_disk(0)));
  const Hash hash = cluster.disks.at(0)->get_state(SequenceNumber{1}).blocks.at(0);
  const auto contents =
      cluster.call(cluster.get_client().get_many({hash}, store::CachePolicy::bypass));
  cluster.drop_all_copies(hash);
  GcCluster::Objects blocks = cluster.create_objects(40);
  blocks.push_back(store::encode_objects(contents.value()).front());
  ASSERT_OK(cluster.put(blocks));

  const store::PartitionTable table = cluster.read_table();
  const NodeId owner_id = table.get_entry(hash).owners[0];
  const auto matches = cluster.run(
      cluster.get_store_node(owner_id).call(cluster.find_store(owner_id)->find_by_prefix({hash})));
  const store::FragmentId id = store::decode_locator_key(matches.value().at(0).key).fragment_id;
  const store::StripeGroup& group = table.groups[id.stripe_id.group_index];
  const NodeId holder_id = group.members[id.index];
  std::map<NodeId, simulator::SimulatedDisk::Snapshot> snapshots;
  for (const NodeId empty_id : std::span(ids).last(4)) {
    if (empty_id == holder_id || snapshots.size() == 3) continue;
    ASSERT_TRUE(group.has_member(empty_id));
    simulator::Host& host = cluster.get_store_host(empty_id);
    host.kill();
    snapshots.emplace(empty_id, host.get_disk().take_snapshot());
    host.get_disk().wipe();
  }
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  for (int count = 0; count < 3; ++count) {
    cluster.run_for(70s);
    ASSERT_OK(cluster.run_cycle());
    ASSERT_THAT(cluster.read_record().damage().disks(), testing::IsEmpty());
  }
  auto lookup = cluster.find_store(holder_id)->contains({store::encode_fragment_key(id)});
  EXPECT_TRUE(cluster.run(cluster.get_store_node(holder_id).call(std::move(lookup)))->front());

  for (const auto& [empty_id, snapshot] : snapshots) {
    cluster.get_store_host(empty_id).kill();
    cluster.get_store_host(empty_id).get_disk().roll_back(snapshot);
  }
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  cluster.run_for(30s);
  EXPECT_OK(cluster.call(cluster.create_client().get_many({hash}, store::CachePolicy::bypass)));
}

Status collect_returned_fragment(size_t replaced_device_count) {
  StripedGcCluster cluster;
  for (size_t index = 0; index < replaced_device_count; ++index) {
    VARVE_RETURN_IF_ERROR(cluster.wipe_and_restart_node(cluster.get_store_ids()[index]));
    VARVE_RETURN_IF_ERROR(cluster.wait_until_repaired());
  }
  const store::FragmentId id = cluster.locator.fragment_id;
  const NodeId holder_id = cluster.read_table().groups[id.stripe_id.group_index].members[id.index];
  const auto has_fragment = [&] {
    auto lookup = cluster.find_store(holder_id)->contains({store::encode_fragment_key(id)});
    return bool{cluster.run(cluster.get_store_node(holder_id).call(std::move(lookup)))->front()};
  };
  cluster.get_store_host(holder_id).kill();
  cluster.set_node_state(holder_id, meta::NODE_STATE_LOST);
  for (int count = 0; count < 2; ++count) {
    cluster.run_for(30s);
    VARVE_RETURN_IF_ERROR(cluster.run_cycle());
  }
  cluster.set_node_state(holder_id, meta::NODE_STATE_UP);
  VARVE_RETURN_IF_ERROR(cluster.restart_node(holder_id));
  cluster.run_for(30s);
  EXPECT_TRUE(has_fragment());
  for (int count = 0; count < 2; ++count) VARVE_RETURN_IF_ERROR(cluster.run_cycle());
  VARVE_RETURN_IF_ERROR(cluster.verify_all_disks());
  return has_fragment() ? absl::InternalError("the returned fragment is kept") : Status();
}

TEST(GcStripeTest, FragmentThatALostNodeBringsBackIsCollected) {
  for (const size_t replaced_device_count : {0, 2})
    EXPECT_OK(collect_returned_fragment(replaced_device_count));
}

TEST(GcStripeTest, ReturnedFragmentIsCollectedAfterThreeReplacedDevices) {
  EXPECT_OK(collect_returned_fragment(3));
}

// An owner that was full during a compaction has only the old locator.
TEST(GcStripeTest, ObsoleteLocatorBesideALostNodeCausesNoWarning) {
  StripedGcCluster cluster;
  const NodeId owner_id = cluster.owners[0];
  const auto is_no_owner = [&](NodeId id) { return std::ranges::count(cluster.owners, id) == 0; };
  const std::vector<NodeId> ids = cluster.get_store_ids();
  const NodeId lost_id = *std::ranges::find_if(ids, is_no_owner);
  cluster.get_store_host(lost_id).kill();
  cluster.set_node_state(lost_id, meta::NODE_STATE_LOST);
  for (int count = 0; count < 2; ++count) {
    cluster.run_for(30s);
    ASSERT_OK(cluster.run_cycle());
  }
  const Hash old_key = store::encode_locator_key(cluster.hash, cluster.locator);
  const std::vector<Hash> new_keys = cluster.list_keys(owner_id);
  ASSERT_EQ(std::ranges::count(new_keys, old_key), 0);
  store::LocalStore& store = *cluster.find_store(owner_id);
  ASSERT_OK(
      cluster.run(cluster.get_store_node(owner_id).call(store.drop(new_keys, store.get_epoch()))));
  ASSERT_OK(cluster.put_record(owner_id, store::create_record(old_key)));
  const GcSummary summary = cluster.run_cycle().value();
  for (const std::string& warning : summary.warnings())
    EXPECT_THAT(warning, testing::Not(testing::HasSubstr("need lost nodes")));
}

TEST(GcStripeTest, ScrubFindsALostStripeWhicheverHolderVerifiesLast) {
  for (size_t slow_index = 0; slow_index < 3; ++slow_index) {
    StripedGcCluster cluster;
    simulator::Host& slow_host =
        cluster.get_store_host(cluster.damage_three_fragments()[slow_index]);
    slow_host.get_disk().get_options().latency = {500ms, 500ms};
    ASSERT_OK(cluster.call(store::scrub_store(cluster.get_client_node().get_context())));
    slow_host.get_disk().get_options() = {};
    GcRequests requests;
    requests.set_check_revision(1);
    const auto record = cluster.call(cluster.get_coordinator().run_cycles(requests, true));
    ASSERT_EQ(record.value().damage().disks_size(), 1);
    EXPECT_EQ(record->damage().disks(0).name(), "heads/1");
    // The locators of all 40 blocks name that stripe, and most name a lost fragment.
    EXPECT_GE(record->damage().disks(0).missing_object_count(), 14);
  }
}

TEST(GcStripeTest, UnrecoverableFragmentsStartACycleThatChecksEveryLocator) {
  StripedGcCluster cluster;
  const uint64_t epoch = cluster.run_cycle().value().epoch();
  cluster.run_for(1s);  // Compaction moves the fragments.
  for (const NodeId id : cluster.damage_three_fragments()) {
    cluster.start_call(cluster.find_store(id)->scrub(gibibyte), &cluster.get_store_node(id));
  }
  cluster.start_controller();
  // The interval of the schedule is a minute.
  cluster.run_for(30s);
  const GcCycleRecord record = cluster.read_record();
  EXPECT_GT(record.last_summary().epoch(), epoch);
  EXPECT_EQ(record.damage().disks_size(), 1);
}

TEST(GcStripeTest, CycleDropsAnObsoleteLocatorAndCompletesASupersededOne) {
  StripedGcCluster cluster;
  store::FragmentRange obsolete = cluster.locator;
  --obsolete.fragment_id.stripe_id.unix_time;
  const Hash obsolete_key = store::encode_locator_key(cluster.hash, obsolete);
  ASSERT_OK(cluster.put_record(cluster.owners[0], store::create_record(obsolete_key)));
  ASSERT_OK(cluster.run_cycle());
  const std::vector<Hash> old_keys = cluster.list_keys(cluster.owners[0]);
  ASSERT_EQ(old_keys, std::vector{store::encode_locator_key(cluster.hash, cluster.locator)});

  // An interrupted compaction has copied the block, and dropped its locator on two owners.
  const auto contents =
      cluster.call(cluster.get_client().get_many({cluster.hash}, store::CachePolicy::bypass));
  for (const NodeId id : cluster.owners) {
    ASSERT_OK(cluster.put_record(id, store::encode_objects(contents.value()).front()));
    if (id == cluster.owners[0]) continue;
    store::LocalStore& store = *cluster.find_store(id);
    ASSERT_OK(
        cluster.run(cluster.get_store_node(id).call(store.drop(old_keys, store.get_epoch()))));
  }
  ASSERT_OK(cluster.run_cycle());
  const auto scrub = cluster.call(store::scrub_store(cluster.get_client_node().get_context()));
  EXPECT_EQ(scrub.value().restored_copy_count, 0);
}

// One owner has kept a dead object that the others have swept. The next put of that block asked
// another owner, and wrote a stripe.
TEST(GcStripeTest, CycleCompletesAPartlyReplicatedCopyOfAStripedBlock) {
  for (size_t slot_index = 0; slot_index < store::copy_count; ++slot_index) {
    StripedGcCluster cluster;
    const auto contents =
        cluster.call(cluster.get_client().get_many({cluster.hash}, store::CachePolicy::bypass));
    ASSERT_OK(cluster.put_record(cluster.owners[slot_index],
                                 store::encode_objects(contents.value()).front()));
    ASSERT_OK(cluster.run_cycle());
    const auto scrub = cluster.call(store::scrub_store(cluster.get_client_node().get_context()));
    EXPECT_EQ(scrub.value().restored_copy_count, 0) << "slot_index=" << slot_index;
  }
}

TEST(GcStripeTest, PagedMarksFreeADeadStripeAlsoWhileANodeIsDown) {
  for (const bool is_node_down : {false, true}) {
    StripedGcCluster cluster;
    cluster.get_cluster_options().node.index.memory_bytes = 1;
    for (const NodeId id : cluster.get_store_ids()) {
      cluster.get_store_host(id).kill();
      ASSERT_OK(cluster.restart_node(id));
    }
    ASSERT_OK(cluster.wait_until_repaired());
    ASSERT_OK(cluster.call(cluster.delete_disk(1)));
    if (is_node_down) cluster.get_store_host(cluster.owners[0]).kill();
    cluster.run_for(10s);
    for (int count = 0; count < 2; ++count) ASSERT_OK(cluster.run_cycle());
    if (is_node_down) ASSERT_OK(cluster.restart_node(cluster.owners[0]));
    EXPECT_THAT(cluster.get_store_host(cluster.owners[1]).get_disk().list_files("marks-0000000002"),
                testing::SizeIs(1));
    EXPECT_THAT(cluster.list_keys(cluster.owners[1]), testing::IsEmpty());
    EXPECT_EQ(cluster.count_fragments(), 0) << "is_node_down=" << is_node_down;
    EXPECT_OK(cluster.verify_all_disks());
  }
}

struct PartitionedCycle {
  bool is_nearly_full = true;
  bool restarts_node = true;
  // Requests to the collector's peers then fail only by their timeouts.
  bool is_partition_silent = false;
  GcRequests requests = {};
};

// One collector reaches too few members, and retries after most others have finished.
GcSummary run_partitioned_cycle(StripedGcCluster& cluster, const PartitionedCycle& options) {
  // A peer of that collector may retry its own stripe too. With two, most nodes would be retrying.
  std::vector<NodeId> ids = cluster.get_store_ids();
  std::ranges::partition(ids, [&](NodeId id) {
    return std::ranges::count(store::list_assigned_groups(cluster.read_table(), id, {}),
                              cluster.locator.fragment_id.stripe_id.group_index) > 0;
  });
  for (const NodeId id : ids) {
    uint64_t& capacity_bytes = cluster.get_store_host(id).get_disk().get_options().capacity_bytes;
    const store::StoreUsage usage = cluster.find_store(id)->get_usage();
    if (options.is_nearly_full)
      capacity_bytes = (usage.capacity_bytes - usage.available_bytes) * 3 / 2;
  }
  bool may_finish_marking = false;
  cluster.stream_markers[StreamId{1}] = [&]() -> Task<Status> {
    while (!may_finish_marking) co_await sleep_for(1ms);
    co_return Status();
  };
  const auto cycle =
      cluster.start_call(cluster.get_coordinator().run_cycles(options.requests, true));
  cluster.run_for(5s);
  if (options.restarts_node) {
    cluster.get_store_host(ids[2]).kill();
    EXPECT_OK(cluster.restart_node(ids[2]));
    cluster.run_for(5s);
  }
  if (!options.is_partition_silent) cluster.get_network().get_options().connect_timeout = 10ms;
  for (const NodeId id : std::span(ids).subspan(1, 3)) {
    simulator::Host &collector = cluster.get_store_host(ids[0]), &peer = cluster.get_store_host(id);
    cluster.get_network().partition(collector, peer);
    if (!options.is_partition_silent) cluster.get_network().reset_connections({&collector, &peer});
  }
  may_finish_marking = true;
  const GcSummary summary = cluster.run(cycle.wait_for_value()).value().last_summary();
  cluster.get_network().unblock_all();
  EXPECT_OK(cluster.verify_all_disks());
  EXPECT_FALSE(summary.warnings().empty());
  EXPECT_EQ(find_immediate_reason({}, {.summary = summary}, {}, false),
            summary.has_ended_early() ? "free_space" : "");
  return summary;
}

TEST(GcStripeTest, OnlyADisturbedCycleOnNearlyFullNodesEndsWithoutItsSlowestCollectors) {
  for (const auto& [is_nearly_full, restarts_node] :
       {std::pair(true, true), std::pair(true, false), std::pair(false, true)}) {
    StripedGcCluster cluster;
    EXPECT_EQ(run_partitioned_cycle(cluster, {is_nearly_full, restarts_node}).has_ended_early(),
              is_nearly_full && restarts_node);
  }
}

// The timeouts of the collector's first pass use up its time for retries.
TEST(GcStripeTest, CycleEndsAlthoughACollectorIsInASilentPartition) {
  StripedGcCluster cluster;
  const Duration start_time = cluster.get_time();
  run_partitioned_cycle(cluster, {.is_partition_silent = true});
  EXPECT_LT((cluster.get_time() - start_time) / 1s, 45);
}

// One collector reaches too few members, and restarts before it has given up on them.
Status end_cycle_beside_restarting_collector() {
  StripedGcCluster cluster;
  std::vector<NodeId> ids = cluster.get_store_ids();
  std::ranges::partition(ids, [&](NodeId id) {
    return std::ranges::count(store::list_assigned_groups(cluster.read_table(), id, {}),
                              cluster.locator.fragment_id.stripe_id.group_index) > 0;
  });
  bool may_finish_marking = false;
  cluster.stream_markers[StreamId{1}] = [&]() -> Task<Status> {
    while (!may_finish_marking) co_await sleep_for(1ms);
    co_return Status();
  };
  const auto cycle = cluster.start_call(cluster.get_coordinator().run_cycles({}, true));
  cluster.run_for(5s);
  cluster.get_network().get_options().connect_timeout = 10ms;
  simulator::Host& collector = cluster.get_store_host(ids[0]);
  for (const NodeId id : std::span(ids).subspan(1, 3)) {
    cluster.get_network().partition(collector, cluster.get_store_host(id));
    cluster.get_network().reset_connections({&collector, &cluster.get_store_host(id)});
  }
  may_finish_marking = true;
  for (int restart_count = 0; restart_count < 4 && !cycle.is_ready(); ++restart_count) {
    cluster.run_for(6s);
    collector.kill();
    VARVE_RETURN_IF_ERROR(cluster.restart_node(ids[0]));
  }
  const bool has_cycle_ended = cycle.is_ready();
  cluster.get_network().unblock_all();
  VARVE_ASSIGN_OR_RETURN(const GcCycleRecord record, cluster.run(cycle.wait_for_value()));
  if (!has_cycle_ended) return absl::UnknownError("the cycle has outlasted restart_count=4");
  EXPECT_THAT(record.last_summary().warnings(), testing::Contains(testing::HasSubstr("delayed")));
  EXPECT_EQ(find_immediate_reason({}, {.summary = record.last_summary()}, {}, false), "free_space");
  return cluster.verify_all_disks();
}

TEST(GcStripeTest, RestartsOfACollectorDoNotDelayTheNextCycle) {
  expect_rule_is_necessary("gc.disturbed_cycle_has_a_timeout", "outlasted",
                           end_cycle_beside_restarting_collector);
}

TEST(GcStripeTest, CycleDoesNotEndEarlyWithoutAutomaticCollection) {
  GcOptions options = GcCluster::get_test_options();
  options.schedule.is_automatic = false;
  StripedGcCluster cluster(options);
  GcRequests requests;
  requests.set_collection_revision(1);
  EXPECT_FALSE(run_partitioned_cycle(cluster, {.requests = requests}).has_ended_early());
}

TEST(GcStripeTest, NodeThatReturnsDuringTheCollectionOfStripesIsSwept) {
  // The coordinator must notice the node before the collectors retry their few stripes.
  GcOptions options = GcCluster::get_test_options();
  options.poll_duration = 20ms;
  StripedGcCluster cluster(options);
  ASSERT_OK(cluster.call(cluster.delete_disk(1)));
  const NodeId id = cluster.owners[0];
  cluster.get_store_host(id).cut_power();
  cluster.run_cycle_until_swept();
  ASSERT_EQ(cluster.read_record().open_cycle().sweep_summary().swept_node_count(), 4);
  ASSERT_OK(cluster.restart_node(id));
  ASSERT_TRUE(cluster.wait_for_cycle_after(0));
  EXPECT_EQ(cluster.read_record().last_summary().swept_node_count(), 5);
  EXPECT_THAT(cluster.list_keys(id), testing::IsEmpty());
}

// Runs three cycles while down_count nodes at a time are down, none for long enough to be declared
// lost. Sets fragment_count to what is then left of a dead stripe.
void collect_during_outages(size_t down_count, size_t& fragment_count) {
  StripedGcCluster cluster;
  ASSERT_EQ(cluster.count_fragments(), 5);
  ASSERT_OK(cluster.call(cluster.delete_disk(1)));
  std::vector<NodeId> ids = cluster.get_store_ids();
  for (const NodeId id : std::span(ids).first(down_count)) cluster.get_store_host(id).kill();
  const auto run_three_cycles = [&]() -> Task<Status> {
    for (int count = 0; count < 3; ++count)
      VARVE_CO_RETURN_IF_ERROR(co_await cluster.get_coordinator().run_cycles({}, true));
    co_return Status();
  };
  const auto cycles = cluster.start_call(run_three_cycles());
  size_t down_index = 0;
  for (int outage_count = 0; outage_count < 100; ++outage_count) {
    if (cluster.run_until([&] { return cycles.is_ready(); }, 8s)) break;
    const size_t previous_index = std::exchange(down_index, (down_index + 1) % ids.size());
    cluster.get_store_host(ids[(previous_index + down_count) % ids.size()]).kill();
    ASSERT_OK(cluster.restart_node(ids[previous_index]));
  }
  ASSERT_TRUE(cycles.is_ready());
  ASSERT_OK(cluster.run(cycles.wait_for_value()));
  for (size_t step = 0; step < down_count; ++step)
    ASSERT_OK(cluster.restart_node(ids[(down_index + step) % ids.size()]));
  fragment_count = cluster.count_fragments();

  ASSERT_OK(cluster.wait_until_repaired());
  ASSERT_OK(cluster.run_cycle());
  EXPECT_EQ(cluster.count_fragments(), 0);
  EXPECT_OK(cluster.verify_all_disks());
}

TEST(GcStripeTest, DeadStripeIsDroppedWhileNodesAreDownInTurn) {
  size_t fragment_count = SIZE_MAX;
  collect_during_outages(/*down_count=*/1, fragment_count);
  EXPECT_EQ(fragment_count, 0);
}

TEST(GcStripeTest, DeadStripeIsDroppedWhileTwoNodesAtATimeAreDown) {
  size_t fragment_count = SIZE_MAX;
  collect_during_outages(/*down_count=*/2, fragment_count);
  EXPECT_EQ(fragment_count, 0);
}

// Runs a cycle without one member of a dead stripe. Fails if any member keeps its fragment.
Status collect_without_member(bool is_collector) {
  StripedGcCluster cluster;
  const store::PartitionTable table = cluster.read_table();
  const store::GroupIndex group_index = cluster.locator.fragment_id.stripe_id.group_index;
  const NodeId down_id = *std::ranges::find_if(table.groups[group_index].members, [&](NodeId id) {
    return (std::ranges::count(store::list_assigned_groups(table, id), group_index) > 0) ==
           is_collector;
  });
  VARVE_RETURN_IF_ERROR(cluster.call(cluster.delete_disk(1)));
  cluster.get_store_host(down_id).kill();
  VARVE_RETURN_IF_ERROR(cluster.run_cycle().status());
  VARVE_RETURN_IF_ERROR(cluster.restart_node(down_id));
  if (const size_t count = cluster.count_fragments(); count > 0)
    return make_error(StatusCode::kInternal, "a dead stripe has fragment_count={}", count);
  return {};
}

TEST(GcStripeTest, DeadStripeIsDroppedWhileTheCollectorOfItsGroupIsDown) {
  EXPECT_OK(collect_without_member(/*is_collector=*/false));
  EXPECT_OK(collect_without_member(/*is_collector=*/true));
}

TEST(GcStripeTest, RestartedNodeSweepsAtOnceAndItsCompactionKeepsNoStripe) {
  GcOptions options = GcCluster::get_test_options();
  options.min_node_timeout = 1min;
  StripedGcCluster cluster(options);
  // This saves the drops of the fixture, which the restart would revert.
  const uint64_t first_epoch = cluster.run_cycle().value().epoch();
  ASSERT_OK(cluster.call(cluster.delete_disk(1)));
  bool has_restarted = false;
  cluster.stream_markers[StreamId{1}] = [&]() -> Task<Status> {
    while (!has_restarted) co_await sleep_for(1ms);
    co_return Status();
  };
  cluster.start_call(cluster.get_coordinator().run_cycles({}, true));
  cluster.run_for(5s);
  const NodeId id = cluster.owners[0];
  cluster.get_store_host(id).kill();
  ASSERT_OK(cluster.restart_node(id));
  has_restarted = true;
  // The collection of stripes begins when this summary is saved.
  while (!cluster.read_record().open_cycle().has_sweep_summary()) cluster.run_for(100us);
  EXPECT_EQ(cluster.read_record().open_cycle().sweep_summary().swept_node_count(), 5);

  ASSERT_TRUE(cluster.wait_for_cycle_after(first_epoch));
  const GcCycleRecord record = cluster.read_record();
  EXPECT_EQ(record.last_summary().swept_node_count(), 5);
  EXPECT_THAT(record.last_summary().warnings(), testing::IsEmpty());
  EXPECT_THAT(record.damage().suspect_partitions(), testing::IsEmpty());
  EXPECT_THAT(record.damage().disks(), testing::IsEmpty());
  EXPECT_THAT(cluster.list_keys(id), testing::IsEmpty());
  cluster.hash = store::encode_fragment_key(cluster.locator.fragment_id);
  for (const NodeId holder_id : cluster.get_store_ids()) {
    EXPECT_THAT(cluster.list_keys(holder_id), testing::IsEmpty());
  }
  EXPECT_OK(cluster.verify_all_disks());
}

TEST(GcStripeTest, NodeThatRestartsWithTheControllerDoesNotCollectItsStripesAgain) {
  GcOptions options = GcCluster::get_test_options();
  options.min_node_timeout = 1min;
  StripedGcCluster cluster(options);
  cluster.run_cycle_until_swept();
  // The cycle waits for these nodes, and the other two collectors fail with a warning.
  std::vector<NodeId> down_ids = cluster.get_store_ids();
  for (const NodeId id : std::span(cluster.owners).subspan(1)) std::erase(down_ids, id);
  for (const NodeId id : down_ids) cluster.get_store_host(id).kill();
  cluster.run_for(40s);
  cluster.stop_controller();
  const NodeId id = cluster.owners[1];
  cluster.get_store_host(id).cut_power();
  // It would fail again if it collected again.
  for (const NodeId other_id : cluster.get_store_ids()) {
    if (other_id != id)
      cluster.get_network().partition(cluster.get_store_host(id), cluster.get_store_host(other_id));
  }
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  cluster.start_controller();
  ASSERT_TRUE(cluster.wait_for_cycle_after(0));
  const auto warnings = cluster.read_record().last_summary().warnings();
  const auto has_warning_of = [](NodeId node_id) {
    return testing::Contains(testing::StartsWith(fmt::format("node {} kept stripes", node_id)));
  };
  EXPECT_THAT(warnings, has_warning_of(cluster.owners[2]));
  EXPECT_THAT(warnings, testing::Not(has_warning_of(id)));
}

TEST(GcStripeTest, BlockIsLiveIfNoOwnerHasTheMarks) {
  expect_rule_is_necessary("gc.unknown_mark_is_live", "counts as garbage", [] {
    StripedGcCluster cluster;
    const store::PartitionTable table = cluster.read_table();
    const std::vector<bool> is_live =
        cluster.call(find_live_objects(cluster.get_client_node().get_context(), table,
                                       cluster.increment_gc_epoch(), {cluster.hash}));
    return is_live.front() ? Status() : absl::DataLossError("a live block counts as garbage");
  });
}

}  // namespace
}  // namespace varve::gc
