// Direct reads and scans, which leave every failure to the ordinary fetch.

#include "runtime/combinators.h"
#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr NodeId server_id{2};

// A client on a store node whose packs are open.
class FastReadTest : public testing::Test {
 protected:
  FastReadTest() {
    EXPECT_OK(cluster_.put(objects_));
    client_.enable_direct_reads([this](std::span<const Hash> hashes) {
      std::vector<DirectRead> reads = planner_(hashes);
      direct_read_count_ += reads.size();
      return reads;
    });
    cluster_.run(server_.call(client_.wait_for_table()));
    EXPECT_OK(cluster_.run(server_.call(get_store().get(collect_hashes(objects_)))).status());
  }

  LocalStore& get_store() { return *cluster_.find_store(server_id); }
  void read_each_object() {
    for (const EncodedObject& object : objects_) {
      const auto contents =
          cluster_.run(server_.call(run_with_timeout(1s, client_.get(object.hash))));
      ASSERT_OK(contents.status());
      ASSERT_EQ(compute_hash(*contents), object.hash);
    }
  }
  void scan_objects() {
    const std::vector<Hash> hashes = collect_hashes(objects_);
    const auto blocks = cluster_.run(server_.call(run_with_timeout(1s, client_.scan({hashes}))));
    ASSERT_OK(blocks.status());
    EXPECT_EQ(collect_hashes(encode_objects(blocks->contents)), hashes);
  }
  void damage_packs() {
    for (int count = 0; count < 20; ++count)
      ASSERT_TRUE(server_.get_host().get_disk().flip_random_bit("pack"));
  }

  DirectReadPlanner planner_;
  size_t direct_read_count_ = 0;
  StoreCluster cluster_{{.add_services = [this](SimulatedNode& node, StoreNode& store) {
    if (node.get_context().node_id == server_id) planner_ = store.get_direct_read_planner();
  }}};
  StoreCluster::Objects objects_ = cluster_.create_objects(300);
  SimulatedNode& server_ = cluster_.get_store_node(server_id);
  StoreClient& client_ = server_.create_object<StoreClient>(
      server_.get_context(), server_.create_object<ObjectCache>(64 * mebibyte));
};

TEST_F(FastReadTest, EveryLocalCopyIsReadDirectly) {
  read_each_object();
  EXPECT_EQ(direct_read_count_, get_store().get_usage().object_count);
}

TEST_F(FastReadTest, StoreLearnsOfDamageThatADirectReadFinds) {
  damage_packs();
  read_each_object();
  EXPECT_GT(get_store().get_loss_count(), 0);
}

TEST_F(FastReadTest, DirectReadOfAStalledDeviceIsHedged) {
  server_.get_host().get_disk().get_options().latency = {1h, 1h};
  read_each_object();
  EXPECT_GT(direct_read_count_, 0);
}

TEST_F(FastReadTest, ScanSurvivesDamagedCopiesAndAPausedNode) {
  damage_packs();
  cluster_.get_store_host(NodeId{3}).pause();
  scan_objects();
}

TEST_F(FastReadTest, ScanOfAStalledDeviceIsHedged) {
  server_.get_host().get_disk().get_options().latency = {2s, 2s};
  scan_objects();
  cluster_.run_for(10s);  // The late responses find their caller gone.
}

}  // namespace
}  // namespace varve::store
