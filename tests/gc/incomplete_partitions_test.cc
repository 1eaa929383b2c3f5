#include "base/metrics.h"
#include "gc/gc_cluster.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

// The fault runs rely on this counter to see missing copies before any scrub.
TEST(IncompletePartitionsTest, SweepCountsAnOwnerThatLacksAReferencedObject) {
  GcCluster cluster;
  // A block, since marking reads the pages, and a read can restore the missing copy.
  const Hash hash = history::get_model_hash((cluster.add_full_disk(100) + 1) << 32);
  const prometheus::Counter& counter =
      get_counter("varve_gc_incomplete_partitions_total",
                  "Partitions in which a sweep found that this owner lacks a referenced object");
  const double initial_count = counter.Value();
  ASSERT_OK(cluster.run_cycle());
  EXPECT_EQ(counter.Value(), initial_count);

  const NodeId owner_id = cluster.read_table().get_entry(hash).owners.front();
  store::LocalStore& store = *cluster.find_store(owner_id);
  ASSERT_OK(
      cluster.run(cluster.get_store_node(owner_id).call(store.drop({hash}, store.get_epoch()))));
  ASSERT_OK(cluster.run_cycle());
  EXPECT_EQ(counter.Value(), initial_count + 1);
}

}  // namespace
}  // namespace varve::gc
