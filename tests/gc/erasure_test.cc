#include "gc/erasure.h"

#include <gmock/gmock.h>

#include "gc/cycle_nodes.h"
#include "gc/erasure_messages.pb.h"
#include "gc/gc_cluster.h"
#include "gc/gc_protocol.h"
#include "meta/cluster/etcd_session.h"
#include "store/object_encoding.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

using testing::HasSubstr;

// Has a disk whose blocks share their stripes and packs with dead_blocks, which are few.
class ErasureCluster : public GcCluster {
 public:
  explicit ErasureCluster(store::BlockLayout layout, size_t dead_block_count = 3)
      : GcCluster(1, get_test_options(), layout), dead_blocks(create_objects(dead_block_count)) {
    constexpr size_t block_count = 200;
    EXPECT_OK(call(add_empty_disk(block_count)));
    disks.at(0)->add_write(get_timestamp(), 0, block_count * block_size,
                           history::first_whole_block_content_id);
    EXPECT_OK(call(fold_disk(0)));
    std::vector<Hash> hashes;
    for (const auto& [index, hash] : disks.at(0)->get_state(SequenceNumber{1}).blocks)
      hashes.push_back(hash);
    // A ModelDisk replicates its blocks.
    live_blocks = store::encode_objects(
        call(get_client().get_many(hashes, store::CachePolicy::bypass)).value());
    for (const Hash& hash : hashes) drop_all_copies(hash);
    Objects blocks = live_blocks;
    blocks.insert(blocks.end(), dead_blocks.begin(), dead_blocks.end());
    std::ranges::sort(blocks, {}, &store::EncodedObject::hash);
    EXPECT_OK(put(blocks));
  }

  // Counts the dead blocks whose bytes are in any file of any node.
  size_t count_readable_dead_blocks() {
    std::vector<std::string> files;
    for (const NodeId id : get_store_ids()) {
      simulator::SimulatedDisk& disk = get_store_host(id).get_disk();
      for (const std::string& path : disk.list_files()) {
        const simulator::FileContents& contents = disk.get_contents(path);
        files.emplace_back(to_string_view(contents.read(0, contents.get_size())));
      }
    }
    return std::ranges::count_if(dead_blocks, [&](const store::EncodedObject& block) {
      const std::string_view bytes = to_string_view(block.bytes).substr(512, 64);
      return std::ranges::any_of(
          files, [&](const std::string& file) { return file.find(bytes) != std::string::npos; });
    });
  }

  Result<uint64_t> erase(ErasureOptions options = {}) {
    const auto run_cycle = [this] {
      ++cycle_count;
      return get_coordinator().run_cycles({}, true);
    };
    return call(erase_store_garbage(get_client_node().get_context(), run_cycle, options));
  }

  // Calls during_pause while the first cycle is marking.
  Result<uint64_t> erase_with_pause(const std::function<void()>& during_pause) {
    const Future<bool> is_marking, may_continue;
    stream_markers[StreamId{1}] = [=]() -> Task<Status> {
      is_marking.set_value(true);
      co_await may_continue.wait_for_value();
      co_return Status();
    };
    const auto erasure = start_call(erase_store_garbage(get_client_node().get_context(), [this] {
      ++cycle_count;
      return get_coordinator().run_cycles({}, true);
    }));
    run(is_marking.wait_for_value());
    during_pause();
    may_continue.set_value(true);
    return run(erasure.wait_for_value());
  }

  // Returns the objects and locators of blocks on all nodes.
  std::vector<std::pair<NodeId, Hash>> list_records(const Objects& blocks) {
    std::vector<std::pair<NodeId, Hash>> records;
    for (const NodeId id : get_store_ids()) {
      const auto copies =
          run(get_store_node(id).call(find_store(id)->find_by_prefix(collect_hashes(blocks))));
      for (const auto& [index, key] : copies.value()) records.emplace_back(id, key);
    }
    return records;
  }

  // Leaves the state between the sweeps of two owners.
  void drop_on_first_owners(const Objects& blocks) {
    const store::PartitionTable table = read_table();
    for (const auto& [id, key] : list_records(blocks)) {
      if (id != table.get_entry(key).owners.front()) continue;
      store::LocalStore& local_store = *find_store(id);
      EXPECT_OK(run(get_store_node(id).call(local_store.drop({key}, local_store.get_epoch()))));
    }
  }

  const Objects dead_blocks;
  Objects live_blocks;
  size_t cycle_count = 0;
};

class ErasureTest : public testing::TestWithParam<store::BlockLayout> {};

TEST_P(ErasureTest, RemovesTheGarbageThatACycleLeaves) {
  ErasureCluster cluster(GetParam());
  ASSERT_OK(cluster.run_cycle());
  ASSERT_GT(cluster.count_readable_dead_blocks(), 0);
  ASSERT_OK(cluster.erase());
  EXPECT_EQ(cluster.cycle_count, 1);
  EXPECT_EQ(cluster.count_readable_dead_blocks(), 0);
  EXPECT_OK(cluster.verify_all_disks());
}

