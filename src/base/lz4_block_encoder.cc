#include "base/lz4_block_encoder.h"

#ifdef __x86_64__

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>

// liblz4 spends most of its time on mispredicted branches. This encoder instead runs passes over
// lists of positions, 32 at a time, with almost no branch on the data. Only measure_matches and
// extend_long_matches assert that bytes are equal, and both compare them. The passes before them
// produce hints, and those after them only drop matches or move their beginnings forward.

// With sanitizers, the compiler cannot unroll every loop that asks for it.
#pragma clang diagnostic ignored "-Wpass-failed"
#pragma clang attribute push(                                                                  \
    [[gnu::target("avx512f,avx512bw,avx512cd,avx512vl,avx512vbmi,avx512vbmi2,avx512vpopcntdq," \
                  "bmi,bmi2,popcnt")]],                                                        \
    apply_to = function)

namespace varve {
namespace {

constexpr uint16_t vector_size = 64;
constexpr uint16_t lane_count = 32;
using Bytes [[gnu::vector_size(vector_size)]] = uint8_t;
using Words [[gnu::vector_size(vector_size)]] = uint16_t;
using Quadwords [[gnu::vector_size(vector_size)]] = uint64_t;
using LaneMask = uint32_t;

// The format requires these.
constexpr uint16_t min_match_size = 4;
constexpr uint16_t max_match_begin = block_size - 12;
constexpr uint16_t max_match_end = block_size - 5;
constexpr uint16_t max_token_value = 15;
constexpr uint16_t max_extension_value = 255;

constexpr int position_bit_count = 12;
static_assert(block_size == 1 << position_bit_count);
constexpr int slot_bit_count = 12;
constexpr size_t max_sample_count = block_size / vector_size * lane_count;
// One comparison covers this many bytes before and from a position.
constexpr uint16_t backward_size = 16;
constexpr uint16_t forward_size = vector_size - backward_size;

constexpr Words lane_indexes{0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13, 14, 15,
                             16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31};

template <typename Vector>
Vector load_vector(const void* source) {
  return Vector(_mm512_loadu_si512(source));
}

Words broadcast_word(uint16_t value) { return Words{} + value; }
Words get_min(Words left, Words right) { return __builtin_elementwise_min(left, right); }
Words get_max(Words left, Words right) { return __builtin_elementwise_max(left, right); }
LaneMask find_less(Words left, Words right) { return _mm512_cmplt_epu16_mask(left, right); }
LaneMask find_equal(Words left, Words right) { return _mm512_cmpeq_epu16_mask(left, right); }
Words clear_other_lanes(LaneMask mask, Words words) { return _mm512_maskz_mov_epi16(mask, words); }

// Returns the lanes of the vector at index that belong to a list of count elements.
LaneMask get_used_lanes(size_t index, size_t count) {
  return _bzhi_u32(~LaneMask{0}, std::min<size_t>(count - index, lane_count));
}

// Moves each word up by distance lanes. The lowest lanes get the highest of previous.
Words shift_lanes(Words words, Words previous, uint16_t distance = 1) {
  return _mm512_permutex2var_epi16(previous, lane_indexes + uint16_t(lane_count - distance), words);
}

// Returns the running results of combine, which continue those in previous.
Words scan_lanes(Words words, Words previous, Words (*combine)(Words, Words)) {
#pragma clang loop unroll(full)
  for (uint16_t distance = 1; distance < lane_count; distance *= 2)
    words = combine(words, shift_lanes(words, Words{}, distance));
  return combine(words, _mm512_permutexvar_epi16(broadcast_word(lane_count - 1), previous));
}

Words add_words(Words left, Words right) { return left + right; }

// Each of its 64 bits is set if that byte differs.
uint64_t compare_bytes(const std::byte* left, const std::byte* right) {
  return _mm512_cmpneq_epi8_mask(load_vector<Bytes>(left), load_vector<Bytes>(right));
}

// A vector in memory, for a scalar loop.
struct alignas(vector_size) Lanes : std::array<uint16_t, lane_count> {
  Lanes() = default;
  explicit Lanes(Words words) {
    _mm512_store_si512(data(), words);
    keep_in_memory();
  }
  Words load() {
    keep_in_memory();
    return load_vector<Words>(data());
  }
  // Otherwise the compiler moves each lane between registers, which is several times slower.
  void keep_in_memory() { asm("" : "+m"(*this)); }
};

// A column of a list. It is uninitialized, and has space for a vector past its last element.
struct alignas(vector_size) Column : std::array<uint16_t, max_sample_count + lane_count> {
  Words load(size_t index) const { return load_vector<Words>(data() + index); }
  void store(size_t index, Words words) { _mm512_storeu_si512(data() + index, words); }
  // Stores the lanes of mask consecutively, and zeros after them.
  void store(size_t index, Words words, LaneMask mask) {
    store(index, _mm512_maskz_compress_epi16(mask, words));
  }
};

// Positions with a hash of their next four bytes, which is divided into a slot and a tag.
struct Samples {
  Column slots;
  Column entries;  // The tag, above the position.
  size_t count = 0;
};

// Pairs of a position and an earlier one whose next four bytes are probably equal.
struct Candidates {
  Column positions;
  Column sources;
  size_t count = 0;
};

// Each byte in [begin, end) equals the one that is distance bytes before it.
struct Matches {
  void store(size_t index, Words begin, Words end, Words distance, LaneMask mask) {
    begins.store(index, begin, mask);
    ends.store(index, end, mask);
    distances.store(index, distance, mask);
  }

