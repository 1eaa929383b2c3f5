#pragma once

#include "base/checksum.h"
#include "base/encoding.h"
#include "base/result.h"
#include "log/entry.h"
#include "log/payload_compression.h"

// A batch is a BatchHeader, entry_count EntryRecords, from version 2 on a ChecksumKey, and the
// payloads. It has the same bytes on the wire and on disk, and in every segment. See
// docs/formats/log.md.

namespace varve::log {

inline constexpr uint16_t unkeyed_batch_version = 1;
inline constexpr uint16_t keyed_batch_version = 2;
inline constexpr uint16_t fragment_version = 3;  // See batch_coding.h.
// Represents the key of a batch of version 1, whose checksums are CRC32C.
inline constexpr ChecksumKey no_checksum_key{};
inline constexpr uint32_t max_batch_entry_count = 4096;

struct BatchHeader {
  uint32_t checksum = 0;  // Of the rest of the prefix, which is all but the payloads.
  uint16_t version = unkeyed_batch_version;
  uint16_t fragment_index = 0;
  StreamId stream_id{};
  BatchNumber batch_number{};
  BatchNumber acknowledged_through{};  // The writer's durable batch number at the first send.
  uint32_t entry_count = 0;
  uint32_t payload_size = 0;

  bool is_fragment() const { return version == fragment_version; }
  size_t get_prefix_size() const;
  size_t get_batch_size() const { return get_prefix_size() + payload_size; }
};
static_assert(sizeof(BatchHeader) == 40 && PlainData<BatchHeader>);

struct EntryRecord {
  static constexpr uint8_t reference_flag = 1;
  static constexpr uint8_t keyed_checksum_flag = 2;
  static constexpr uint8_t floor_flag = 8;
  static constexpr uint8_t locators_flag = 16;
  static constexpr uint8_t detachment_flag = 32;
  // The record is no entry. Its offset is the joined_attachment_id of the record before it.
  static constexpr uint8_t join_flag = 4;

  DiskId disk_id{};
  SequenceNumber sequence{};
  int64_t timestamp_ns = 0;
  SessionId session_id{};
  uint64_t request_number = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
  DiskEpoch disk_epoch{};
  uint32_t payload_checksum = 0;
  Operation operation = Operation::write;
  uint8_t flags = 0;
  uint16_t compressed_unit_count = 0;  // Zero unless the payload is compressed.

  // The size within the batch.
  uint32_t get_payload_size() const {
    if (operation != Operation::write) return 0;
    if (compressed_unit_count != 0) return compressed_unit_count * compressed_size_unit;
    if ((flags & reference_flag) == 0) return length;
    return get_reference_size(get_padded_length(offset, length), (flags & locators_flag) != 0);
  }
};
static_assert(sizeof(EntryRecord) == 64 && PlainData<EntryRecord>);

inline size_t BatchHeader::get_prefix_size() const {
  return sizeof(BatchHeader) + size_t{entry_count} * sizeof(EntryRecord) +
         (version >= keyed_batch_version ? sizeof(ChecksumKey) : 0);
}

inline uint32_t get_piece_size(uint32_t payload_size) { return payload_size - payload_size / 2; }
// Includes the checksum that follows a piece in its fragment.
inline uint32_t get_stored_piece_size(uint32_t payload_size) {
  return payload_size == 0 ? 0 : get_piece_size(payload_size) + sizeof(uint32_t);
}

uint32_t compute_batch_checksum(ChecksumKey key, ByteSpan bytes);
uint32_t compute_piece_checksum(ChecksumKey key, ByteSpan piece, uint32_t payload_checksum,
                                uint32_t fragment_index);
// bytes are what the batch or fragment with that header stores of one payload.
bool is_stored_payload_valid(const BatchHeader& header, ChecksumKey key, ByteSpan bytes,
                             uint32_t payload_checksum);
// bytes start with the whole prefix of a batch.
ChecksumKey get_checksum_key(ByteSpan bytes);

// The payload of a write without a reference is compressed if it is shorter than header.length.
EntryRecord encode_entry(const EntryHeader& header, ByteSpan payload, ChecksumKey key);
EntryHeader decode_entry(const EntryRecord& record);
// Returns the record that follows the one of header if that has a joined_attachment_id.
EntryRecord encode_join(const EntryHeader& header, ChecksumKey key);

// Writes header, with its checksum, before the rest of the prefix that bytes already has.
void write_batch_header(BatchHeader header, const Buffer& bytes);

// Returns the prefix of a batch. Sets the version, the counts and the checksum.
Buffer encode_batch_prefix(BatchHeader header, std::span<const EntryRecord> records,
                           ChecksumKey key);

enum class PayloadCheck { sizes, checksums };

// Verifies the batch or fragment at the start of bytes. Errors are kDataLoss.
Result<BatchHeader> verify_batch(ByteSpan bytes,
                                 PayloadCheck payload_check = PayloadCheck::checksums);

// From the start of the prefix.
struct PayloadOffsets {
  uint32_t in_batch = 0;
  uint32_t in_fragment = 0;
};

// Calls visit(record, offsets) for each entry of a verified prefix.
template <typename Visitor>
void for_each_entry_record(ByteSpan prefix, Visitor visit) {
  ByteReader reader(prefix);
  const auto header = reader.read<BatchHeader>();
  const uint32_t prefix_size = header.get_prefix_size();
  PayloadOffsets offsets{prefix_size, prefix_size};
  for (uint32_t entry_index = 0; entry_index < header.entry_count; ++entry_index) {
    const auto record = reader.read<EntryRecord>();
    visit(record, offsets);
    offsets.in_batch += record.get_payload_size();
    offsets.in_fragment += get_stored_piece_size(record.get_payload_size());
  }
}

}  // namespace varve::log
