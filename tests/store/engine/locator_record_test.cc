#include <gmock/gmock.h>

#include "store/local_store_harness.h"
#include "store/object_encoding.h"
#include "store/store_protocol.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class LocatorRecordTest : public testing::Test, public LocalStoreHarness {
 protected:
  static constexpr uint32_t locator_count = 4000;

  void SetUp() override {
    options.max_commit_size = options.max_queued_bytes = mebibyte;
    options.min_pack_size = options.max_pack_size = mebibyte;
    ASSERT_OK(start());
    for (const Hash& hash : get_numbered_hashes(make_number_range(0, locator_count))) {
      const auto index = static_cast<uint32_t>(locators_.size());
      locators_.push_back(
          create_record(encode_locator_key(hash, {{{1, index / 100, 2}, index % 3}, index, 9})));
    }
    ASSERT_OK(run(store->put(locators_, ObjectClass::block, epoch)));
  }

  void expect_all_locators() {
    const auto records = run(store->get(collect_hashes(locators_), Verification::hash));
    ASSERT_OK(records);
    for (size_t index = 0; index < locator_count; ++index) {
      const std::optional<EncodedObject>& record = (*records)[index];
      ASSERT_TRUE(record && record->checksum == locators_[index].checksum) << index;
    }
  }

 private:
  std::vector<EncodedObject> locators_;
};

TEST_F(LocatorRecordTest, SurvivesAPowerLossAScrubAndACompaction) {
  EXPECT_LT(store->get_usage().stored_bytes, 25 * locator_count);
  ASSERT_OK(restart_after_power_loss());
  expect_all_locators();
  EXPECT_EQ(run(store->scrub(gibibyte)).value().loss_count, 0);
  ASSERT_OK(sweep(make_number_range(0, locator_count, 10)));
  EXPECT_GT(run(store->compact()).value().deleted_pack_count, 0);
  ASSERT_OK(restart_after_power_loss());
  const auto matches =
      run(store->find_by_prefix(get_numbered_hashes(make_number_range(0, locator_count, 10))));
  EXPECT_EQ(matches.value().size(), locator_count / 10);
  EXPECT_LT(store->get_usage().object_count, locator_count / 8);
}

}  // namespace
}  // namespace varve::store
