#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

// Slow devices stand in for a slow link, which in the simulator would also carry the heartbeats.
TEST(SlowFoldTest, CommandOutlastsAFoldWhoseFirstPutsTimeOut) {
  DiskCluster cluster;
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  ASSERT_OK(cluster.write_text(client, "first"));
  for (size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.get_host(index).get_disk().get_options().latency = {12s, 12s};
  }
  auto resize = cluster.get_admin().resize_disk("a", 2 * test_disk_size);
  EXPECT_OK(cluster.run(cluster.get_node(4).call(std::move(resize))));
}

}  // namespace
}  // namespace varve::disk
