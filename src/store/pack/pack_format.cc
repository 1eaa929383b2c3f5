#include "store/pack/pack_format.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/streaming_copy.h"
#include "store/object_encoding.h"

namespace varve::store {

namespace {

uint32_t compute_record_checksum(const EncodedObject& object) {
  return compute_crc32c(get_object_bytes(object.size), object.checksum);
}

uint32_t compute_header_checksum(const ExtentHeader& header) {
  return compute_crc32c(get_object_bytes(header).first(offsetof(ExtentHeader, checksum)));
}

uint32_t compute_entries_checksum(const ExtentHeader& header, ByteSpan entries) {
  if (header.version < keyed_extent_version) return compute_crc32c(entries);
  return compute_keyed_checksum(ChecksumKey{get_value(header.salt)}, entries);
}

size_t get_entries_offset(const ExtentHeader& header) {
  return header.kind == ExtentKind::data ? sizeof(ExtentHeader) : 0;
}

bool is_record_in_bounds(const ExtentHeader& header, const PackEntry& entry) {
  const bool is_data = header.kind == ExtentKind::data;
  const uint64_t start = is_data ? header.offset + get_records_offset(header.object_count) : 1;
  const uint64_t end = uint64_t{header.offset} + (is_data ? header.size : 0);
  return entry.stored_size <= max_object_size && entry.offset >= start &&
         entry.offset + get_record_size(entry.stored_size) <= end;
}

}  // namespace

void encode_record(const EncodedObject& object, std::byte* destination) {
  const RecordHeader header{.size = object.size, .checksum = compute_record_checksum(object)};
  copy_bytes_for_device(object.bytes, copy_bytes(get_object_bytes(header), destination));
}

std::optional<EncodedObject> decode_record(const Hash& hash, const Buffer& record) {
  ByteReader reader(record);
  const auto header = reader.read<RecordHeader>();
  if (!reader.is_valid()) return std::nullopt;
  EncodedObject object{.hash = hash, .bytes = record.slice(sizeof(header)), .size = header.size};
  object.checksum = compute_object_checksum(object);
  if (header.checksum != compute_record_checksum(object)) return std::nullopt;
  return object;
}

void encode_extent_directory(ExtentHeader header, std::span<const PackEntry> entries,
                             MutableByteSpan extent) {
  const ByteSpan entry_bytes = std::as_bytes(entries);
  header.object_count = entries.size();
  header.entries_checksum = compute_entries_checksum(header, entry_bytes);
  header.checksum = compute_header_checksum(header);
  copy_bytes(entry_bytes, extent.subspan(get_entries_offset(header)).data());
  const size_t header_offset = header.kind == ExtentKind::data ? 0 : header.size - sizeof(header);
  std::ranges::copy(get_object_bytes(header), extent.subspan(header_offset).begin());
}

std::optional<ExtentHeader> decode_extent_header(ByteSpan bytes, PackId pack_id) {
  ByteReader reader(bytes);
  const auto header = reader.read<ExtentHeader>();
  const ExtentHeader expected;
  const bool is_valid =
      reader.is_valid() && header.checksum == compute_header_checksum(header) &&
      header.magic == expected.magic &&
      (header.version == expected.version || header.version == keyed_extent_version) &&
      header.layout == expected.layout && header.pack_id == pack_id &&
      (header.kind == ExtentKind::data || header.kind == ExtentKind::footer) &&
      header.size % io_alignment == 0 && header.size <= max_extent_size &&
      header.size >= get_records_offset(header.object_count) &&
      uint64_t{header.first_ordinal} + header.object_count <= max_pack_object_count;
  if (!is_valid) return std::nullopt;
  return header;
}

std::optional<std::vector<PackEntry>> decode_extent_entries(const ExtentHeader& header,
                                                            ByteSpan extent) {
  ByteReader reader(extent);
  reader.read_bytes(get_entries_offset(header));
  const ByteSpan bytes = reader.read_bytes(header.object_count * sizeof(PackEntry));
  if (!reader.is_valid() || compute_entries_checksum(header, bytes) != header.entries_checksum)
    return std::nullopt;
  std::vector<PackEntry> entries(header.object_count);
  copy_bytes(bytes, std::as_writable_bytes(std::span(entries)).data());
  for (const PackEntry& entry : entries) {
    if (!is_record_in_bounds(header, entry)) return std::nullopt;
  }
  return entries;
}

}  // namespace varve::store
