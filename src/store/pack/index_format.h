#pragma once

#include "base/checksum.h"
#include "base/ids.h"
#include "store/pack/pack_format.h"
#include "store/partition.h"

// The bytes of the index: run pages and the manifest. See docs/formats/store.md. These functions
// perform no I/O and accept arbitrary input.

namespace varve::store {

using varve::format_as;

struct IndexEntry {
  Hash hash;
  Location location;

  bool operator==(const IndexEntry&) const = default;
};
static_assert(PlainData<IndexEntry> && sizeof(IndexEntry) == 48);

// The first 64 bits of a hash, as a big-endian number. Runs are sorted by it.
inline uint64_t get_sort_key(const Hash& hash) { return __builtin_bswap64(hash.get_word(0)); }
inline uint64_t get_filter_key(const Hash& hash) { return hash.get_word(1); }

// Orders by hash, and the copies of one object from the newest to the oldest. It takes linear time
// unless many keys are close together.
void sort_entries(std::vector<IndexEntry>& entries);

// Returns the index of the first of sorted_keys that is at least key. If they are uniform, it reads
// about three cache lines, where a binary search of a large run reads twenty.
size_t find_lower_bound(std::span<const uint64_t> sorted_keys, uint64_t key);

// An inclusive range of sort keys.
struct KeyRange {
  static constexpr uint32_t partition_shift = 64 - partition_bit_count;

  static KeyRange from_partitions(PartitionIndex first, PartitionIndex last) {
    return {uint64_t{first} << partition_shift, ((uint64_t{last} + 1) << partition_shift) - 1};
  }
  PartitionIndex get_first_partition() const { return first_key >> partition_shift; }
  PartitionIndex get_last_partition() const { return last_key >> partition_shift; }
  bool contains(const Hash& hash) const {
    return get_sort_key(hash) >= first_key && get_sort_key(hash) <= last_key;
  }

  uint64_t first_key = 0;
  uint64_t last_key = 0;
};

// How many elements ahead a loop prefetches the cache line of a hash.
inline constexpr size_t prefetch_distance = 8;

enum class RunId : uint32_t {};

inline constexpr size_t index_page_size = io_alignment;
inline constexpr size_t entries_per_index_page = 85;

// Returns the keyed checksum of a part of a run, or its CRC32C if key is zero. A lost write can
// leave a guest's old block in a run, which must not pass for a page.
uint32_t compute_run_checksum(ChecksumKey key, ByteSpan bytes, uint32_t preceding_checksum = 0);
// page has index_page_size bytes.
void encode_index_page(RunId run_id, ChecksumKey key, uint32_t page_index,
                       std::span<const IndexEntry> entries, MutableByteSpan page);
// Appends the entries of the page that bytes starts with, or returns kDataLoss.
Status decode_index_page(RunId run_id, ChecksumKey key, uint32_t page_index, ByteSpan bytes,
                         std::vector<IndexEntry>& entries);

struct RunInfo {
  RunId run_id{};
  uint16_t shard_index = 0;
  uint16_t has_keyed_checksums = 0;  // The key is the store id.
  uint32_t page_count = 0;
  uint32_t summary_checksum = 0;  // Of the fence keys followed by the filter.
  uint64_t filter_key_count = 0;  // The number of keys for which the filter is sized.

  bool operator==(const RunInfo&) const = default;
};

struct Manifest {
  uint32_t shard_count = 0;
  PackId first_unindexed_pack{};  // The runs hold every live object of the packs before it.
  std::vector<RunInfo> runs;

  bool operator==(const Manifest&) const = default;
};

Buffer encode_manifest(const Manifest& manifest);
Result<Manifest> decode_manifest(ByteSpan payload);

}  // namespace varve::store
