#pragma once

#include <bitset>

#include "base/hash.h"
#include "base/ids.h"

namespace varve::store {

inline constexpr uint32_t partition_bit_count = 12;
inline constexpr uint32_t partition_count = 1U << partition_bit_count;
using PartitionSet = std::bitset<partition_count>;

// The unit of placement and of sweeping; below partition_count.
using PartitionIndex = uint32_t;
using PartitionSet = std::bitset<partition_count>;

// Returns the first 12 bits of hash, so a partition is a contiguous range in hash order.
inline PartitionIndex get_partition(const Hash& hash) {
  return PartitionIndex{hash.bytes[0]} << 4 | PartitionIndex{hash.bytes[1]} >> 4;
}

}  // namespace varve::store
