#include "disk/io/changed_extents.h"

#include <gmock/gmock.h>

namespace varve::disk {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr uint64_t size = 100 * block_size;

TEST(ChangedExtentsTest, SaysNothingPastTheEndOfItsPage) {
  const ChangedExtents page(0, {{{block_size, block_size}}, 3 * block_size}, size, size);
  EXPECT_FALSE(page.contains(3 * block_size));
  EXPECT_THAT(page.list_extents(512, size - 512, 10),
              ElementsAre(FieldsAre(block_size - 512, false, true),
                          FieldsAre(block_size, false, false), FieldsAre(block_size, false, true)));
  EXPECT_THAT(page.list_extents(block_size, size - block_size, 1),
              ElementsAre(FieldsAre(block_size, false, false)));
}

TEST(ChangedExtentsTest, EveryBlockPastTheBaseHasChanged) {
  const history::DiffPage diff{{{block_size, block_size}, {5 * block_size, block_size}},
                               6 * block_size};
  const ChangedExtents page(0, diff, /*base_size=*/2 * block_size + 512, size);
  EXPECT_THAT(
      page.list_extents(0, size, 10),
      ElementsAre(FieldsAre(block_size, false, true), FieldsAre(size - block_size, false, false)));
}

TEST(ChangedExtentsTest, CombinesTheCommonPrefixOfHolesAndChanges) {
  const std::vector<exports::AllocationExtent> allocation{{1024, true}, {1024, false}};
  const std::vector<exports::AllocationExtent> changes{{512, false, true}, {4096, false, false}};
  EXPECT_THAT(combine_extents(allocation, changes),
              ElementsAre(FieldsAre(512, true, true), FieldsAre(512, true, false),
                          FieldsAre(1024, false, false)));
}

}  // namespace
}  // namespace varve::disk
