#include "history/extent_list.h"

#include <gtest/gtest.h>

#include "simulator/random.h"

namespace varve::history {
namespace {

TEST(ExtentListTest, SeeksToTheSameExtentAndHashIndexAsALinearSearch) {
  simulator::Random random(1);
  ExtentListBuilder builder;
  constexpr int64_t absent = -2;
  constexpr int64_t zero = -1;
  std::vector<int64_t> expected_indexes;
  for (int64_t hash_count = 0; expected_indexes.size() < 20'000;) {
    expected_indexes.insert(expected_indexes.end(), random.draw_one_of({0, 1, 40}), absent);
    Extent extent{.first_block = expected_indexes.size(), .is_zero = random.draw_bool(0.3)};
    for (int count = random.draw_one_of({1, 1, 9}); count > 0; --count) {
      expected_indexes.push_back(extent.is_zero ? zero : hash_count++);
    }
    extent.end_block = expected_indexes.size();
    builder.add_extent(extent);
  }
  ByteWriter writer;
  builder.finish().write(writer);
  ByteReader reader(writer.get_bytes());
  const ExtentList list = ExtentList::read(reader);
  ASSERT_TRUE(reader.is_valid());

  for (const uint64_t max_stride : {2, 50, 3000}) {
    ExtentCursor cursor(list);
    for (uint64_t block = 0; block < expected_indexes.size();
         block += random.draw_below(max_stride)) {
      cursor.seek(block);
      int64_t index = absent;
      if (block >= cursor.get_extent().first_block) {
        index = cursor.get_extent().is_zero ? zero : cursor.get_hash_index(block);
      }
      ASSERT_EQ(index, expected_indexes[block]) << "block=" << block;
    }
    cursor.seek(expected_indexes.size());
    EXPECT_EQ(cursor.get_extent().first_block, UINT64_MAX);
  }
}

TEST(ResolveOverlapsTest, ShowsTheLowestSourceOfEveryBlock) {
  simulator::Random random(2);
  for (int round_index = 0; round_index < 500; ++round_index) {
    std::vector<Extent> extents(random.draw_below(12));
    std::vector<uint32_t> expected_sources(60, UINT32_MAX);
    for (uint32_t source_index = extents.size(); source_index-- > 0;) {
      const uint64_t first = random.draw_below(30);
      const uint64_t end = first + random.draw_between(1, random.draw_one_of({2, 30}));
      extents[source_index] = {first, end, nullptr, source_index, false};
      std::fill(expected_sources.begin() + first, expected_sources.begin() + end, source_index);
    }
    std::ranges::sort(extents, {}, &Extent::first_block);
    std::vector<uint32_t> sources;
    for (const Extent& extent : resolve_overlaps(extents)) {
      ASSERT_GE(extent.first_block, sources.size());
      sources.resize(extent.first_block, UINT32_MAX);
      sources.resize(extent.end_block, extent.source_index);
    }
    sources.resize(expected_sources.size(), UINT32_MAX);
    ASSERT_EQ(sources, expected_sources);
  }
}

}  // namespace
}  // namespace varve::history
