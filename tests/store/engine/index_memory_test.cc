// A store whose filters and marks do not fit in memory, and whose index is on helper loops.

#include <gmock/gmock.h>

#include "base/slices.h"
#include "store/index/index_run.h"
#include "store/local_store_harness.h"
#include "store/object_encoding.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr const char* filters_name = "marks-0000000002";

// Has the objects 0 to 599, of which the even ones are live in its current epoch.
struct PagedStore : LocalStoreHarness {
  explicit PagedStore(uint64_t memory_bytes = 4 * kibibyte, uint64_t seed = 1)
      : LocalStoreHarness(seed) {
    index_options = {
        .min_delegated_read_count = 1, .memory_bytes = memory_bytes, .segment_page_count = 1};
    helper_loop_count = 2;
    EXPECT_OK(start());
    EXPECT_OK(put(make_number_range(0, 600)));
    epoch = get_next(epoch);
    EXPECT_OK(count_present({}));
    simulator.run_for(1s);
  }

  void overwrite_with_zeros(const std::string& path, uint64_t size) {
    disk.get_contents(path).write(0, Buffer::allocate_zeroed(size));
  }

  const ObjectNumbers live_numbers = make_number_range(0, 600, 2);
  const ObjectNumbers dead_numbers = make_number_range(1, 600, 2);
};

TEST(PagedMarksTest, SweepDeletesExactlyTheGarbageAlsoAfterARestart) {
  for (const bool restarts : {false, true}) {
    PagedStore scenario;
    ASSERT_OK(scenario.mark_roots(scenario.live_numbers));
    ASSERT_THAT(scenario.disk.list_files(filters_name), testing::SizeIs(1));
    if (restarts) ASSERT_OK(scenario.restart_after_power_loss());
    const SweepResult result = scenario.run(scenario.store->sweep(scenario.epoch)).value();
    EXPECT_EQ(result.retained_count, scenario.live_numbers.size());
    EXPECT_TRUE(result.intact_partitions.all());
    EXPECT_OK(scenario.verify_present(scenario.live_numbers));
    EXPECT_OK(scenario.verify_absent(scenario.dead_numbers));
  }
}

TEST(PagedMarksTest, CompletionWritesTheMarksThatAreHeldBack) {
  expect_rule_is_necessary("store.completion_writes_paged_marks", "is absent or wrong", [] {
    PagedStore scenario;
    VARVE_RETURN_IF_ERROR(scenario.sweep(scenario.live_numbers));
    return scenario.verify_present(scenario.live_numbers);
  });
}

TEST(PagedMarksTest, DamagedFilterEndsTheSweepAndTheNextCycleSucceeds) {
  expect_rule_is_necessary("store.paged_marks_are_verified", "is absent or wrong", [] {
    PagedStore scenario;
    VARVE_RETURN_IF_ERROR(scenario.mark_roots(scenario.live_numbers));
    const std::string path = scenario.disk.list_files(filters_name).at(0);
    scenario.overwrite_with_zeros(path, scenario.disk.get_contents(path).get_size());
    const Status status = scenario.run(scenario.store->sweep(scenario.epoch)).status();
    VARVE_RETURN_IF_ERROR(scenario.verify_present(scenario.live_numbers));
    EXPECT_TRUE(absl::IsDataLoss(status)) << status;
    VARVE_RETURN_IF_ERROR(scenario.sweep(scenario.live_numbers));
    VARVE_RETURN_IF_ERROR(scenario.verify_absent(scenario.dead_numbers));
    return scenario.verify_present(scenario.live_numbers);
  });
}

TEST(PagedMarksTest, EachMarkIsAnsweredFromMemoryOrFromTheFile) {
  PagedStore scenario;
  ASSERT_OK(scenario.mark_roots(scenario.live_numbers));
  SavedMarks& saved_marks = scenario.store->get_saved_marks();
  std::vector<Mark> marks;
  for (const Hash& hash : get_numbered_hashes(make_number_range(0, 600)))
    marks.push_back(compute_mark(hash, scenario.epoch));
  const auto is_unreached =
      scenario.run(saved_marks.find_unreached_paged_marks(scenario.epoch, marks));
  for (size_t number = 0; number < marks.size(); ++number) {
    EXPECT_EQ(saved_marks.find_mark(scenario.epoch, marks[number]).value_or(!is_unreached[number]),
              number % 2 == 0);
  }
  EXPECT_GT(std::ranges::count(is_unreached, true), 250);
}

TEST(PagedMarksTest, FullStoreKeepsItsFiltersInMemoryAndCollects) {
  PagedStore scenario;
  scenario.disk.get_options().capacity_bytes = scenario.disk.get_used_bytes();
  scenario.simulator.run_for(2s);
  ASSERT_OK(scenario.sweep(scenario.live_numbers));
  EXPECT_OK(scenario.verify_present(scenario.live_numbers));
  EXPECT_OK(scenario.verify_absent(scenario.dead_numbers));
}

