// Cycles whose mark filters have many false positives.

#include "gc/filter_exchange.h"
#include "gc/gc_cluster.h"
#include "gc/gc_protocol.h"
#include "gc/owner_lookup.h"
#include "store/object_encoding.h"
#include "store/protocol/stripe_format.h"
#include "support/status_matchers.h"
#include "support/walk_marks.h"

namespace varve::gc {
namespace {

// A quarter of its blocks is dead. The marks of their partitions overload the filters, and the
// first owner of each has a larger filter than the others, as it has if they were wiped.
class OverloadedFilterCluster : public GcCluster {
 public:
  explicit OverloadedFilterCluster(store::BlockLayout layout)
      : GcCluster(1, get_test_options(), layout) {
    constexpr size_t marks_per_block = 560, extra_records_per_block = 170;
    const Objects dead_blocks = create_objects(200);
    Objects all_blocks = create_objects(600);
    live_hashes = store::collect_hashes(all_blocks);
    all_blocks.insert(all_blocks.end(), dead_blocks.begin(), dead_blocks.end());
    std::ranges::sort(all_blocks, {}, &store::EncodedObject::hash);
    EXPECT_OK(put(all_blocks));
    const store::PartitionTable table = read_table();
    std::map<NodeId, Objects> extra_records;
    for (const store::EncodedObject& block : dead_blocks) {
      for (size_t count = 0; count < marks_per_block; ++count) {
        live_hashes.push_back(draw_hash_in_partition(block.hash));
      }
      for (size_t count = 0; count < extra_records_per_block; ++count) {
        extra_records[table.get_entry(block.hash).owners[0]].push_back(
            store::create_record(draw_hash_in_partition(block.hash)));
      }
    }
    // Dropped records stay in the index, whose size determines that of the filters.
    for (const auto& [id, records] : extra_records) {
      store::LocalStore& store = *find_store(id);
      EXPECT_OK(run(get_store_node(id).call(store.put(records, store::ObjectClass::block, {}))));
      EXPECT_OK(run(get_store_node(id).call(store.drop(store::collect_hashes(records), {}))));
    }
  }

  std::vector<Hash> live_hashes;

