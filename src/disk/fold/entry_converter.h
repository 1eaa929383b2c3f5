#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "disk/fold/block_uploader.h"
#include "disk/state/block_range.h"
#include "history/block_map.h"

namespace varve::disk {

// No contents have this hash. That of the lost block would yield outdated bytes once any disk had
// stored the same block again.
inline constexpr Hash lost_block_hash{{'v', 'a', 'r', 'v', 'e', ' ', 'l', 'o', 's', 't'}};

// Converts consecutive changes to one disk into history entries: it gives each block that a change
// touches a whole new version, merging a partial write with the version before it.
// Call add_change for each, convert_changes, BlockUploader::finish and
// take_entries, in that order.
class EntryConverter {
 public:
  // The bytes of a write are payload or, if that is null, the blocks that entry.block_hashes names,
  // which are replayed by reference. payload may be compressed by the log, and outlives the call of
  // convert_changes. So does known_hashes, which is as UnfoldedEntry::hashes.
  // is_overwritten is empty, or tells for each block of a write whether a later entry touches it.
  void add_change(history::HistoryEntry entry, const Buffer* payload, ByteSpan known_hashes = {},
                  std::vector<bool> is_overwritten = {});
  // The disk's retention, from which the blocks get their lifetime classes.
  void set_retention(Duration retention) { retention_ = retention; }
  // A block version that keeps bytes of a lost block then gets lost_block_hash, instead of failing
  // convert_changes with kNotFound.
  void accept_lost_blocks() { accepts_lost_blocks_ = true; }
  // True if convert_changes reads a block of a write that is replayed by reference.
  bool patches_replayed_block() const { return !list_patched_replayed_blocks().empty(); }
  // The versions that have got lost_block_hash.
  size_t get_lost_block_count() const { return lost_block_count_; }
  // block_map is the state before the first change.
  Task<Status> convert_changes(store::ObjectStore& store, const history::BlockMap& block_map,
                               BlockUploader& uploader);
  std::vector<history::HistoryEntry> take_entries();

 private:
  struct Change {
    history::HistoryEntry entry;
    const Buffer* payload = nullptr;
    ByteSpan known_hashes;
    std::vector<bool> is_overwritten;
    uint32_t stored_bytes = 0;  // The compressed size of the written bytes.
    // The uploader's output for partly covered blocks, which includes their former bytes.
    uint32_t patched_stored_bytes = 0;

    ByteRange get_range() const { return ByteRange::from_length(entry.offset, entry.length); }
  };

  struct PartialBlock {
    Buffer version;  // The latest; empty while that is the one in the block map.
    uint32_t remaining_patch_count = 0;
    std::vector<bool> is_byte_lost;  // Of version; empty if none is.
  };

  BlockUploader::BlockPosition get_position(const Change& change, uint64_t block) const;
  // Loads the version of block if it is to be patched, and with it those that are patched next.
  Task<Status> load_versions(store::ObjectStore& store, const history::BlockMap& block_map,
                             uint64_t block);
  std::vector<Hash> list_patched_replayed_blocks() const;
  Task<Status> load_replayed_blocks(store::ObjectStore& store);
  // Like ObjectStore::get_many, with an empty buffer for each block whose loss is accepted.
  Task<Result<std::vector<Buffer>>> load_blocks(store::ObjectStore& store,
                                                std::vector<Hash> hashes) const;
  // Returns the bytes that a write puts into block, or an empty buffer if they are lost.
  Buffer get_written_bytes(const Change& change, uint64_t block) const;
  // Replaces a part of block with the first of bytes, which is empty if they are lost. Sets hash,
  // directly or through uploader.
  void patch_block(Change& change, uint64_t block, ByteSpan bytes, Hash& hash,
                   BlockUploader& uploader);
  // version is empty if it is lost.
  void set_version(PartialBlock& partial, Buffer version) const;
  void convert_written_block(Change& change, uint64_t block, BlockUploader& uploader);
  void convert_zeroing(Change& change, BlockUploader& uploader);

  std::vector<Change> changes_;
  // The blocks that an unconverted change covers only in part.
  absl::btree_map<uint64_t, PartialBlock> partial_blocks_;
  std::deque<uint64_t> unloaded_blocks_;  // In the order of their first patches.
  uint32_t disk_index_ = 0;
  Duration retention_{};
  bool accepts_lost_blocks_ = false;
  size_t lost_block_count_ = 0;
  absl::flat_hash_map<Hash, Buffer> replayed_blocks_;
  Buffer zero_block_;
  std::string compression_scratch_;
};

}  // namespace varve::disk