// Its marks and filters would take 3 bytes per record, and the pack table and fences take 0.4.
TEST(IndexMemoryTest, StaysWithinItsBoundThroughACycle) {
  constexpr uint64_t record_count = 1'000'000, partition_limit = 16;
  LocalStoreHarness scenario;
  scenario.options = {.directories = {"/store"}, .memtable_entry_count = 1024};
  scenario.options.min_pack_size = scenario.options.max_pack_size = 64 * kibibyte;
  scenario.options.index_cache_bytes = 0;
  scenario.options.index_shard_count = 1;
  scenario.index_options = {.memory_bytes = 3 * record_count / 2, .segment_page_count = 64};
  ASSERT_OK(scenario.start());
  std::vector<Hash> keys;
  uint64_t peak_bytes = 0;
  const auto sample_memory = [&]() -> Task<> {
    for (;; co_await sleep_for(1ms))
      peak_bytes = std::max(peak_bytes, scenario.store->get_usage().index_memory_bytes);
  };
  while (keys.size() < record_count) {
    std::vector<EncodedObject> records;
    for (size_t count = 0; count < 1000; ++count) {
      const uint64_t word = mix_bits(keys.size() + 1);
      const uint64_t sort_key = word / (partition_count / partition_limit);
      keys.push_back(std::bit_cast<Hash>(
          std::array<uint64_t, 4>{__builtin_bswap64(sort_key), mix_bits(word), 0, keys.size()}));
      records.push_back(create_record(keys.back()));
    }
    ASSERT_OK(scenario.run(scenario.store->put(records, ObjectClass::block, scenario.epoch)));
  }
  scenario.host.get_runtime().spawn(sample_memory());
  scenario.epoch = get_next(scenario.epoch);
  scenario.host.get_runtime().run_in_scope([&] { scenario.store->observe_epoch(scenario.epoch); });
  SavedMarks& saved_marks = scenario.store->get_saved_marks();
  const SubscriptionId id =
      scenario.run(saved_marks.subscribe(scenario.epoch, (1 << partition_limit) - 1)).value()->id;
  keys.resize(record_count * 3 / 4);
  for (const auto slice : split_into_slices(std::span(keys), 1000)) {
    const auto marks = compute_marks({slice.begin(), slice.end()}, scenario.epoch);
    ASSERT_OK(scenario.run(saved_marks.add_marks(id, marks)));
  }
  ASSERT_OK(scenario.run(saved_marks.complete_marks(scenario.epoch, {})));
  const SweepResult result = scenario.run(scenario.store->sweep(scenario.epoch)).value();
  EXPECT_GT(result.deleted_count, record_count / 4 * 99 / 100);
  EXPECT_EQ(result.intact_partitions, result.swept_partitions);
  keys.erase(keys.begin() + 1000, keys.end() - 1000);
  EXPECT_THAT(scenario.run(scenario.store->contains(keys)).value(), testing::Each(true));
  EXPECT_LE(peak_bytes, scenario.index_options.memory_bytes);
  scenario.host.kill();
}

TEST(IndexMemoryTest, DamagedFilterRebuildsTheIndex) {
  for (const uint64_t memory_bytes : {uint64_t{0}, 4 * kibibyte}) {
    expect_rule_is_necessary("store.run_filters_are_verified", "is absent or wrong", [&] {
      PagedStore scenario(memory_bytes);
      scenario.host.kill();
      for (const std::string& path : scenario.disk.list_files("run-"))
        scenario.overwrite_with_zeros(path, io_alignment);
      VARVE_RETURN_IF_ERROR(scenario.start());
      return scenario.verify_present(make_number_range(0, 600));
    });
  }
}

// Rewrites a run with a single filter after its fences, and returns what the manifest says of it.
RunInfo convert_to_earlier_format(simulator::FileContents& contents, RunInfo info,
                                  ChecksumKey key) {
  const RunLayout layout(info);
  const Buffer pages = contents.read(layout.get_page_offset(0), info.page_count * index_page_size);
  const Buffer fences = contents.read(layout.get_summary_offset(), info.page_count * 8);
  std::vector<IndexEntry> entries;
  for (uint32_t index = 0; index < info.page_count; ++index)
    EXPECT_OK(
        decode_index_page(info.run_id, key, index, pages.slice(index * index_page_size), entries));
  BloomFilter filter(BloomFilter::compute_block_count(info.filter_key_count, 14));
  for (const IndexEntry& entry : entries) filter.insert(get_filter_key(entry.hash));
  const uint64_t filter_offset = pages.size() + align_up(fences.size(), io_alignment);
  const Buffer bytes =
      Buffer::allocate_zeroed(filter_offset + align_up(filter.get_size(), io_alignment));
  copy_bytes(fences, copy_bytes(pages, bytes.data()));
  copy_bytes(filter.get_bytes(), bytes.data() + filter_offset);
  contents = {};
  contents.write(0, bytes);
  info.has_keyed_checksums = 1;
  info.summary_checksum =
      compute_run_checksum(key, filter.get_bytes(), compute_run_checksum(key, fences));
  return info;
}

