#include "disk/fold/entry_converter.h"

#include <bitset>
#include <cmath>

#include "base/compression.h"
#include "base/encoding.h"
#include "log/payload_compression.h"
#include "runtime/runtime.h"

namespace varve::disk {

namespace {

constexpr size_t max_loaded_block_count = 512;  // Per request.
constexpr size_t blocks_per_step = 32;
constexpr size_t payload_prefetch_distance = 8;
constexpr size_t min_lz4_sample_size = 1024;

// LZ4 finds too few matches in less than min_lz4_sample_size bytes of prose. Those count with the
// bits that their alphabet needs, if it is at most half as large as random bytes can have.
size_t estimate_compressed_size(ByteSpan bytes, std::string& scratch) {
  const ByteSpan encoding = try_compress_bytes(bytes, scratch);
  if (!encoding.empty()) return encoding.size();
  if (bytes.empty() || bytes.size() >= min_lz4_sample_size) return bytes.size();
  std::bitset<256> alphabet;
  for (const std::byte value : bytes) alphabet.set(std::to_integer<size_t>(value));
  if (2 * alphabet.count() > std::min(bytes.size(), alphabet.size())) return bytes.size();
  return static_cast<size_t>(static_cast<double>(bytes.size()) * std::log2(alphabet.count()) / 8);
}

}  // namespace

void EntryConverter::add_change(history::HistoryEntry entry, const Buffer* payload,
                                ByteSpan known_hashes) {
  const Change& change = changes_.emplace_back(Change{std::move(entry), payload, known_hashes});
  if (change.entry.operation != Operation::write && !is_zeroing(change.entry.operation)) return;
  for (const uint64_t block : change.get_range().get_partial_blocks()) {
    if (partial_blocks_[block].remaining_patch_count++ == 0) unloaded_blocks_.push_back(block);
  }
}

Task<Status> EntryConverter::load_versions(store::ObjectStore& store,
                                           const history::BlockMap& block_map, uint64_t block) {
  if (!partial_blocks_.at(block).version.empty()) co_return Status();
  std::vector<uint64_t> addresses;
  for (; !unloaded_blocks_.empty() && addresses.size() < max_loaded_block_count;
       unloaded_blocks_.pop_front()) {
    const auto partial = partial_blocks_.find(unloaded_blocks_.front());
    if (partial != partial_blocks_.end() && partial->second.version.empty())
      addresses.push_back(partial->first);
  }
  std::ranges::sort(addresses);
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Hash> hashes, co_await block_map.get_hashes_at(addresses));
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Buffer> versions,
                            co_await store.get_many(std::move(hashes), store::CachePolicy::bypass));
  for (size_t index = 0; index < addresses.size(); ++index) {
    partial_blocks_.at(addresses[index]).version = std::move(versions[index]);
  }
  co_return Status();
}

