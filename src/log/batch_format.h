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

inline constexpr uint32_t unkeyed_batch_version = 1;
inline constexpr uint32_t keyed_batch_version = 2;
// Stands for the key of a batch of version 1, whose checksums are CRC32C.
inline constexpr ChecksumKey no_checksum_key{};
inline constexpr uint32_t max_batch_entry_count = 4096;

struct BatchHeader {
  uint32_t checksum = 0;  // Of the rest of the prefix, which is all but the payloads.
  uint32_t version = unkeyed_batch_version;
  StreamId stream_id{};
  BatchNumber batch_number{};
  BatchNumber acknowledged_through{};  // The writer's durable batch number at the first send.
  uint32_t entry_count = 0;
  uint32_t payload_size = 0;

  size_t get_prefix_size() const;
  size_t get_batch_size() const { return get_prefix_size() + payload_size; }
};
static_assert(sizeof(BatchHeader) == 40 && PlainData<BatchHeader>);

struct EntryRecord {
  static constexpr uint8_t reference_flag = 1;
  static constexpr uint8_t keyed_checksum_flag = 2;

  DiskId disk_id{};
  SequenceNumber sequence{};
  int64_t timestamp_ns = 0;
  AttachmentId attachment_id{};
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
    return (flags & reference_flag) != 0 ? get_reference_size(length) : length;
  }
};
static_assert(sizeof(EntryRecord) == 64 && PlainData<EntryRecord>);

inline size_t BatchHeader::get_prefix_size() const {
  return sizeof(BatchHeader) + size_t{entry_count} * sizeof(EntryRecord) +
         (version == keyed_batch_version ? sizeof(ChecksumKey) : 0);
}

uint32_t compute_batch_checksum(ChecksumKey key, ByteSpan bytes);
// bytes start with the whole prefix of a batch.
ChecksumKey get_checksum_key(ByteSpan bytes);

// The payload of a write without a reference is compressed if it is shorter than header.length.
EntryRecord encode_entry(const EntryHeader& header, ByteSpan payload, ChecksumKey key);
EntryHeader decode_entry(const EntryRecord& record);

// Returns the prefix of a batch. Sets the version, the counts and the checksum.
Buffer encode_batch_prefix(BatchHeader header, std::span<const EntryRecord> records,
                           ChecksumKey key);

// Verifies the batch at the start of bytes, payloads included. Errors are kDataLoss.
Result<BatchHeader> verify_batch(ByteSpan bytes);

// Calls visit(record, payload_offset) for each entry of a verified prefix. payload_offset counts
// from the start of the batch.
template <typename Visitor>
void for_each_entry_record(ByteSpan prefix, Visitor visit) {
  ByteReader reader(prefix);
  const auto header = reader.read<BatchHeader>();
  uint32_t payload_offset = header.get_prefix_size();
  for (uint32_t entry_index = 0; entry_index < header.entry_count; ++entry_index) {
    const auto record = reader.read<EntryRecord>();
    visit(record, payload_offset);
    payload_offset += record.get_payload_size();
  }
}

}  // namespace varve::log
