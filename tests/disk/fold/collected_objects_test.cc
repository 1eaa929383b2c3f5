// A cycle of release 0.1.0 does not retain the objects that a running fold has stored.

#include <gmock/gmock.h>

#include "disk/disk_cluster.h"
#include "meta/gc_epoch.h"

namespace varve::disk {
namespace {

TEST(CollectedObjectsTest, RenewalSaysThatTheMissingObjectsWereUnpublished) {
  DiskCluster cluster;
  const auto read_epoch = [&] {
    SimulatedNode& node = cluster.get_node(0);
    return cluster.run(node.call(meta::read_gc_epoch(node.get_context().meta))).value();
  };
  store::ObjectWriter writer(cluster.get_store(0), read_epoch());
  for (int index = 0; index < 20; ++index) {
    writer.add_object(Buffer::copy_from(to_bytes(fmt::format("object {}", index))));
  }
  ASSERT_OK(cluster.run(cluster.get_node(0).call(writer.flush())));
  ASSERT_OK(cluster.collect_garbage());
  const Status status = cluster.run(cluster.get_node(0).call(writer.renew(read_epoch())));
  EXPECT_EQ(status.code(), StatusCode::kNotFound);
  EXPECT_THAT(status.ToString(),
              testing::ContainsRegex("unpublished objects .* were collected .* no store node has"));
}

}  // namespace
}  // namespace varve::disk
