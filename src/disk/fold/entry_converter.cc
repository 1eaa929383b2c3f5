#include "disk/fold/entry_converter.h"

#include <bit>
#include <bitset>
#include <cmath>

#include "base/compression.h"
#include "base/encoding.h"
#include "base/slices.h"
#include "log/payload_compression.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

constexpr size_t max_loaded_block_count = 512;  // Per request.
// A busy unaligned disk has thousands of partial blocks, and each request takes several round
// trips.
constexpr size_t max_concurrent_load_count = 8;
constexpr size_t max_concurrent_search_count = 64;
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

// Calls load_many for one key at a time, since its kNotFound does not say which keys are lost.
template <typename Key, typename Value, typename Function>
Task<Result<std::vector<Value>>> load_each(const std::vector<Key>& keys, Value lost_value,
                                           Function load_many) {
  std::vector<Value> values(keys.size(), lost_value);
  const auto load_value = [&](size_t index) -> Task<Status> {
    const Result<std::vector<Value>> value = co_await load_many(std::vector<Key>(1, keys[index]));
    if (value.ok()) values[index] = value->front();
    co_return absl::IsNotFound(value.status()) ? Status() : value.status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(keys.size(), max_concurrent_search_count, load_value));
  co_return values;
}

}  // namespace

void EntryConverter::add_change(history::HistoryEntry entry, const Buffer* payload,
                                ByteSpan known_hashes, std::vector<bool> is_overwritten) {
  const Change& change = changes_.emplace_back(
      Change{std::move(entry), payload, known_hashes, std::move(is_overwritten)});
  if (change.entry.operation != Operation::write && !is_zeroing(change.entry.operation)) return;
  for (const uint64_t block : change.get_range().get_partial_blocks()) {
    if (partial_blocks_[block].remaining_patch_count++ == 0) unloaded_blocks_.push_back(block);
  }
}

// A version that is already overwritten expires with its entry. Any other may stay for ever.
BlockUploader::BlockPosition EntryConverter::get_position(const Change& change,
                                                          uint64_t block) const {
  const bool is_overwritten = !change.is_overwritten.empty() &&
                              change.is_overwritten[block - change.get_range().get_first_block()];
  const auto retention_class = std::bit_width(static_cast<uint64_t>(retention_ / 1s));
  return {disk_index_, block,
          static_cast<store::LifetimeClass>(2 * retention_class + (is_overwritten ? 0 : 1))};
}

Task<Status> EntryConverter::load_versions(store::ObjectStore& store,
                                           const history::BlockMap& block_map, uint64_t block) {
  if (!partial_blocks_.at(block).version.empty()) co_return Status();
  std::vector<uint64_t> addresses;
  for (; !unloaded_blocks_.empty() &&
         addresses.size() < max_concurrent_load_count * max_loaded_block_count;
       unloaded_blocks_.pop_front()) {
    const auto partial = partial_blocks_.find(unloaded_blocks_.front());
    if (partial != partial_blocks_.end() && partial->second.version.empty())
      addresses.push_back(partial->first);
  }
  std::ranges::sort(addresses);
  const auto slices = split_into_slices(std::span(addresses), max_loaded_block_count);
  const auto load_slice = [&](size_t slice_index) -> Task<Status> {
    co_await yield_if_due(Priority::fold);
    const std::vector<uint64_t> slice(slices[slice_index].begin(), slices[slice_index].end());
    auto hashes = co_await block_map.get_hashes_at(slice);
    if (accepts_lost_blocks_ && absl::IsNotFound(hashes.status())) {
      hashes = co_await load_each(slice, lost_block_hash, [&](std::vector<uint64_t> address) {
        return block_map.get_hashes_at(std::move(address));
      });
    }
    VARVE_CO_RETURN_IF_ERROR(hashes);
    VARVE_CO_ASSIGN_OR_RETURN(std::vector<Buffer> versions,
                              co_await load_blocks(store, *std::move(hashes)));
    for (size_t index = 0; index < slice.size(); ++index)
      set_version(partial_blocks_.at(slice[index]), std::move(versions[index]));
    co_return Status();
  };
  co_return co_await for_each_concurrently(slices.size(), max_concurrent_load_count, load_slice);
}

