#pragma once

#include "log/batch_format.h"

namespace varve::log {

inline constexpr uint64_t test_disk_count = 3;

inline constexpr ChecksumKey test_checksum_key{0x0fedcba987654321};

struct TestEntry {
  EntryHeader header;
  Buffer payload;
};

// Like block 0 of ext4 file systems, all payloads of one size above a sector start with the same
// bytes and have the same CRC32C. They do not compress, apart from their second block, if
// they are whole blocks.
inline void fill_test_payload(uint64_t sequence, const Buffer& payload) {
  constexpr size_t common_prefix_size = 512;
  if (payload.size() < common_prefix_size + 2 * sizeof(sequence)) {
    std::memset(payload.data(), static_cast<int>(1 + sequence % 255), payload.size());
    std::memcpy(payload.data(), &sequence, std::min(sizeof(sequence), payload.size()));
    return;
  }
  uint64_t state = 0;
  for (size_t offset = 0; offset < payload.size(); offset += sizeof(state)) {
    if (offset == common_prefix_size) state += sequence;
    state = (state ^ (state >> 29)) * 0xbf58476d1ce4e5b9 + 1;
    std::memcpy(payload.data() + offset, &state, std::min(sizeof(state), payload.size() - offset));
  }
  if (payload.size() > block_size && payload.size() % block_size == 0) {
    std::memset(payload.data() + block_size, 0, block_size / 2);
  }
  const Buffer body = payload.slice(0, payload.size() - sizeof(uint32_t));
  copy_bytes(get_object_bytes(compute_crc32c(body)), body.end());
}

// Returns entry number `sequence` of a test stream. A payload_size of zero makes a trim.
inline TestEntry create_test_entry(uint64_t sequence, uint32_t payload_size) {
  TestEntry entry{.header = {.disk_id = DiskId{1 + sequence % test_disk_count},
                             .disk_epoch = DiskEpoch{7},
                             .operation = payload_size == 0 ? Operation::trim : Operation::write,
                             .sequence = SequenceNumber{sequence},
                             .timestamp = WallTime(Duration(1000 + sequence)),
                             .session_id = SessionId{9},
                             .request_number = 2 * sequence,
                             .offset = sequence * block_size,
                             .length = payload_size == 0 ? 512 : payload_size},
                  .payload = Buffer::allocate(payload_size)};
  fill_test_payload(sequence, entry.payload);
  return entry;
}

// Returns a batch with one entry, whose sequence number is batch_number.
inline Buffer create_test_batch(StreamId stream_id, uint64_t batch_number, uint32_t payload_size,
                                ChecksumKey key = test_checksum_key) {
  const TestEntry entry = create_test_entry(batch_number, payload_size);
  const EntryRecord record = encode_entry(entry.header, entry.payload, key);
  const BatchHeader header{.stream_id = stream_id, .batch_number = BatchNumber{batch_number}};
  return concatenate_buffers({encode_batch_prefix(header, {&record, 1}, key), entry.payload});
}

}  // namespace varve::log
