#include "vhost/guest_memory.h"

#include "base/units.h"
#include "support/status_matchers.h"
#include "vhost/test_memory.h"

namespace varve::vhost {
namespace {

TEST(GuestMemoryTest, NewTableKeepsTheMappingsOfUnchangedRegions) {
  constexpr uint64_t region_size = 64 * kibibyte;
  const TestMemory memory(2 * region_size);
  const TestMemory other_memory(2 * region_size);
  GuestMemory table;
  ASSERT_OK(table.add_region({0, region_size, 0, region_size}, memory.file, *memory.table));
  ASSERT_OK(table.add_region({region_size, region_size, 0, 0}, other_memory.file, *memory.table));
  EXPECT_EQ(table.find_guest_range(0, 1).data(),
            memory.table->find_guest_range(region_size, 1).data());
  table.find_guest_range(region_size, 1)[0] = std::byte{1};
  EXPECT_EQ(other_memory.bytes[0], std::byte{1});
}

TEST(GuestMemoryTest, FaultOutsideTheRegionsStillEndsTheProcess) {
  const TestMemory memory(2 * block_size);
  ASSERT_EQ(::ftruncate(memory.file.get_number(), 0), 0);
  memory.table->find_guest_range(0, 1)[0] = std::byte{1};
  EXPECT_TRUE(memory.table->has_fault());
  EXPECT_DEATH(GuestMemory().probe_range(memory.bytes), "");
}

}  // namespace
}  // namespace varve::vhost
