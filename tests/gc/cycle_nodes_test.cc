#include "gc/cycle_nodes.h"

#include "gc/gc_cluster.h"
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

}  // namespace
}  // namespace varve::gc