// Of the writes that cover a block, only the last before each patch is loaded, so the memory is
// proportional to the number of patches.
Task<Status> EntryConverter::load_replayed_blocks(store::ObjectStore& store) {
  std::vector<Hash> hashes;
  absl::flat_hash_map<uint64_t, Hash> unpatched_versions;
  for (const Change& change : changes_) {
    if (change.entry.operation != Operation::write && !is_zeroing(change.entry.operation)) continue;
    const ByteRange range = change.get_range();
    for (const uint64_t block : range.get_partial_blocks()) {
      if (const auto version = unpatched_versions.extract(block))
        hashes.push_back(version.mapped());
    }
    if (change.entry.operation != Operation::write || change.payload != nullptr) continue;
    for (auto partial = partial_blocks_.lower_bound(range.get_first_block());
         partial != partial_blocks_.end() && partial->first < range.get_end_block(); ++partial) {
      const Hash& hash = change.entry.block_hashes[partial->first - range.get_first_block()];
      if (range.covers_block(partial->first)) {
        unpatched_versions[partial->first] = hash;
      } else {
        hashes.push_back(hash);
      }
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

Task<Status> EntryConverter::convert_changes(store::ObjectStore& store,
                                             const history::BlockMap& block_map,
                                             BlockUploader& uploader) {
  disk_index_ = uploader.allocate_disk_index();
  if (!partial_blocks_.empty()) {
    zero_block_ = Buffer::allocate_zeroed(block_size);
    VARVE_CO_RETURN_IF_ERROR(co_await load_replayed_blocks(store));
  }
  size_t block_count = 0;
  const auto finish_step = [&]() -> Task<Status> {
    co_await yield_if_due(Priority::fold);
    co_return co_await uploader.start_slice();
  };
  for (size_t index = 0; index < changes_.size(); ++index) {
    // The payloads have left the processor's cache since they were logged.
    const Buffer* later_payload =
        changes_[std::min(index + payload_prefetch_distance, changes_.size() - 1)].payload;
    if (later_payload != nullptr) __builtin_prefetch(later_payload->data());
    Change& change = changes_[index];
    const ByteRange range = change.get_range();
    if (is_zeroing(change.entry.operation)) {
      for (const uint64_t block : range.get_partial_blocks()) {
        VARVE_CO_RETURN_IF_ERROR(co_await load_versions(store, block_map, block));
      }
      convert_zeroing(change, uploader);
      if (++block_count % blocks_per_step == 0) VARVE_CO_RETURN_IF_ERROR(co_await finish_step());
    }
    if (change.entry.operation != Operation::write) continue;
    change.entry.block_hashes.resize(range.get_block_count());
    for (uint64_t block = range.get_first_block(); block < range.get_end_block(); ++block) {
      if (!range.covers_block(block)) {
        VARVE_CO_RETURN_IF_ERROR(co_await load_versions(store, block_map, block));
      }
      convert_written_block(change, block, uploader);
      if (++block_count % blocks_per_step == 0) VARVE_CO_RETURN_IF_ERROR(co_await finish_step());
    }
  }
  co_return co_await finish_step();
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

Buffer EntryConverter::patch_block(uint64_t block, ByteRange range, ByteSpan bytes) {
  const ByteRange patched = range.intersect(ByteRange::from_block(block));
  const auto partial = partial_blocks_.find(block);
  Buffer version = std::move(partial->second.version);
  if (!version.is_unique()) version = Buffer::copy_from(version);
  copy_bytes(bytes.empty() ? ByteSpan(zero_block_).first(patched.size()) : bytes,
             version.data() + patched.begin % block_size);
  if (--partial->second.remaining_patch_count == 0) {
    partial_blocks_.erase(partial);
  } else {
    partial->second.version = version;
  }
  return version;
}

void EntryConverter::convert_written_block(Change& change, uint64_t block,
                                           BlockUploader& uploader) {
  const ByteRange range = change.get_range();
  Hash& hash = change.entry.block_hashes[block - range.get_first_block()];
  if (!range.covers_block(block)) {
    const Buffer bytes = get_written_bytes(change, block);
    change.stored_bytes += estimate_compressed_size(bytes, compression_scratch_);
    uploader.add_block({disk_index_, block}, patch_block(block, range, bytes), hash,
                       change.patched_stored_bytes);
    return;
  }
  if (const auto partial = partial_blocks_.find(block);
      partial != partial_blocks_.end() &&
      (change.payload != nullptr || replayed_blocks_.contains(hash))) {
    partial->second.version = get_written_bytes(change, block);
  }
  if (change.payload == nullptr) return;
  const uint64_t offset = block * block_size - range.begin;
  Hash known_hash;
  if (!change.known_hashes.empty())
    known_hash =
        ByteReader(change.known_hashes.subspan(offset / block_size * sizeof(Hash))).read<Hash>();
  uploader.add_block({disk_index_, block},
                     log::get_encoded_block(*change.payload, range.size(), offset), hash,
                     change.stored_bytes, known_hash);
}

void EntryConverter::convert_zeroing(Change& change, BlockUploader& uploader) {
  const ByteRange range = change.get_range();
  const auto edges = range.get_partial_blocks();
  change.entry.block_hashes.resize(edges.size());
  for (size_t index = 0; index < edges.size(); ++index) {
    uploader.add_block({disk_index_, edges[index]}, patch_block(edges[index], range, {}),
                       change.entry.block_hashes[index], change.patched_stored_bytes);
  }
  for (auto partial = partial_blocks_.lower_bound(divide_rounding_up(range.begin, block_size));
       partial != partial_blocks_.end() && range.covers_block(partial->first); ++partial) {
    partial->second.version = zero_block_;
  }
}

std::vector<history::HistoryEntry> EntryConverter::take_entries() {
  std::vector<history::HistoryEntry> entries;
  entries.reserve(changes_.size());
  for (Change& change : changes_) {
    if (change.entry.operation == Operation::write && change.payload != nullptr) {
      change.entry.compressed_percent =
          uint64_t{100} * change.stored_bytes / std::max<uint64_t>(change.entry.length, 1);
    }
    entries.push_back(std::move(change.entry));
  }
  changes_ = {};
  return entries;
}

}  // namespace varve::disk
