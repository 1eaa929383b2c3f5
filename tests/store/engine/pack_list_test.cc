// The pack list of a store whose pack ids span several ranges.

#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include "store/local_store_harness.h"
#include "store/pack/local_store_files.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr uint32_t pack_ids_per_range = 4096;

// Each object has a pack of its own. No table is saved, so only the list names the packs.
struct ListScenario : LocalStoreHarness {
  explicit ListScenario(uint64_t seed = 1) : LocalStoreHarness(seed) {
    options.min_pack_size = options.max_pack_size = io_alignment;
    options.max_pack_list_change_count = 3;
    EXPECT_OK(start());
  }

  Status add_packs(size_t count) {
    for (; count > 0; --count) VARVE_RETURN_IF_ERROR(put({object_count++}));
    simulator.run_for(100ms);
    return {};
  }
  void add_ranges(uint32_t range_count, size_t packs_per_range) {
    for (uint32_t index = 0; index < range_count; ++index) {
      const uint32_t next_range = get_value(store->get_next_pack_id()) / pack_ids_per_range + 1;
      store->skip_to_pack(PackId{next_range * pack_ids_per_range});
      EXPECT_OK(add_packs(packs_per_range));
      publish_token();
    }
  }
  void publish_token() { token = run(store->prepare_pack_list_token(token)); }
  bool is_intact() const {
    return store->has_pack_list_token(token) && store->get_loss_count() == 0;
  }
  std::map<std::string, std::string> read_range_files() {
    std::map<std::string, std::string> files;
    for (const std::string& path : disk.list_files("range-")) {
      const simulator::FileContents& contents = disk.get_contents(path);
      files[path] = to_string_view(contents.read(0, contents.get_size()));
    }
    return files;
  }

  uint64_t object_count = 0;
  PackListToken token{};
};

TEST(PackListTest, SavesNoRangeThatHasNotChanged) {
  ListScenario scenario;
  scenario.add_ranges(5, 4);
  const auto files = scenario.read_range_files();
  ASSERT_EQ(files.size(), 5);
  scenario.add_ranges(1, 4);
  EXPECT_THAT(scenario.read_range_files(), testing::IsSupersetOf(files));
  ASSERT_OK(scenario.restart_after_power_loss());
  EXPECT_TRUE(scenario.is_intact());
  scenario.publish_token();
  EXPECT_THAT(scenario.read_range_files(), testing::IsSupersetOf(files));
}

TEST(PackListTest, KeepsItsTokenOnlyWhileNoPackChanges) {
  ListScenario scenario;
  scenario.add_ranges(2, 4);
  const PackListToken token = scenario.token;
  scenario.publish_token();
  EXPECT_EQ(scenario.token, token);
  scenario.add_ranges(1, 1);
  EXPECT_NE(scenario.token, token);
}

TEST(PackListTest, FindsEachMissingOrShortPackAndEachMissingRange) {
  ListScenario scenario;
  scenario.add_ranges(2, 4);
  scenario.add_ranges(1, 2);
  scenario.host.cut_power();
  const simulator::SimulatedDisk::Snapshot intact = scenario.disk.take_snapshot();
  ASSERT_THAT(scenario.disk.list_files("table-"), testing::IsEmpty());
  for (const auto& [path, contents] : intact.files) {
    if (!absl::StrContains(path, "pack-") && !absl::StrContains(path, "range-")) continue;
    for (const bool is_missing : {false, true}) {
      simulator::SimulatedDisk::Snapshot snapshot = intact;
      snapshot.files.at(path).resize(contents.get_size() - io_alignment);
      if (is_missing) snapshot.files.erase(path);
      scenario.host.cut_power();
      scenario.disk.roll_back(snapshot);
      ASSERT_OK(scenario.start());
      EXPECT_FALSE(scenario.is_intact()) << "path=" << path << " is_missing=" << is_missing;
    }
  }
}

TEST(PackListTest, RefusesAnEarlierFileOfARange) {
  expect_rule_is_necessary("store.pack_list_names_ranges", "counts as intact", []() -> Status {
    ListScenario scenario;
    scenario.add_ranges(1, 4);
    const std::string path = scenario.disk.list_files("range-").front();
    const simulator::FileContents earlier_file = scenario.disk.take_snapshot().files.at(path);
    // The second rewrite has the first file's number again.
    for (int count = 0; count < 2; ++count) {
      VARVE_RETURN_IF_ERROR(scenario.add_packs(4));
      scenario.publish_token();
    }
    scenario.host.cut_power();
    simulator::SimulatedDisk::Snapshot snapshot = scenario.disk.take_snapshot();
    snapshot.files.at(path) = earlier_file;
    snapshot.files.erase(scenario.disk.list_files("pack-").at(6));
    scenario.disk.roll_back(snapshot);
    VARVE_RETURN_IF_ERROR(scenario.start());
    return scenario.is_intact() ? absl::InternalError("the store counts as intact") : Status();
  });
}

TEST(PackListTest, PowerLossDuringASaveOrACompactionIsNoLoss) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    ListScenario scenario(seed);
    scenario.add_ranges(3, 4);
    ASSERT_OK(scenario.add_packs(4));
    const ObjectNumbers roots = make_number_range(4, scenario.object_count, 2);
    ASSERT_OK(scenario.sweep(roots));
    scenario.spawn(scenario.store->compact());
    scenario.spawn(scenario.store->prepare_pack_list_token(scenario.token));
    scenario.simulator.run_for(seed * seed * 20us);
    ASSERT_OK(scenario.restart_after_power_loss());
    ASSERT_TRUE(scenario.is_intact()) << "seed=" << seed;
    ASSERT_OK(scenario.verify_present(roots));
  }
}

TEST(PackListTest, RemovesTheFilesOfEmptyRanges) {
  ListScenario scenario;
  scenario.add_ranges(4, 4);
  ASSERT_OK(scenario.sweep({}));
  ASSERT_OK(scenario.compact());
  EXPECT_THAT(scenario.disk.list_files("range-"), testing::SizeIs(testing::Le(1)));
  ASSERT_OK(scenario.restart_after_power_loss());
  EXPECT_TRUE(scenario.is_intact());
}

TEST(PackListTest, ReadsTheListOfAnEarlierRelease) {
  ListScenario scenario;
  ASSERT_OK(scenario.add_packs(1));
  scenario.publish_token();
  // The tokens 0 and 7, and pack 100, which has no file.
  const Buffer list = encode_envelope(
      FileKind::pack_list, get_object_bytes(std::array<uint32_t, 6>{0, 0, 7, 0, 100, 4096}));
  scenario.disk.get_contents(scenario.disk.list_files("list-").front()).write(0, list);
  scenario.host.kill();
  ASSERT_OK(scenario.start());
  EXPECT_TRUE(scenario.store->has_pack_list_token(PackListToken{7}));
  EXPECT_TRUE(scenario.store->take_loss_report().has_unknown_losses);
}

}  // namespace
}  // namespace varve::store
