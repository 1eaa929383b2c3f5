#include "base/streaming_copy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace varve {
namespace {

TEST(StreamingCopyTest, ChangesExactlyTheDestinationRangeAtEveryAlignment) {
  std::mt19937 random(1);
  std::vector<std::byte> source(5000);
  std::ranges::generate(source, [&] { return static_cast<std::byte>(random()); });
  for (const size_t size : {0, 1, 1023, 1024, 1087, 4096}) {
    for (size_t offset = 0; offset <= 64; ++offset) {
      const ByteSpan bytes = ByteSpan(source).subspan(random() % 64, size);
      std::vector<std::byte> expected(source.size());
      std::vector<std::byte> actual(source.size());
      copy_bytes(bytes, &expected[offset]);
      ASSERT_EQ(copy_bytes_for_device(bytes, &actual[offset]), &actual[offset + size]);
      ASSERT_TRUE(actual == expected) << "size=" << size << " offset=" << offset;
    }
  }
}

}  // namespace
}  // namespace varve
