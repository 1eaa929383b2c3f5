#include "store/pack/pack_format.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/streaming_copy.h"
#include "store/object_encoding.h"
#include "store/pack/entry_encoding.h"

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

bool is_record_in_bounds(const ExtentHeader& header, size_t entries_size, const PackEntry& entry) {
  if (entry.stored_size == 0) return entry.is_readable();
  const bool is_data = header.kind == ExtentKind::data;
  const uint64_t start = is_data ? header.offset + sizeof(ExtentHeader) + entries_size : 1;
  const uint64_t end = uint64_t{header.offset} + (is_data ? header.size : 0);
  return entry.stored_size <= max_object_size && entry.offset >= start &&
         entry.offset + get_record_size(entry.stored_size) <= end;
}

}  // namespace

uint64_t compute_directory_size(uint32_t version, std::span<const PackEntry> entries) {
  return sizeof(ExtentHeader) +
         (version < keyed_extent_version ? entries.size_bytes() : compute_encoded_size(entries));
}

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
  std::byte* const start = extent.subspan(get_entries_offset(header)).data();
  const std::byte* const end = header.version < keyed_extent_version
                                   ? copy_bytes(std::as_bytes(entries), start)
                                   : encode_entries(entries, start);
  header.object_count = entries.size();
  header.entries_checksum = compute_entries_checksum(header, {start, end});
  header.checksum = compute_header_checksum(header);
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
      header.size >= sizeof(header) + header.object_count * min_encoded_entry_size &&
      uint64_t{header.first_ordinal} + header.object_count <= max_pack_object_count;
  if (!is_valid) return std::nullopt;
  return header;
}

std::optional<std::vector<PackEntry>> decode_extent_entries(const ExtentHeader& header,
                                                            ByteSpan extent) {
  ByteReader reader(extent);
  reader.read_bytes(get_entries_offset(header));
  const ByteSpan rest = extent.last(reader.get_remaining_size());
  std::vector<PackEntry> entries(header.object_count);
  if (header.version < keyed_extent_version) {
    const MutableByteSpan destination = std::as_writable_bytes(std::span(entries));
    copy_bytes(reader.read_bytes(destination.size()), destination.data());
  } else {
    decode_entries(reader, entries);
  }
  const ByteSpan bytes = rest.first(rest.size() - reader.get_remaining_size());
  if (!reader.is_valid() || compute_entries_checksum(header, bytes) != header.entries_checksum)
    return std::nullopt;
  for (const PackEntry& entry : entries) {
    if (!is_record_in_bounds(header, bytes.size(), entry)) return std::nullopt;
  }
  return entries;
}

}  // namespace varve::store
