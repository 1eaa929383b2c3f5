#include <gmock/gmock.h>

#include "runtime/device_scheduler.h"
#include "store/local_store_harness.h"
#include "store/object_encoding.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

using testing::ElementsAreArray;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

class LocalStoreTest : public testing::Test, public LocalStoreHarness {
 protected:
  // Puts batches of 16 from first on, until one fails with kResourceExhausted. Returns its start.
  uint64_t fill_store(uint64_t first, ObjectClass object_class) {
    for (;; first += 16) {
      const Status status = put(make_number_range(first, first + 16), object_class);
      if (status.ok()) continue;
      EXPECT_EQ(status.code(), StatusCode::kResourceExhausted);
      return first;
    }
  }

  const ObjectNumbers numbers = make_number_range(0, 1000);
};

// Returns an object whose hash differs from that of number only in its last bytes.
EncodedObject make_colliding_object(uint64_t number, uint16_t suffix) {
  EncodedObject object = get_numbered_object(number);
  std::memcpy(&object.hash.bytes[30], &suffix, sizeof(suffix));
  object.checksum = compute_object_checksum(object);
  return object;
}

TEST_F(LocalStoreTest, KeepsObjectsAcrossPowerLoss) {
  ASSERT_OK(start());
  EXPECT_OK(verify_absent(numbers));
  ASSERT_OK(put(numbers));
  EXPECT_OK(verify_present(numbers));
  const StoreId store_id = store->get_store_id();
  const WriteMark write_mark = store->get_write_mark();
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_present(numbers));
  EXPECT_OK(verify_absent(make_number_range(1000, 1500)));
  EXPECT_EQ(store->get_usage().object_count, numbers.size());
  EXPECT_EQ(store->get_store_id(), store_id);
  EXPECT_GE(store->get_write_mark(), write_mark);
}

TEST_F(LocalStoreTest, StoresEmptyAndLargestObjects) {
  ASSERT_OK(start());
  Buffer largest = Buffer::allocate(max_object_size);
  simulator::Random random(1);
  for (std::byte& byte : largest) byte = static_cast<std::byte>(random.draw_word());
  const std::vector<EncodedObject> objects = encode_objects(std::vector{Buffer(), largest});
  ASSERT_OK(run(store->put(objects, ObjectClass::metadata, epoch)));
  ASSERT_OK(restart_after_power_loss());
  const auto found = run(store->get({objects[0].hash, objects[1].hash}));
  ASSERT_OK(found);
  EXPECT_EQ(found->at(0).value().size, 0);
  EXPECT_EQ(to_string_view(found->at(1).value().bytes), to_string_view(largest));
}

TEST_F(LocalStoreTest, DeduplicatesStoredAndQueuedObjects) {
  ASSERT_OK(start());
  spawn(store->put(get_numbered_objects(numbers), ObjectClass::block, epoch));
  ASSERT_OK(put({3, 3, 999, 3}));
  ASSERT_OK(put(numbers));
  simulator.run_for(1s);
  const uint64_t stored_bytes = store->get_usage().stored_bytes;
  ASSERT_OK(put(numbers));
  EXPECT_EQ(store->get_usage().object_count, numbers.size());
  EXPECT_EQ(store->get_usage().stored_bytes, stored_bytes);
}

