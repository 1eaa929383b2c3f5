// A cycle of release 0.1.0 does not retain the objects that a running fold has stored.

#include <gmock/gmock.h>

#include "disk/disk_cluster.h"
#include "meta/gc_epoch.h"
#include "support/memory_object_store.h"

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

TEST(CollectedObjectsTest, RenewalRepeatsTheCyclesRetentionOnlyInAnotherSession) {
  simulator::Simulator simulator;
  MemoryObjectStore store;
  store::ObjectWriter writer(store, GcEpoch{1});
  const auto store_object = [&](std::string_view text) {
    writer.add_object(Buffer::copy_from(to_bytes(text)));
    EXPECT_OK(simulator.run(writer.flush()));
  };
  const auto count_retained_objects = [&](Task<Status> task) {
    EXPECT_OK(simulator.run(std::move(task)));
    return std::exchange(store.counters.retain_object_count, 0);
  };
  store_object("first");
  EXPECT_EQ(count_retained_objects(writer.retain_stored_objects(GcEpoch{2})), 1);
  store_object("second");
  EXPECT_EQ(count_retained_objects(writer.renew(GcEpoch{2})), 1);
  EXPECT_EQ(count_retained_objects(writer.retain_stored_objects(GcEpoch{3})), 2);
  store.put_session = store::PutSession{2};
  EXPECT_EQ(count_retained_objects(writer.renew(GcEpoch{3})), 2);
}

}  // namespace
}  // namespace varve::disk
