#include "store/local_store_harness.h"
#include "store/protocol/stripe_format.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// One pack of ten fragments, of which the first has been dropped.
class FragmentPack : public LocalStoreHarness {
 public:
  static constexpr size_t fragment_size = 40 * kibibyte;

  FragmentPack() {
    options.min_pack_size = options.max_pack_size = mebibyte;
    EXPECT_OK(start());
    for (FragmentIndex index = 0; index < 10; ++index) {
      const Buffer bytes = Buffer::allocate(fragment_size);
      // The last fragment consists of zeros, like a hole.
      std::ranges::fill(bytes, static_cast<std::byte>(9 - index));
      const EncodedObject record = create_fragment_record({{}, index}, bytes);
      keys.push_back(record.hash);
      EXPECT_OK(run(store->put({record}, ObjectClass::block, epoch)));
    }
    // Closes the pack with a footer, and saves its state.
    EXPECT_OK(put({1}));
    EXPECT_OK(run(store->drop(get_numbered_hashes({1}), epoch)));
    EXPECT_OK(run(store->compact(CompactionGoal::economical)));
    EXPECT_OK(run(store->drop({keys.front()}, epoch)));
  }

  uint64_t get_pack_size() {
    return disk.get_contents(disk.list_files("pack-").front()).get_used_bytes();
  }

  Status check_presence() {
    VARVE_ASSIGN_OR_RETURN(const std::vector<bool> is_present, run(store->probe(keys, epoch)));
    if (is_present.front()) return absl::DataLossError("a hole counts as a fragment");
    EXPECT_EQ(std::ranges::count(is_present, true), keys.size() - 1);
    EXPECT_EQ(run(store->scrub(gibibyte)).value().loss_count, 0);
    return {};
  }

  std::vector<Hash> keys;
};

TEST(HolePuncherTest, FreesADroppedFragmentWithoutCopyingOthers) {
  FragmentPack pack;
  const uint64_t pack_size = pack.get_pack_size();
  const uint64_t stored_bytes = pack.store->get_usage().stored_bytes;
  const CompactionResult result = pack.run(pack.store->compact(CompactionGoal::economical)).value();
  EXPECT_EQ(result.copied_bytes, 0);
  EXPECT_GT(result.deleted_bytes, FragmentPack::fragment_size * 3 / 4);
  EXPECT_EQ(pack.get_pack_size(), pack_size - result.deleted_bytes);
  ASSERT_OK(pack.restart_after_power_loss());
  EXPECT_EQ(pack.store->get_usage().stored_bytes, stored_bytes - result.deleted_bytes);
  EXPECT_OK(pack.check_presence());
}

TEST(HolePuncherTest, SavesADeletionBeforePunchingItsHole) {
  expect_rule_is_necessary("store.hole_follows_saved_deletion", "a hole counts", []() -> Status {
    FragmentPack pack;
    pack.disk.get_options().capacity_bytes = 0;  // Nothing can be saved.
    pack.run(pack.store->compact(CompactionGoal::economical)).IgnoreError();
    pack.host.kill();
    pack.disk.get_options() = {};
    VARVE_RETURN_IF_ERROR(pack.start());
    if (pack.run(pack.store->scrub(gibibyte)).value().loss_count == 0) return {};
    return absl::DataLossError("a hole counts as a fragment");
  });
}

TEST(HolePuncherTest, FindsHolesInAPackWhoseSavedStateIsLost) {
  expect_rule_is_necessary("store.recovery_excludes_holes", "a hole counts", []() -> Status {
    FragmentPack pack;
    VARVE_RETURN_IF_ERROR(pack.run(pack.store->compact(CompactionGoal::economical)).status());
    pack.host.kill();
    VARVE_RETURN_IF_ERROR(pack.run(pack.disk.remove_file(pack.disk.list_files("table-").front())));
    VARVE_RETURN_IF_ERROR(pack.start());
    return pack.check_presence();
  });
}

}  // namespace
}  // namespace varve::store