TEST_F(LocalStoreTest, RejectsInvalidRequestsAndOptions) {
  ASSERT_OK(start());
  std::vector<EncodedObject> objects(4, get_numbered_object(1));
  objects[0].checksum ^= 1;
  objects[1].size = max_object_size + 1;
  objects[2].size = objects[2].bytes.size() - 1;
  objects[3].hash = {};
  for (const EncodedObject& object : objects) {
    EXPECT_EQ(run(store->put({object}, ObjectClass::block, epoch)).code(),
              StatusCode::kInvalidArgument);
  }
  EXPECT_EQ(run(store->list_partition(partition_count)).status().code(),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(run(store->list_partition(0, UINT64_MAX)).status().code(),
            StatusCode::kInvalidArgument);
  host.kill();
  options.index_shard_count = 3;
  EXPECT_THAT(std::string(start().message()), testing::HasSubstr("index_shard_count"));
}

TEST_F(LocalStoreTest, DistinguishesHashesWithEqualPrefixes) {
  options.memtable_entry_count = 200;
  ASSERT_OK(start());
  std::vector<EncodedObject> objects;
  std::vector<Hash> hashes;
  std::vector<Hash> absent_hashes;
  for (uint16_t suffix = 0; suffix < 1000; suffix += 2) {
    objects.push_back(make_colliding_object(1, suffix));
    hashes.push_back(objects.back().hash);
    absent_hashes.push_back(make_colliding_object(1, suffix + 1).hash);
  }
  ASSERT_OK(run(store->put(objects, ObjectClass::block, epoch)));
  simulator.run_for(1s);
  EXPECT_THAT(run(store->probe(hashes, epoch)).value(), testing::Each(true));
  EXPECT_THAT(run(store->probe(absent_hashes, epoch)).value(), testing::Each(false));
  std::ranges::sort(hashes);
  EXPECT_THAT(list_hashes().value(), ElementsAreArray(hashes));
}

TEST_F(LocalStoreTest, ListsALargePartitionInPages) {
  ASSERT_OK(start());
  std::vector<EncodedObject> objects = get_numbered_objects(numbers);
  std::vector<Hash> expected_hashes;
  for (EncodedObject& object : objects) {
    object.hash.bytes[0] = object.hash.bytes[1] = 0xff;
    object.checksum = compute_object_checksum(object);
    expected_hashes.push_back(object.hash);
  }
  ASSERT_OK(run(store->put(objects, ObjectClass::block, epoch)));
  simulator.run_for(1s);
  EXPECT_TRUE(run(store->list_partition(partition_count - 1)).value().next_cursor);
  std::ranges::sort(expected_hashes);
  EXPECT_THAT(list_hashes().value(), ElementsAreArray(expected_hashes));
}

TEST_F(LocalStoreTest, ReportsADamagedCopyAndAcceptsItsReplacement) {
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  damage_object(7);
  EXPECT_FALSE(run(store->get(get_numbered_hashes({7}))).value().front());
  EXPECT_EQ(store->take_loss_report().hashes, get_numbered_hashes({7}));
  EXPECT_OK(verify_absent({7}));
  ASSERT_OK(put({7}));
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_present(numbers));
}

TEST_F(LocalStoreTest, ScrubsAtTheRequestedRateAndReturnsLostHashes) {
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  const ObjectNumbers damaged_numbers{0, 500, 999};
  for (const uint64_t number : damaged_numbers) damage_object(number);
  const WallTime start_time = simulator.get_wall_time();
  const LossReport report = run(store->scrub(store->get_usage().live_bytes / 10)).value();
  EXPECT_GE(simulator.get_wall_time() - start_time, 9s);
  EXPECT_THAT(report.hashes, UnorderedElementsAreArray(get_numbered_hashes(damaged_numbers)));
  EXPECT_FALSE(report.has_unknown_losses);
  ASSERT_OK(compact());
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_absent(damaged_numbers));
  EXPECT_THAT(run(store->scrub(gibibyte)).value().hashes, IsEmpty());
}

// Like a torn or misplaced write of data that a guest has chosen to preserve the CRC32C.
TEST_F(LocalStoreTest, FindsWrongContentsThatHaveAValidChecksum) {
  const EncodedObject object = make_colliding_object(1, 0);
  const std::function<Status()> checks[] = {
      [&] { return run(store->scrub(gibibyte)).status(); },
      [&] { return run(store->get({object.hash}, Verification::hash)).status(); },
      [&] { return restart_after_power_loss(); }};
  ASSERT_OK(start());
  for (const auto& check : checks) {
    ASSERT_OK(run(store->put({object, get_numbered_object(2)}, ObjectClass::block, epoch)));
    ASSERT_TRUE(run(store->probe({object.hash}, epoch)).value().front());
    ASSERT_OK(check());
    EXPECT_FALSE(run(store->probe({object.hash}, epoch)).value().front());
    EXPECT_OK(verify_present({2}));
    ASSERT_OK(run(store->save_deletion_marks()));
  }
}

TEST_F(LocalStoreTest, ReportsALossAfterEachRestartUntilItIsConfirmed) {
  uint64_t damaged_number = 0;
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  expect_rule_is_necessary("store.loss_outlives_process", "the loss was forgotten",
                           [&]() -> Status {
                             damage_object(++damaged_number);
                             VARVE_RETURN_IF_ERROR(run(store->scrub(gibibyte)).status());
                             VARVE_RETURN_IF_ERROR(compact());
                             VARVE_RETURN_IF_ERROR(restart_after_power_loss());
                             const LossReport report = store->take_loss_report();
                             if (!report.has_unknown_losses)
                               return absl::DataLossError("the loss was forgotten");

                             store->confirm_losses(report.loss_count);
                             VARVE_RETURN_IF_ERROR(compact());
                             VARVE_RETURN_IF_ERROR(restart_after_power_loss());
                             EXPECT_FALSE(store->take_loss_report().has_unknown_losses);
                             return {};
                           });
}

