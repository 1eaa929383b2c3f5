#include "disk/protocol/thread_assignment.h"

#include <gmock/gmock.h>

namespace varve::disk {
namespace {

using testing::ElementsAre;

// Returns the disks per thread after disk_count idle disks have attached between two load reports.
std::vector<size_t> assign_idle_disks(uint64_t disk_count) {
  std::vector<size_t> disk_counts(3);
  ThreadAssignment assignment(disk_counts.size());
  for (uint64_t id = 0; id < disk_count; ++id) {
    const uint32_t thread_index = assignment.choose_thread(DiskId{id});
    assignment.report_disk_count(thread_index, ++disk_counts[thread_index]);
  }
  return disk_counts;
}

TEST(ThreadAssignmentTest, UsesOneThreadForFewDisksAndAllForMany) {
  EXPECT_THAT(assign_idle_disks(high_disk_count), ElementsAre(high_disk_count, 0, 0));
  EXPECT_THAT(assign_idle_disks(3000), ElementsAre(1000, 1000, 1000));
}

TEST(ThreadAssignmentTest, DisksOfAGatewayShareAThreadUntilThatIsLoadedOrMuchFuller) {
  constexpr uint64_t gateway_id = 3;
  ThreadAssignment assignment(2);
  for (const uint32_t thread_index : {0, 1}) assignment.report_load(thread_index, 0.1, 1000);
  for (const DiskId disk_id : {DiskId{1}, DiskId{2}})
    EXPECT_EQ(assignment.choose_thread(disk_id, gateway_id), 1);
  assignment.report_disk_count(1, 1501);
  EXPECT_EQ(assignment.choose_thread(DiskId{2}, gateway_id), 0);
  assignment.report_load(1, 0.9, 1000);
  EXPECT_EQ(assignment.choose_thread(DiskId{2}, gateway_id), 0);
}

TEST(ThreadAssignmentTest, ThreadWithdrawsOnlyItsOwnReportOfADisk) {
  ThreadAssignment assignment(2);
  assignment.report_disks(0, {DiskId{1}, DiskId{2}});
  assignment.report_disks(1, {DiskId{1}});
  assignment.report_missing_disk(0, DiskId{1});
  EXPECT_EQ(assignment.find_owning_thread(DiskId{1}), 1);
  EXPECT_EQ(assignment.find_owning_thread(DiskId{2}), 0);
}

TEST(ThreadAssignmentTest, AvoidsThreadOnlyWhileItIsBusy) {
  ThreadAssignment assignment(2);
  assignment.report_load(0, 0.9, 1);
  EXPECT_EQ(assignment.choose_thread(DiskId{2}), 1);
  assignment.report_load(0, 0.1, 1);
  EXPECT_EQ(assignment.choose_thread(DiskId{3}), 0);
}

TEST(ThreadAssignmentTest, TakeoverStartsAnotherThreadOnlyIfThoseInUseAreLoaded) {
  ThreadAssignment assignment(2);
  assignment.report_load(0, 0.1, high_disk_count);
  EXPECT_EQ(assignment.choose_thread_for_takeover(DiskId{1}), 0);
  assignment.report_load(0, 0.9, 1);
  EXPECT_EQ(assignment.choose_thread_for_takeover(DiskId{1}), 1);
}

TEST(ThreadAssignmentTest, OnlyASoleReservationExceedsTheHeadroom) {
  ThreadAssignment assignment(2);
  EXPECT_TRUE(assignment.try_reserve_headroom(12, /*max_total_bytes=*/10));
  EXPECT_FALSE(assignment.try_reserve_headroom(1, 10));
  assignment.release_headroom(12);
  EXPECT_TRUE(assignment.try_reserve_headroom(6, 10));
  EXPECT_FALSE(assignment.try_reserve_headroom(5, 10));
  EXPECT_TRUE(assignment.try_reserve_headroom(4, 10));
}

}  // namespace
}  // namespace varve::disk
