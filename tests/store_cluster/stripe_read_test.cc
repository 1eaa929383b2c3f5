// How reads locate striped blocks, and when they decode them.

#include "base/metrics.h"
#include "runtime/combinators.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr Duration stall_limit = 30ms;  // Of virtual time.

double get_decoded_bytes() { return get_counter("varve_store_decoded_bytes_total", "").Value(); }

// One stripe, and a client with empty caches on the holder of its first fragment.
class StripeReadTest : public testing::Test {
 protected:
  StripeReadTest() {
    EXPECT_OK(cluster_.put(blocks_));
    members_ = cluster_.get_members(blocks_.front());
    server_ = &cluster_.get_store_node(members_[0]);
    client_ = &server_->create_object<StoreClient>(
        server_->get_context(), server_->create_object<ObjectCache>(64 * mebibyte));
    cluster_.run(server_->call(client_->wait_for_table()));
  }

  uint64_t count_lookups() {
    uint64_t count = 0;
    for (const auto& [id, node] : cluster_.read_status().nodes)
      count += node.report.requested_object_count();
    return count;
  }
  void read_blocks(size_t first_index, size_t count, Duration timeout) {
    for (const EncodedObject& block : std::span(blocks_).subspan(first_index, count)) {
      const auto contents =
          cluster_.run(server_->call(run_with_timeout(timeout, client_->get(block.hash))));
      ASSERT_OK(contents.status());
      ASSERT_EQ(compute_hash(*contents), block.hash);
    }
  }
  void scan_blocks(Duration timeout) {
    const std::vector<Hash> hashes = collect_hashes(blocks_);
    const auto scan =
        cluster_.run(server_->call(run_with_timeout(timeout, client_->scan({hashes}))));
    ASSERT_OK(scan.status());
    EXPECT_EQ(collect_hashes(encode_objects(scan->contents)), hashes);
  }
  void set_device_latency(NodeId id, Duration latency) {
    cluster_.get_store_host(id).get_disk().get_options().latency = {latency, latency};
  }

  std::map<NodeId, DirectReadPlanner> planners_;
  StripeCluster cluster_{{.add_services = [this](SimulatedNode& node, StoreNode& store) {
    planners_[node.get_context().node_id] = store.get_direct_read_planner();
  }}};
  StoreCluster::Objects blocks_ = cluster_.create_objects(600);
  std::vector<NodeId> members_;
  SimulatedNode* server_ = nullptr;
  StoreClient* client_ = nullptr;
};

TEST_F(StripeReadTest, SecondLookupOfAFragmentLocatesItsOtherBlocks) {
  read_blocks(0, blocks_.size(), 1s);
  EXPECT_LE(count_lookups(), 12);
}

TEST_F(StripeReadTest, ConcurrentReadsOfALocatedBlockShareOneRequest) {
  read_blocks(0, 3, 1s);  // Caches the manifest.
  const prometheus::Counter& fetched_objects = get_counter("varve_store_fetched_objects_total", "");
  const double initial_fetched_count = fetched_objects.Value();
  const uint64_t initial_lookup_count = count_lookups();
  const auto read_block = [&](size_t /*index*/) -> Task<Status> {
    co_return (co_await client_->get(blocks_[10].hash)).status();
  };
  ASSERT_OK(cluster_.run(server_->call(for_each_concurrently(8, 8, read_block))));
  EXPECT_EQ(fetched_objects.Value() - initial_fetched_count, 1);
  EXPECT_EQ(count_lookups(), initial_lookup_count);
}

TEST_F(StripeReadTest, ReadOfALocatedBlockOutlastsTheCancelledReadThatItWaitsFor) {
  read_blocks(0, 3, 1s);
  set_device_latency(members_[0], 5ms);
  std::vector<Task<Result<Buffer>>> reads;
  for (const Duration timeout : {1ms, 1000ms})
    reads.push_back(run_with_timeout(timeout, client_->get(blocks_[10].hash)));
  const auto results = cluster_.run(server_->call(wait_for_all(std::move(reads))));
  EXPECT_TRUE(absl::IsDeadlineExceeded(results[0].status()));
  ASSERT_OK(results[1].status());
  EXPECT_EQ(compute_hash(*results[1]), blocks_[10].hash);
}

