#include "control/diff_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "support/seed_range.h"

namespace varve::control {
namespace {

TEST(DiffCacheTest, ServesTheRestOfAPageFromAnyOffsetWithinIt) {
  std::mt19937_64 random(get_first_seed());
  history::DiffPage page{.extents = {}, .next_offset = 5000 * block_size};
  for (uint64_t block = 100; block < 4000; block += 4 + random() % 8)
    page.extents.push_back({block * block_size, (1 + random() % 3) * block_size});
  admin::HistoryCursor cursor;
  cursor.set_last_sequence(9);
  cursor.set_offset(50 * block_size);
  DiffCache cache;
  const MonotonicTime now;
  history::DiffPage part = cache.add_page(cursor, page, 7, now);
  std::vector<history::ChangedExtent> extents = part.extents;
  while (part.next_offset != page.next_offset) {
    cursor.set_offset(part.next_offset.value());
    cursor.set_head(std::to_string(random()));
    part = cache.find_page(cursor, 1 + random() % 20, now).value();
    extents.insert(extents.end(), part.extents.begin(), part.extents.end());
  }
  EXPECT_EQ(extents, page.extents);

  const history::ChangedExtent& extent =
      *std::ranges::find(page.extents, 3 * block_size, &history::ChangedExtent::length);
  cursor.set_offset(extent.offset + block_size);
  EXPECT_EQ(cache.find_page(cursor, 1, now).value().extents.at(0),
            (history::ChangedExtent{cursor.offset(), 2 * block_size}));
  for (const uint64_t block : {49, 5000}) {
    cursor.set_offset(block * block_size);
    EXPECT_FALSE(cache.find_page(cursor, 1, now));
  }
  cursor.set_offset(100 * block_size);
  cursor.set_last_sequence(8);
  EXPECT_FALSE(cache.find_page(cursor, 1, now));
  cursor.set_last_sequence(9);
  EXPECT_FALSE(cache.find_page(cursor, 1, now + 2min));
}

}  // namespace
}  // namespace varve::control
