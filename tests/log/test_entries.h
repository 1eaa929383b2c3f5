#pragma once

#include "log/batch_format.h"

namespace varve::log {

inline constexpr uint64_t test_disk_count = 3;

struct TestEntry {
  EntryHeader header;
  Buffer payload;
};

// Returns entry number `sequence` of a test stream. A payload_size of zero makes a trim.
inline TestEntry create_test_entry(uint64_t sequence, uint32_t payload_size) {
  TestEntry entry{.header = {.disk_id = DiskId{1 + sequence % test_disk_count},
                             .disk_epoch = DiskEpoch{7},
                             .operation = payload_size == 0 ? Operation::trim : Operation::write,
                             .sequence = SequenceNumber{sequence},
                             .timestamp = WallTime(Duration(1000 + sequence)),
                             .attachment_id = AttachmentId{9},
                             .request_number = 2 * sequence,
                             .offset = sequence * block_size,
                             .length = payload_size == 0 ? 512 : payload_size},
                  .payload = Buffer::allocate(payload_size)};
  std::memset(entry.payload.data(), static_cast<int>(1 + sequence % 255), payload_size);
  std::memcpy(entry.payload.data(), &sequence, std::min<size_t>(sizeof(sequence), payload_size));
  return entry;
}

// Returns a batch with one entry, whose sequence number is batch_number.
inline Buffer create_test_batch(StreamId stream_id, uint64_t batch_number, uint32_t payload_size) {
  const TestEntry entry = create_test_entry(batch_number, payload_size);
  const EntryRecord record = encode_entry(entry.header, entry.payload);
  const BatchHeader header{.stream_id = stream_id, .batch_number = BatchNumber{batch_number}};
  return concatenate_buffers({encode_batch_prefix(header, {&record, 1}), entry.payload});
}

}  // namespace varve::log