TEST_F(StripeReadTest, ScanOfPartlyOverwrittenRangeLooksUpOnlySamplesAndNewBlocks) {
  for (size_t index = 0; index < blocks_.size(); index += 30) {
    blocks_[index] = cluster_.create_objects(1).front();
    ASSERT_OK(cluster_.put({blocks_[index]}));
  }
  scan_blocks(1s);
  EXPECT_LT(count_lookups(), 40);
}

TEST_F(StripeReadTest, HolderReadsItsFragmentDirectlyAndDecodesItIfItsDeviceStalls) {
  size_t direct_read_count = 0;
  client_->enable_direct_reads([&](std::span<const Hash> keys) {
    std::vector<DirectRead> reads = planners_[members_[0]](keys);
    if (is_fragment_key(keys.front())) direct_read_count += reads.size();
    return reads;
  });
  read_blocks(0, 100, 1s);
  EXPECT_GE(direct_read_count, 99);
  set_device_latency(members_[0], 1h);
  read_blocks(100, 50, stall_limit);
}

TEST_F(StripeReadTest, ReadsStayWithinTheStallLimitWhileAHolderIsPaused) {
  cluster_.get_store_host(members_[1]).pause();
  read_blocks(0, blocks_.size(), stall_limit);
}

TEST_F(StripeReadTest, ScanDecodesManifestsAndRangesOfKilledHolders) {
  for (const size_t index : {1, 2}) cluster_.get_store_host(members_[index]).kill();
  scan_blocks(stall_limit);
}

// The reads before each scan cache all locators, so that it makes only large reads.
TEST_F(StripeReadTest, LargeReadOfAPausedHolderStaysWithinTheStallLimit) {
  for (const size_t index : {0, 300, 590}) read_blocks(index, 3, 1s);
  cluster_.get_store_host(members_[1]).pause();
  scan_blocks(stall_limit);
}

TEST_F(StripeReadTest, LargeReadOfAResponsiveHolderIsNotDecoded) {
  for (const size_t index : {0, 300, 590}) read_blocks(index, 3, 1s);
  set_device_latency(members_[1], 50ms);
  const double initial_bytes = get_decoded_bytes();
  scan_blocks(1s);
  EXPECT_EQ(get_decoded_bytes(), initial_bytes);
}

TEST_F(StripeReadTest, LargeReadOfAStalledDeviceIsDecoded) {
  for (const size_t index : {0, 300, 590}) read_blocks(index, 3, 1s);
  set_device_latency(members_[1], 1h);
  scan_blocks(250ms);
}

// The two paused members of a 2+2 stripe would suffice to decode it, if they still had it.
TEST(StaleLocatorTest, ReadOfACompactedStripeDoesNotWaitForPausedMembers) {
  StripeCluster cluster({.store_node_count = 4});
  const StoreCluster::Objects blocks = cluster.create_objects(600);
  ASSERT_OK(cluster.put(blocks));
  const std::vector<NodeId> members = cluster.get_members(blocks.front());
  const FragmentRange stale_locator = cluster.get_locator(blocks.front());
  SimulatedNode& server = cluster.add_client_node();
  auto& cache = server.create_object<ObjectCache>(64 * mebibyte);
  auto& client = server.create_object<StoreClient>(server.get_context(), cache);
  cluster.run(server.call(client.wait_for_table()));
  ASSERT_OK(cluster.run_cycle({blocks.front()}));
  cache.get_locators().insert(blocks.front().hash, stale_locator);
  for (const NodeId id : std::span(members).first(2)) cluster.get_store_host(id).pause();
  const Result<Buffer> contents =
      cluster.run(server.call(run_with_timeout(1s, client.get(blocks.front().hash))));
  ASSERT_OK(contents.status());
  EXPECT_EQ(compute_hash(*contents), blocks.front().hash);
}

