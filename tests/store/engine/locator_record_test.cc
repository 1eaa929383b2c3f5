#include <gmock/gmock.h>

#include "store/local_store_harness.h"
#include "store/object_encoding.h"
#include "store/protocol/store_protocol.h"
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

  // Returns other locators of the same blocks.
  std::vector<EncodedObject> create_locators(uint32_t unix_time) const {
    std::vector<EncodedObject> records;
    for (const EncodedObject& record : locators_) {
      FragmentRange locator = decode_locator_key(record.hash);
      locator.fragment_id.stripe_id.unix_time = unix_time;
      records.push_back(create_record(encode_locator_key(record.hash, locator)));
    }
    return records;
  }

  // Fills the open pack, so that the memtable is written out.
  void write_index_runs() {
    ASSERT_OK(put(make_number_range(locator_count, locator_count + 1000)));
    simulator.run_for(1s);
  }

 private:
  std::vector<EncodedObject> locators_;
};

TEST_F(LocatorRecordTest, LookupsOfLocatorsDoNotEvictTheIndexPageOfAFragment) {
  const std::vector fragments{
      create_record(encode_fragment_key({{1, 5, 2}, 0}), Buffer::allocate_zeroed(100))};
  ASSERT_OK(run(store->put(fragments, ObjectClass::block, epoch)));
  const std::vector<EncodedObject> newer_locators = create_locators(2);
  ASSERT_OK(run(store->put(newer_locators, ObjectClass::block, epoch)));
  simulator.run_for(10s);
  disk.get_options().latency = {1ms, 1ms};
  ASSERT_OK(restart_after_power_loss());
  const auto count_page_reads = [&](std::span<const EncodedObject> records) {
    const Duration start_time = simulator.get_time();
    for (const EncodedObject& record : records) {
      EXPECT_TRUE(run(store->contains({record.hash})).value().front());
    }
    return (simulator.get_time() - start_time) / 1ms;
  };
  EXPECT_GT(count_page_reads(fragments), 0);
  EXPECT_GT(count_page_reads(std::span(newer_locators).first(100)), 50);
  EXPECT_EQ(count_page_reads(fragments), 0);
}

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

TEST_F(LocatorRecordTest, PutOfNewerLocatorsReadsNoIndexPage) {
  write_index_runs();
  ASSERT_OK(restart_after_power_loss());
  ASSERT_OK(sweep(make_number_range(0, locator_count)));
  simulator.run_for(1s);
  disk.get_options().read_error_probability = 1;
  EXPECT_OK(run(store->put(create_locators(2), ObjectClass::block, epoch)));
}

TEST_F(LocatorRecordTest, PutFindsDuplicateLocatorsInWrittenLoadedAndScannedRuns) {
  write_index_runs();
  // Only the first locator of each put is new.
  const auto count_added_locators = [&](uint32_t unix_time) {
    std::vector<EncodedObject> records = create_locators(1);
    records.front() = create_locators(unix_time).front();
    const uint64_t object_count = store->get_usage().object_count;
    EXPECT_OK(run(store->put(records, ObjectClass::block, epoch)));
    return store->get_usage().object_count - object_count;
  };
  EXPECT_EQ(count_added_locators(2), 1);
  ASSERT_OK(restart_after_power_loss());
  EXPECT_EQ(count_added_locators(3), 1);
  ASSERT_OK(list_hashes());
  EXPECT_EQ(count_added_locators(4), 1);
}

TEST_F(LocatorRecordTest, DropRemovesCopiesInBothARunAndTheMemtable) {
  write_index_runs();
  const EncodedObject record = create_locators(1).front();
  const uint64_t object_count = store->get_usage().object_count;
  ASSERT_OK(run(store->drop({record.hash}, epoch)));
  ASSERT_OK(run(store->put({record}, ObjectClass::block, epoch)));
  options.memtable_entry_count = locator_count;
  ASSERT_OK(restart_after_power_loss());  // Undoes the drop.
  ASSERT_EQ(store->get_usage().object_count, object_count + 1);
  ASSERT_OK(run(store->drop({record.hash}, epoch)));
  EXPECT_EQ(store->get_usage().object_count, object_count - 1);
}

}  // namespace
}  // namespace varve::store
