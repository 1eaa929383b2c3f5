#pragma once

#include <array>
#include <compare>
#include <cstring>
#include <string>

#include "base/buffer.h"
#include "base/result.h"

namespace varve {

// The SHA-256 of an object. The default value, all zero bits, represents the all-zero block and
// for "no object"; nothing is stored under it.
struct Hash {
  std::array<uint8_t, 32> bytes{};

  bool is_zero() const { return *this == Hash{}; }
  // Returns one of four independent, uniformly distributed words.
  uint64_t get_word(size_t word_index) const {
    uint64_t word = 0;
    std::memcpy(&word, bytes.data() + word_index * sizeof(word), sizeof(word));
    return word;
  }

  friend bool operator==(const Hash& left, const Hash& right) {
    return std::memcmp(&left, &right, sizeof(Hash)) == 0;
  }
  friend std::strong_ordering operator<=>(const Hash& left, const Hash& right) {
    return std::memcmp(&left, &right, sizeof(Hash)) <=> 0;
  }
  template <typename State>
  friend State AbslHashValue(State state, const Hash& hash) {
    return State::combine(std::move(state), hash.get_word(1), hash.get_word(2));
  }
};

Hash compute_hash(ByteSpan bytes);
// Hashes many inputs; faster per input than compute_hash where the processor has wide vectors.
std::vector<Hash> compute_hashes(std::span<const ByteSpan> inputs);

// Converts to and from the 32 raw bytes of a protobuf field. An empty field is the zero Hash.
std::string serialize_hash(const Hash& hash);
Result<Hash> parse_hash(std::string_view bytes);
std::string format_hash(const Hash& hash);

}  // namespace varve
