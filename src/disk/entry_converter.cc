#include "disk/entry_converter.h"

namespace varve {

namespace {

bool changes_blocks(Operation operation) {
  return operation == Operation::write || operation == Operation::trim ||
         operation == Operation::write_zeroes;
}

ByteRange get_range(const HistoryEntry& entry) {
  return ByteRange::from_length(entry.offset, entry.length);
}

Buffer get_written_bytes(ByteRange range, const Buffer* payload, uint64_t block) {
  const ByteRange written = range.intersect(ByteRange::from_block(block));
  if (payload == nullptr) return Buffer::allocate_zeroed(written.size());
  return payload->slice(written.begin - range.begin, written.size());
}

}  // namespace

void EntryConverter::add_change(HistoryEntry entry, const Buffer* payload) {
  HistoryEntry& added = changes_.emplace_back(Change{std::move(entry), payload}).entry;
  if (!changes_blocks(added.operation)) return;
  const ByteRange range = get_range(added);
  const bool is_replayed = !added.patches.empty();
  added.block_hashes.resize(get_block_hash_count(added.operation, added.offset, added.length));
  for (const uint64_t block : range.get_partial_blocks()) {
    partial_blocks_[block];
    if (is_replayed) continue;
    const bool is_write = added.operation == Operation::write;
    added.patches.push_back(
        {.offset = static_cast<uint16_t>(std::max(range.begin, block * block_size) % block_size),
         .bytes = get_written_bytes(range, is_write ? payload : nullptr, block)});
  }
}

Task<Status> EntryConverter::load_partial_blocks(ObjectStore& /*store*/,
                                                 const BlockMap& block_map) {
  if (partial_blocks_.empty()) co_return Status();
  std::vector<uint64_t> addresses;
  addresses.reserve(partial_blocks_.size());
  for (const auto& [block, version] : partial_blocks_) addresses.push_back(block);
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Hash> hashes,
                            co_await block_map.get_hashes_at(std::move(addresses)));
  size_t index = 0;
  for (auto& [block, version] : partial_blocks_) version = hashes[index++];
  co_return Status();
}

Task<Status> EntryConverter::convert_changes(BlockUploader& uploader) {
  for (Change& change : changes_) {
    if (change.entry.operation != Operation::write || change.payload == nullptr) continue;
    const ByteRange range = get_range(change.entry);
    for (uint64_t block = range.get_first_block(); block < range.get_end_block(); ++block) {
      if (!range.covers_block(block)) continue;
      uploader.add_block(get_written_bytes(range, change.payload, block),
                         change.entry.block_hashes[block - range.get_first_block()],
                         change.stored_bytes);
      if (uploader.has_full_slice()) VARVE_CO_RETURN_IF_ERROR(co_await uploader.start_slice());
    }
  }
  co_return Status();
}

void EntryConverter::link_patches(HistoryEntry& entry) {
  if (partial_blocks_.empty() || !changes_blocks(entry.operation)) return;
  const ByteRange range = get_range(entry);
  const bool is_write = entry.operation == Operation::write;
  size_t patch_index = 0;
  for (auto partial = partial_blocks_.lower_bound(range.get_first_block());
       partial != partial_blocks_.end() && partial->first < range.get_end_block(); ++partial) {
    auto& [block, version] = *partial;
    if (range.covers_block(block)) {
      version = is_write ? entry.block_hashes[block - range.get_first_block()] : Hash{};
      continue;
    }
    BlockPatch& patch = entry.patches[patch_index];
    patch.id = make_patch_id(entry.sequence, block);
    patch.base = std::exchange(version, patch.id);
    entry.block_hashes[is_write ? block - range.get_first_block() : patch_index] = patch.id;
    ++patch_index;
  }
}

std::vector<HistoryEntry> EntryConverter::take_entries() {
  std::vector<HistoryEntry> entries;
  entries.reserve(changes_.size());
  for (Change& change : changes_) {
    link_patches(change.entry);
    if (change.entry.operation == Operation::write && change.payload != nullptr) {
      change.entry.compressed_percent =
          uint64_t{100} * change.stored_bytes / (change.entry.block_hashes.size() * block_size);
    }
    entries.push_back(std::move(change.entry));
  }
  changes_ = {};
  return entries;
}

}  // namespace varve
