// Runs concurrent puts, probes, gets, drops, listings, scrubs and collection cycles against a model
// of the published roots, while the process is killed and the disk fails.

#include <set>

#include "runtime/combinators.h"
#include "store/local_store_harness.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr uint64_t shared_object_count = 800;
// The objects from shared_object_count on belong to one task, which knows their exact state.
constexpr uint64_t object_count = shared_object_count + 40;

class StoreModel : public LocalStoreHarness {
 public:
  explicit StoreModel(uint64_t seed) : LocalStoreHarness(seed), random_(seed) {
    options.memtable_entry_count = random_.draw_one_of({8, 64, 300});
    options.index_shard_count = random_.draw_one_of({1, 2, 4});
    options.index_cache_bytes = random_.draw_one_of<uint64_t>({0, 16 * kibibyte, mebibyte});
    options.cleanup_delay = random_.draw_one_of<Duration>({30ms, 1h});
    index_options.memory_bytes =
        random_.draw_one_of<uint64_t>({0, 0, 2 * kibibyte, 512 * kibibyte});
    index_options.segment_page_count = random_.draw_one_of({1, 2, 256});
    index_options.min_delegated_read_count = 1;
    helper_loop_count = random_.draw_one_of({0, 3});
    options.space_poll_interval = 20ms;
    simulator.enable_random_fault_points();
  }

  void run_with_faults() {
    for (int lifetime_count = 0; lifetime_count < 8; ++lifetime_count) run_process();
  }

  void verify_after_healing() {
    disk.get_options() = {};
    ASSERT_OK(start());
    ASSERT_OK(run(read_objects(make_number_range(0, object_count))));
    const std::vector<Hash> hashes = list_hashes().value();
    for (const auto& [number, version] : roots_) {
      EXPECT_TRUE(std::ranges::binary_search(hashes, get_numbered_object(number).hash));
    }
    store->confirm_losses(store->take_loss_report().loss_count);  // Releases the loss marker.
    ASSERT_OK(sweep({}));
    host.get_runtime().run_in_scope([this] { store->end_cycle(epoch); });
    ASSERT_OK(compact());
    simulator.run_for(1s);
    ASSERT_OK(compact());
    EXPECT_EQ(store->get_usage().object_count, 0);
    EXPECT_LE(disk.get_used_bytes(), 16 * kibibyte)
        << fmt::format("{}", fmt::join(disk.list_files(), " "));
  }

 private:
  using Step = Task<Status> (StoreModel::*)();

  void run_process() {
    choose_disk_faults();
    if (random_.draw_bool(0.2)) {
      spawn(LocalStore::open(host.get_runtime(), options));
      simulator.run_for(random_.draw_duration({0ms, 20ms}));
      return end_process();
    }
    if (const Status status = start(); !status.ok()) {
      EXPECT_TRUE(has_disk_faults_) << status;
      return end_process();
    }
    if (store->get_store_id() == store_id_ && !has_pack_damage_) {
      EXPECT_GE(store->get_write_mark(), write_mark_);
    }
    for (const Step step :
         {&StoreModel::publish_roots, &StoreModel::publish_roots, &StoreModel::expire_roots,
          &StoreModel::read_roots, &StoreModel::collect_garbage, &StoreModel::put_and_drop,
          &StoreModel::list_root, &StoreModel::scrub_packs, &StoreModel::damage_file}) {
      host.get_runtime().spawn(repeat_step(step));
    }
    simulator.run_for(random_.draw_duration({1ms, 400ms}));
    collect_losses();
    store_id_ = store->get_store_id();
    write_mark_ = store->get_write_mark();
    end_process();
  }

  void end_process() { random_.draw_bool(0.5) ? host.kill() : host.cut_power(); }

  void choose_disk_faults() {
    simulator::SimulatedDiskOptions& faults = disk.get_options() = {};
    faults.stall_probability = random_.draw_one_of({0.0, 0.01});
    faults.stall_duration = {1ms, 30ms};
    has_disk_faults_ = random_.draw_bool(0.4);
    if (!has_disk_faults_) return;
    if (random_.draw_bool(0.5)) {
      faults.capacity_bytes = disk.get_used_bytes() + random_.draw_below(256 * kibibyte);
      has_been_full_ = true;
    } else {
      faults.write_error_probability = faults.sync_error_probability = 0.003;
      faults.read_error_probability = 0.001;
    }
  }

