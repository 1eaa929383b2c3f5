#include "backup/locations.h"

#include <fmt/format.h>

#include <charconv>

namespace varve::backup {
namespace {

constexpr size_t number_digit_count = 16;

// Returns zero for invalid text. Callers compare the formatted result with their input.
uint64_t parse_number(std::string_view text, size_t offset) {
  const std::string_view digits = text.substr(std::min(offset, text.size()), number_digit_count);
  uint64_t number = 0;
  std::from_chars(digits.begin(), digits.end(), number, 16);
  return number;
}

}  // namespace

std::optional<PackId> PackId::parse_key(std::string_view key) {
  const size_t offset = std::string_view(pack_key_prefix).size();
  const PackId id{parse_number(key, offset), parse_number(key, offset + number_digit_count + 1),
                  parse_number(key, offset + 2 * number_digit_count + 1)};
  return id.get_key() == key ? std::optional(id) : std::nullopt;
}

format::Pack PackId::encode() const {
  format::Pack pack;
  pack.set_generation(generation);
  pack.set_random_high(random_high);
  pack.set_random_low(random_low);
  return pack;
}

std::string PackId::get_key() const {
  return fmt::format("{}{:016x}-{:016x}{:016x}", pack_key_prefix, generation, random_high,
                     random_low);
}

format::Frame FrameLocation::encode() const {
  format::Frame frame;
  *frame.mutable_pack() = pack.encode();
  frame.set_offset(offset);
  frame.set_size(size);
  return frame;
}

std::string get_shard_prefix(uint32_t shard_index) {
  return shard_index == 0 ? std::string() : fmt::format("shards/{}/", shard_index);
}

std::string get_manifest_key(uint64_t number) {
  return fmt::format("{}{:016x}", manifest_key_prefix, number);
}

std::optional<uint64_t> parse_manifest_key(std::string_view key) {
  const uint64_t number = parse_number(key, std::string_view(manifest_key_prefix).size());
  return get_manifest_key(number) == key ? std::optional(number) : std::nullopt;
}

}  // namespace varve::backup