TEST_P(ErasureTest, LargeNodesEraseAPartOfThePartitionsInEachCycle) {
  ErasureCluster cluster(GetParam(), /*dead_block_count=*/50);
  ASSERT_OK(cluster.erase({.objects_per_part = 1, .max_part_count = 3}));
  EXPECT_EQ(cluster.cycle_count, 3);
  EXPECT_EQ(cluster.count_readable_dead_blocks(), 0);
  EXPECT_OK(cluster.verify_all_disks());
}

// The extra marks make every filter of the dead blocks' partitions match nearly everything.
TEST_P(ErasureTest, RemovesTheFalsePositivesOfTheFilters) {
  ErasureCluster cluster(GetParam());
  cluster.stream_markers[StreamId{1}] = [&]() -> Task<Status> {
    const meta::NodeContext context = cluster.get_client_node().get_context();
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue epoch, co_await context.meta.get("gc/epoch"));
    for (const auto& [id, address] : list_store_addresses(context.membership)) {
      GcSubscribeRequest request;
      request.set_epoch(get_value(epoch.revision));
      VARVE_CO_ASSIGN_OR_RETURN(const auto subscription,
                                co_await context.rpc.call_with_message<GcSubscription>(
                                    address, subscribe_method, request, 1s));
      GcMarkBatch batch;
      batch.set_subscription_id(subscription.id());
      for (const store::EncodedObject& block : cluster.dead_blocks) {
        const uint64_t partition_bits = uint64_t{store::get_partition(block.hash)} << 52;
        for (uint64_t index = 0; index < 10'000; ++index) batch.add_marks(partition_bits | index);
      }
      VARVE_CO_RETURN_IF_ERROR(
          co_await context.rpc.call_with_message<GcEmpty>(address, add_marks_method, batch, 1s));
    }
    co_return Status();
  };
  ASSERT_OK(cluster.run_cycle());
  ASSERT_OK(cluster.read_and_compare(cluster.dead_blocks));
  ASSERT_OK(cluster.erase());
  EXPECT_EQ(cluster.count_readable_dead_blocks(), 0);
  EXPECT_OK(cluster.verify_all_disks());
}

TEST_P(ErasureTest, RepeatsACycleDuringWhichANodeRestarts) {
  ErasureCluster cluster(GetParam());
  bool has_restarted = false, is_marking = false;
  cluster.stream_markers[StreamId{1}] = [&]() -> Task<Status> {
    is_marking = true;
    while (!has_restarted) co_await sleep_for(1ms);
    co_return Status();
  };
  size_t cycle_count = 0;
  const auto erasure =
      cluster.start_call(erase_store_garbage(cluster.get_client_node().get_context(), [&] {
        ++cycle_count;
        return cluster.get_coordinator().run_cycles({}, true);
      }));
  ASSERT_TRUE(cluster.run_until([&] { return is_marking; }, 1min));
  ASSERT_OK(cluster.restart_node(cluster.get_store_ids()[0]));
  has_restarted = true;
  ASSERT_OK(cluster.run(erasure.wait_for_value()));
  EXPECT_EQ(cycle_count, 2);
  EXPECT_EQ(cluster.count_readable_dead_blocks(), 0);
  EXPECT_OK(cluster.verify_all_disks());
}

INSTANTIATE_TEST_SUITE_P(Layouts, ErasureTest,
                         testing::Values(store::BlockLayout::replicas,
                                         store::BlockLayout::stripes));

TEST(ErasureRulesTest, StripeThatAPutUsesInEveryCycleIsErased) {
  ErasureCluster cluster(store::BlockLayout::stripes);
  cluster.stream_markers[StreamId{1}] = [&] {
    return cluster.get_client().put(cluster.live_blocks, store::ObjectClass::block, {},
                                    Priority::fold);
  };
  ASSERT_OK(cluster.erase());
  EXPECT_EQ(cluster.cycle_count, 3);
  EXPECT_EQ(cluster.count_readable_dead_blocks(), 0);
  EXPECT_OK(cluster.verify_all_disks());
}

// The node restarts with its older files after the last cycle, before it has rewritten its packs.
TEST(ErasureRulesTest, IsRepeatedIfANodeStartsAfterTheCycles) {
  expect_rule_is_necessary("gc.erasure_spans_no_start", "dead blocks", []() -> Status {
    ErasureCluster cluster(store::BlockLayout::replicas);
    const NodeId id = cluster.get_owners(cluster.dead_blocks.front()).front();
    simulator::Host& host = cluster.get_store_host(id);
    const auto snapshot = host.get_disk().take_snapshot();
    bool has_cycle_ended = false;
    const auto run_cycle = [&]() -> Task<Result<GcCycleRecord>> {
      Result<GcCycleRecord> record = co_await cluster.get_coordinator().run_cycles({}, true);
      has_cycle_ended = true;
      co_return record;
    };
    const auto erasure =
        cluster.start_call(erase_store_garbage(cluster.get_client_node().get_context(), run_cycle));
    EXPECT_TRUE(cluster.run_until([&] { return has_cycle_ended; }, 1min));
    // A paused node keeps the erasure in its next step, which the others finish.
    simulator::Host& paused_host =
        cluster.get_store_host(cluster.get_non_owners(cluster.dead_blocks.front()).front());
    paused_host.pause();
    cluster.schedule_after(3s, [&] { paused_host.resume(); });
    cluster.run_for(1s);
    EXPECT_FALSE(erasure.is_ready());
    host.kill();
    host.get_disk().roll_back(snapshot);
    cluster.get_etcd().put(fmt::format("{}{}", meta::incarnation_key_prefix, id), "");
    VARVE_RETURN_IF_ERROR(cluster.restart_node(id));
    VARVE_RETURN_IF_ERROR(cluster.run(erasure.wait_for_value()));
    if (cluster.count_readable_dead_blocks() == 0) return {};
    return absl::InternalError("the files have dead blocks");
  });
}

