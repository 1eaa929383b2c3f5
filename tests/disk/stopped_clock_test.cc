// A former owner resumes after a freeze during which its monotonic clock stopped.

#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

class StoppedClockTest : public testing::Test, public DiskCluster {
 protected:
  void SetUp() override {
    ASSERT_OK(create_disk("a"));
    reader_ = attach(0, "a").value();
    ASSERT_OK(write_text(reader_, "old"));
    const Duration pause_time = get_time();
    get_host(0).pause();
    get_network().isolate(get_host(0));
    ASSERT_OK(write_text(attach(1, "a").value(), "new" + std::string(block_size, 'n')));
    get_host(0).rewind_monotonic_clock(get_time() - pause_time);
    get_host(0).resume();
  }

  TestClient reader_;
};

TEST_F(StoppedClockTest, FormerOwnerWhoseClockStoppedServesNoStaleRead) {
  EXPECT_EQ(read_text(reader_, 0, 3).value_or("new"), "new");
}

TEST_F(StoppedClockTest, FormerOwnerReportsNoStaleBlockStatus) {
  EXPECT_FALSE(
      run(get_node(0).call(reader_.get_attachment().get_allocation(block_size, block_size, 1)), 30s)
          .ok());
}

TEST_F(StoppedClockTest, FormerOwnerAcceptsNoResumption) {
  const exports::ExportInfo info = reader_.get_attachment().get_info();
  EXPECT_FALSE(attach(0, {.resumed_disk_id = info.disk_id,
                          .resumed_session_id = info.session_id,
                          .resumption_secret = info.resumption_secret})
                   .ok());
}

}  // namespace
}  // namespace varve::disk
