#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/lz4_block_encoder.h"

// With sanitizers, the compiler cannot unroll every loop that asks for it.
#pragma clang diagnostic ignored "-Wpass-failed"

namespace varve {

// liblz4 spends most of its time on mispredicted branches. This encoder instead runs passes over
// lists of positions, a vector at a time, with almost no branch on the data. Only measure_matches
// and extend_long_matches assert that bytes are equal, and both compare them. The passes before
// them produce hints, and those after them only drop matches or move their beginnings forward.
// Vectors has the operations that depend on the instruction set; lz4_encoder_avx2.cc describes
// them. A file includes this one under its target attribute, and after the headers that this
// includes.
template <typename Vectors>
class Lz4Passes {
 public:
  static size_t encode_block(const std::byte* block, std::byte* output) {
    // Vectors may be loaded across either end of the copy.
    alignas(vector_size) std::array<std::byte, literal_copy_size + block_size + literal_copy_size>
        copy;
    std::byte* const input = copy.data() + literal_copy_size;
    std::memset(copy.data(), 0xff, literal_copy_size);
    std::memcpy(input, block, block_size);
    std::memset(input + block_size, 0, literal_copy_size);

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

 private:
  using Bytes = typename Vectors::Bytes;
  using Words = typename Vectors::Words;
  using Mask = typename Vectors::Mask;
  using Selection = typename Vectors::Selection;

  static constexpr uint16_t vector_size = sizeof(Bytes);
  static constexpr uint16_t lane_count = vector_size / sizeof(uint16_t);
  // The format requires these.
  static constexpr uint16_t min_match_size = 4;
  static constexpr uint16_t max_match_begin = block_size - 12;
  static constexpr uint16_t max_match_end = block_size - 5;
  static constexpr uint16_t max_token_value = 15;
  static constexpr uint16_t max_extension_value = 255;

  static constexpr int position_bit_count = 12;
  static_assert(block_size == 1 << position_bit_count);
  static constexpr int slot_bit_count = 12;
  static constexpr size_t max_sample_count = block_size / vector_size * lane_count;
  // One comparison covers this many bytes before and from a position.
  static constexpr uint16_t backward_size = Vectors::backward_size;
  static constexpr uint16_t forward_size = vector_size - backward_size;
  static constexpr uint16_t literal_copy_size = 64;

  template <typename Vector>
  static Vector load_vector(const void* source) {
    Vector vector;
    std::memcpy(&vector, source, sizeof(vector));
    return vector;
  }

  static Words broadcast_word(uint16_t value) { return Words{} + value; }
  static Words get_min(Words left, Words right) { return __builtin_elementwise_min(left, right); }
  static Words get_max(Words left, Words right) { return __builtin_elementwise_max(left, right); }
  static Words add_words(Words left, Words right) { return left + right; }
  // Both are below 2^15.
  static Mask find_less(Words left, Words right) { return Mask(left) < Mask(right); }
  static Words clear_other_lanes(Mask mask, Words words) { return Words(mask) & words; }

  // Returns the lanes of the vector at index that belong to a list of count elements.
  static Mask get_used_lanes(size_t index, size_t count) {
    return find_less(Vectors::lane_indexes, broadcast_word(count - index));
  }

  static auto compare_bytes(const std::byte* left, const std::byte* right) {
    return Vectors::find_equal_bytes(load_vector<Bytes>(left), load_vector<Bytes>(right));
  }

  // A vector in memory, for a scalar loop.
  struct alignas(vector_size) Lanes : std::array<uint16_t, lane_count> {
    Lanes() = default;
    explicit Lanes(Words words) {
      std::memcpy(this->data(), &words, vector_size);
      keep_in_memory();
    }
    Words load() {
      keep_in_memory();
      return load_vector<Words>(this->data());
    }
    // Otherwise the compiler moves each lane between registers, which is several times slower.
    void keep_in_memory() { asm("" : "+m"(*this)); }
  };

  // A column of a list. It is uninitialized, and has space for a vector past its last element.
  struct alignas(vector_size) Column : std::array<uint16_t, max_sample_count + lane_count> {
    Words load(size_t index) const { return load_vector<Words>(this->data() + index); }
    void store(size_t index, Words words) {
      std::memcpy(this->data() + index, &words, vector_size);
    }
    // Stores the selected lanes consecutively. The rest of a vector's size gets arbitrary values.
    void store(size_t index, Words words, const Selection& selection) {
      selection.store_lanes(words, this->data() + index);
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
    void store(size_t index, Words begin, Words end, Words distance, const Selection& selection) {
      begins.store(index, begin, selection);
      ends.store(index, end, selection);
      distances.store(index, distance, selection);
    }

    Column begins;
    Column ends;
    Column distances;
    size_t count = 0;
  };

  // Takes about a third of the positions: those whose second byte is a local minimum. That depends
  // only on the contents, so both sides of a match have their samples at the same offsets. A run of
  // one byte has two samples, which find each other, and one more per vector, since a ByteSelection
  // may omit those.
  static void select_samples(const std::byte* input, Samples& samples) {
    size_t count = 0;
    for (uint16_t offset = 0; offset < block_size; offset += vector_size) {
      const auto load_shifted = [&](int shift) {
        return load_vector<Bytes>(input + offset + shift);
      };
      const Bytes first = load_shifted(0), second = load_shifted(1), third = load_shifted(2),
                  fourth = load_shifted(3);
      const Bytes changes = (first ^ load_shifted(-2)) | (first ^ load_shifted(-1)) |
                            (first ^ second) | (first ^ third) | (first ^ fourth) | Bytes{1};
      const typename Vectors::ByteSelection selection(
          (second <= __builtin_elementwise_min(first, third)) & (changes != 0));
      const Words hashes =
          (selection.get_pairs(first, second) * 0x79b1 + selection.get_pairs(third, fourth)) *
          0x9e37;
      selection.store_lanes(hashes >> (16 - slot_bit_count), &samples.slots[count]);
      selection.store_lanes(hashes << position_bit_count | (selection.get_indexes() + offset),
                            &samples.entries[count]);
      count += selection.count;
    }
    samples.slots.store(count, Words{});
    samples.entries.store(count, Words{});
    samples.count = count;
  }

  // Pairs each sample with the latest one that has its hash.
  static void find_candidates(Samples& samples, Candidates& candidates) {
    alignas(vector_size) std::array<uint16_t, 1 << slot_bit_count> table;
    table.fill(UINT16_MAX);
    size_t count = 0;
    Words last_positions{}, last_distances{};
    for (size_t index = 0, sample_count = samples.count; index < sample_count;
         index += lane_count) {
      Words previous_entries{};
#pragma clang loop unroll(full)
      for (size_t lane = 0; lane < lane_count; ++lane) {
        previous_entries[lane] =
            std::exchange(table[samples.slots[index + lane]], samples.entries[index + lane]);
      }
      const Words positions = samples.entries.load(index) % uint16_t{block_size};
      // An empty slot or another tag yields a distance outside [1, position].
      const Words differences = samples.entries.load(index) - previous_entries;
      const Mask has_source = differences - 1 < positions;
      const Words distances = clear_other_lanes(has_source, differences);
      const Mask continues_match =
          (distances == Vectors::shift_lanes(distances, last_distances)) &
          find_less(positions - Vectors::shift_lanes(positions, last_positions),
                    broadcast_word(min_match_size + 1));
      last_positions = positions;
      last_distances = distances;
      const Selection selection(has_source & ~continues_match);
      candidates.positions.store(count, positions, selection);
      candidates.sources.store(count, positions - distances, selection);
      count += selection.count;
    }
    candidates.positions.store(count, Words{});
    candidates.sources.store(count, Words{});
    candidates.count = count;
  }

  // Yields one match per candidate, with an end of zero if it is too short. Lists the indexes of
  // those that reach the end of the comparison, and returns their count.
  static size_t measure_matches(const std::byte* input, const Candidates& candidates,
                                Matches& matches, Column& long_indexes) {
    alignas(vector_size) std::array<typename Vectors::ByteBits, max_sample_count + lane_count>
        comparisons;
    for (size_t first = 0; first < candidates.count; first += lane_count) {
#pragma clang loop unroll(full)
      for (size_t index = first; index < first + lane_count; ++index) {
        comparisons[index] = compare_bytes(input - backward_size + candidates.positions[index],
                                           input - backward_size + candidates.sources[index]);
      }
    }
    size_t long_count = 0;
    for (size_t index = 0; index < candidates.count; index += lane_count) {
      const auto [backward_sizes, forward_sizes] = Vectors::count_equal_bytes(&comparisons[index]);
      const Words sizes = clear_other_lanes(get_used_lanes(index, candidates.count), forward_sizes);
      const Words positions = candidates.positions.load(index);
      const Words sources = candidates.sources.load(index);
      matches.begins.store(index, positions - get_min(backward_sizes, sources));
      matches.ends.store(
          index, clear_other_lanes(find_less(broadcast_word(min_match_size - 1), sizes),
                                   get_min(positions + sizes, broadcast_word(max_match_end))));
      matches.distances.store(index, positions - sources);
      const Selection long_lanes(sizes == forward_size);
      long_indexes.store(long_count, Vectors::lane_indexes + uint16_t(index), long_lanes);
      long_count += long_lanes.count;
    }
    matches.count = candidates.count;
    return long_count;
  }

  // A match that ends within an extended one starts anew at the end of that, so that no byte is
  // compared often.
  static void extend_long_matches(const std::byte* input, std::span<const uint16_t> indexes,
                                  Matches& matches) {
    size_t end = 0;
    for (const uint16_t index : indexes) {
      const size_t begin = matches.begins[index], known_end = matches.ends[index];
      matches.begins[index] = __builtin_unpredictable(known_end < end) ? end : begin;
      end = std::max(end, known_end);
      for (size_t size = vector_size; size == vector_size && end < max_match_end; end += size)
        size = std::countr_one(compare_bytes(input + end, input + end - matches.distances[index]));
      end = std::min<size_t>(end, max_match_end);
      matches.ends[index] = end;
    }
  }

  // Afterwards, the ends strictly increase.
  static void drop_covered_matches(Matches& matches) {
    size_t count = 0;
    Words last_max_ends{};
    for (size_t index = 0; index < matches.count; index += lane_count) {
      const Words ends = matches.ends.load(index);
      const Words max_ends = Vectors::scan_lanes(ends, last_max_ends, get_max);
      const Selection selection(find_less(Vectors::shift_lanes(max_ends, last_max_ends), ends));
      last_max_ends = max_ends;
      matches.store(count, matches.begins.load(index), ends, matches.distances.load(index),
                    selection);
      count += selection.count;
    }
    matches.begins.store(count, broadcast_word(block_size));
    matches.ends.store(count, Words{});
    matches.distances.store(count, Words{});
    matches.count = count;
  }

  // Keeps a match if the part after the previous kept one is long enough, unless the next match
  // begins at most one byte after that part. The kept ones are cut so that they do not overlap.
  static void select_matches(Matches& matches) {
    size_t count = 0;
    uint32_t last_end = 0;
    for (size_t index = 0; index < matches.count; index += lane_count) {
      const Words begins = matches.begins.load(index);
      const Words ends = matches.ends.load(index);
      // The kept part of a match must begin before its limit.
      const Words limits = get_min(
          get_min(__builtin_elementwise_sub_sat(ends, broadcast_word(min_match_size - 1)),
                  __builtin_elementwise_sub_sat(matches.begins.load(index + 1), broadcast_word(1))),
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
      const Selection selection(find_less(previous_ends, usable_limits));
      matches.store(count, get_max(begins, previous_ends), ends, matches.distances.load(index),
                    selection);
      count += selection.count;
    }
    matches.count = count;
  }

  // Returns the number of bytes that value needs beyond its four bits of the token.
  template <typename T>
  static T get_extension_size(T value) {
    return (value + (max_extension_value - max_token_value)) / max_extension_value;
  }

  static std::byte* write_extension(size_t value, std::byte* output) {
    if (value < max_token_value) return output;
    for (value -= max_token_value; value >= max_extension_value; value -= max_extension_value)
      *output++ = std::byte{max_extension_value};
    *output = std::byte(value);
    return output + 1;
  }

  // Writes a token and its literals, and nothing past them.
  static std::byte* write_literals(ByteSpan literals, size_t match_value, std::byte* output) {
    *output = std::byte(std::min<size_t>(literals.size(), max_token_value) << 4 |
                        std::min<size_t>(match_value, max_token_value));
    return copy_bytes(literals, write_extension(literals.size(), output + 1));
  }

  // Returns the size of the encoding, or zero if it is too long.
  static size_t write_sequences(const std::byte* input, const Matches& matches, std::byte* output) {
    size_t output_size = 0, input_position = 0;
    for (size_t index = 0; index < matches.count; index += lane_count) {
      const Mask used_lanes = get_used_lanes(index, matches.count);
      const size_t used_count = std::min<size_t>(matches.count - index, lane_count);
      const Words begins = matches.begins.load(index);
      const Words ends = matches.ends.load(index);
      const Words literal_begins = Vectors::shift_lanes(ends, broadcast_word(input_position));
      const Words literal_sizes = begins - literal_begins;
      const Words match_values = ends - begins - min_match_size;
      const Words head_sizes = 1 + get_extension_size(literal_sizes);
      const Words tail_sizes = 2 + get_extension_size(match_values);
      const Words sizes = clear_other_lanes(used_lanes, head_sizes + literal_sizes + tail_sizes);
      const Words output_ends = Vectors::scan_lanes(sizes, broadcast_word(output_size), add_words);
      output_size = output_ends[lane_count - 1];
      if (output_size > max_block_encoding_size) return 0;
      input_position = matches.ends[index + used_count - 1];

      const Words max_values = broadcast_word(max_token_value);
      const Lanes heads((literal_sizes - max_values) << 8 |
                        get_min(literal_sizes, max_values) << 4 |
                        get_min(match_values, max_values));
      const Lanes head_offsets(output_ends - sizes);
      const Lanes literal_offsets(output_ends - sizes + head_sizes);
      const Lanes literal_positions(literal_begins);
      const Lanes tail_offsets(output_ends - tail_sizes);
      const Lanes match_extensions(match_values - max_values);
      // Each store may write too much, which the next one replaces.
      for (size_t lane = 0; lane < used_count; ++lane) {
        std::memcpy(output + head_offsets[lane], &heads[lane], sizeof(uint16_t));
        std::memcpy(output + literal_offsets[lane], input + literal_positions[lane],
                    literal_copy_size);
        std::byte* const tail = output + tail_offsets[lane];
        std::memcpy(tail, &matches.distances[index + lane], sizeof(uint16_t));
        tail[sizeof(uint16_t)] = std::byte(match_extensions[lane]);
      }
      // Those stores have written too little of these sequences.
      const Mask is_long =
          used_lanes & (find_less(broadcast_word(literal_copy_size), literal_sizes) |
                        find_less(broadcast_word(3), tail_sizes));
      for (uint32_t bits = Vectors::get_lane_bits(is_long); bits != 0; bits &= bits - 1) {
        const size_t lane = std::countr_zero(bits);
        const size_t begin = matches.begins[index + lane];
        const size_t match_value = matches.ends[index + lane] - begin - min_match_size;
        std::byte* const tail = write_literals({input + literal_positions[lane], input + begin},
                                               match_value, output + head_offsets[lane]);
        write_extension(match_value, tail + sizeof(uint16_t));
      }
    }
    const ByteSpan literals(input + input_position, input + block_size);
    const size_t size = output_size + 1 + get_extension_size(literals.size()) + literals.size();
    if (size > max_block_encoding_size) return 0;
    write_literals(literals, 0, output + output_size);
    return size;
  }
};

}  // namespace varve
