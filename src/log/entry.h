#pragma once

#include "base/ids.h"
#include "base/operation.h"
#include "base/session_id.h"
#include "base/units.h"

namespace varve::log {

// The size of the blocks that a range touches. A reference names all of them, and zeros replace the
// bytes outside the range. Before version 3, the range of a reference is aligned.
constexpr uint32_t get_padded_length(uint64_t offset, uint32_t length) {
  return align_up(offset % block_size + length, block_size);
}

// The size of the payload that names length bytes of blocks that are already in the block store.
constexpr uint32_t get_reference_size(uint32_t length, bool has_locators = false) {
  return 16 + length / block_size * (has_locators ? 48 : 32);
}

// Describes one write, trim or write-zeroes request. Only a write has a payload: length bytes or,
// with has_reference, a reference to them, which the log does not interpret.
struct EntryHeader {
  DiskId disk_id{};
  DiskEpoch disk_epoch{};
  Operation operation = Operation::write;
  SequenceNumber sequence{};
  WallTime timestamp;
  SessionId session_id{};
  // Zero, except in the entry with which a session that has joined an older attachment raises the
  // fence, from cluster version 3 on, or begins to write to a shared disk, from version 4 on.
  AttachmentId joined_attachment_id{};
  uint64_t request_number = 0;  // Zero unless the client numbers its requests.
  uint64_t offset = 0;
  uint32_t length = 0;
  bool has_reference = false;
  bool has_locators = false;  // The reference also names stripes. Only from version 3 on.
  bool has_floor = false;     // timestamp respects the floor of the client. Only from version 3 on.
  // The session has disconnected after request_number. Such an entry has no sequence number and no
  // range. Only from version 3 on.
  bool is_detachment = false;

  uint32_t get_padded_length() const { return log::get_padded_length(offset, length); }
};

// A synchronous entry's client waits for it before it proceeds. An asynchronous entry may wait for
// the next periodic batch.
enum class WriteClass { synchronous, asynchronous };

// Locates the payload of a recovered entry. Only the log layer interprets it.
struct PayloadLocation {
  BatchNumber batch_number{};
  uint32_t offset = 0;  // From the start of the batch.
  uint32_t size = 0;
  uint32_t checksum = 0;
  uint16_t entry_flags = 0;
  uint16_t compressed_block_count = 0;  // Zero unless the payload is compressed.
};

struct RecoveredEntry {
  EntryHeader header;
  PayloadLocation payload_location;
};

}  // namespace varve::log