// After a change of its group, a fragment is on another node than its member.
TEST(StaleLocatorTest, ReadOfAMisplacedFragmentDoesNotWaitForPausedNodes) {
  StripeCluster cluster;
  const StoreCluster::Objects blocks = cluster.create_objects(60);
  ASSERT_OK(cluster.put(blocks));
  const std::vector<NodeId> members = cluster.get_members(blocks.front());
  const FragmentId id = cluster.get_locator(blocks.front()).fragment_id;
  const auto get_member = [&](size_t step) { return members[(id.index + step) % members.size()]; };
  const auto records =
      cluster.run(cluster.get_store_node(get_member(0))
                      .call(cluster.find_store(get_member(0))->get({encode_fragment_key(id)})));
  ASSERT_OK(cluster.run(cluster.get_store_node(get_member(1))
                            .call(cluster.find_store(get_member(1))
                                      ->put({records->front().value()}, ObjectClass::block, {}))));
  cluster.drop_fragment(id);
  StoreClient& client = cluster.create_client();
  cluster.call(client.wait_for_table());
  for (const size_t step : {3, 4}) cluster.get_store_host(get_member(step)).pause();
  const Result<Buffer> contents =
      cluster.call(run_with_timeout(3s, client.get(blocks.front().hash)));
  ASSERT_OK(contents.status());
  EXPECT_EQ(compute_hash(*contents), blocks.front().hash);
}

TEST(StaleLocatorTest, SearchFindsAMovingObjectWhileANodeIsPaused) {
  StoreCluster cluster;
  const EncodedObject object = cluster.create_objects(1).front();
  const StoreCluster::Owners owners = cluster.read_table().get_entry(object.hash).owners;
  cluster.get_store_host(owners[0]).pause();
  const auto contents =
      cluster.start_call(run_with_timeout(3s, cluster.get_client().get(object.hash)));
  cluster.run_for(300ms);
  auto put = cluster.find_store(owners[1])->put({object}, ObjectClass::block, {});
  ASSERT_OK(cluster.run(cluster.get_store_node(owners[1]).call(std::move(put))));
  EXPECT_OK(cluster.run(contents.wait_for_value()).status());
}

TEST(PayloadReadTest, BlocksOfADroppedStripeAreReadWithoutWaitingForAPausedNode) {
  for (size_t paused_index = 0; paused_index < 5; ++paused_index) {
    StripeCluster cluster;
    const StoreCluster::Objects blocks = cluster.create_objects(100);
    ASSERT_OK(cluster.put(blocks));
    PayloadStripes& stripes = *cluster.create_client().get_payload_stripes();
    cluster.run_for(100ms);
    const auto locators = cluster.call(stripes.write_blocks(blocks, {}));
    ASSERT_OK(locators);
    std::vector<ManifestEntry> entries;
    entries.reserve(blocks.size());
    for (size_t index = 0; index < blocks.size(); ++index)
      entries.push_back({blocks[index].hash, (*locators)[index]});
    const StripeId id = locators->front().fragment_id.stripe_id;
    const size_t width = cluster.read_table().groups[id.group_index].members.size();
    for (FragmentIndex index = 0; index < width; ++index) cluster.drop_fragment({id, index});

    cluster.get_store_host(cluster.get_store_ids()[paused_index]).pause();
    const auto contents = cluster.call(run_with_timeout(500ms, stripes.read_blocks(entries)));
    ASSERT_OK(contents);
    EXPECT_EQ(collect_hashes(encode_objects(*contents)), collect_hashes(blocks));
  }
}

}  // namespace
}  // namespace varve::store
