// Reads that exceed what the devices serve.

#include "base/slices.h"
#include "runtime/combinators.h"
#include "store_cluster/stripe_cluster.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr uint64_t device_bytes_per_second = 200 * kibibyte;

StoreClusterOptions make_options(uint64_t seed) {
  StoreClusterOptions options{.seed = seed, .cache_bytes = 16 * mebibyte};
  // In so small a store, one read would cover many blocks and the gaps between them.
  options.node.local_store.max_io_size = block_size;
  return options;
}

class OverloadCluster : public StripeCluster {
 public:
  OverloadCluster(uint64_t seed, size_t block_count)
      : StripeCluster(make_options(seed)), blocks(create_objects(block_count)) {
    // Many stripes spread the data fragments over the nodes.
    for (const auto slice : split_into_slices(std::span(blocks), 200))
      EXPECT_OK(put({slice.begin(), slice.end()}));
    run_for(30s);
    simulator::Random random(seed);
    for (size_t index = 1; index < blocks.size(); ++index)
      std::swap(blocks[index], blocks[random.draw_between(0, index)]);
    for (const NodeId id : get_store_ids()) {
      get_store_host(id).get_disk().get_options().bandwidth =
          std::make_shared<simulator::SimulatedBandwidth>(
              simulator::SimulatedBandwidth{device_bytes_per_second});
    }
  }

  // The time that the devices need for blocks, if they share the work evenly.
  Duration compute_ideal_duration() {
    uint64_t byte_count = 0;
    // A look-up reads a page of the index.
    for (const EncodedObject& block : blocks) byte_count += block.bytes.size() + block_size;
    return Duration(1s) * byte_count / device_bytes_per_second / get_store_ids().size();
  }

  // Reads each block with a get of its own, and fails at the first error.
  Future<Status> start_reads(StoreClient& client, std::span<const EncodedObject> objects,
                             size_t queue_depth) {
    const auto read_block = [&client, objects](size_t index) -> Task<Status> {
      VARVE_CO_ASSIGN_OR_RETURN(const Buffer contents, co_await client.get(objects[index].hash));
      EXPECT_EQ(compute_hash(contents), objects[index].hash);
      co_return Status();
    };
    return start_call(for_each_concurrently(objects.size(), queue_depth, read_block));
  }

  Objects blocks;
};

// The queues exceed the request_timeout. One client has a single read pending.
Status run_overload(uint64_t seed) {
  simulator::Random random(seed);
  OverloadCluster cluster(seed, random.draw_between(4000, 6000));
  const std::span<const EncodedObject> blocks = cluster.blocks;
  std::vector<Future<Status>> results{
      cluster.start_reads(cluster.create_client(), blocks.first(2), 1)};
  const size_t client_count = random.draw_between(2, 6);
  const size_t share = blocks.size() / client_count;
  for (size_t index = 0; index < client_count; ++index) {
    results.push_back(cluster.start_reads(cluster.create_client(),
                                          blocks.subspan(index * share, share), share * 3 / 4));
  }
  // Each client also reads manifests, and some nodes have more data fragments than others.
  const Duration timeout = 3 * cluster.compute_ideal_duration();
  const auto are_done = [&] { return std::ranges::all_of(results, &Future<Status>::is_ready); };
  if (!cluster.run_until(are_done, timeout)) {
    return make_error(StatusCode::kDeadlineExceeded, "reads of seed={} are pending after {} s",
                      seed, timeout / 1s);
  }
  for (const Future<Status>& result : results)
    VARVE_RETURN_IF_ERROR(cluster.run(result.wait_for_value()));
  return {};
}

TEST(ReadOverloadTest, ThroughputLevelsOffAndTheQueuesDrain) {
  expect_rule_is_necessary("store.overload_is_not_hedged", "are pending", []() -> Status {
    for (uint64_t index = 0; index < get_seed_count(2); ++index)
      VARVE_RETURN_IF_ERROR(run_overload(get_first_seed() + index));
    return {};
  });
}

TEST(ReadOverloadTest, ReadWaitsBehindTheReadsOfOtherClients) {
  expect_rule_is_necessary("store.read_waits_in_advancing_queue", "no earlier read", [] {
    OverloadCluster cluster(/*seed=*/1, /*block_count=*/200);
    const FragmentId id = cluster.get_locator(cluster.blocks.front()).fragment_id;
    const StorePeers::Request request{cluster.get_members(cluster.blocks.front())[id.index]};
    const std::vector<RecordRange> ranges{{encode_fragment_key(id), 0, block_size}};
    SimulatedNode& node = cluster.get_client_node();
    auto& other_peers = node.create_object<StorePeers>(node.get_context(), cluster.get_placement(),
                                                       StoreClientOptions());
    for (int count = 0; count < 1000; ++count)
      cluster.start_call(other_peers.read_ranges(request, ranges));
    cluster.run_for(1s);
    const WallTime start_time = cluster.get_wall_time();
    const auto records = cluster.call(cluster.get_peers().read_ranges(request, ranges));
    EXPECT_GE(cluster.get_wall_time() - start_time, StoreClientOptions().request_timeout);
    return records.status();
  });
}

TEST(ReadOverloadTest, ReadsLeaveANodeWhoseDeviceStallsDuringAnOverload) {
  OverloadCluster cluster(/*seed=*/1, /*block_count=*/2000);
  const Future<Status> result = cluster.start_reads(cluster.create_client(), cluster.blocks, 1000);
  cluster.run_for(1s);
  cluster.get_store_host(cluster.get_store_ids().front()).get_disk().get_options().latency = {1h,
                                                                                              1h};
  // A fifth of the blocks is decoded from three fragments, on four devices.
  ASSERT_TRUE(
      cluster.run_until([&] { return result.is_ready(); }, 4 * cluster.compute_ideal_duration()));
  EXPECT_OK(cluster.run(result.wait_for_value()));
}

TEST(ReadOverloadTest, ReadFromAStalledDeviceFailsAfterTheRequestTimeout) {
  StoreCluster cluster;
  const StoreCluster::Objects objects = cluster.create_objects(1);
  ASSERT_OK(cluster.put(objects));
  const NodeId owner_id = cluster.get_owners(objects.front()).front();
  cluster.get_store_host(owner_id).get_disk().get_options().latency = {1h, 1h};
  SimulatedNode& node = cluster.get_client_node();
  auto& placement = node.create_object<PlacementView>(node.get_context().meta);
  auto& peers = node.create_object<StorePeers>(node.get_context(), placement, StoreClientOptions());
  const WallTime start_time = cluster.get_wall_time();
  EXPECT_EQ(cluster.call(peers.get({.node_id = owner_id}, {objects.front().hash})).status().code(),
            StatusCode::kDeadlineExceeded);
  EXPECT_LT(cluster.get_wall_time() - start_time, StoreClientOptions().request_timeout + 100ms);
}

}  // namespace
}  // namespace varve::store
