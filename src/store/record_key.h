#pragma once

#include <bit>

#include "base/checksum.h"
#include "base/encoding.h"
#include "base/hash.h"

namespace varve::store {

// A store node keeps three kinds of record under 32-byte keys; see docs/formats/stripes.md.
//   object    The key is its SHA-256.
//   locator   The key is the prefix of a block's hash, followed by the block's position in a
//             stripe. It is therefore placed, marked, swept and repaired like an object of that
//             hash. It has no contents, so the index serves every request for it.
//   fragment  The key names a stripe and an index. Partitions and sweeps do not apply to it.

inline constexpr size_t key_prefix_size = 16;
inline constexpr size_t max_stripe_group_count = 4096;

// An index into PartitionTable::groups.
using GroupIndex = uint32_t;
// Data fragments precede parity fragments.
using FragmentIndex = uint32_t;

// Later ids are greater, as far as clocks agree. Only uniqueness matters for safety.
struct StripeId {
  static constexpr uint64_t nonce_mask = (uint64_t{1} << 48) - 1;

  uint32_t unix_time = 0;
  uint64_t nonce = 0;
  GroupIndex group_index = 0;

  auto operator<=>(const StripeId&) const = default;
};

struct FragmentId {
  StripeId stripe_id;
  FragmentIndex index = 0;

  auto operator<=>(const FragmentId&) const = default;
};

// Bytes of a fragment. As a locator, it is the stored form of one block.
struct FragmentRange {
  FragmentId fragment_id;
  uint32_t offset = 0;
  uint32_t size = 0;

  auto operator<=>(const FragmentRange&) const = default;
};

// Bytes of the contents of any record.
struct RecordRange {
  Hash key;
  uint32_t offset = 0;
  uint32_t size = 0;
};

// A key that has the prefix of the hash at hash_index of a request.
struct PrefixMatch {
  uint32_t hash_index = 0;
  Hash key;
};

inline bool have_same_prefix(const Hash& left, const Hash& right) {
  return std::memcmp(&left, &right, key_prefix_size) == 0;
}

// The last 128 bits of every fragment key, which no feasible search finds in a SHA-256.
inline constexpr std::array<uint64_t, 2> fragment_key_suffix{0x7473'2e65'7672'6176,
                                                             0x3176'2e73'6570'6972};

inline bool is_fragment_key(const Hash& key) {
  return key.get_word(2) == fragment_key_suffix[0] && key.get_word(3) == fragment_key_suffix[1];
}

// The first 64 bits of a fragment key, as a big-endian number. The fragments of a group are
// adjacent in the index, and ordered by time.
inline uint64_t get_fragment_sort_key(GroupIndex group_index, uint32_t unix_time) {
  return uint64_t{group_index} << 52 | unix_time;
}

inline Hash encode_fragment_key(const FragmentId& id) {
  const auto& [unix_time, nonce, group_index] = id.stripe_id;
  return std::bit_cast<Hash>(std::array<uint64_t, 4>{
      __builtin_bswap64(get_fragment_sort_key(group_index, unix_time)),
      nonce | uint64_t{id.index} << 48, fragment_key_suffix[0], fragment_key_suffix[1]});
}

inline FragmentId decode_fragment_key(const Hash& key) {
  const uint64_t sort_key = __builtin_bswap64(key.get_word(0));
  return {{static_cast<uint32_t>(sort_key), key.get_word(1) & StripeId::nonce_mask,
           static_cast<GroupIndex>(sort_key >> 52)},
          static_cast<FragmentIndex>(key.get_word(1) >> 48)};
}

// A fragment ends with this checksum of its other bytes, which a guest cannot predict.
inline constexpr size_t fragment_trailer_size = sizeof(uint64_t);

inline uint64_t compute_fragment_trailer(const Hash& key, ByteSpan fragment) {
  return compute_keyed_checksum(ChecksumKey{key.get_word(1)},
                                fragment.first(fragment.size() - fragment_trailer_size));
}

inline bool is_fragment_intact(const Hash& key, ByteSpan fragment) {
  return fragment.size() >= fragment_trailer_size &&
         ByteReader(fragment.last(fragment_trailer_size)).read<uint64_t>() ==
             compute_fragment_trailer(key, fragment);
}

// locator.offset is below 2^20, and locator.size is from 1 to 4096.
inline Hash encode_locator_key(const Hash& block_hash, const FragmentRange& locator) {
  const auto& [unix_time, nonce, group_index] = locator.fragment_id.stripe_id;
  return std::bit_cast<Hash>(std::array<uint64_t, 4>{
      block_hash.get_word(0), block_hash.get_word(1),
      nonce | uint64_t{group_index} << 48 | uint64_t{locator.fragment_id.index} << 60,
      unix_time | uint64_t{locator.offset} << 32 | uint64_t{locator.size - 1} << 52});
}

inline FragmentRange decode_locator_key(const Hash& key) {
  const auto get_bits = [&](size_t word_index, int first_bit, int bit_count) {
    return static_cast<uint32_t>((key.get_word(word_index) >> first_bit) %
                                 (uint64_t{1} << bit_count));
  };
  return {{{get_bits(3, 0, 32), key.get_word(2) & StripeId::nonce_mask, get_bits(2, 48, 12)},
           get_bits(2, 60, 4)},
          get_bits(3, 32, 20),
          get_bits(3, 52, 12) + 1};
}

inline uint32_t get_locator_time(const Hash& key) {
  return decode_locator_key(key).fragment_id.stripe_id.unix_time;
}

}  // namespace varve::store
