#include "sim_harness/admin_workload.h"
#include "sim_harness/client_session.h"
#include "sim_harness/disk_audit.h"
#include "sim_harness/simulation_log.h"
#include "support/status_matchers.h"

namespace varve {
namespace {

// Sends mixed, unaligned, overlapping and pipelined requests, and reads every past state in full.
// The simulated nodes fold, flush and merge after a few entries.
Task<Status> write_and_restore(WorkloadState& state) {
  while (!(co_await state.cluster.check_health()).ok()) co_await sleep_for(100ms);
  admin::NewDisk new_disk;
  new_disk.set_size_bytes(16 * block_size + 777);
  new_disk.set_retention_ns(Duration(72h).count());
  VARVE_CO_ASSIGN_OR_RETURN(TrackedDisk * disk, co_await create_tracked_disk(state, new_disk));
  for (const bool uses_gateway : {false, true, false}) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto session,
        co_await ClientSession::open(state, *disk, state.cluster.draw_nbd_address(uses_gateway)));
    const TrafficProfile profile{.queue_depth = 8,
                                 .max_think_time = 1s,
                                 .read_ratio = 0.2,
                                 .unaligned_ratio = 0.6,
                                 .duplicate_ratio = 0.2,
                                 .max_block_count = 3};
    VARVE_CO_RETURN_IF_ERROR(co_await session->send_requests(profile, 100));
  }
  VARVE_CO_RETURN_IF_ERROR(co_await audit_log(state, *disk));
  for (uint64_t sequence = 0; sequence <= disk->get_audited_sequence(); ++sequence) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await read_past_state(state, *disk, {.sequence = SequenceNumber{sequence}}));
  }
  co_return state.failure;
}

class RestorePropertyTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RestorePropertyTest, LogIsGaplessAndEverySequenceRestoresExactly) {
  log_with_virtual_time(spdlog::level::off);
  NodeCluster cluster(GetParam());
  WorkloadState state(cluster);
  ASSERT_OK(cluster.run(write_and_restore(state)));
  const Result<checker::CheckSummary> summary = check_observations(state);
  ASSERT_OK(summary);
  EXPECT_GT(summary->acknowledged_write_count, 200);
  EXPECT_EQ(summary->restored_range_count, summary->acknowledged_write_count + 1);
}

INSTANTIATE_TEST_SUITE_P(FixedSeeds, RestorePropertyTest, testing::Range<uint64_t>(1, 5),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace varve
