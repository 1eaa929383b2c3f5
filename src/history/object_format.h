#pragma once

#include "base/encoding.h"
#include "base/result.h"
#include "base/units.h"

// What all history objects have in common. An object's checksum is the SHA-256 that names it.
// docs/formats/history.md describes the formats.
namespace varve::history {

// The values are persistent. A data block and a hash page have no header, and so no stored kind.
enum class ObjectKind : uint8_t {
  head = 1,
  interval = 2,
  chunk = 3,
  tree_page = 4,
  layer_leaf = 5,
  hash_page = 6,
  paged_chunk = 8,  // Not 7, which differs from chunk in one bit.
  hinted_hash_page = 9,
};

// Bounds disk sizes and byte ranges, so that sums of two never overflow.
inline constexpr uint64_t max_disk_size = uint64_t{1} << 62;
inline constexpr uint64_t max_block_count = max_disk_size / block_size;

// Returns a writer that holds the header of an object of kind.
ByteWriter start_object(ObjectKind kind);
// Returns whether the header has that kind.
bool has_kind(ObjectKind kind, ByteSpan bytes);
// Checks the header and returns a reader of the rest.
Result<ByteReader> open_object(ObjectKind kind, ByteSpan bytes);
// Checks that reader is valid and has consumed its input.
Status finish_object(ObjectKind kind, const ByteReader& reader);
Status make_format_error(ObjectKind kind, std::string_view problem);

// Reads the length of a list whose elements take at least min_element_size bytes each. A length
// that the remaining input cannot hold invalidates reader and yields zero.
size_t read_list_length(ByteReader& reader, size_t min_element_size);

// Times are stored as differences modulo 2^64, so every value round-trips.
inline void write_time(ByteWriter& writer, WallTime time, WallTime base = {}) {
  writer.write_varint(static_cast<uint64_t>(time.time_since_epoch().count()) -
                      static_cast<uint64_t>(base.time_since_epoch().count()));
}
inline WallTime read_time(ByteReader& reader, WallTime base = {}) {
  const uint64_t count =
      static_cast<uint64_t>(base.time_since_epoch().count()) + reader.read_varint();
  return WallTime(Duration(static_cast<int64_t>(count)));
}
inline void write_duration(ByteWriter& writer, Duration duration) {
  write_time(writer, WallTime(duration));
}
inline Duration read_duration(ByteReader& reader) { return read_time(reader).time_since_epoch(); }

}  // namespace varve::history
