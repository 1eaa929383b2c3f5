#pragma once

#include <memory>

#include "backup/bucket.h"
#include "backup/format.pb.h"

// What a backup needs from the cluster that it saves. Thread: one event loop.
namespace varve::backup {

struct SourceDisk {
  format::Disk disk;
  // Equal tokens imply equal folded states. An empty one implies nothing.
  std::string state_token;
  uint64_t image_id = 0;  // Of an image from which the disk probably differs little, or zero.
  bool may_have_unfolded_writes = false;
  uint64_t predecessor_id = 0;  // Of the sealed disk that it replaces, or zero.
  WallTime creation_time = {};
};

// A cluster that is deployed again from its configuration has the same cluster id, but not this id.
struct CatalogVersion {
  uint64_t id = 0;  // Zero before cluster version 4.
  int64_t revision = 0;
};

struct SourceCatalog {
  std::vector<SourceDisk> disks;
  format::ProjectList project_list;
  std::vector<uint64_t> sealed_disk_ids;  // An accepted loss has deleted them.
  CatalogVersion version = {};
  uint64_t rewound_id = 0;  // The former id of a catalog that has returned to an earlier revision.
};

struct BlockRange {
  uint64_t address = 0;
  uint64_t block_count = 0;
  bool is_zero = false;  // Known without a read.
};

// One past state of a disk, which does not expire while it is open.
class SourceState {
 public:
  virtual ~SourceState() = default;

  virtual uint64_t get_size() const = 0;
  // Returns the next ascending, disjoint ranges, and nothing only at the end. They cover the blocks
  // that differ from the base, with zeros past the end of either state; or without a base, all.
  virtual Task<Result<std::vector<BlockRange>>> read_changes() = 0;
  // Calls may be concurrent.
  virtual Task<Result<Buffer>> read_bytes(ByteRange range) = 0;
};

class Source {
 public:
  virtual ~Source() = default;

  virtual std::string get_cluster_id() const = 0;
  virtual Task<Result<WallTime>> read_cluster_time() = 0;
  virtual Task<Result<SourceCatalog>> read_catalog() = 0;
  // Records that the shard of last_header may have manifest number. If the cluster lacks the record
  // of last_header.recorded_number(), it replaces its catalog's id instead, and this returns false.
  virtual Task<Result<bool>> record_manifest(format::Header last_header, uint64_t number) = 0;
  // False implies nothing, since the cluster's records of its past expire.
  virtual Task<Result<bool>> has_existed_at(WallTime time) = 0;
  // Also finds a disk that is deleted, or is excluded from the backup.
  virtual Task<Result<bool>> has_disk(format::Disk disk) = 0;
  // Returns a sequence that includes every acknowledged write.
  virtual Task<Result<uint64_t>> read_last_sequence(format::Disk disk) = 0;
  // Returns once the folded state includes sequence.
  virtual Task<Status> fold_writes(format::Disk disk, uint64_t sequence) = 0;
  // Returns one sequence per disk. They are consistent with each other, and at least as new as the
  // folded states.
  virtual Task<Result<std::vector<uint64_t>>> select_cut(std::vector<format::Disk> disks) = 0;
  // Returns kOutOfRange if the disk's history lacks sequence.
  virtual Task<Result<WallTime>> read_entry_time(format::Disk disk, uint64_t sequence) = 0;
  // Opens the disk and sequence of point. base is an earlier point of that disk, or of an image.
  virtual Task<Result<std::unique_ptr<SourceState>>> open_state(
      format::Point point, std::optional<format::Point> base) = 0;
};

}  // namespace varve::backup
