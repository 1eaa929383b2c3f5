#pragma once

#include <absl/container/btree_map.h>

#include "disk/block_range.h"
#include "disk/block_uploader.h"
#include "history/block_map.h"

namespace varve {

// Turns consecutive changes to one disk into history entries: it stores each block that a write
// covers, and keeps the bytes of the other blocks in the entry, as patches. It reads no block.
// Call add_change for each, load_partial_blocks, convert_changes, BlockUploader::finish and
// take_entries, in that order.
class EntryConverter {
 public:
  // The bytes of a write are payload or, if that is null, entry.patches and the blocks that
  // entry.block_hashes names. payload outlives the call of convert_changes.
  void add_change(HistoryEntry entry, const Buffer* payload);
  // block_map is the state before the first change.
  Task<Status> load_partial_blocks(ObjectStore& store, const BlockMap& block_map);
  Task<Status> convert_changes(BlockUploader& uploader);
  std::vector<HistoryEntry> take_entries();

 private:
  struct Change {
    HistoryEntry entry;
    const Buffer* payload = nullptr;
    uint32_t stored_bytes = 0;
  };

  // Gives the patches of entry their ids and bases, once all hashes are known.
  void link_patches(HistoryEntry& entry);

  std::vector<Change> changes_;
  // The latest version of each block that some change covers only in part.
  absl::btree_map<uint64_t, Hash> partial_blocks_;
};

}  // namespace varve
