#include "store/pack/entry_encoding.h"

#include "store/record_key.h"

namespace varve::store {

namespace {

// The low four bits of an entry's first byte. In an abbreviated locator, the high four bits are
// the fragment index.
enum class EntryKind : uint8_t { record = 1, key = 2, abbreviated_locator = 3 };

constexpr size_t stored_size_width = 3;
static_assert(max_object_size < size_t{1} << (8 * stored_size_width));

// The bits of words 2 and 3 of a locator key that hold the stripe id.
constexpr int fragment_index_shift = 60;
constexpr uint64_t word_2_stripe_mask = (uint64_t{1} << fragment_index_shift) - 1;
constexpr uint64_t word_3_stripe_mask = UINT32_MAX;

EntryKind select_kind(std::span<const PackEntry> entries, size_t index) {
  if (entries[index].stored_size != 0) return EntryKind::record;
  if (index == 0) return EntryKind::key;
  const Hash& key = entries[index].hash;
  const Hash& previous_key = entries[index - 1].hash;
  const bool is_same_stripe =
      ((key.get_word(2) ^ previous_key.get_word(2)) & word_2_stripe_mask) == 0 &&
      ((key.get_word(3) ^ previous_key.get_word(3)) & word_3_stripe_mask) == 0;
  return is_same_stripe ? EntryKind::abbreviated_locator : EntryKind::key;
}

Hash read_abbreviated_locator(ByteReader& reader, uint64_t fragment_index,
                              const Hash& previous_key) {
  const auto prefix = reader.read<std::array<uint64_t, 2>>();
  const uint64_t position = reader.read<uint32_t>();
  return std::bit_cast<Hash>(std::array<uint64_t, 4>{
      prefix[0], prefix[1],
      (previous_key.get_word(2) & word_2_stripe_mask) | fragment_index << fragment_index_shift,
      (previous_key.get_word(3) & word_3_stripe_mask) | position << 32});
}

}  // namespace

size_t compute_encoded_size(std::span<const PackEntry> entries) {
  size_t size = 0;
  for (size_t index = 0; index < entries.size(); ++index) {
    switch (select_kind(entries, index)) {
      case EntryKind::record:
        size += sizeof(PackEntry);
        break;
      case EntryKind::key:
        size += sizeof(EntryKind) + sizeof(Hash);
        break;
      case EntryKind::abbreviated_locator:
        size += min_encoded_entry_size;
    }
  }
  return size;
}

std::byte* encode_entries(std::span<const PackEntry> entries, std::byte* destination) {
  const auto write_bytes = [&](ByteSpan bytes) { destination = copy_bytes(bytes, destination); };
  for (size_t index = 0; index < entries.size(); ++index) {
    const auto& [key, offset, stored_size] = entries[index];
    const EntryKind kind = select_kind(entries, index);
    std::byte& first_byte = *destination++ = std::byte{get_value(kind)};
    if (kind == EntryKind::abbreviated_locator) {
      first_byte |= static_cast<std::byte>(key.get_word(2) >> fragment_index_shift << 4);
      write_bytes(get_object_bytes(key).first(key_prefix_size));
      write_bytes(get_object_bytes(key).last(sizeof(uint32_t)));
      continue;
    }
    write_bytes(get_object_bytes(key));
    if (kind == EntryKind::key) continue;
    write_bytes(get_object_bytes(offset));
    write_bytes(get_object_bytes(stored_size).first(stored_size_width));
  }
  return destination;
}

void decode_entries(ByteReader& reader, std::span<PackEntry> entries) {
  Hash previous_key;
  for (PackEntry& entry : entries) {
    const auto first_byte = reader.read<uint8_t>();
    entry = {.offset = PackEntry::key_only_offset};
    switch (static_cast<EntryKind>(first_byte % 16)) {
      case EntryKind::record:
        entry.hash = reader.read<Hash>();
        entry.offset = reader.read<uint32_t>();
        copy_bytes(reader.read_bytes(stored_size_width),
                   reinterpret_cast<std::byte*>(&entry.stored_size));
        break;
      case EntryKind::key:
        entry.hash = reader.read<Hash>();
        break;
      case EntryKind::abbreviated_locator:
        entry.hash = read_abbreviated_locator(reader, first_byte / 16, previous_key);
        break;
      default:
        reader.invalidate();
    }
    if (!reader.is_valid()) return;
    previous_key = entry.hash;
  }
}

}  // namespace varve::store
