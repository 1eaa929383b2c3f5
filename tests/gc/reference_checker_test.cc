#include "gc/reference_checker.h"

#include "gc/gc_cluster.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

class DiscardingSink final : public MarkSink {
 public:
  void add_mark(const Hash& /*hash*/) override {}
  Task<> flush_if_full() override { co_return; }
};

TEST(ReferenceCheckerTest, BlockThatOnlyACacheHasIsStoredAgain) {
  GcCluster cluster;
  cluster.add_full_disk(10);
  const uint64_t epoch = cluster.run_cycle().value().epoch();
  const Hash hash = cluster.disks.at(0)->get_state(SequenceNumber{1}).blocks.at(0);
  store::StoreClient& client = cluster.create_client();
  ASSERT_OK(cluster.call(client.get(hash)));
  cluster.drop_all_copies(hash);

  meta::NodeContext& context = cluster.get_client_node().get_context();
  ReferenceChecker::Scope scope{.context = context,
                                .store = client,
                                .epoch = GcEpoch{epoch},
                                .partitions = ~store::PartitionSet(),
                                .table = cluster.call(read_partition_table(context.meta)).value()};
  DiscardingSink sink;
  ReferenceChecker checker(scope, sink);
  checker.add_mark(hash);
  EXPECT_EQ(cluster.call(checker.finish()).missing_object_count(), 0);
  EXPECT_OK(cluster.call(cluster.create_client().get(hash)));
}

}  // namespace
}  // namespace varve::gc