TEST(IndexMemoryTest, RunsOfEarlierReleasesAreUsedAndMerged) {
  PagedStore scenario;
  const ChecksumKey key{get_value(scenario.store->get_store_id())};
  scenario.host.kill();
  simulator::FileContents& manifest_file = scenario.disk.get_contents("/store/manifest-0000000000");
  const Buffer envelope = manifest_file.read(0, manifest_file.get_size());
  Manifest manifest =
      decode_manifest(decode_envelope(FileKind::manifest, envelope).value()).value();
  ASSERT_THAT(manifest.runs, testing::Not(testing::IsEmpty()));
  for (RunInfo& info : manifest.runs) {
    const std::string path = fmt::format("/store/run-{:010}", get_value(info.run_id));
    info = convert_to_earlier_format(scenario.disk.get_contents(path), info, key);
  }
  manifest_file.write(0, encode_envelope(FileKind::manifest, encode_manifest(manifest)));
  const std::string first_path = scenario.disk.list_files("run-").front();
  const uint64_t first_size = scenario.disk.get_contents(first_path).get_size();
  const Buffer first_bytes = scenario.disk.get_contents(first_path).read(0, first_size);
  ASSERT_OK(scenario.start());
  EXPECT_EQ(to_string_view(scenario.disk.get_contents(first_path).read(0, first_size)),
            to_string_view(first_bytes));
  EXPECT_OK(scenario.verify_present(make_number_range(0, 600)));
  ASSERT_OK(scenario.sweep(scenario.live_numbers));
  ASSERT_OK(scenario.compact());
  EXPECT_THAT(scenario.disk.list_files(first_path), testing::IsEmpty());
  EXPECT_OK(scenario.verify_present(scenario.live_numbers));
  EXPECT_OK(scenario.verify_absent(scenario.dead_numbers));
}

TEST(HelperLoopTest, RecordsThatMoveDuringASweepAreNeitherMissedNorKept) {
  expect_rule_is_necessary("store.sweep_sees_moved_records", "intact", [] {
    PagedStore scenario(/*memory_bytes=*/0);
    VARVE_RETURN_IF_ERROR(scenario.run(
        scenario.store->drop(get_numbered_hashes(make_number_range(1, 600, 4)), scenario.epoch)));
    VARVE_RETURN_IF_ERROR(scenario.mark_roots(scenario.live_numbers));
    const auto helpers = std::span(scenario.host.get_runtimes()).subspan(1);
    for (simulator::SimulatedRuntime* helper : helpers) helper->pause();
    const auto sweep = [&]() -> Task<Result<SweepResult>> {
      scenario.spawn(scenario.store->compact());
      co_return co_await scenario.store->sweep(scenario.epoch);
    };
    const auto resume_helpers = [&]() -> Task<> {
      co_await sleep_for(1s);
      for (simulator::SimulatedRuntime* helper : helpers) helper->resume();
    };
    scenario.host.get_runtime().spawn(resume_helpers());
    VARVE_ASSIGN_OR_RETURN(const SweepResult result, scenario.run(sweep()));
    if (!result.intact_partitions.all()) return absl::InternalError("a partition is not intact");
    VARVE_RETURN_IF_ERROR(scenario.verify_absent(scenario.dead_numbers));
    return scenario.verify_present(scenario.live_numbers);
  });
}

TEST(FilterCacheTest, KeepsTheThirdOfTheSegmentsThatIsUsedThreeTimesAsOften) {
  constexpr size_t segment_count = 900, filter_size = sizeof(BloomFilter::Block);
  FilterCache cache;
  cache.set_max_bytes(segment_count / 3 * filter_size);
  std::vector<SegmentFilter> segments(segment_count);
  cache.add_segments(segment_count);
  simulator::Random random(1);
  for (const size_t hot_remainder : {0, 1}) {
    size_t load_count = 0;
    for (size_t count = 0; count < 500 * segment_count; ++count) {
      size_t index = random.draw_below(segment_count);
      if (random.draw_bool(0.4)) index = index / 3 * 3 + hot_remainder;
      cache.count_use(segments[index]);
      if (segments[index].filter || !cache.reserve(segments[index], filter_size)) continue;
      cache.insert(segments[index], BloomFilter(1));
      ++load_count;
    }
    size_t hot_count = 0;
    for (size_t index = hot_remainder; index < segment_count; index += 3)
      hot_count += segments[index].filter ? 1 : 0;
    EXPECT_GT(hot_count, segment_count / 3 * 95 / 100);
    EXPECT_LT(load_count, segment_count);
    EXPECT_EQ(cache.get_bytes(), segment_count / 3 * filter_size);
  }
}

}  // namespace
}  // namespace varve::store