 private:
  Hash draw_hash_in_partition(Hash hash) {
    for (uint8_t& byte : std::span(hash.bytes).subspan(2)) byte = get_random().draw_word();
    return hash;
  }
};

void complete_marks(GcCluster& cluster, NodeId id, GcEpoch epoch, const std::vector<Hash>& hashes) {
  EXPECT_OK(cluster.run(
      cluster.get_store_node(id).call(complete_walk(*cluster.find_store(id), epoch, hashes))));
}

template <typename Response>
void run_jobs(GcCluster& cluster, rpc::Method method, GcEpoch epoch,
              const std::vector<NodeId>& ids) {
  GcJobRequest request;
  request.set_epoch(get_value(epoch));
  request.set_is_thorough(true);
  rpc::RpcClient& client = cluster.get_client_node().get_context().rpc;
  for (const NodeId id : ids) {
    const std::string address = cluster.get_store_node(id).get_record().store_address();
    for (Response response; !response.is_finished();) {
      response =
          cluster.call(client.call_with_message<Response>(address, method, request, 10s)).value();
    }
  }
}

uint64_t count_restored_copies(GcCluster& cluster) {
  const auto summary = cluster.call(store::scrub_store(cluster.get_client_node().get_context()));
  EXPECT_THAT(summary.value().node_errors, testing::IsEmpty());
  return summary->restored_copy_count;
}

TEST(GcFalsePositiveTest, ScrubAfterAnyCycleRestoresNothing) {
  for (const auto layout : {store::BlockLayout::replicas, store::BlockLayout::stripes}) {
    // In the first cycle, compaction copies the false positives. The second sweeps those copies.
    for (const int cycle_count : {1, 2}) {
      OverloadedFilterCluster cluster(layout);
      for (int count = 0; count < cycle_count; ++count) {
        const GcEpoch epoch = cluster.increment_gc_epoch();
        const std::vector<NodeId> ids = cluster.get_store_ids();
        for (const NodeId id : ids) complete_marks(cluster, id, epoch, cluster.live_hashes);
        run_jobs<GcSweepResponse>(cluster, sweep_method, epoch, ids);
        run_jobs<GcStripeResponse>(cluster, collect_stripes_method, epoch, ids);
      }
      EXPECT_EQ(count_restored_copies(cluster), 0)
          << "layout=" << static_cast<int>(layout) << " cycle_count=" << cycle_count;
    }
  }
}

TEST(GcFalsePositiveTest, ScrubDuringASweepRestoresNothing) {
  GcCluster cluster;
  ASSERT_OK(cluster.put(cluster.create_objects(100)));
  const GcEpoch epoch = cluster.increment_gc_epoch();
  for (const NodeId id : cluster.get_store_ids()) {
    complete_marks(cluster, id, epoch, {});
    const auto delay_sweep = [id](store::PartitionSet /*partitions*/) -> Task<store::PeerFilters> {
      if (id == NodeId{2}) co_await sleep_for(10s);
      co_return store::PeerFilters(store::partition_count);
    };
    cluster.start_call(cluster.find_store(id)->sweep(epoch, delay_sweep),
                       &cluster.get_store_node(id));
  }
  cluster.run_for(1s);
  ASSERT_GT(cluster.count_all_copies(), 0);
  EXPECT_EQ(count_restored_copies(cluster), 0);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.count_all_copies(), 0);
}

// A late sweep checks its sample of locators after the collection has dropped their stripe.
TEST(GcFalsePositiveTest, LocatorsOfACollectedStripeAreNoLoss) {
  for (const bool is_live : {false, true}) {
    GcCluster cluster(1, GcCluster::get_test_options(), store::BlockLayout::stripes);
    const GcCluster::Objects blocks = cluster.create_objects(40);
    ASSERT_OK(cluster.put(blocks));
    const GcEpoch epoch = cluster.increment_gc_epoch();
    const NodeId owner_id = cluster.get_owners(blocks[0])[0];
    for (const NodeId id : cluster.get_store_ids()) {
      complete_marks(cluster, id, epoch,
                     is_live || id == owner_id ? std::vector{blocks[0].hash} : std::vector<Hash>());
    }
    SimulatedNode& owner = cluster.get_store_node(owner_id);
    store::SweepResult sweep =
        cluster.run(owner.call(cluster.find_store(owner_id)->sweep(epoch))).value();
    ASSERT_EQ(sweep.locators.sole_keys.size(), 1);
    run_jobs<GcStripeResponse>(cluster, collect_stripes_method, epoch, cluster.get_store_ids());
    const store::PartitionTable table = cluster.read_table();
    cluster.run(owner.call(cluster.find_store_role(owner_id)->check_swept_locators(
        sweep, [&](std::vector<Hash> hashes) {
          return find_live_objects(owner.get_context(), table, epoch, std::move(hashes));
        })));
    EXPECT_TRUE(sweep.intact_partitions[store::get_partition(blocks[0].hash)])
        << "is_live=" << is_live;
  }
}

TEST(GcFilterExchangeTest, OneFilterThatLacksMarksDeletesNothing) {
  GcCluster cluster;
  const GcCluster::Objects objects = cluster.create_objects(100);
  ASSERT_OK(cluster.put(objects));
  const GcEpoch epoch = cluster.increment_gc_epoch();
  for (const NodeId id : cluster.get_store_ids()) {
    complete_marks(cluster, id, epoch,
                   id == NodeId{2} ? std::vector<Hash>() : store::collect_hashes(objects));
  }
  run_jobs<GcSweepResponse>(cluster, sweep_method, epoch, cluster.get_store_ids());
  EXPECT_OK(cluster.check_copy_counts(objects, 3, 3));
}

TEST(GcFilterExchangeTest, SweepIgnoresIncompleteFilters) {
  GcCluster cluster;
  const GcCluster::Objects objects = cluster.create_objects(100);
  ASSERT_OK(cluster.put(objects));
  ASSERT_OK(cluster.put(cluster.create_objects(100)));
  const GcEpoch epoch = cluster.increment_gc_epoch();
  for (const NodeId id : cluster.get_store_ids()) {
    store::SavedMarks& marks = cluster.find_store(id)->get_saved_marks();
    ASSERT_OK(cluster.run(
        cluster.get_store_node(id).call(marks.subscribe(epoch, ~store::PartitionSet()))));
  }
  complete_marks(cluster, NodeId{2}, epoch, store::collect_hashes(objects));
  run_jobs<GcSweepResponse>(cluster, sweep_method, epoch, {NodeId{2}});
  EXPECT_OK(cluster.check_copy_counts(objects, 3, 3));
  EXPECT_LT(cluster.count_all_copies(), 600);
}

TEST(GcFilterExchangeTest, PausedOrSlowPeerDelaysAllBatchesByAboutOneSecond) {
  for (const bool is_paused : {false, true}) {
    GcCluster cluster;
    const GcEpoch epoch = cluster.increment_gc_epoch();
    for (const NodeId id : cluster.get_store_ids()) complete_marks(cluster, id, epoch, {});
    SimulatedNode& node = cluster.get_store_node(NodeId{2});
    FilterFetcher fetcher(node.get_context(),
                          std::make_shared<store::PartitionTable>(cluster.read_table()), epoch);
    const auto measure_batches = [&] {
      const Duration start_time = cluster.get_time();
      for (int count = 0; count < 20; ++count) {
        cluster.run(node.call(fetcher.fetch_peer_filters(~store::PartitionSet())));
      }
      return cluster.get_time() - start_time;
    };
    const Duration healthy_duration = measure_batches();
    simulator::Host& peer = cluster.get_store_host(NodeId{3});
    cluster.get_network().set_send_delay(peer, {300ms, 300ms});
    if (is_paused) peer.pause();
    EXPECT_LT((measure_batches() - healthy_duration) / 1ms, 1200) << "is_paused=" << is_paused;
  }
}

TEST(GcFilterExchangeTest, FetchedFiltersEqualTheOriginalsAcrossPages) {
  OverloadedFilterCluster cluster(store::BlockLayout::replicas);
  const GcEpoch epoch = cluster.increment_gc_epoch();
  const NodeId id{2};
  store::LocalStore& store = *cluster.find_store(id);
  ASSERT_OK(cluster.run(cluster.get_store_node(id).call(
      complete_walk(store, epoch, cluster.live_hashes, ~store::PartitionSet(0b101)))));
  const auto subscription = store.get_saved_marks().get_complete_subscription(epoch).value();
  FilterFetcher fetcher(cluster.get_client_node().get_context(), nullptr, epoch,
                        /*page_size=*/1000);
  EXPECT_TRUE(cluster.call(fetcher.fetch_node_filters(id, ~store::PartitionSet())).value() ==
              subscription->filters);
}

}  // namespace
}  // namespace varve::gc
