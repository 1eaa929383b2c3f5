// Folds and merges beside collection cycles.

#include "disk/disk_cluster.h"
#include "store/controller/store_controller.h"

namespace varve::disk {
namespace {

// An attached disk whose blocks have been written and then trimmed, over a retention ago.
class TrimmedDiskTest : public testing::Test, public DiskCluster {
 protected:
  static constexpr uint32_t block_count = 512;
  static constexpr Duration retention = 2s;

  TrimmedDiskTest() : DiskCluster(1, {.max_fold_delay = 1h}) {
    NewDisk disk = make_new_disk("a", block_count * block_size);
    disk.settings.set_retention_ns(retention.count());
    EXPECT_OK(run_admin(get_admin().create_disk(disk)));
    const TestClient client = attach(0, "a").value();
    std::string text;
    for (uint32_t block = 0; block < block_count; ++block) text += fmt::format("{:4096}", block);
    EXPECT_OK(write_text(client, text));
    expire_entries();
    EXPECT_OK(run(submit_and_wait(
        client, {.operation = Operation::trim, .length = (block_count - 1) * block_size})));
    EXPECT_OK(fold_disk("a"));
    run_for(2 * retention);
  }

  void expire_entries() {
    EXPECT_OK(fold_disk("a"));
    run_for(2 * retention);
    EXPECT_OK(run_admin(get_admin().expire_history()));
  }

  uint64_t count_copies() {
    const meta::NodeContext& context = get_node(node_count - 1).get_context();
    return run_admin(store::get_store_status(context)).value().object_copy_count;
  }

  Status check_disk() {
    return check_contents(
        0, "a",
        std::string((block_count - 1) * block_size, 0) + fmt::format("{:4096}", block_count - 1));
  }
};

TEST_F(TrimmedDiskTest, OneCycleReclaimsTheTrimmedBlocks) {
  ASSERT_GT(count_copies(), block_count);
  ASSERT_OK(run_admin(get_admin().expire_history()));
  ASSERT_OK(collect_garbage());
  EXPECT_LT(count_copies(), block_count / 4);
  EXPECT_OK(check_disk());
}

TEST_F(TrimmedDiskTest, CyclesThatOvertakeAMergeDoNotSweepIt) {
  // The fold for another disk starts the merge, which then waits for the next fold.
  ASSERT_OK(create_disk("b"));
  const TestClient other_client = attach(0, "b").value();
  for (int fold_count = 0; fold_count < 2; ++fold_count) {
    ASSERT_OK(write_text(other_client, "text"));
    ASSERT_OK(fold_disk("b"));
    run_for(1s);
    for (int cycle_count = 0; cycle_count < 2; ++cycle_count) ASSERT_OK(collect_garbage());
  }
  EXPECT_LT(count_copies(), block_count / 4);
  EXPECT_OK(check_disk());
}

}  // namespace
}  // namespace varve::disk
