#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/units.h"
#include "runtime/device_scheduler_options.h"
#include "store/partition.h"

namespace varve::store {

// An amount of free space: fraction of the capacity, but at most max_bytes.
struct SpaceReserve {
  double fraction = 0;
  uint64_t max_bytes = 0;
};

struct LocalStoreOptions {
  // One per device; created if missing. The first also holds all files but packs and runs.
  std::vector<std::string> directories;
  // Bounds the bytes of all files; zero leaves only the bound of the devices.
  uint64_t capacity_limit_bytes = 0;

  // Free space is consumed in this order. is_full is set when only the three reserves are left.
  SpaceReserve fold_reserve{0.10, 4 * gibibyte};        // Admits blocks and metadata.
  SpaceReserve metadata_reserve{0.03, gibibyte};        // Admits metadata.
  SpaceReserve compaction_reserve{0.02, 2 * gibibyte};  // Admits no put.
  Duration space_poll_interval = 1s;

  // A pack is closed at 1/32 of the stored bytes, within these bounds (at most 1 GiB).
  uint64_t min_pack_size = 8 * mebibyte;
  uint64_t max_pack_size = 256 * mebibyte;
  // The bytes that share one sync.
  uint64_t max_commit_size = 8 * mebibyte;
  // A commit that no client awaits starts about this long after the previous one, or when it is
  // half full. A sync costs as much processor time as hundreds of objects, and delays the log's
  // syncs.
  Duration deferred_commit_interval = 20ms;
  // Bounds one write or coalesced read, and so the delay that it causes to the log's syncs.
  uint64_t max_io_size = mebibyte;
  // Bounds one write of a commit that does not yield. Devices take larger writes faster.
  uint64_t max_write_size = 4 * mebibyte;
  // A put waits while this many bytes are queued for writing.
  uint64_t max_queued_bytes = 32 * mebibyte;
  // Must be well below the limit on open files. Reopening a pack costs several times a read.
  size_t max_open_pack_count = 8 * 1024;

  // A save of the pack list rewrites the entries of at most this many changed packs, and moves
  // others to the files of their ranges.
  size_t max_pack_list_change_count = 4096;

  // The memtable is written out at the first pack boundary after this many entries.
  size_t memtable_entry_count = 256 * 1024;
  // A power of two, at most partition_count. A merge rewrites at most one shard.
  uint32_t index_shard_count = 16;
  // Filled on demand, at 48 bytes per object.
  uint64_t index_cache_bytes = gibibyte;
  // The pages of each run that one step of a listing or a sweep reads.
  uint32_t index_scan_page_count = 16;

  // The share of the pack bytes that a compaction leaves as garbage. At 30% it copies a written
  // block about 0.6 times, and at 5% three to five times; see
  // journal/store/decisions/compaction.md.
  double max_garbage_ratio = 0.30;
  double thorough_garbage_ratio = 0.05;
  // How long after a drop its effect is saved and its space reclaimed.
  Duration cleanup_delay = 10s;

  DeviceSchedulerOptions scheduler;
};

// What a read checks. A guest can choose data whose CRC32C survives a torn or misplaced write, so
// only a caller that verifies the hash itself may rely on the checksum. Without verification, a
// location may be any part of a record.
enum class Verification : uint8_t { none, checksum, hash };

// Random; replaced whenever the store opens with a directory that is empty or not its own.
enum class StoreId : uint64_t {};
// Grows with every durable write and never decreases, unless data is lost.
enum class WriteMark : uint64_t {};
// Random, and never zero; replaced at each start and after packs have changed.
enum class PackListToken : uint64_t {};

// Grows with every mark that a restart must keep, and never decreases unless such marks are lost.
struct PutMarkPosition {
  GcEpoch epoch{};
  uint64_t mark_count = 0;

  auto operator<=>(const PutMarkPosition&) const = default;
};

struct StoreUsage {
  uint64_t object_count = 0;
  uint64_t live_bytes = 0;    // The objects that are present, with their record overhead.
  uint64_t stored_bytes = 0;  // Packs and index, garbage included.
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t headroom_bytes = 0;      // What blocks may still take, the fold's reserve included.
  uint64_t index_memory_bytes = 0;  // Without the page cache.
  uint64_t fold_reserve_bytes = 0;  // The headroom_bytes at which the store is full.
  bool is_full = false;
  bool is_nearly_full = false;  // headroom_bytes is at most four times the fold reserve.
};

struct HashPage {
  std::vector<Hash> hashes;  // Ascending; may be empty although next_cursor is set.
  std::optional<uint64_t> next_cursor;
};

using HashesByPartition = std::vector<std::vector<Hash>>;

struct PartitionSize {
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
};

// Copies that were found damaged and are now absent.
struct LossReport {
  std::vector<Hash> hashes;
  // Set if hashes is incomplete, so that every partition must be compared with its replicas.
  bool has_unknown_losses = false;
  // Counts all losses since the store opened, these included; see LocalStore::confirm_losses.
  uint64_t loss_count = 0;
  uint64_t unlisted_copy_count = 0;  // The damaged copies that hashes lacks, if they are countable.
};

// Samples of the locators that a walk has marked.
struct SweptLocators {
  std::vector<Hash> sole_keys;       // The node has no other record of their blocks.
  std::vector<Hash> duplicate_keys;  // It has the object or another locator too.
  std::vector<Hash> object_hashes;   // The objects that it has beside a locator.
};

struct SweepResult {
  uint64_t retained_count = 0;
  uint64_t deleted_count = 0;
  uint64_t deleted_bytes = 0;
  PartitionSet swept_partitions;
  // Those of swept_partitions in which every mark seems to have its object.
  PartitionSet intact_partitions;
  SweptLocators locators{};  // Of the last call only.
};

// economical tolerates max_garbage_ratio while the free space allows it. erasure leaves no pack
// that has a deleted or torn record, or fails.
enum class CompactionGoal : uint8_t { economical, thorough, erasure };

struct CompactionResult {
  uint64_t deleted_pack_count = 0;
  uint64_t deleted_bytes = 0;
  uint64_t copied_bytes = 0;
};

}  // namespace varve::store