TEST_F(LocalStoreTest, RecoversTheExtentsAfterADamagedOne) {
  ASSERT_OK(start());
  for (const uint64_t number : {1, 2, 3}) ASSERT_OK(put({number}));
  host.kill();
  disk.get_contents(disk.list_files("pack-").front()).flip_bit(0, 0);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_OK(restart_after_power_loss());
    EXPECT_TRUE(store->take_loss_report().has_unknown_losses);
    EXPECT_OK(verify_absent({1}));
    EXPECT_OK(verify_present({2, 3}));
  }
}

TEST_F(LocalStoreTest, ReportsAMissingPack) {
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  simulator.run_for(1s);
  host.kill();
  ASSERT_OK(run(disk.remove_file(disk.list_files("pack-").front())));
  ASSERT_OK(start());
  EXPECT_TRUE(store->take_loss_report().has_unknown_losses);
  EXPECT_OK(verify_absent({0}));
}

TEST_F(LocalStoreTest, RebuildsEachKindOfDerivedFile) {
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  for (const std::string_view prefix : {"manifest-", "run-", "table-", "identity-"}) {
    for (const bool is_removed : {false, true}) {
      SCOPED_TRACE(fmt::format("prefix={} is_removed={}", prefix, is_removed));
      simulator.run_for(1s);
      host.kill();
      ASSERT_TRUE(disk.flip_random_bit(prefix));
      if (is_removed) ASSERT_OK(run(disk.remove_file(disk.list_files(prefix).front())));
      ASSERT_OK(start());
      EXPECT_OK(verify_present(numbers));
      EXPECT_FALSE(store->take_loss_report().has_unknown_losses);
    }
  }
}

TEST_F(LocalStoreTest, RebuildsADamagedIndexWhileRunning) {
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  simulator.run_for(1s);
  for (const std::string& path : disk.list_files("run-")) disk.get_contents(path).flip_bit(20, 0);
  spawn(store->put(get_numbered_objects(make_number_range(1000, 1500)), ObjectClass::block, epoch));
  EXPECT_OK(verify_present(numbers));
  simulator.run_for(1s);
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_present(make_number_range(0, 1500)));
}

TEST_F(LocalStoreTest, RestartsWithoutReadingIndexedPacks) {
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  simulator.run_for(1s);
  host.kill();
  // Only the length is as before.
  simulator::FileContents& contents = disk.get_contents(disk.list_files("pack-").front());
  const uint64_t size = contents.get_size();
  contents.resize(0);
  contents.resize(size);
  ASSERT_OK(start());
  EXPECT_EQ(store->get_usage().object_count, numbers.size());
  EXPECT_TRUE(run(store->scrub(gibibyte)).value().has_unknown_losses);
  EXPECT_OK(verify_absent({0}));
}

TEST_F(LocalStoreTest, FillsAnEmptyIndexCacheInGroupsOfPages) {
  options.max_open_pack_count = 1000;
  ASSERT_OK(start());
  ASSERT_OK(put(make_number_range(0, 5000)));
  simulator.run_for(1s);
  disk.get_options().latency = {1ms, 1ms};
  const auto count_sequential_reads = [&](uint64_t cache_page_count) {
    options.index_cache_bytes = cache_page_count * 4 * kibibyte;
    EXPECT_OK(restart_after_power_loss());
    const Duration start_time = simulator.get_time();
    for (uint64_t number = 0; number < 200; ++number) EXPECT_EQ(count_present({number}).value(), 1);
    return (simulator.get_time() - start_time) / 1ms;
  };
  // Half of the smaller cache cannot hold a group, so it is filled page by page.
  EXPECT_LT(2 * count_sequential_reads(1000), count_sequential_reads(63));
}

