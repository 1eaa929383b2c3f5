#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/buffer.h"
#include "disk/state/block_range.h"
#include "log/entry.h"

namespace varve::disk {

struct UnfoldedEntry {
  log::EntryHeader header;
  // Of a write. It is empty while the payload of a recovered entry has not been fetched.
  // It may be compressed; see log/payload_compression.h.
  Buffer payload;
  Buffer hashes{};  // Of the blocks of a compressed payload, or empty. They are not logged.

  ByteRange get_range() const { return ByteRange::from_length(header.offset, header.length); }
  bool lacks_payload() const { return header.operation == Operation::write && payload.empty(); }
};

// The second half of a locator's key. In a reference, one per block follows the hashes.
using PackedLocator = std::array<std::byte, 16>;

// The part of an entry that no later visible entry has overwritten.
struct Patch {
  ByteRange range;
  SequenceNumber sequence{};
  bool is_zero = false;
  bool has_hashes = false;
  // The contents or, with has_hashes, the hashes of the blocks that range touches. Empty if
  // is_zero, or if the entry lacks its payload.
  Buffer bytes;
  Buffer locators;  // Of the same blocks as the hashes, if the entry has any.
};

// The entries of one disk that follow its head, and an index of them by address.
// Invariant: folded sequence <= visible sequence <= last sequence, without gaps.
class UnfoldedEntries {
 public:
  explicit UnfoldedEntries(SequenceNumber folded_sequence)
      : folded_sequence_(folded_sequence), visible_sequence_(folded_sequence) {}

  SequenceNumber get_folded_sequence() const { return folded_sequence_; }
  SequenceNumber get_visible_sequence() const { return visible_sequence_; }
  SequenceNumber get_last_sequence() const { return get_next(folded_sequence_, entries_.size()); }
  bool empty() const { return entries_.empty(); }

  const std::deque<UnfoldedEntry>& get_entries() const { return entries_; }
  // The reference stays valid until the entry is dropped.
  UnfoldedEntry& get_entry(SequenceNumber sequence) {
    return entries_[get_value(sequence) - get_value(folded_sequence_) - 1];
  }

  void append(UnfoldedEntry entry);
  // Lets reads see the entries through sequence, which have become durable.
  void make_visible(SequenceNumber sequence);
  // Drops the entries through sequence, which the head now includes. If none is left, sequence may
  // be past the last one, because a restore, resize or replay bypasses the log.
  void drop_folded(SequenceNumber sequence);

  // Returns the first max_count visible patches within range, in address order, without bytes.
  std::vector<Patch> find_patches(ByteRange range, size_t max_count);
  // Returns all of them, with bytes; or, if some lack their payloads, only those.
  std::vector<Patch> get_patches(ByteRange range);

 private:
  struct Extent {
    uint64_t begin = 0;
    SequenceNumber sequence{};
  };

  void index_visible_entries();
  void insert_extent(ByteRange range, SequenceNumber sequence);

  SequenceNumber folded_sequence_;
  SequenceNumber visible_sequence_;
  std::deque<UnfoldedEntry> entries_;
  SequenceNumber indexed_sequence_ = folded_sequence_;
  // Of the entries through indexed_sequence_: disjoint extents, keyed by their end offset.
  absl::btree_map<uint64_t, Extent> extents_;
};

}  // namespace varve::disk
