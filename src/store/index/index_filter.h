#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/units.h"
#include "store/mark.h"

namespace varve::store {

// Calls kernel(arguments...), which is always inlined, with AVX2 if the processor has it. A filter
// operation in it then takes two vector instructions instead of eight shifts.
template <auto kernel, typename... Arguments>
void run_vectorized(Arguments&&... arguments) {
#ifdef __x86_64__
  const auto run_with_avx2 = [&]() __attribute__((target("avx2"))) { kernel(arguments...); };
  if (__builtin_cpu_supports("avx2")) return run_with_avx2();
#endif
  kernel(arguments...);
}

// A Bloom filter in which a key sets one bit in each word of one cache line. The low 32 bits of a
// key must be uniform. False positives: about 1% at 10 bits per key, and 0.2% at 14.
class BloomFilter {
 public:
  struct alignas(64) Block {
    void insert(uint64_t key) {
      const uint64_t bit_indexes = mix_bits(key);
      for (size_t index = 0; index < words.size(); ++index)
        words[index] |= get_bit(bit_indexes, index);
    }
    bool may_contain(uint64_t key) const {
      const uint64_t bit_indexes = mix_bits(key);
      uint64_t missing_bits = 0;
      for (size_t index = 0; index < words.size(); ++index)
        missing_bits |= ~words[index] & get_bit(bit_indexes, index);
      return missing_bits == 0;
    }
    bool operator==(const Block&) const = default;

    std::array<uint64_t, 8> words{};
  };

  static uint64_t compute_block_count(uint64_t key_count, uint64_t bits_per_key) {
    return std::max<uint64_t>(1, divide_rounding_up(key_count * bits_per_key, 8 * sizeof(Block)));
  }

  static uint64_t get_block_index(uint64_t key, uint64_t block_count) {
    return (key & UINT32_MAX) * block_count >> 32;
  }

  explicit BloomFilter(uint64_t block_count) : blocks_(block_count) {}

  void insert(uint64_t key) { blocks_[get_block_index(key)].insert(key); }
  bool may_contain(uint64_t key) const { return blocks_[get_block_index(key)].may_contain(key); }
  void prefetch(uint64_t key) const { __builtin_prefetch(&blocks_[get_block_index(key)]); }

  bool operator==(const BloomFilter&) const = default;
  size_t get_block_count() const { return blocks_.size(); }
  size_t get_size() const { return blocks_.size() * sizeof(Block); }
  ByteSpan get_bytes() const { return std::as_bytes(std::span(blocks_)); }
  MutableByteSpan get_bytes() { return std::as_writable_bytes(std::span(blocks_)); }

 private:
  static uint64_t get_bit(uint64_t bit_indexes, size_t word_index) {
    return uint64_t{1} << (bit_indexes >> (6 * word_index)) % 64;
  }
  size_t get_block_index(uint64_t key) const { return get_block_index(key, blocks_.size()); }

  std::vector<Block> blocks_;
};

}  // namespace varve::store
