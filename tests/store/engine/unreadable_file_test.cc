// A sector or a file that cannot be read costs only the objects in it, and their loss is reported.

#include <gmock/gmock.h>

#include "store/local_store_harness.h"
#include "store/pack/pack_format.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class UnreadableFileTest : public testing::Test, public LocalStoreHarness {
 protected:
  simulator::FileContents& get_last_file(std::string_view prefix) {
    return disk.get_contents(disk.list_files(prefix).back());
  }
  // Leaves them in one pack without a footer.
  void put_in_separate_extents(const ObjectNumbers& numbers) {
    for (const uint64_t number : numbers) ASSERT_OK(put({number}));
    ASSERT_EQ(disk.list_files("pack-").size(), 1);
  }
  LossReport scrub_store() { return run(store->scrub(gibibyte)).value(); }
};

TEST_F(UnreadableFileTest, ScrubAndRestartSurviveASectorOfAPackWithoutAFooter) {
  ASSERT_OK(start());
  put_in_separate_extents({1, 2, 3});
  ASSERT_OK(restart_after_power_loss());
  get_last_file("pack-").make_page_unreadable(0);
  const Result<LossReport> report = run(store->scrub(gibibyte));
  ASSERT_OK(report);
  EXPECT_EQ(report->unlisted_copy_count, 1);
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_absent({1}));
  EXPECT_OK(verify_present({2, 3}));
}

TEST_F(UnreadableFileTest, SectorOfTheLastExtentIsNoTornWrite) {
  ASSERT_OK(start());
  put_in_separate_extents({1, 2, 3});
  get_last_file("pack-").make_page_unreadable(get_last_file("pack-").get_size() - 1);
  ASSERT_OK(restart_after_power_loss());
  EXPECT_TRUE(store->take_loss_report().has_unknown_losses);
  EXPECT_OK(verify_present({1, 2}));
}

TEST_F(UnreadableFileTest, RebuildsEachKindOfDerivedFile) {
  const ObjectNumbers numbers = make_number_range(0, 1000);
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  for (const std::string_view prefix : {"manifest-", "run-", "table-", "marks-", "identity-"}) {
    SCOPED_TRACE(prefix);
    simulator.run_for(1s);
    host.kill();
    get_last_file(prefix).make_page_unreadable(0);
    ASSERT_OK(start());
    EXPECT_OK(verify_present(numbers));
  }
}

TEST_F(UnreadableFileTest, UnreadableIdentityHidesNoOtherDamage) {
  ASSERT_OK(start());
  ASSERT_OK(put(make_number_range(0, 1000)));
  get_last_file("identity-").make_page_unreadable(0);
  disk.get_contents(disk.list_files("pack-").front()).make_page_unreadable(2 * io_alignment);
  EXPECT_FALSE(scrub_store().hashes.empty());
}

TEST_F(UnreadableFileTest, StartOnAnUnreadableDeviceDiscardsNothing) {
  ASSERT_OK(start());
  ASSERT_OK(put({1, 2, 3}));
  const StoreId store_id = store->get_store_id();
  disk.get_options().read_error_probability = 1;
  EXPECT_EQ(restart_after_power_loss().code(), StatusCode::kUnavailable);
  disk.get_options().read_error_probability = 0;
  ASSERT_OK(restart_after_power_loss());
  EXPECT_EQ(store->get_store_id(), store_id);
  EXPECT_OK(verify_present({1, 2, 3}));
}

TEST_F(UnreadableFileTest, IntermittentErrorsOfAnyRateDeleteNothing) {
  const ObjectNumbers numbers = make_number_range(0, 100);
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  for (const double probability : {0.2, 0.4, 0.6, 0.85, 0.95}) {
    disk.get_options().read_error_probability = probability;
    for (const uint64_t number : numbers) verify_present({number}).IgnoreError();
    disk.get_options().read_error_probability = 0;
    EXPECT_OK(verify_present(numbers)) << "probability=" << probability;
  }
}

TEST_F(UnreadableFileTest, ScrubFindsThatTheFileOfAnOpenDescriptorIsDeleted) {
  ASSERT_OK(start());
  ASSERT_OK(put({1, 2, 3}));
  EXPECT_EQ(scrub_store().loss_count, 0);
  ASSERT_OK(run(disk.remove_file(disk.list_files("pack-").back())));
  EXPECT_EQ(scrub_store().unlisted_copy_count, 3);
  // The deleted pack was the one that puts are appended to.
  ASSERT_OK(put({1, 4}));
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_present({1, 4}));
}

TEST_F(UnreadableFileTest, FailedReadOfARangeReportsItsRecord) {
  for (const bool is_truncated : {false, true}) {
    host.kill();
    disk.wipe();
    ASSERT_OK(start());
    ASSERT_OK(put({1}));
    simulator::FileContents& contents = get_last_file("pack-");
    if (is_truncated) contents.resize(0);
    for (const uint64_t offset : contents.list_page_offsets())
      contents.make_page_unreadable(offset);
    const std::vector<RecordRange> ranges{{get_numbered_object(1).hash, 0, 1}};
    EXPECT_TRUE(run(store->read_ranges(ranges, Priority::client)).value().front().empty());
    EXPECT_EQ(store->take_loss_report().hashes, get_numbered_hashes({1}));
  }
}

}  // namespace
}  // namespace varve::store
