#include "store/local_store_harness.h"

#include <absl/cleanup/cleanup.h>

namespace varve::store {

ObjectNumbers make_number_range(uint64_t first, uint64_t end, uint64_t step) {
  ObjectNumbers numbers;
  for (uint64_t number = first; number < end; number += step) numbers.push_back(number);
  return numbers;
}

const EncodedObject& get_numbered_object(uint64_t number) {
  static std::map<uint64_t, EncodedObject> objects;
  const auto [iterator, is_new] = objects.try_emplace(number);
  if (!is_new) return iterator->second;
  simulator::Random random(number);
  const size_t size = random.draw_bool(0.01) ? 20'000 : random.draw_between(16, block_size);
  const Buffer contents = Buffer::allocate_zeroed(size);
  for (std::byte& byte : contents.get_span().first(random.draw_bool(0.5) ? size : size / 2)) {
    byte = static_cast<std::byte>(random.draw_word());
  }
  return iterator->second = encode_objects(std::span(&contents, 1)).front();
}

std::vector<EncodedObject> get_numbered_objects(const ObjectNumbers& numbers) {
  std::vector<EncodedObject> objects;
  std::ranges::transform(numbers, std::back_inserter(objects), get_numbered_object);
  return objects;
}

std::vector<Hash> get_numbered_hashes(const ObjectNumbers& numbers) {
  std::vector<Hash> hashes;
  for (const uint64_t number : numbers) hashes.push_back(get_numbered_object(number).hash);
  return hashes;
}

bool is_numbered_object(const EncodedObject& object, uint64_t number) {
  const EncodedObject& expected = get_numbered_object(number);
  return object.hash == expected.hash && object.size == expected.size &&
         object.checksum == expected.checksum &&
         to_string_view(object.bytes) == to_string_view(expected.bytes);
}

LocalStoreOptions make_small_store_options() {
  return {.directories = {"/store"},
          .min_pack_size = 64 * kibibyte,
          .max_pack_size = 256 * kibibyte,
          .max_commit_size = 48 * kibibyte,
          .max_io_size = 16 * kibibyte,
          .max_write_size = 32 * kibibyte,
          .max_queued_bytes = 256 * kibibyte,
          .max_open_pack_count = 4,
          .max_pack_list_change_count = 4,
          .memtable_entry_count = 64,
          .index_shard_count = 2,
          .index_cache_bytes = 16 * kibibyte,
          .index_scan_page_count = 1,
          .cleanup_delay = 1h,
          .scheduler = {.step_size = 16 * kibibyte}};
}

Status LocalStoreHarness::mark_roots(const ObjectNumbers& roots) {
  return run(complete_walk(*store, epoch, get_numbered_hashes(roots)));
}

Status LocalStoreHarness::start() {
  simulator::SimulatedRuntime& runtime = host.get_runtime();
  index_options.helper_loops.clear();
  std::vector<std::pair<simulator::SimulatedRuntime*, std::unique_ptr<TaskGroup>>> helpers;
  for (size_t count = 0; count < helper_loop_count; ++count) {
    helpers.emplace_back(&host.add_runtime(), std::make_unique<TaskGroup>());
    index_options.helper_loops.push_back({helpers.back().first, helpers.back().second.get()});
  }
  // The host destroys the last object first, so the jobs end before the store.
  const absl::Cleanup adopt_helpers = [&] {
    for (auto& [helper, tasks] : helpers) host.adopt_object(*helper, std::move(tasks));
  };
  VARVE_ASSIGN_OR_RETURN(auto opened, run(LocalStore::open(runtime, options, index_options)));
  store = opened.get();
  host.get_runtime().run_in_scope([this] { store->enable_collection(epoch); });
  host.adopt_object(host.get_runtime(), std::move(opened));
  return {};
}

Status LocalStoreHarness::restart_after_power_loss() {
  host.cut_power();
  return start();
}

Status LocalStoreHarness::put(const ObjectNumbers& numbers, ObjectClass object_class) {
  return run(store->put(get_numbered_objects(numbers), object_class, epoch));
}

Result<size_t> LocalStoreHarness::count_present(const ObjectNumbers& numbers) {
  VARVE_ASSIGN_OR_RETURN(const auto is_present,
                         run(store->probe(get_numbered_hashes(numbers), epoch)));
  return std::ranges::count(is_present, true);
}

Status LocalStoreHarness::verify_present(const ObjectNumbers& numbers) {
  VARVE_ASSIGN_OR_RETURN(const auto objects, run(store->get(get_numbered_hashes(numbers))));
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (objects[index] && is_numbered_object(*objects[index], numbers[index])) continue;
    return make_error(StatusCode::kDataLoss, "number={} is absent or wrong", numbers[index]);
  }
  return {};
}

Status LocalStoreHarness::verify_absent(const ObjectNumbers& numbers) {
  VARVE_ASSIGN_OR_RETURN(const size_t present_count, count_present(numbers));
  if (present_count == 0) return {};
  return make_error(StatusCode::kInternal, "present_count={} is not zero", present_count);
}

Result<std::vector<Hash>> LocalStoreHarness::list_hashes() {
  const auto list_partitions = [&]() -> Task<Result<std::vector<Hash>>> {
    std::vector<Hash> hashes;
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      for (HashPage page{.next_cursor = 0}; page.next_cursor;) {
        VARVE_CO_ASSIGN_OR_RETURN(page,
                                  co_await store->list_partition(partition, *page.next_cursor));
        hashes.insert(hashes.end(), page.hashes.begin(), page.hashes.end());
      }
    }
    co_return hashes;
  };
  return run(list_partitions());
}

Result<SweepResult> LocalStoreHarness::sweep(const ObjectNumbers& roots) {
  epoch = get_next(epoch);
  VARVE_RETURN_IF_ERROR(mark_roots(roots));
  return run(store->sweep(epoch));
}

void LocalStoreHarness::damage_object(uint64_t number) {
  const std::string_view stored_bytes = to_string_view(get_numbered_object(number).bytes);
  std::vector<std::string> paths = disk.list_files("pack-");
  std::ranges::reverse(paths);
  for (const std::string& path : paths) {
    simulator::FileContents& contents = disk.get_contents(path);
    const size_t offset = to_string_view(contents.read(0, contents.get_size())).rfind(stored_bytes);
    if (offset != std::string_view::npos) return contents.flip_bit(offset, 0);
  }
  VARVE_CHECK(false, "number={} is in no pack", number);
}

}  // namespace varve::store
