#ifdef __x86_64__

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/lz4_block_encoder.h"

#pragma clang attribute push(                                                                           \
    [[gnu::target(                                                                                      \
        "avx512f,avx512bw,avx512cd,avx512vl,avx512vbmi,avx512vbmi2,avx512vpopcntdq,bmi,bmi2,popcnt")]], \
    apply_to = function)

#include "base/lz4_passes.h"

namespace varve {
namespace {

// The members are those of Avx2Vectors.
struct Avx512Vectors {
  using Bytes [[gnu::vector_size(64)]] = uint8_t;
  using Words [[gnu::vector_size(64)]] = uint16_t;
  using Mask [[gnu::vector_size(64)]] = int16_t;
  using Quadwords [[gnu::vector_size(64)]] = uint64_t;
  using ByteBits = uint64_t;

  static constexpr Words lane_indexes{0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10,
                                      11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21,
                                      22, 23, 24, 25, 26, 27, 28, 29, 30, 31};
  static constexpr uint16_t lane_count = 32;
  static constexpr int backward_size = 16, forward_size = 48;

  struct Selection {
    explicit Selection(Mask mask) : bits(get_lane_bits(mask)), count(std::popcount(bits)) {}
    void store_lanes(Words words, uint16_t* destination) const {
      _mm512_storeu_si512(destination, _mm512_maskz_compress_epi16(bits, words));
    }

    uint32_t bits;
    size_t count;
  };

  struct ByteSelection {
    explicit ByteSelection(Bytes mask) {
      const uint64_t bits = _mm512_movepi8_mask(mask);
      const auto byte_indexes = Bytes(lane_indexes * 0x0202 + 0x0100);
      indexes = _mm512_cvtepu8_epi16(
          _mm512_castsi512_si256(_mm512_maskz_compress_epi8(bits, byte_indexes)));
      count = std::min<size_t>(std::popcount(bits), lane_count);
    }
    Words get_indexes() const { return indexes; }
    Words get_pairs(Bytes low, Bytes high) const {
      return _mm512_permutex2var_epi8(low, indexes * 0x0101 + 0x4000, high);
    }
    void store_lanes(Words words, uint16_t* destination) const {
      _mm512_storeu_si512(destination, words);
    }

    Words indexes;
    size_t count;
  };

  static uint32_t get_lane_bits(Mask mask) { return _mm512_movepi16_mask(mask); }

  static Words shift_lanes(Words words, Words previous, uint16_t distance = 1) {
    return _mm512_permutex2var_epi16(previous, lane_indexes + uint16_t(lane_count - distance),
                                     words);
  }

  static Words scan_lanes(Words words, Words previous, Words (*combine)(Words, Words)) {
#pragma clang loop unroll(full)
    for (uint16_t distance = 1; distance < lane_count; distance *= 2)
      words = combine(words, shift_lanes(words, Words{}, distance));
    return combine(words, Words{} + previous[lane_count - 1]);
  }

  static ByteBits find_equal_bytes(Bytes left, Bytes right) {
    return _mm512_cmpeq_epi8_mask(left, right);
  }

  static std::array<Words, 2> count_equal_bytes(const ByteBits* comparisons) {
    // The backward count is in the second byte of each result, and the forward count in the first.
    const auto count_eight = [&](size_t lane) {
      const Quadwords bits = _mm512_loadu_si512(comparisons + lane);
      const Quadwords forward_bits = bits >> backward_size;
      return Quadwords(_mm512_lzcnt_epi64(~(bits << forward_size))) << 8 |
             Quadwords(_mm512_popcnt_epi64(forward_bits & ~(forward_bits + 1)));
    };
    const auto count_sixteen = [&](size_t lane) {
      return _mm512_permutex2var_epi16(count_eight(lane), lane_indexes * 4, count_eight(lane + 8));
    };
    const Words counts = _mm512_mask_mov_epi16(count_sixteen(0), 0xffff0000, count_sixteen(16));
    return {counts >> 8, counts & 0xff};
  }
};

}  // namespace
}  // namespace varve

#pragma clang attribute pop

namespace varve {

size_t encode_lz4_block_with_avx512(std::span<const std::byte, block_size> block,
                                    std::span<std::byte, block_size> output) {
  return Lz4Passes<Avx512Vectors>::encode_block(block.data(), output.data());
}

}  // namespace varve

#endif
