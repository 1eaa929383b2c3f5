#ifdef __x86_64__

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/lz4_block_encoder.h"

#pragma clang attribute push([[gnu::target("avx2,bmi,bmi2,popcnt")]], apply_to = function)

#include "base/lz4_passes.h"

namespace varve {
namespace {

// For each set of eight lanes of type T, the shuffle that moves them to the front.
template <typename T>
constexpr auto packing_shuffles = [] {
  std::array<std::array<uint8_t, 8 * sizeof(T)>, 256> shuffles{};
  for (size_t bits = 0; bits < shuffles.size(); ++bits) {
    for (size_t source = 0, target = 0; source < 8 * sizeof(T); ++source) {
      if ((bits >> source / sizeof(T) & 1) != 0) shuffles[bits][target++] = source;
    }
  }
  return shuffles;
}();

// A shuffle moves bytes only within each half of a vector.
struct Avx2Vectors {
  using Bytes [[gnu::vector_size(32)]] = uint8_t;
  using Words [[gnu::vector_size(32)]] = uint16_t;
  using Mask [[gnu::vector_size(32)]] = int16_t;  // Each lane is all ones or zero.
  using Integers [[gnu::vector_size(32)]] = int32_t;
  using Floats [[gnu::vector_size(32)]] = float;
  using ByteBits = uint32_t;

  static constexpr Words lane_indexes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  static constexpr uint16_t half_lane_count = 8;
  static constexpr int backward_size = 8, forward_size = 24;

  // The upper half of words follows low_count lanes of the lower one.
  static void store_halves(Words words, size_t low_count, uint16_t* destination) {
    _mm256_storeu2_m128i(reinterpret_cast<__m128i_u*>(destination + low_count),
                         reinterpret_cast<__m128i_u*>(destination), words);
  }

  // The lanes of a mask.
  struct Selection {
    explicit Selection(Mask mask) {
      const uint32_t bits = _mm256_movemask_epi8(_mm256_packs_epi16(mask, Mask{}));
      shuffle = _mm256_set_m128i(std::bit_cast<__m128i>(packing_shuffles<uint16_t>[bits >> 16]),
                                 std::bit_cast<__m128i>(packing_shuffles<uint16_t>[bits & 0xff]));
      low_count = std::popcount(bits & 0xff);
      count = std::popcount(bits);
    }
    // Stores the selected lanes consecutively, and arbitrary values up to the size of a vector.
    void store_lanes(Words words, uint16_t* destination) const {
      store_halves(_mm256_shuffle_epi8(words, shuffle), low_count, destination);
    }

    Bytes shuffle;
    size_t low_count;  // In the lower half.
    size_t count;
  };

  // The first of the bytes of a mask, as many as there are lanes of words. Each gets a lane.
  struct ByteSelection {
    explicit ByteSelection(Bytes mask) {
      const uint32_t bits = _mm256_movemask_epi8(mask);
      const uint32_t low_bits = bits & 0xffff, high_bits = bits >> 16;
      shuffle = _mm256_set_epi64x(0, list_set_bits(high_bits), 0, list_set_bits(low_bits));
      low_count = std::min<size_t>(std::popcount(low_bits), half_lane_count);
      count = low_count + std::min<size_t>(std::popcount(high_bits), half_lane_count);
    }
    Words get_indexes() const {
      return Words(_mm256_unpacklo_epi8(shuffle, Bytes{})) + lane_indexes / half_lane_count * 16;
    }
    // Returns words whose bytes are the selected ones of low and high.
    Words get_pairs(Bytes low, Bytes high) const {
      return _mm256_unpacklo_epi8(_mm256_shuffle_epi8(low, shuffle),
                                  _mm256_shuffle_epi8(high, shuffle));
    }
    // As for a Selection. words derives from the results of the other methods.
    void store_lanes(Words words, uint16_t* destination) const {
      store_halves(words, low_count, destination);
    }

    Bytes shuffle;
    size_t low_count;
    size_t count;
  };

  // Returns the indexes of the first eight of 16 bits that are set, a byte each.
  static uint64_t list_set_bits(uint32_t bits) {
    const auto low_indexes = std::bit_cast<uint64_t>(packing_shuffles<uint8_t>[bits & 0xff]);
    const auto high_indexes = std::bit_cast<uint64_t>(packing_shuffles<uint8_t>[bits >> 8]);
    const int half_shift = 4 * std::popcount(bits & 0xff);
    return low_indexes | (high_indexes | 0x0808'0808'0808'0808) << half_shift << half_shift;
  }

  static uint32_t get_lane_bits(Mask mask) {
    return _mm_movemask_epi8(
        _mm_packs_epi16(_mm256_castsi256_si128(mask), _mm256_extracti128_si256(mask, 1)));
  }

  // Moves each word up by one lane. The lowest lane gets the highest of previous.
  static Words shift_lanes(Words words, Words previous) {
    return _mm256_alignr_epi8(words, _mm256_permute2x128_si256(previous, words, 0x21), 14);
  }

  // Returns the running results of combine, which continue those in previous.
  static Words scan_lanes(Words words, Words previous, Words (*combine)(Words, Words)) {
    words = combine(words, _mm256_slli_si256(words, 2));
    words = combine(words, _mm256_slli_si256(words, 4));
    words = combine(words, _mm256_slli_si256(words, 8));
    const Words last_of_halves = _mm256_shuffle_epi8(words, Words{} + 0x0f0e);
    words = combine(words, _mm256_permute2x128_si256(last_of_halves, last_of_halves, 0x08));
    return combine(words, Words{} + previous[15]);
  }

  static ByteBits find_equal_bytes(Bytes left, Bytes right) {
    return _mm256_movemask_epi8(left == right);
  }

  // Returns the index of the highest set bit of each value, which a float represents exactly.
  static Integers find_highest_bits(Integers values) {
    return (Integers(__builtin_convertvector(values, Floats)) >> 23) - 127;
  }

  // Takes one result of find_equal_bytes per lane. Returns how many consecutive bytes are equal
  // before the byte at backward_size, and how many from it on.
  static std::array<Words, 2> count_equal_bytes(const ByteBits* comparisons) {
    std::array<Integers, 2> backward_counts, forward_counts;
    for (size_t half = 0; half < 2; ++half) {
      const Integers bits =
          _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(comparisons) + half);
      const Integers differing_bits = ~bits & ((1 << backward_size) - 1);
      backward_counts[half] = backward_size - find_highest_bits(differing_bits << 1 | 1);
      const Integers forward_bits = bits >> backward_size & ((1 << forward_size) - 1);
      forward_counts[half] = find_highest_bits(~forward_bits & (forward_bits + 1));
    }
    const auto pack_halves = [](const std::array<Integers, 2>& halves) {
      return Words(_mm256_permute4x64_epi64(_mm256_packs_epi32(halves[0], halves[1]), 0xd8));
    };
    return {pack_halves(backward_counts), pack_halves(forward_counts)};
  }
};

}  // namespace
}  // namespace varve

#pragma clang attribute pop

namespace varve {

size_t encode_lz4_block_with_avx2(std::span<const std::byte, block_size> block,
                                  std::span<std::byte, block_size> output) {
  return Lz4Passes<Avx2Vectors>::encode_block(block.data(), output.data());
}

}  // namespace varve

#endif