TEST_F(LocalStoreTest, RevealsAnEmptyOrRolledBackDisk) {
  ASSERT_OK(start());
  ASSERT_OK(put({1}));
  const simulator::SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  ASSERT_OK(put({2}));
  const StoreId store_id = store->get_store_id();
  const WriteMark write_mark = store->get_write_mark();
  host.kill();
  disk.roll_back(snapshot);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_OK(restart_after_power_loss());
    EXPECT_EQ(store->get_store_id(), store_id);
    EXPECT_LT(store->get_write_mark(), write_mark);
  }
  host.kill();
  disk.wipe();
  ASSERT_OK(start());
  EXPECT_NE(store->get_store_id(), store_id);
}

TEST_F(LocalStoreTest, KeepsObjectsWhenDirectoriesAreAddedOrReordered) {
  ASSERT_OK(start());
  ASSERT_OK(put(make_number_range(0, 500)));
  options.directories = {"/second", "/store"};
  ASSERT_OK(restart_after_power_loss());
  const StoreId store_id = store->get_store_id();
  ASSERT_OK(put(numbers));
  EXPECT_THAT(disk.list_files("/second/pack-"), testing::Not(IsEmpty()));
  options.directories = {"/store", "/second"};
  ASSERT_OK(restart_after_power_loss());
  EXPECT_EQ(store->get_store_id(), store_id);
  EXPECT_EQ(store->get_usage().object_count, numbers.size());
  EXPECT_OK(verify_present(numbers));
}

TEST_F(LocalStoreTest, FailedStartsUseUpNoPackNumbers) {
  options.directories = {"/a"};
  ASSERT_OK(start());
  ASSERT_OK(put({1}));
  options.directories = {"/a", "/b", "/c"};
  const uint64_t capacity_bytes = disk.get_options().capacity_bytes;
  for (int start_count = 0; start_count < 20; ++start_count) {
    host.cut_power();
    // Leaves space for the identities of /a and /b, and none for that of /c.
    auto snapshot = disk.take_snapshot();
    std::erase_if(snapshot.files, [](const auto& file) {
      return !file.first.starts_with("/a/identity") && !file.first.starts_with("/a/pack-");
    });
    disk.roll_back(snapshot);
    disk.get_options().capacity_bytes = disk.get_used_bytes() + io_alignment;
    ASSERT_EQ(start().code(), StatusCode::kResourceExhausted);
  }
  disk.get_options().capacity_bytes = capacity_bytes;
  ASSERT_OK(restart_after_power_loss());
  ASSERT_OK(put({2}));
  EXPECT_OK(verify_present({1, 2}));
  EXPECT_LT(store->get_next_pack_id(), PackId{10});
}

TEST_F(LocalStoreTest, StopsAfterAFailedSync) {
  ASSERT_OK(start());
  ASSERT_OK(put({1}));
  disk.get_options().sync_error_probability = 1;
  EXPECT_EQ(put({2}).code(), StatusCode::kUnavailable);
  disk.get_options().sync_error_probability = 0;
  EXPECT_EQ(store->get_device_status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(put({2}).code(), StatusCode::kUnavailable);
  EXPECT_EQ(count_present({1}).status().code(), StatusCode::kUnavailable);
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_present({1}));
}

TEST_F(LocalStoreTest, DeletesNothingWhileTheDeviceIsUnreadable) {
  ASSERT_OK(start());
  ASSERT_OK(put({1, 2, 3}));
  disk.get_options().read_error_probability = 1;
  EXPECT_EQ(verify_present({1, 2}).code(), StatusCode::kUnavailable);
  EXPECT_FALSE(run(store->scrub(gibibyte)).ok());
  disk.get_options().read_error_probability = 0;
  EXPECT_OK(verify_present({1, 2, 3}));
}

TEST_F(LocalStoreTest, ReclaimsDroppedObjectsInTheBackground) {
  options.cleanup_delay = 1s;
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  EXPECT_EQ(run(store->drop(get_numbered_hashes(numbers), epoch, [] { return false; })).code(),
            StatusCode::kAborted);
  EXPECT_OK(verify_present(numbers));
  ASSERT_OK(run(store->drop(get_numbered_hashes(numbers), epoch)));
  EXPECT_OK(verify_absent(numbers));
  const WriteMark write_mark = store->get_write_mark();
  simulator.run_for(3s);
  EXPECT_LE(disk.get_used_bytes(), 12 * kibibyte);
  ASSERT_OK(restart_after_power_loss());
  EXPECT_GE(store->get_write_mark(), write_mark);
}

