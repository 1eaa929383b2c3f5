#include "gc/cycle_nodes.h"

#include <gmock/gmock.h>

#include "gc/gc_cluster.h"
#include "runtime/combinators.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

// The first node fails for outage_duration, and the others work for 10 s.
GcSummary run_step_with_outage(Duration outage_duration) {
  GcCluster cluster;
  const meta::NodeContext context = cluster.get_client_node().get_context();
  const GcOptions options;
  GcSummary summary;
  CycleNodes nodes(context, options, summary);
  const NodeId failed_id = nodes.get_addresses().begin()->first;
  const Duration start_time = cluster.get_time();
  const auto step = [&](NodeId id, std::string /*address*/) -> Task<Result<bool>> {
    co_await sleep_for(100ms);
    const Duration elapsed = cluster.get_time() - start_time;
    if (id == failed_id && elapsed < outage_duration) co_return absl::UnavailableError("down");
    co_return elapsed >= 10s;
  };
  EXPECT_OK(cluster.call(nodes.run_on_returning_nodes(step)));
  EXPECT_LT(cluster.get_time() - start_time, 11s);
  return summary;
}

TEST(CycleNodesTest, FailedNodeMayReturnOnlyWhileOthersWork) {
  EXPECT_EQ(run_step_with_outage(8s).warnings_size(), 0);
  EXPECT_EQ(run_step_with_outage(1h).warnings_size(), 1);
}

// Its device has stalled, so it keeps responding that it is not finished.
TEST(CycleNodesTest, LostNodeIsExcludedAlthoughItResponds) {
  GcCluster cluster;
  const GcOptions options;
  GcSummary summary;
  CycleNodes nodes(cluster.get_client_node().get_context(), options, summary);
  const NodeId stalled_id = nodes.get_addresses().begin()->first;
  const auto step = [&](NodeId id, std::string /*address*/) -> Task<Result<bool>> {
    co_await sleep_for(1s);
    co_return id != stalled_id;
  };
  cluster.set_node_state(stalled_id, meta::NODE_STATE_LOST);
  EXPECT_OK(cluster.call(run_with_timeout(1min, nodes.run_on_nodes(step))));
  EXPECT_EQ(summary.warnings_size(), 1);
}

TEST(CycleNodesTest, ScrubEndsOnceANodeWithAStalledDeviceIsLost) {
  GcCluster cluster;
  cluster.add_full_disk(100);
  const NodeId stalled_id{2};
  cluster.get_store_host(stalled_id).get_disk().get_options().latency = {1h, 1h};
  const auto scrub = cluster.start_call(
      run_with_timeout(1min, store::scrub_store(cluster.get_client_node().get_context())));
  cluster.run_for(5s);
  cluster.set_node_state(stalled_id, meta::NODE_STATE_LOST);
  const Result<store::ScrubSummary> summary = cluster.run(scrub.wait_for_value());
  ASSERT_OK(summary);
  EXPECT_THAT(summary->node_errors, testing::Contains(testing::HasSubstr("declared lost")));
}

}  // namespace
}  // namespace varve::gc
