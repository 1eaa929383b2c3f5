#include <gmock/gmock.h>

#include "simulator/random.h"
#include "store/engine/compactor.h"
#include "store/index/index_merge.h"

namespace varve::store {
namespace {

std::optional<Location> find_location(const Memtable& memtable, const Hash& hash) {
  std::optional<Location> location;
  memtable.visit_prefix(hash, [&](const IndexEntry& entry) {
    if (entry.hash == hash) location = entry.location;
  });
  return location;
}

TEST(BloomFilterTest, HasNoFalseNegativesAndFewFalsePositives) {
  constexpr uint64_t key_count = 100'000;
  for (const auto& [bits_per_key, max_false_positive_ratio] :
       {std::pair(RunLayout::small_run_bits_per_key, 0.003),
        std::pair(RunLayout::large_run_bits_per_key, 0.012)}) {
    BloomFilter filter(BloomFilter::compute_block_count(key_count, bits_per_key));
    for (uint64_t number = 0; number < key_count; ++number) filter.insert(mix_bits(number));
    uint64_t false_positive_count = 0;
    for (uint64_t number = 0; number < key_count; ++number) {
      ASSERT_TRUE(filter.may_contain(mix_bits(number)));
      false_positive_count += filter.may_contain(mix_bits(key_count + number));
    }
    EXPECT_LT(false_positive_count, key_count * max_false_positive_ratio)
        << "bits_per_key=" << bits_per_key;
  }
}

TEST(FindLowerBoundTest, AgreesWithABinarySearchOnUniformAndClusteredKeys) {
  for (const int cluster_shift : {0, 40, 62}) {
    std::vector<uint64_t> keys;
    for (uint64_t number = 1; number <= 300; ++number) {
      for (const uint64_t key : keys) {
        for (const uint64_t target : {key - 1, key, key + 1, mix_bits(key)}) {
          ASSERT_EQ(find_lower_bound(keys, target),
                    std::ranges::lower_bound(keys, target) - keys.begin())
              << "target=" << target << " key_count=" << keys.size();
        }
      }
      keys.push_back(mix_bits(number) >> (number % 3 == 0 ? 0 : cluster_shift));
      std::ranges::sort(keys);
    }
  }
}

TEST(SortEntriesTest, AgreesWithAComparisonSortOnUniformClusteredAndEqualKeys) {
  simulator::Random random(1);
  for (const size_t count : {0, 1, 2, 3, 100, 5000}) {
    for (const int cluster_shift : {0, 40, 62}) {
      std::vector<IndexEntry> entries(count);
      for (uint32_t ordinal = 0; ordinal < count; ++ordinal) {
        const uint64_t key = random.draw_word() >> (random.draw_bool(0.1) ? 0 : cluster_shift);
        const std::array<uint64_t, 4> words{__builtin_bswap64(key), random.draw_below(2)};
        entries[ordinal] = {std::bit_cast<Hash>(words), {.ordinal = ordinal}};
      }
      std::vector<IndexEntry> expected = entries;
      std::ranges::sort(expected, [](const IndexEntry& left, const IndexEntry& right) {
        return std::tie(left.hash, right.location) < std::tie(right.hash, left.location);
      });
      sort_entries(entries);
      ASSERT_TRUE(entries == expected) << "count=" << count << " cluster_shift=" << cluster_shift;
    }
  }
}

TEST(MemtableTest, AgreesWithAnOrderedMapWhileItGrows) {
  Memtable memtable(1, 1);
  std::map<Hash, Location> expected;
  simulator::Random random(1);
  for (uint32_t ordinal = 0; ordinal < 20'000; ++ordinal) {
    const Hash hash = compute_hash(get_object_bytes(random.draw_below(15'000)));
    const Location location{.ordinal = ordinal};
    const auto [iterator, is_new] = expected.try_emplace(hash);
    ASSERT_EQ(!find_location(memtable, hash), is_new);
    ASSERT_EQ(memtable.insert({hash, location}).value_or(Location()), iterator->second);
    iterator->second = location;
  }
  std::vector<IndexEntry> entries;
  memtable.append_entries(KeyRange::from_partitions(0, partition_count - 1), entries);
  ASSERT_EQ(entries.size(), expected.size());
  for (const auto& [hash, location] : entries) {
    ASSERT_EQ(location, expected.at(hash));
    ASSERT_EQ(find_location(memtable, hash), location);
  }
}

TEST(MergePolicyTest, BoundsWriteAmplificationAndRunCount) {
  constexpr uint32_t flush_count = 40'000;  // About 10 G objects.
  IndexPageCache cache;
  FilterCache filter_cache;
  IndexRuns runs;
  uint64_t written_page_count = 0;
  const auto add_run = [&](uint32_t page_count) {
    auto reader = std::make_shared<const RunReader>(RunInfo{.page_count = page_count}, StoreId{},
                                                    nullptr, RunSummary());
    runs.push_back(std::make_shared<IndexRun>(cache, filter_cache, std::move(reader), 0));
    written_page_count += page_count;
  };
  for (uint32_t flush_index = 0; flush_index < flush_count; ++flush_index) {
    add_run(1);
    for (IndexRuns inputs; !(inputs = select_merge_inputs(runs)).empty();) {
      uint32_t page_count = 0;
      for (const auto& input : inputs) {
        page_count += input->get_info().page_count;
        std::erase(runs, input);
      }
      add_run(page_count);
    }
    ASSERT_LE(runs.size(), 20);
  }
  EXPECT_LE(written_page_count, 9 * flush_count);
}

TEST(VictimSelectionTest, PrefersCheapAndOldPacksAndStopsAtTheGarbageRatio) {
  const std::vector<CompactionCandidate> packs{{PackId{1}, 100, 70},
                                               {PackId{2}, 100, 95},
                                               {PackId{3}, 100, 100},
                                               {PackId{4}, 100, 70},
                                               {PackId{5}, 100, 10}};
  EXPECT_EQ(select_victims(packs, 0.5), std::vector{PackId{5}});
  EXPECT_EQ(select_victims(packs, 0.1), (std::vector{PackId{5}, PackId{1}}));
  EXPECT_EQ(select_victims(packs, 0.06), (std::vector{PackId{5}, PackId{1}, PackId{4}}));
}

}  // namespace
}  // namespace varve::store