  Column begins;
  Column ends;
  Column distances;
  size_t count = 0;
};

// Takes about a third of the positions: those whose second byte is a local minimum. That depends
// only on the contents, so both sides of a match have their samples at the same offsets. A run of
// one byte has two samples, which find each other.
void select_samples(const std::byte* input, Samples& samples) {
  const auto byte_indexes = Bytes(lane_indexes * 0x0202 + 0x0100);
  size_t count = 0;
  for (uint16_t offset = 0; offset < block_size; offset += vector_size) {
    const auto load_shifted = [&](int shift) { return _mm512_loadu_si512(input + offset + shift); };
    const Bytes first = load_shifted(0), second = load_shifted(1), third = load_shifted(2),
                fourth = load_shifted(3);
    const Bytes changes = (first ^ Bytes(load_shifted(-2))) | (first ^ Bytes(load_shifted(-1))) |
                          (first ^ second) | (first ^ third) | (first ^ fourth);
    const uint64_t mask = _mm512_mask_cmple_epu8_mask(_mm512_test_epi8_mask(changes, changes),
                                                      second, _mm512_min_epu8(first, third));
    const Words indexes = _mm512_cvtepu8_epi16(
        _mm512_castsi512_si256(_mm512_maskz_compress_epi8(mask, byte_indexes)));
    const Words pair_indexes = indexes * 0x0101 + (vector_size << 8);
    const Words hashes = (Words(_mm512_permutex2var_epi8(first, pair_indexes, second)) * 0x79b1 +
                          Words(_mm512_permutex2var_epi8(third, pair_indexes, fourth))) *
                         0x9e37;
    samples.slots.store(count, hashes >> (16 - slot_bit_count));
    samples.entries.store(count, hashes << position_bit_count | (indexes + offset));
    count += std::min<size_t>(std::popcount(mask), lane_count);
  }
  samples.slots.store(count, Words{});
  samples.entries.store(count, Words{});
  samples.count = count;
}

// Pairs each sample with the latest one that has its hash.
void find_candidates(Samples& samples, Candidates& candidates) {
  constexpr size_t group_size = 8;
  alignas(vector_size) std::array<uint16_t, 1 << slot_bit_count> table;
  table.fill(UINT16_MAX);
  Column& previous_entries = samples.slots;
  for (size_t first = 0, count = samples.count; first < count; first += group_size) {
#pragma clang loop unroll(full)
    for (size_t index = first; index < first + group_size; ++index)
      previous_entries[index] = std::exchange(table[samples.slots[index]], samples.entries[index]);
  }
  size_t count = 0;
  Words last_positions{}, last_distances{};
  for (size_t index = 0; index < samples.count; index += lane_count) {
    const Words positions = samples.entries.load(index) % uint16_t{block_size};
    // An empty slot or another tag yields a distance outside [1, position].
    const Words differences = samples.entries.load(index) - previous_entries.load(index);
    const LaneMask has_source =
        find_less(differences - 1, positions) & get_used_lanes(index, samples.count);
    const Words distances = clear_other_lanes(has_source, differences);
    const LaneMask continues_match = find_equal(distances, shift_lanes(distances, last_distances)) &
                                     find_less(positions - shift_lanes(positions, last_positions),
                                               broadcast_word(min_match_size + 1));
    last_positions = positions;
    last_distances = distances;
    const LaneMask mask = has_source & ~continues_match;
    candidates.positions.store(count, positions, mask);
    candidates.sources.store(count, positions - distances, mask);
    count += std::popcount(mask);
  }
  candidates.positions.store(count, Words{});
  candidates.sources.store(count, Words{});
  candidates.count = count;
}

// Takes eight results of compare_bytes. Returns for each the number of equal bytes before the
// position in its second byte, and the number from the position on in its first.
Quadwords count_equal_bytes(const uint64_t* comparisons) {
  const auto bits = load_vector<Quadwords>(comparisons);
  const Quadwords backward_bits = bits << forward_size | uint64_t{1} << (forward_size - 1);
  const Quadwords forward_bits = bits >> backward_size | uint64_t{1} << forward_size;
  return Quadwords(_mm512_lzcnt_epi64(backward_bits)) << 8 |
         Quadwords(_mm512_popcnt_epi64(~forward_bits & (forward_bits - 1)));
}

// Yields one match per candidate, with an end of zero if it is too short. Lists the indexes of
// those that reach the end of the comparison, and returns their count.
size_t measure_matches(const std::byte* input, const Candidates& candidates, Matches& matches,
                       Column& long_indexes) {
  size_t long_count = 0;
  for (size_t index = 0; index < candidates.count; index += lane_count) {
    alignas(vector_size) std::array<uint64_t, lane_count> comparisons;
#pragma clang loop unroll(full)
    for (size_t lane = 0; lane < lane_count; ++lane) {
      comparisons[lane] = compare_bytes(input - backward_size + candidates.positions[index + lane],
                                        input - backward_size + candidates.sources[index + lane]);
    }
    const auto pack_counts = [&](size_t lane) {
      return _mm512_permutex2var_epi16(count_equal_bytes(&comparisons[lane]), lane_indexes * 4,
                                       count_equal_bytes(&comparisons[lane + 8]));
    };
    const Words counts = _mm512_mask_mov_epi16(pack_counts(0), 0xffff0000, pack_counts(16));
    const Words sizes = clear_other_lanes(get_used_lanes(index, candidates.count), counts & 0xff);
    const Words positions = candidates.positions.load(index);
    const Words sources = candidates.sources.load(index);
    matches.begins.store(index, positions - get_min(counts >> 8, sources));
    matches.ends.store(
        index, clear_other_lanes(find_less(broadcast_word(min_match_size - 1), sizes),
                                 get_min(positions + sizes, broadcast_word(max_match_end))));
    matches.distances.store(index, positions - sources);
    const LaneMask is_long = find_equal(sizes, broadcast_word(forward_size));
    long_indexes.store(long_count, lane_indexes + uint16_t(index), is_long);
    long_count += std::popcount(is_long);
  }
  matches.count = candidates.count;
  return long_count;
}

// A match that ends within an extended one starts anew at the end of that, so that no byte is
// compared often.
void extend_long_matches(const std::byte* input, std::span<const uint16_t> indexes,
                         Matches& matches) {
  size_t end = 0;
  for (const uint16_t index : indexes) {
    if (matches.ends[index] < end) matches.begins[index] = end;
    end = std::max<size_t>(end, matches.ends[index]);
    for (size_t size = vector_size; size == vector_size && end < max_match_end; end += size)
      size = std::countr_zero(compare_bytes(input + end, input + end - matches.distances[index]));
    end = std::min<size_t>(end, max_match_end);
    matches.ends[index] = end;
  }
}

// Afterwards, the ends strictly increase.
void drop_covered_matches(Matches& matches) {
  size_t count = 0;
  Words last_max_ends{};
  for (size_t index = 0; index < matches.count; index += lane_count) {
    const Words ends = matches.ends.load(index);
    const Words max_ends = scan_lanes(ends, last_max_ends, get_max);
    const LaneMask mask = find_less(shift_lanes(max_ends, last_max_ends), ends);
    last_max_ends = max_ends;
    matches.store(count, matches.begins.load(index), ends, matches.distances.load(index), mask);
    count += std::popcount(mask);
  }
  matches.store(count, broadcast_word(block_size), Words{}, Words{}, ~LaneMask{0});
  matches.count = count;
}

// Keeps a match if the part after the previous kept one is long enough, unless the next match
// begins at most one byte after that part. The kept ones may still overlap.
void select_matches(Matches& matches) {
  size_t count = 0;
  uint32_t last_end = 0;
  for (size_t index = 0; index < matches.count; index += lane_count) {
    const Words begins = matches.begins.load(index);
    const Words ends = matches.ends.load(index);
    // The kept part of a match must begin before its limit.
    const Words limits =
        get_min(get_min(_mm512_subs_epu16(ends, broadcast_word(min_match_size - 1)),
                        _mm512_subs_epu16(matches.begins.load(index + 1), broadcast_word(1))),
                broadcast_word(max_match_begin + 1));
    const Words usable_limits = clear_other_lanes(find_less(begins, limits), limits);
    const Lanes lane_limits(usable_limits);
    Lanes last_ends;
#pragma clang loop unroll(full)
    for (size_t lane = 0; lane < lane_count; ++lane) {
      last_ends[lane] = last_end;
      const uint32_t end = matches.ends[index + lane];
      last_end = __builtin_unpredictable(last_end < lane_limits[lane]) ? end : last_end;
    }
    const Words previous_ends = last_ends.load();
    const LaneMask mask = find_less(previous_ends, usable_limits);
    matches.store(count, get_max(begins, previous_ends), ends, matches.distances.load(index), mask);
    count += std::popcount(mask);
  }
  matches.count = count;
}

// Returns the number of bytes that value needs beyond its four bits of the token.
template <typename T>
T get_extension_size(T value) {
  return (value + (max_extension_value - max_token_value)) / max_extension_value;
}

std::byte* write_extension(size_t value, std::byte* output) {
  if (value < max_token_value) return output;
  for (value -= max_token_value; value >= max_extension_value; value -= max_extension_value)
    *output++ = std::byte{max_extension_value};
  *output = std::byte(value);
  return output + 1;
}

// Writes a token and its literals, and nothing past them.
std::byte* write_literals(ByteSpan literals, size_t match_value, std::byte* output) {
  *output = std::byte(std::min<size_t>(literals.size(), max_token_value) << 4 |
                      std::min<size_t>(match_value, max_token_value));
  return copy_bytes(literals, write_extension(literals.size(), output + 1));
}

// Returns the size of the encoding, or zero if it is too long.
size_t write_sequences(const std::byte* input, const Matches& matches, std::byte* output) {
  size_t output_size = 0, input_position = 0;
  for (size_t index = 0; index < matches.count; index += lane_count) {
    const LaneMask used_lanes = get_used_lanes(index, matches.count);
    const size_t used_count = std::popcount(used_lanes);
    const Words begins = matches.begins.load(index);
    const Words ends = matches.ends.load(index);
    const Words literal_begins = shift_lanes(ends, broadcast_word(input_position));
    const Words literal_sizes = begins - literal_begins;
    const Words match_values = ends - begins - min_match_size;
    const Words head_sizes = 1 + get_extension_size(literal_sizes);
    const Words tail_sizes = 2 + get_extension_size(match_values);
    const Words sizes = clear_other_lanes(used_lanes, head_sizes + literal_sizes + tail_sizes);
    const Words output_ends = scan_lanes(sizes, broadcast_word(output_size), add_words);
    output_size = output_ends[lane_count - 1];
    if (output_size > max_block_encoding_size) return 0;
    input_position = matches.ends[index + used_count - 1];

    const Words max_values = broadcast_word(max_token_value);
    const Lanes heads((literal_sizes - max_values) << 8 | get_min(literal_sizes, max_values) << 4 |
                      get_min(match_values, max_values));
    const Lanes head_offsets(output_ends - sizes);
    const Lanes literal_offsets(output_ends - sizes + head_sizes);
    const Lanes literal_positions(literal_begins);
    const Lanes tail_offsets(output_ends - tail_sizes);
    const Lanes match_extensions(match_values - max_values);
    // Each store may write too much, which the next one replaces.
    for (size_t lane = 0; lane < used_count; ++lane) {
      const uint16_t head = heads[lane];
      std::memcpy(output + head_offsets[lane], &head, sizeof(head));
      std::memcpy(output + literal_offsets[lane], input + literal_positions[lane], vector_size);
      std::byte* const tail = output + tail_offsets[lane];
      std::memcpy(tail, &matches.distances[index + lane], sizeof(uint16_t));
      tail[sizeof(uint16_t)] = std::byte(match_extensions[lane]);
    }
    // Those stores have written too little of these sequences.
    LaneMask long_lanes = used_lanes & (find_less(broadcast_word(vector_size), literal_sizes) |
                                        find_less(broadcast_word(3), tail_sizes));
    for (; long_lanes != 0; long_lanes &= long_lanes - 1) {
      const size_t lane = std::countr_zero(long_lanes);
      const ByteSpan literals(input + literal_positions[lane],
                              input + matches.begins[index + lane]);
      const size_t match_value = match_values[lane];
      std::byte* const tail = write_literals(literals, match_value, output + head_offsets[lane]);
      write_extension(match_value, tail + sizeof(uint16_t));
    }
  }
  const ByteSpan literals(input + input_position, input + block_size);
  const size_t size = output_size + 1 + get_extension_size(literals.size()) + literals.size();
  if (size > max_block_encoding_size) return 0;
  write_literals(literals, 0, output + output_size);
  return size;
}

size_t encode_block(const std::byte* block, std::byte* output) {
  // Vectors may be loaded across either end of the copy.
  alignas(vector_size) std::array<std::byte, vector_size + block_size + vector_size> copy;
  std::byte* const input = copy.data() + vector_size;
  std::memset(copy.data(), 0xff, vector_size);
  for (size_t offset = 0; offset < block_size; offset += vector_size)
    std::memcpy(input + offset, block + offset, vector_size);
  std::memset(input + block_size, 0, vector_size);

  Samples samples;
  select_samples(input, samples);
  Candidates candidates;
  find_candidates(samples, candidates);
  Matches matches;
  Column& long_indexes = samples.slots;
  const size_t long_count = measure_matches(input, candidates, matches, long_indexes);
  extend_long_matches(input, std::span(long_indexes.data(), long_count), matches);
  drop_covered_matches(matches);
  select_matches(matches);
  return write_sequences(input, matches, output);
}

}  // namespace
}  // namespace varve

#pragma clang attribute pop

namespace varve {

bool has_lz4_block_encoder() {
  // Every processor with these two has the other extensions.
  return __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vpopcntdq");
}

size_t encode_lz4_block(std::span<const std::byte, block_size> block,
                        std::span<std::byte, block_size> output) {
  return encode_block(block.data(), output.data());
}

}  // namespace varve

#else

namespace varve {

bool has_lz4_block_encoder() { return false; }

size_t encode_lz4_block(std::span<const std::byte, block_size> /*block*/,
                        std::span<std::byte, block_size> /*output*/) {
  VARVE_CHECK(false, "encode_lz4_block needs an x86-64 processor");
  return 0;
}

}  // namespace varve

#endif
