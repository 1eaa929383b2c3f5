// A store with several directories, some of which are rolled back, lost or full.

#include "store/local_store_harness.h"
#include "store/protocol/stripe_format.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

using Snapshot = simulator::SimulatedDisk::Snapshot;

class MultiDeviceStore : public LocalStoreHarness {
 public:
  static constexpr uint32_t fragment_count = 40;

  explicit MultiDeviceStore(uint64_t seed = 1) : LocalStoreHarness(seed) {
    options.directories = {"/a", "/b", "/c"};
    options.min_pack_size = options.max_pack_size = 128 * kibibyte;
    options.max_garbage_ratio = 0.95;  // Leaves the holes in place.
    for (uint32_t number = 1; number <= fragment_count; ++number) {
      const Buffer bytes = Buffer::allocate(20 * kibibyte);
      std::ranges::fill(bytes, static_cast<std::byte>(number));
      fragments.push_back(create_fragment_record({{.unix_time = number}, 0}, bytes));
    }
    EXPECT_OK(start());
  }

  // Like a StoreNode, it uses no pack id twice.
  Status restart(const std::function<void()>& change_files) {
    const PackId next_pack_id = store->get_next_pack_id();
    host.cut_power();
    change_files();
    VARVE_RETURN_IF_ERROR(start());
    store->skip_to_pack(next_pack_id);
    return {};
  }

  void roll_back_directory(const std::string& directory, const Snapshot& older) {
    Snapshot snapshot = disk.take_snapshot();
    const auto is_inside = [&](const auto& file) {
      return file.first.starts_with(directory + "/");
    };
    std::erase_if(snapshot.files, is_inside);
    std::ranges::copy_if(older.files, std::inserter(snapshot.files, snapshot.files.end()),
                         is_inside);
    disk.roll_back(snapshot);
  }

  Status check_present_fragments_are_readable() {
    std::vector<Hash> keys(fragments.size());
    std::ranges::transform(fragments, keys.begin(), &EncodedObject::hash);
    VARVE_ASSIGN_OR_RETURN(const std::vector<bool> is_present, run(store->contains(keys)));
    VARVE_ASSIGN_OR_RETURN(const auto objects, run(store->get(keys, Verification::hash)));
    for (size_t index = 0; index < keys.size(); ++index) {
      if (is_present[index] && !objects[index])
        return make_error(StatusCode::kDataLoss, "a hole counts as fragment index={}", index);
    }
    return {};
  }

  std::vector<EncodedObject> fragments;
};

Status run_random_rollbacks(uint64_t seed) {
  MultiDeviceStore harness(seed);
  simulator::Random random(seed);
  std::vector<Snapshot> snapshots{harness.disk.take_snapshot()};
  for (int round = 0; round < 20; ++round) {
    for (const EncodedObject& fragment : harness.fragments) {
      if (random.draw_bool(0.5)) {
        VARVE_RETURN_IF_ERROR(
            harness.run(harness.store->put({fragment}, ObjectClass::block, harness.epoch)));
      } else if (random.draw_bool(0.3)) {
        VARVE_RETURN_IF_ERROR(harness.run(harness.store->drop({fragment.hash}, harness.epoch)));
      }
    }
    // The snapshot or the power loss can be at any point of the compaction.
    harness.spawn(harness.store->compact(CompactionGoal::economical));
    harness.simulator.run_for(random.draw_duration({0ms, 10ms}));
    snapshots.push_back(harness.disk.take_snapshot());
    harness.simulator.run_for(random.draw_duration({0ms, 30ms}));
    VARVE_RETURN_IF_ERROR(harness.restart([&] {
      for (const std::string& directory : harness.options.directories) {
        const size_t age = random.draw_between(0, std::min<size_t>(snapshots.size() - 1, 3));
        if (random.draw_bool(0.3))
          harness.roll_back_directory(directory, snapshots[snapshots.size() - 1 - age]);
      }
    }));
    VARVE_RETURN_IF_ERROR(harness.check_present_fragments_are_readable());
    harness.store->confirm_losses(harness.store->take_loss_report().loss_count);
  }
  return {};
}

TEST(DirectoryFaultTest, NoHoleCountsAsAFragmentAfterAnyRollbackOfAnyDirectories) {
  expect_rule_is_necessary("store.hole_follows_new_token", "a hole counts", []() -> Status {
    for (uint64_t index = 0; index < get_seed_count(20); ++index)
      VARVE_RETURN_IF_ERROR(run_random_rollbacks(get_first_seed() + index));
    return {};
  });
}

TEST(DirectoryFaultTest, DirectoryWithoutFilesFailsTheDeviceOnceAScrubHasFoundIt) {
  expect_rule_is_necessary("store.lost_directory_fails_device", "still works", []() -> Status {
    MultiDeviceStore harness;
    VARVE_RETURN_IF_ERROR(harness.put(make_number_range(0, 400)));
    EXPECT_FALSE(harness.disk.list_files("/b/pack-").empty());
    for (const std::string& path : harness.disk.list_files("/b/"))
      VARVE_RETURN_IF_ERROR(harness.run(harness.disk.remove_file(path)));
    EXPECT_FALSE(harness.run(harness.store->scrub(gibibyte)).ok());
    harness.simulator.run_for(5s);
    const Status status = harness.store->get_device_status();
    if (status.ok()) return absl::InternalError("the device still works");
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr("directory=/b is lost"));
    return {};
  });
}

TEST(DirectoryFaultTest, DeviceThatOnlyFailsReadsForAWhileDoesNotFail) {
  MultiDeviceStore harness;
  const ObjectNumbers numbers = make_number_range(0, 400);
  ASSERT_OK(harness.put(numbers));
  harness.disk.get_options().read_error_probability = 1;
  EXPECT_FALSE(harness.run(harness.store->scrub(gibibyte)).ok());
  harness.simulator.run_for(1min);
  harness.disk.get_options().read_error_probability = 0;
  EXPECT_OK(harness.verify_present(numbers));
}

// Without spare files, the directories are those of an earlier release.
TEST(DirectoryFaultTest, StartsWithOtherDirectoriesOnFullDevices) {
  for (const bool has_spare_files : {true, false}) {
    MultiDeviceStore harness;
    const ObjectNumbers numbers = make_number_range(0, 400);
    ASSERT_OK(harness.put(numbers));
    harness.options.directories.emplace_back("/d");
    ASSERT_OK(harness.restart([] {}));
    ASSERT_EQ(harness.disk.list_files("spare-").size(), 3);
    harness.options.directories.pop_back();
    ASSERT_OK(harness.restart([&] {
      Snapshot snapshot = harness.disk.take_snapshot();
      std::erase_if(snapshot.files, [&](const auto& file) {
        const std::string& path = file.first;
        if (path.find("spare-") != std::string::npos) return !has_spare_files;
        return path.find("ballast-") != std::string::npos;
      });
      harness.disk.roll_back(snapshot);
      harness.disk.get_options().capacity_bytes = harness.disk.get_used_bytes();
    }));
    EXPECT_OK(harness.verify_present(numbers));
  }
}

}  // namespace
}  // namespace varve::store
