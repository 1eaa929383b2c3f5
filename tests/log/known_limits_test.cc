#include "log/log_cluster.h"
#include "support/known_failure.h"
#include "support/status_matchers.h"

// Waits that safety requires, and losses beyond two nodes.

namespace varve::log {
namespace {

TEST(LogKnownFailureTest, RecoveryDoesNotWaitForOneOfThreeCrashedMembers) {
  expect_known_failure("waits for log nodes", [] {
    TestStream stream;
    VARVE_RETURN_IF_ERROR(stream.write_entries(2));
    stream.kill_writer();
    stream.get_member_host(0).kill();
    for (const size_t index : {1, 2}) stream.get_cluster().restart_node(stream.get_member(index));
    return stream.recover_and_check();
  });
}

TEST(LogKnownFailureTest, FirstWriteOfAnIdleStreamNeedsNeitherEtcdNorAllMembers) {
  expect_known_failure("the write is unacknowledged", [] {
    TestStream stream;
    VARVE_RETURN_IF_ERROR(stream.write_entries(2));
    VARVE_RETURN_IF_ERROR(stream.commit_fold());
    stream.get_cluster().run_for(5s);
    stream.block_writer_from_etcd();
    stream.get_member_host(4).kill();
    stream.append_entry();
    return stream.wait_until_acknowledged(1min)
               ? Status()
               : absl::DeadlineExceededError("the write is unacknowledged");
  });
}

TEST(LogKnownFailureTest, RecoveryDoesNotWaitForPausedMembersBesideALostOne) {
  expect_known_failure("waits for log nodes .* have lost their data", [] {
    TestStream stream;
    VARVE_RETURN_IF_ERROR(stream.write_entries(2));
    stream.kill_writer();
    stream.get_cluster().wipe_node(stream.get_member(2));
    for (const size_t index : {0, 1}) stream.get_member_host(index).pause();
    return stream.recover_and_check();
  });
}

TEST(LogKnownFailureTest, ThreeShortRollbacksAreNoticed) {
  expect_known_failure("is below acknowledged_count", [] {
    TestStream stream;
    std::vector<simulator::SimulatedDisk::Snapshot> snapshots;
    snapshots.reserve(write_quorum);
    for (size_t index = 0; index < write_quorum; ++index) {
      snapshots.push_back(stream.get_member_host(index).get_disk().take_snapshot());
    }
    VARVE_RETURN_IF_ERROR(stream.write_entries(3));
    stream.kill_writer();
    for (size_t index = 0; index < write_quorum; ++index) {
      stream.get_member_host(index).kill();
      stream.get_member_host(index).get_disk().roll_back(snapshots[index]);
    }
    stream.get_cluster().restart_log_nodes();
    const Result<RecoveredRange> range = stream.recover();
    return range.ok() ? stream.check_range(*range) : Status();
  });
}

}  // namespace
}  // namespace varve::log