  Task<> repeat_step(Step step) {
    while (true) {
      co_await sleep_for(random_.draw_duration({0ms, 8ms}));
      const Status status = co_await (this->*step)();
      const bool is_expected = absl::IsResourceExhausted(status) || absl::IsUnavailable(status);
      EXPECT_TRUE(status.ok() || absl::IsAborted(status) || (has_disk_faults_ && is_expected))
          << status;
    }
  }

  ObjectNumbers draw_numbers() {
    ObjectNumbers numbers(random_.draw_between(1, random_.draw_one_of({3, 40})));
    for (uint64_t& number : numbers) number = random_.draw_below(shared_object_count);
    return numbers;
  }

  // As a fold does: stores objects, and publishes them unless the epoch has changed.
  Task<Status> publish_roots() {
    const GcEpoch start_epoch = epoch;
    const ObjectNumbers numbers = draw_numbers();
    std::vector<bool> is_present(numbers.size());
    if (random_.draw_bool(0.5)) {
      VARVE_CO_ASSIGN_OR_RETURN(is_present,
                                co_await store->probe(get_numbered_hashes(numbers), start_epoch));
    }
    std::vector<EncodedObject> objects;
    for (size_t index = 0; index < numbers.size(); ++index) {
      if (!is_present[index]) objects.push_back(get_numbered_object(numbers[index]));
    }
    Task<Status> put_task =
        store->put(std::move(objects), ObjectClass::block, start_epoch, Priority::fold);
    if (random_.draw_bool(0.05)) {
      std::ignore =
          co_await run_with_timeout(random_.draw_duration({0ms, 1ms}), std::move(put_task));
      co_return Status();
    }
    VARVE_CO_RETURN_IF_ERROR(co_await put_task);
    if (epoch != start_epoch) co_return Status();
    for (const uint64_t number : numbers) roots_.try_emplace(number, ++root_version_);
    co_return Status();
  }

  Task<Status> expire_roots() {
    for (const uint64_t number : draw_numbers()) roots_.erase(number);
    co_return Status();
  }

  // Fails if number has been a root since start_version, unless its damage was reported.
  void check_absence(uint64_t number, uint64_t start_version) {
    const auto root = roots_.find(number);
    if (root == roots_.end() || root->second > start_version) return;
    collect_losses();
    const bool is_reported =
        has_unknown_losses_ || lost_hashes_.contains(get_numbered_object(number).hash);
    EXPECT_TRUE(has_pack_damage_ && is_reported) << "lost number=" << number;
    roots_.erase(root);
  }

  void collect_losses() { record_losses(store->take_loss_report()); }

  void record_losses(const LossReport& report) {
    lost_hashes_.insert(report.hashes.begin(), report.hashes.end());
    has_unknown_losses_ |= report.has_unknown_losses;
    if (has_pack_damage_) return;
    EXPECT_TRUE(report.hashes.empty());
    // A full device may keep the deletion of a pack from being recorded.
    EXPECT_TRUE(!report.has_unknown_losses || has_been_full_);
  }

  Task<Status> read_objects(ObjectNumbers numbers) {
    const uint64_t start_version = root_version_;
    VARVE_CO_ASSIGN_OR_RETURN(const auto objects,
                              co_await store->get(get_numbered_hashes(numbers)));
    for (size_t index = 0; index < numbers.size(); ++index) {
      if (objects[index]) {
        EXPECT_TRUE(is_numbered_object(*objects[index], numbers[index]));
      } else {
        check_absence(numbers[index], start_version);
      }
    }
    co_return Status();
  }

  Task<Status> read_roots() { return read_objects(draw_numbers()); }

