// Cycles whose mark filters have many false positives.

#include "gc/filter_exchange.h"
#include "gc/gc_cluster.h"
#include "gc/gc_protocol.h"
#include "store/object_encoding.h"
#include "store/stripe/stripe_format.h"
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
    cluster.start_call(cluster.find_store(id)->sweep(epoch, {}, delay_sweep),
                       &cluster.get_store_node(id));
  }
  cluster.run_for(1s);
  ASSERT_GT(cluster.count_all_copies(), 0);
  EXPECT_EQ(count_restored_copies(cluster), 0);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.count_all_copies(), 0);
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
