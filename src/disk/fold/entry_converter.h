#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "disk/fold/block_uploader.h"
#include "disk/state/block_range.h"
#include "history/block_map.h"

namespace varve::disk {

// Converts consecutive changes to one disk into history entries: it gives each block that a change
// touches a whole new version, merging a partial write with the version before it.
// Call add_change for each, convert_changes, BlockUploader::finish and
// take_entries, in that order.
class EntryConverter {
 public:
  // The bytes of a write are payload or, if that is null, the blocks that entry.block_hashes names,
  // which are replayed by reference. payload may be compressed by the log, and outlives the call of
  // convert_changes. So does known_hashes, which is as UnfoldedEntry::hashes.
  void add_change(history::HistoryEntry entry, const Buffer* payload, ByteSpan known_hashes = {});
  // block_map is the state before the first change.
  Task<Status> convert_changes(store::ObjectStore& store, const history::BlockMap& block_map,
                               BlockUploader& uploader);
  std::vector<history::HistoryEntry> take_entries();

 private:
  struct Change {
    history::HistoryEntry entry;
    const Buffer* payload = nullptr;
    ByteSpan known_hashes;
    uint32_t stored_bytes = 0;  // The compressed size of the written bytes.
    // The uploader's output for partly covered blocks, which includes their former bytes.
    uint32_t patched_stored_bytes = 0;

    ByteRange get_range() const { return ByteRange::from_length(entry.offset, entry.length); }
  };

  struct PartialBlock {
    Buffer version;  // The latest; empty while that is the one in the block map.
    uint32_t remaining_patch_count = 0;
  };

  // Loads the version of block if it is to be patched, and with it those that are patched next.
  Task<Status> load_versions(store::ObjectStore& store, const history::BlockMap& block_map,
                             uint64_t block);
  Task<Status> load_replayed_blocks(store::ObjectStore& store);
  // Returns the bytes that a write puts into block.
  Buffer get_written_bytes(const Change& change, uint64_t block) const;
  // Returns the new version of block after bytes, or zeros if bytes is empty, replace part of it.
  Buffer patch_block(uint64_t block, ByteRange range, ByteSpan bytes);
  void convert_written_block(Change& change, uint64_t block, BlockUploader& uploader);
  void convert_zeroing(Change& change, BlockUploader& uploader);

  std::vector<Change> changes_;
  // The blocks that an unconverted change covers only in part.
  absl::btree_map<uint64_t, PartialBlock> partial_blocks_;
  std::deque<uint64_t> unloaded_blocks_;  // In the order of their first patches.
  uint32_t disk_index_ = 0;
  absl::flat_hash_map<Hash, Buffer> replayed_blocks_;
  Buffer zero_block_;
  std::string compression_scratch_;
};

}  // namespace varve::disk