Task<Result<std::vector<Buffer>>> EntryConverter::load_blocks(store::ObjectStore& store,
                                                              std::vector<Hash> hashes) const {
  const auto get_blocks = [&](std::vector<Hash> block_hashes) {
    return store.get_many(std::move(block_hashes), store::CachePolicy::bypass);
  };
  auto blocks = co_await get_blocks(hashes);
  if (!accepts_lost_blocks_ || !absl::IsNotFound(blocks.status())) co_return blocks;
  co_return co_await load_each(hashes, Buffer(), get_blocks);
}

// Of the writes that cover a block, only the last before each patch is loaded, so the memory is
// proportional to the number of patches.
std::vector<Hash> EntryConverter::list_patched_replayed_blocks() const {
  std::vector<Hash> hashes;
  if (partial_blocks_.empty()) return hashes;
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
  return hashes;
}

Task<Status> EntryConverter::load_replayed_blocks(store::ObjectStore& store) {
  const std::vector<Hash> hashes = list_patched_replayed_blocks();
  if (hashes.empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Buffer> blocks, co_await load_blocks(store, hashes));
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
  const Buffer& contents = replayed_blocks_.at(hash);
  return contents.empty() ? Buffer() : contents.slice(written.begin % block_size, written.size());
}

void EntryConverter::set_version(PartialBlock& partial, Buffer version) const {
  partial.is_byte_lost.assign(version.empty() ? block_size : 0, true);
  partial.version = std::move(version);
  if (partial.version.empty()) partial.version = zero_block_;
}

void EntryConverter::patch_block(Change& change, uint64_t block, ByteSpan bytes, Hash& hash,
                                 BlockUploader& uploader) {
  const ByteRange patched = change.get_range().intersect(ByteRange::from_block(block));
  const auto offset = static_cast<ptrdiff_t>(patched.begin % block_size);
  const auto partial = partial_blocks_.find(block);
  Buffer version = std::move(partial->second.version);
  if (!version.is_unique()) version = Buffer::copy_from(version);
  std::vector<bool>& is_byte_lost = partial->second.is_byte_lost;
  if (bytes.empty()) {
    is_byte_lost.resize(block_size);
  } else {
    copy_bytes(bytes.first(patched.size()), version.data() + offset);
  }
  if (!is_byte_lost.empty())
    std::fill_n(is_byte_lost.begin() + offset, patched.size(), bytes.empty());
  const bool is_lost = std::ranges::find(is_byte_lost, true) != is_byte_lost.end();
  if (--partial->second.remaining_patch_count == 0) {
    partial_blocks_.erase(partial);
  } else {
    partial->second.version = version;
  }
  if (is_lost) {
    hash = lost_block_hash;
    ++lost_block_count_;
  } else {
    uploader.add_block(get_position(change, block), std::move(version), hash,
                       change.patched_stored_bytes);
  }
}

void EntryConverter::convert_written_block(Change& change, uint64_t block,
                                           BlockUploader& uploader) {
  const ByteRange range = change.get_range();
  Hash& hash = change.entry.block_hashes[block - range.get_first_block()];
  if (!range.covers_block(block)) {
    const Buffer bytes = get_written_bytes(change, block);
    change.stored_bytes += estimate_compressed_size(bytes, compression_scratch_);
    patch_block(change, block, bytes, hash, uploader);
    return;
  }
  if (const auto partial = partial_blocks_.find(block);
      partial != partial_blocks_.end() &&
      (change.payload != nullptr || replayed_blocks_.contains(hash))) {
    set_version(partial->second, get_written_bytes(change, block));
  }
  if (change.payload == nullptr) return;
  const uint64_t offset = block * block_size - range.begin;
  Hash known_hash;
  if (!change.known_hashes.empty())
    known_hash =
        ByteReader(change.known_hashes.subspan(offset / block_size * sizeof(Hash))).read<Hash>();
  uploader.add_block(get_position(change, block),
                     log::get_encoded_block(*change.payload, range.size(), offset), hash,
                     change.stored_bytes, known_hash);
}

void EntryConverter::convert_zeroing(Change& change, BlockUploader& uploader) {
  const ByteRange range = change.get_range();
  const auto edges = range.get_partial_blocks();
  change.entry.block_hashes.resize(edges.size());
  for (size_t index = 0; index < edges.size(); ++index)
    patch_block(change, edges[index], zero_block_, change.entry.block_hashes[index], uploader);
  for (auto partial = partial_blocks_.lower_bound(divide_rounding_up(range.begin, block_size));
       partial != partial_blocks_.end() && range.covers_block(partial->first); ++partial) {
    set_version(partial->second, zero_block_);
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
