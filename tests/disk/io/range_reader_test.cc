#include "disk/io/range_reader.h"

#include <gtest/gtest.h>

namespace varve::disk {
namespace {

// A negative length is that of a hole.
using SignedLengths = std::vector<int64_t>;

TEST(AlignExtentsTest, CountsAPartlyZeroUnitAsData) {
  const std::tuple<SignedLengths, uint64_t, SignedLengths> cases[] = {
      {{-1000, 100, -2996}, 4096, {-512, 1024, -2560}},
      {{1, -510, 2, -511}, 1024, {1024}},
      {{512, -512, 512}, 4096, {512, -512, 512}},
      {{-700}, 4096, {-512}},  // The bytes after a prefix are unknown.
      {{-100}, 4096, {512}},
      {{100}, 4096, {512}},
      {{-700}, 700, {-700}},
      {{-600, 50, -50}, 700, {-512, 188}}};
  for (const auto& [lengths, request_length, expected_lengths] : cases) {
    std::vector<exports::AllocationExtent> extents;
    for (const int64_t length : lengths)
      extents.push_back({static_cast<uint64_t>(std::abs(length)), length < 0});
    SignedLengths actual_lengths;
    for (const exports::AllocationExtent& extent : align_extents(extents, request_length))
      actual_lengths.push_back((extent.is_zero ? -1 : 1) * static_cast<int64_t>(extent.length));
    EXPECT_EQ(actual_lengths, expected_lengths);
  }
}

}  // namespace
}  // namespace varve::disk