TEST_F(LocalStoreTest, SweepsOnlySubscribedPartitions) {
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  PartitionSet partitions;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    partitions[partition] = partition % 512 < 100;
  }
  epoch = get_next(epoch);
  ASSERT_OK(run(complete_walk(*store, epoch, {}, partitions)));
  ASSERT_OK(run(store->sweep(epoch)));
  for (const uint64_t number : numbers) {
    const bool is_swept = get_partition(get_numbered_object(number).hash) % 512 < 100;
    ASSERT_OK(is_swept ? verify_absent({number}) : verify_present({number}));
  }
}

TEST_F(LocalStoreTest, KeepsDiskUseNearTheLiveBytes) {
  options.max_commit_size = options.min_pack_size = 128 * kibibyte;
  options.max_pack_size = mebibyte;
  ASSERT_OK(start());
  ObjectNumbers roots;
  simulator::Random random(1);
  for (uint64_t round = 0; round < 16; ++round) {
    std::erase_if(roots, [&](uint64_t /*number*/) { return random.draw_bool(0.2); });
    const ObjectNumbers new_numbers = make_number_range(round * 1000, (round + 1) * 1000);
    ASSERT_OK(put(new_numbers));
    roots.insert(roots.end(), new_numbers.begin(), new_numbers.end());
    ASSERT_OK(sweep(roots));
    ASSERT_OK(compact());
    uint64_t root_bytes = 0;
    for (const uint64_t number : roots) root_bytes += get_numbered_object(number).bytes.size();
    if (round >= 4) EXPECT_LE(disk.get_used_bytes(), 1.3 * root_bytes) << "round=" << round;
  }
  EXPECT_OK(verify_present(roots));
}

TEST_F(LocalStoreTest, AdmitsEachClassUpToItsReserve) {
  // A client's metadata may take a sixth of its reserve, which must exceed one batch and one pack's
  // footer.
  options.capacity_limit_bytes = 32 * mebibyte;
  ASSERT_OK(start());
  uint64_t end = 0;
  for (; !store->get_usage().is_full; end += 16) ASSERT_OK(put(make_number_range(end, end + 16)));
  const uint64_t block_end = fill_store(end, ObjectClass::block);
  const uint64_t metadata_end = fill_store(block_end, ObjectClass::metadata);
  EXPECT_GT(block_end, end + 400);
  EXPECT_GT(metadata_end, block_end);
  EXPECT_LE(disk.get_used_bytes(), options.capacity_limit_bytes);
  EXPECT_OK(put(numbers));
  ASSERT_OK(sweep(make_number_range(0, metadata_end, 2)));
  ASSERT_OK(compact());
  EXPECT_FALSE(store->get_usage().is_full);
}

TEST_F(LocalStoreTest, RestartsSweepsAndCompactsOnADeviceWithoutFreeSpace) {
  ASSERT_OK(start());
  ASSERT_OK(put(numbers));
  simulator.run_for(2s);
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  EXPECT_EQ(put(make_number_range(1000, 1100)).code(), StatusCode::kResourceExhausted);
  ASSERT_OK(restart_after_power_loss());
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  EXPECT_TRUE(store->get_usage().is_full);
  const ObjectNumbers roots = make_number_range(0, 1000, 2);
  ASSERT_OK(sweep(roots));
  ASSERT_OK(compact());
  EXPECT_FALSE(store->get_usage().is_full);
  EXPECT_OK(verify_present(roots));
  EXPECT_OK(put(make_number_range(1000, 1100)));
}

TEST(LocalStoreUrgencyTest, CompactionStopsYieldingWhileTheStoreIsNearlyFull) {
  LocalStoreHarness harness;
  harness.options.scheduler.contention_period = 1h;
  ASSERT_OK(harness.start());
  ASSERT_OK(harness.put(make_number_range(0, 2000)));
  const uint64_t stored_bytes = harness.store->get_usage().stored_bytes;
  DeviceScheduler& device = harness.store->get_device_scheduler();
  device.record_request(Priority::client);
  for (const bool is_nearly_full : {false, true, false}) {
    harness.disk.get_options().capacity_bytes = is_nearly_full ? stored_bytes * 3 / 2 : gibibyte;
    harness.simulator.run_for(3 * harness.options.space_poll_interval);
    ASSERT_EQ(harness.store->get_usage().is_nearly_full, is_nearly_full);
    ASSERT_FALSE(harness.store->get_usage().is_full);
    EXPECT_EQ(device.is_contended(Priority::compaction), !is_nearly_full);
    EXPECT_TRUE(device.is_contended(Priority::scrub));
  }
}

}  // namespace
}  // namespace varve::store
