#include "disk/fold/entry_converter.h"

#include "log/payload_compression.h"

namespace varve::disk {

namespace {

// Per request. A whole fold's reads at once would delay the log's syncs on a shared device.
constexpr size_t max_loaded_block_count = 128;

bool is_zeroing(Operation operation) {
  return operation == Operation::trim || operation == Operation::write_zeroes;
}

}  // namespace

void EntryConverter::add_change(history::HistoryEntry entry, const Buffer* payload) {
  const Change& change = changes_.emplace_back(Change{std::move(entry), payload});
  if (change.entry.operation != Operation::write && !is_zeroing(change.entry.operation)) return;
  for (const uint64_t block : change.get_range().get_partial_blocks()) partial_blocks_[block];
}

Task<Status> EntryConverter::load_partial_blocks(store::ObjectStore& store,
                                                 const history::BlockMap& block_map) {
  if (partial_blocks_.empty()) co_return Status();
  zero_block_ = Buffer::allocate_zeroed(block_size);
  for (auto next = partial_blocks_.begin(); next != partial_blocks_.end();) {
    std::vector<uint64_t> addresses;
    for (auto partial = next;
         partial != partial_blocks_.end() && addresses.size() < max_loaded_block_count; ++partial) {
      addresses.push_back(partial->first);
    }
    VARVE_CO_ASSIGN_OR_RETURN(std::vector<Hash> hashes,
                              co_await block_map.get_hashes_at(std::move(addresses)));
    VARVE_CO_ASSIGN_OR_RETURN(
        std::vector<Buffer> versions,
        co_await store.get_many(std::move(hashes), store::CachePolicy::bypass));
    for (Buffer& version : versions) (next++)->second = std::move(version);
  }
  co_return co_await load_replayed_blocks(store);
}

Task<Status> EntryConverter::load_replayed_blocks(store::ObjectStore& store) {
  std::vector<Hash> hashes;
  for (const Change& change : changes_) {
    if (change.entry.operation != Operation::write || change.payload != nullptr) continue;
    const ByteRange range = change.get_range();
    for (auto partial = partial_blocks_.lower_bound(range.get_first_block());
         partial != partial_blocks_.end() && partial->first < range.get_end_block(); ++partial) {
      hashes.push_back(change.entry.block_hashes[partial->first - range.get_first_block()]);
    }
  }
  if (hashes.empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Buffer> blocks,
                            co_await store.get_many(hashes, store::CachePolicy::bypass));
  for (size_t index = 0; index < hashes.size(); ++index) {
    replayed_blocks_[hashes[index]] = std::move(blocks[index]);
  }
  co_return Status();
}

Task<Status> EntryConverter::convert_changes(BlockUploader& uploader) {
  for (Change& change : changes_) {
    if (is_zeroing(change.entry.operation)) {
      convert_zeroing(change, uploader);
      if (uploader.has_full_slice()) VARVE_CO_RETURN_IF_ERROR(co_await uploader.start_slice());
    }
    if (change.entry.operation != Operation::write) continue;
    const ByteRange range = change.get_range();
    change.entry.block_hashes.resize(range.get_block_count());
    for (uint64_t block = range.get_first_block(); block < range.get_end_block(); ++block) {
      convert_written_block(change, block, uploader);
      if (uploader.has_full_slice()) VARVE_CO_RETURN_IF_ERROR(co_await uploader.start_slice());
    }
  }
  partial_blocks_.clear();
  co_return Status();
}

Buffer EntryConverter::get_written_bytes(const Change& change, uint64_t block) const {
  const ByteRange range = change.get_range();
  const ByteRange written = range.intersect(ByteRange::from_block(block));
  if (change.payload != nullptr) {
    return log::read_payload_range(*change.payload, range.size(), written.begin - range.begin,
                                   written.size());
  }
  const Hash& hash = change.entry.block_hashes[block - range.get_first_block()];
  return replayed_blocks_.at(hash).slice(written.begin % block_size, written.size());
}

const Buffer& EntryConverter::patch_block(uint64_t block, ByteRange range, ByteSpan bytes) {
  const ByteRange patched = range.intersect(ByteRange::from_block(block));
  Buffer& version = partial_blocks_.at(block);
  version = Buffer::copy_from(version);
  copy_bytes(bytes.empty() ? ByteSpan(zero_block_).first(patched.size()) : bytes,
             version.data() + patched.begin % block_size);
  return version;
}

void EntryConverter::convert_written_block(Change& change, uint64_t block,
                                           BlockUploader& uploader) {
  const ByteRange range = change.get_range();
  Hash& hash = change.entry.block_hashes[block - range.get_first_block()];
  if (!range.covers_block(block)) {
    const Buffer bytes = get_written_bytes(change, block);
    uploader.add_block(patch_block(block, range, bytes), hash, change.stored_bytes);
    return;
  }
  if (const auto partial = partial_blocks_.find(block); partial != partial_blocks_.end()) {
    partial->second = get_written_bytes(change, block);
  }
  if (change.payload == nullptr) return;
  const uint64_t offset = block * block_size - range.begin;
  uploader.add_block(log::get_encoded_block(*change.payload, range.size(), offset), hash,
                     change.stored_bytes);
}

void EntryConverter::convert_zeroing(Change& change, BlockUploader& uploader) {
  const ByteRange range = change.get_range();
  const auto edges = range.get_partial_blocks();
  change.entry.block_hashes.resize(edges.size());
  for (size_t index = 0; index < edges.size(); ++index) {
    uploader.add_block(patch_block(edges[index], range, {}), change.entry.block_hashes[index],
                       change.stored_bytes);
  }
  for (auto partial = partial_blocks_.lower_bound(divide_rounding_up(range.begin, block_size));
       partial != partial_blocks_.end() && range.covers_block(partial->first); ++partial) {
    partial->second = zero_block_;
  }
}

std::vector<history::HistoryEntry> EntryConverter::take_entries() {
  std::vector<history::HistoryEntry> entries;
  entries.reserve(changes_.size());
  for (Change& change : changes_) {
    if (change.entry.operation == Operation::write && change.payload != nullptr) {
      change.entry.compressed_percent =
          uint64_t{100} * change.stored_bytes / (change.entry.block_hashes.size() * block_size);
    }
    entries.push_back(std::move(change.entry));
  }
  changes_ = {};
  return entries;
}

}  // namespace varve::disk