  Task<Status> list_root() {
    const uint64_t start_version = root_version_;
    const uint64_t number = random_.draw_below(shared_object_count);
    const Hash hash = get_numbered_object(number).hash;
    for (HashPage page{.next_cursor = 0}; page.next_cursor;) {
      VARVE_CO_ASSIGN_OR_RETURN(
          page, co_await store->list_partition(get_partition(hash), *page.next_cursor));
      if (std::ranges::binary_search(page.hashes, hash)) co_return Status();
    }
    check_absence(number, start_version);
    co_return Status();
  }

  Task<Status> put_and_drop() {
    const uint64_t number = random_.draw_between(shared_object_count, object_count - 1);
    const std::vector<Hash> hashes = get_numbered_hashes({number});
    if (random_.draw_bool(0.6)) {
      VARVE_CO_RETURN_IF_ERROR(
          co_await store->put({get_numbered_object(number)}, ObjectClass::metadata, epoch));
      roots_.try_emplace(number, ++root_version_);
      co_return Status();
    }
    roots_.erase(number);
    VARVE_CO_RETURN_IF_ERROR(co_await store->drop(hashes, epoch));
    VARVE_CO_ASSIGN_OR_RETURN(const auto is_present, co_await store->probe(hashes, epoch));
    EXPECT_FALSE(is_present.front()) << "dropped number=" << number;
    co_return Status();
  }

  Task<Status> collect_garbage() {
    epoch = get_next(epoch);
    ObjectNumbers roots = make_number_range(shared_object_count, object_count);
    for (const auto& [number, version] : roots_) roots.push_back(number);
    co_await sleep_for(random_.draw_duration({0ms, 50ms}));
    VARVE_CO_RETURN_IF_ERROR(co_await complete_walk(*store, epoch, get_numbered_hashes(roots)));
    VARVE_CO_RETURN_IF_ERROR((co_await store->sweep(epoch)).status());
    if (random_.draw_bool(0.3)) co_return Status();
    const Duration timeout = random_.draw_one_of<Duration>({5ms, 1h});
    const Status status = (co_await run_with_timeout(timeout, store->compact())).status();
    co_return absl::IsDeadlineExceeded(status) ? Status() : status;
  }

  Task<Status> scrub_packs() {
    co_await sleep_for(100ms);
    VARVE_CO_ASSIGN_OR_RETURN(const LossReport report, co_await store->scrub(gibibyte));
    record_losses(report);
    co_return Status();
  }

  Task<Status> damage_file() {
    co_await sleep_for(random_.draw_duration({0ms, 600ms}));
    if (!damages_packs_) {
      disk.flip_random_bit(
          random_.draw_one_of({"run-", "run-", "table-", "manifest-", "identity-"}));
      co_return Status();
    }
    // Damage to the last extent of an unsaved pack looks like a torn write, and is not reported.
    const std::vector<std::string> paths = disk.list_files("pack-");
    for (size_t index = 0; index + 1 < paths.size(); ++index) {
      if (!random_.draw_bool(0.1) || !has_footer(paths[index])) continue;
      has_pack_damage_ |=
          damaged_packs_.insert(paths[index]).second && disk.flip_random_bit(paths[index]);
    }
    co_return Status();
  }

  bool has_footer(const std::string& path) {
    const simulator::FileContents& contents = disk.get_contents(path);
    return contents.get_size() > 0 &&
           to_string_view(contents.read(contents.get_size() - 48, 4)) == "VRPK";
  }

  simulator::Random random_;
  const bool damages_packs_ = random_.draw_bool(0.25);
  bool has_pack_damage_ = false;
  bool has_disk_faults_ = false;
  bool has_been_full_ = false;
  std::set<std::string> damaged_packs_;
  std::map<uint64_t, uint64_t> roots_;  // Each with the root_version_ at which it became one.
  uint64_t root_version_ = 0;
  std::set<Hash> lost_hashes_;
  bool has_unknown_losses_ = false;
  StoreId store_id_{};
  WriteMark write_mark_{};
};

// A longer run: --gtest_repeat=N --gtest_shuffle, which selects other seeds in each repetition.
TEST(LocalStoreModelTest, KeepsEveryRootThroughFaults) {
  constexpr uint64_t seed_count = 25;
  const uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * seed_count : 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    StoreModel model(seed);
    model.run_with_faults();
    model.verify_after_healing();
  }
}

}  // namespace
}  // namespace varve::store
