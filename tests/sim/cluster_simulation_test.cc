#include "sim_harness/simulation.h"
#include "sim_harness/simulation_log.h"
#include "support/status_matchers.h"

namespace varve {
namespace {

// `varve_simulate SEED --log debug` repeats a failing seed with its log.
class ClusterSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override { log_with_virtual_time(spdlog::level::off); }
};

TEST_P(ClusterSimulationTest, KeepsEveryPromise) {
  const Result<SimulationReport> report = run_simulation(GetParam());
  ASSERT_OK(report);
  EXPECT_GT(report->checked.acknowledged_write_count, 0);
  EXPECT_GT(report->checked.restored_range_count, 0);
}

INSTANTIATE_TEST_SUITE_P(FixedSeeds, ClusterSimulationTest, testing::Range<uint64_t>(1, 13),
                         testing::PrintToStringParamName());

TEST_F(ClusterSimulationTest, SeedReplaysExactly) {
  const Result<SimulationReport> first = run_simulation(1);
  const Result<SimulationReport> second = run_simulation(1);
  ASSERT_OK(first);
  ASSERT_OK(second);
  EXPECT_EQ(first->trace_digest, second->trace_digest);
}

}  // namespace
}  // namespace varve