using ErasureScrubTest = ErasureTest;

TEST_P(ErasureScrubTest, PeriodicScrubWaitsForTheCycle) {
  ErasureCluster cluster(GetParam(), /*dead_block_count=*/50);
  cluster.get_cluster_options().node.scrub_interval = 100s;
  for (const NodeId id : cluster.get_store_ids()) ASSERT_OK(cluster.restart_node(id));
  ASSERT_OK(cluster.wait_until_repaired());
  const store::StoreCluster::Objects live_blocks{cluster.live_blocks.front()};
  ASSERT_OK(cluster.erase_with_pause([&] {
    cluster.drop_on_first_owners(cluster.dead_blocks);
    cluster.drop_on_first_owners(live_blocks);
    cluster.run_for(80s);
  }));
  EXPECT_EQ(cluster.cycle_count, 1);
  EXPECT_EQ(cluster.list_records(cluster.dead_blocks).size(), 0);
  EXPECT_EQ(cluster.count_readable_dead_blocks(), 0);
  cluster.run_for(110s);
  EXPECT_EQ(cluster.list_records(live_blocks).size(), store::copy_count);
}

TEST_P(ErasureScrubTest, RequestedScrubRepeatsTheCycle) {
  ErasureCluster cluster(GetParam(), /*dead_block_count=*/50);
  ASSERT_OK(cluster.erase_with_pause([&] {
    cluster.drop_on_first_owners(cluster.dead_blocks);
    const auto summary = cluster.call(store::scrub_store(cluster.get_client_node().get_context()));
    EXPECT_GE(summary.value().restored_copy_count, cluster.dead_blocks.size());
  }));
  EXPECT_EQ(cluster.cycle_count, 2);
  EXPECT_EQ(cluster.list_records(cluster.dead_blocks).size(), 0);
  EXPECT_EQ(cluster.count_readable_dead_blocks(), 0);
  EXPECT_OK(cluster.verify_all_disks());
}

INSTANTIATE_TEST_SUITE_P(Layouts, ErasureScrubTest,
                         testing::Values(store::BlockLayout::replicas,
                                         store::BlockLayout::stripes));

TEST(ErasureRulesTest, FailsAndNamesTheNodesThatAreDownUntilTheyAreRemoved) {
  ErasureCluster cluster(store::BlockLayout::stripes);
  const NodeId id = cluster.get_store_ids()[1];
  cluster.get_store_host(id).kill();
  EXPECT_THAT(std::string(cluster.erase().status().message()),
              HasSubstr(fmt::format("node {} may keep purged data", id)));
  cluster.set_node_state(id, meta::NODE_STATE_LOST);
  cluster.run_for(1s);
  EXPECT_THAT(std::string(cluster.erase().status().message()),
              HasSubstr(fmt::format("node_ids=[{}]", id)));
  EXPECT_EQ(cluster.cycle_count, 0);
  cluster.remove_node(id);
  cluster.run_for(10s);
  EXPECT_OK(cluster.erase());
  EXPECT_OK(cluster.verify_all_disks());
}

TEST(ErasureRulesTest, ErasureThatBeginsDuringACycleDeletesNoLiveObject) {
  expect_rule_is_necessary("gc.exact_marks_cover_whole_cycle", "no store node has", [] {
    ErasureCluster cluster(store::BlockLayout::replicas);
    bool has_begun = false;
    cluster.stream_markers[StreamId{1}] = [&]() -> Task<Status> {
      while (!has_begun) co_await sleep_for(1ms);
      co_return Status();
    };
    const auto cycle = cluster.start_call(cluster.get_coordinator().run_cycles({}, true));
    cluster.run_for(10s);
    BeginErasureRequest request;
    request.set_series_id(1);
    request.set_end_partition(store::partition_count);
    const meta::NodeContext context = cluster.get_client_node().get_context();
    for (const auto& [id, address] : list_store_addresses(context.membership)) {
      VARVE_RETURN_IF_ERROR(cluster.call(context.rpc.call_with_message<BeginErasureResponse>(
          address, begin_erasure_method, request, 1s)));
    }
    has_begun = true;
    VARVE_RETURN_IF_ERROR(cluster.run(cycle.wait_for_value()));
    return cluster.read_and_compare(cluster.live_blocks);
  });
}

}  // namespace
}  // namespace varve::gc
