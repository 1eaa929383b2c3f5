#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "base/hash.h"
#include "base/ids.h"
#include "base/operation.h"
#include "base/units.h"
#include "history/checkpoint.h"
#include "history/extent.h"

namespace varve::history {

// One folded entry.
struct HistoryEntry {
  SequenceNumber sequence{};
  WallTime timestamp;
  Operation operation = Operation::write;
  // The byte range. A restore or resize has offset 0 and the new size as its length.
  uint64_t offset = 0;
  uint64_t length = 0;
  // The new versions of blocks, in address order; the zero Hash is the all-zero block. A write has
  // one for each block that it touches. A trim or write_zeroes has one for each block that it
  // covers only in part, so at most two.
  absl::InlinedVector<Hash, 1> block_hashes;
  // Of a write: the compressed size of its blocks as a percentage of their size, 0 to 100.
  uint8_t compressed_percent = 0;
  // Of a restore: the restored state, which replaces the whole block map.
  std::shared_ptr<const Checkpoint> restored_checkpoint;
  // As in log::EntryHeader. Chunks omit it; see DiskHead::last_unordered_timestamp.
  bool has_floor = false;
};

// Returns the length of block_hashes in an entry with these fields.
uint64_t get_block_hash_count(Operation operation, uint64_t offset, uint64_t length);

// Appends the block updates of entry, which point into it, to extents.
void append_extents(const HistoryEntry& entry, uint32_t source_index, std::vector<Extent>& extents);

// Sums over all entries of a disk up to some sequence, so that the sums over any range of entries
// are the difference of two.
struct WriteTotals {
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t compressed_bytes = 0;    // written_bytes, weighted by compressed_percent.
  uint64_t zeroed_bytes = 0;        // By trim and write_zeroes.
  uint64_t stored_block_count = 0;  // Block versions other than the all-zero block.

  WriteTotals operator-(const WriteTotals& earlier) const;
  bool operator==(const WriteTotals&) const = default;
};

// The point in a disk's history just after an entry.
struct HistoryPosition {
  // Moves past entry. A timestamp before the current one counts as the current one.
  void advance(const HistoryEntry& entry);

  SequenceNumber sequence{};
  WallTime timestamp;
  WriteTotals totals;

  bool operator==(const HistoryPosition&) const = default;
};

void write_position(ByteWriter& writer, const HistoryPosition& position);
HistoryPosition read_position(ByteReader& reader);

}  // namespace varve::history
