#pragma once

#include "store/partition.h"

namespace varve::store {

// Says that an object is reachable in one collection cycle: its partition in the high 12 bits and
// a fingerprint, salted with the cycle's epoch, in the low 52. A batch of marks is sent as a
// little-endian array. A collision only keeps a dead object until a later cycle.
enum class Mark : uint64_t {};

// The finalizer of SplitMix64, a bijection in which every input bit affects every output bit.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// It depends only on the first 16 bytes of hash.
inline Mark compute_mark(const Hash& hash, GcEpoch epoch) {
  const uint64_t salt = mix_bits(get_value(epoch));
  const uint64_t fingerprint = mix_bits(mix_bits(hash.get_word(0) ^ salt) + hash.get_word(1));
  return Mark{uint64_t{get_partition(hash)} << (64 - partition_bit_count) |
              fingerprint >> partition_bit_count};
}

inline PartitionIndex get_partition(Mark mark) {
  return get_value(mark) >> (64 - partition_bit_count);
}

}  // namespace varve::store
