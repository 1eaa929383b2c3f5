#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

// The messages of a put or a retain, which bound the write rate of hundreds of nodes.

namespace varve::store {
namespace {

constexpr size_t node_count = 64;

class LargeClusterTest : public testing::Test {
 protected:
  // Counts requests and responses, including those of idle nodes.
  template <typename Function>
  uint64_t count_sends_per_node(Function function) {
    const uint64_t initial_count = cluster_.get_network().get_send_count();
    function();
    return (cluster_.get_network().get_send_count() - initial_count) / node_count;
  }

  StoreCluster cluster_{{.store_node_count = node_count, .layout = BlockLayout::stripes}};
};

TEST_F(LargeClusterTest, RetainOfAWholeFoldSendsFewMessagesToEachNode) {
  const auto objects = cluster_.create_objects(8192);
  ASSERT_OK(cluster_.put(objects));
  const GcEpoch epoch = cluster_.increment_gc_epoch();
  const auto retain = [&] {
    EXPECT_OK(cluster_.call(cluster_.get_client().retain(collect_hashes(objects), epoch)));
  };
  EXPECT_LE(count_sends_per_node(retain), 10);
}

TEST_F(LargeClusterTest, OpensConnectionsOneAfterAnother) {
  StoreClient& client = cluster_.create_client();
  const auto open_connections = [&]() -> Task<> {
    co_await client.wait_for_table();
    client.open_connections();
  };
  cluster_.call(open_connections());
  EXPECT_EQ(count_sends_per_node([&] { cluster_.run_for(100ms); }), 0);
  EXPECT_GE(count_sends_per_node([&] { cluster_.run_for(1s); }), 1);
  EXPECT_EQ(count_sends_per_node([&] { cluster_.run_for(1s); }), 0);
}

}  // namespace
}  // namespace varve::store
