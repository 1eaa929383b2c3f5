#pragma once

#include <optional>
#include <vector>

#include "base/encoding.h"
#include "base/ids.h"
#include "store/local_store_types.h"
#include "store/object_store.h"

// The bytes of a pack file: data extents, one per group commit, and then a footer extent. See
// docs/formats/store.md. These functions perform no I/O and accept arbitrary input.

namespace varve::store {

using varve::format_as;

// Increasing from 1, and never reused.
enum class PackId : uint32_t {};

inline constexpr uint64_t io_alignment = Buffer::direct_io_alignment;
inline constexpr uint32_t max_pack_object_count = 64 * 1024;
inline constexpr uint32_t max_extent_size = 64 * mebibyte;

struct Location {
  PackId pack_id{};
  uint32_t ordinal = 0;  // The index of the object within its pack.
  uint32_t offset = 0;   // Of its RecordHeader.
  uint32_t stored_size = 0;

  // The greater of two locations was written later.
  auto operator<=>(const Location&) const = default;
};

// Returns the write mark that the store had just before it appended the object at location.
inline WriteMark to_write_mark(const Location& location) {
  return WriteMark{uint64_t{get_value(location.pack_id)} << 32 | location.ordinal};
}

struct RecordHeader {
  uint32_t size;
  uint32_t checksum;  // CRC32C of the hash, the stored bytes and size.
};

struct PackEntry {
  // The offset of a key without contents, which has no record.
  static constexpr uint32_t key_only_offset = 1;

  Hash hash;
  uint32_t offset = 0;
  uint32_t stored_size = 0;

  // No record is at offset zero, so that value represents a torn or damaged one.
  bool is_readable() const { return offset != 0; }
  bool operator==(const PackEntry&) const = default;
};

enum class ExtentKind : uint16_t { data = 1, footer = 2 };

// The entries of an extent of version 1 have a fixed size, and a CRC32C, which a guest can forge.
inline constexpr uint32_t keyed_extent_version = 2;

struct ExtentHeader {
  uint32_t magic = 0x4b505256;  // "VRPK"
  uint32_t version = 1;
  StoreId salt{};  // Unknown to tenants, so that the contents of a block cannot pass for a header.
  PackId pack_id{};
  ExtentKind kind{};
  uint16_t layout = 0;  // Zero: whole objects. Other values are reserved for erasure coding.
  uint32_t offset = 0;
  uint32_t size = 0;  // With padding.
  uint32_t first_ordinal = 0;
  uint32_t object_count = 0;
  uint32_t entries_checksum = 0;
  uint32_t checksum = 0;  // CRC32C of the preceding fields.
};
static_assert(PlainData<ExtentHeader> && sizeof(ExtentHeader) == 48 && sizeof(PackEntry) == 40);

inline uint64_t get_record_size(uint64_t stored_size) {
  return stored_size == 0 ? 0 : sizeof(RecordHeader) + stored_size;
}
// Returns the most bytes that an object takes in a pack, with its two entries. If it were fewer
// than the actual ones, compaction would copy packs that have no garbage.
inline uint64_t get_packed_size(uint64_t stored_size) {
  return get_record_size(stored_size) +
         2 * (stored_size == 0 ? 1 + sizeof(Hash) : sizeof(PackEntry));
}
inline uint64_t get_max_directory_size(uint64_t object_count) {
  return sizeof(ExtentHeader) + object_count * sizeof(PackEntry);
}
// Returns the bytes of a header and entries. It does not depend on their offsets.
uint64_t compute_directory_size(uint32_t version, std::span<const PackEntry> entries);

// Writes get_record_size(object.bytes.size()) bytes. object.bytes is not empty.
void encode_record(const EncodedObject& object, std::byte* destination);
// Returns nullopt unless record is an intact record of hash. The result shares record.
std::optional<EncodedObject> decode_record(const Hash& hash, const Buffer& record);

// Writes header, with its count and checksums, and entries into extent, which has header.size
// bytes. The header of a footer is at the end, so that it is found from the size of the file.
void encode_extent_directory(ExtentHeader header, std::span<const PackEntry> entries,
                             MutableByteSpan extent);
// Returns nullopt unless bytes starts with an intact header of pack_id whose sizes are consistent.
std::optional<ExtentHeader> decode_extent_header(ByteSpan bytes, PackId pack_id);
// Returns nullopt if the entries of extent are truncated or damaged.
std::optional<std::vector<PackEntry>> decode_extent_entries(const ExtentHeader& header,
                                                            ByteSpan extent);

}  // namespace varve::store
