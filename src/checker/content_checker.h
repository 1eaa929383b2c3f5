#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>

#include "checker/disk_model.h"

namespace varve::checker {

// The states that clones and in-place restores start from.
using SavedStates = std::map<DiskState, ExtentMap>;
// The records of one read: one for each run.
using ReadRecords = std::span<const OperationRecord>;

// Checks the bytes of reads and restores against one order of a disk's changes.
class ContentChecker {
 public:
  // Fills the elements of saved_states that belong to disk.
  ContentChecker(const DiskObservations& disk, const ChangeOrder& order, const PayloadCodec& codec,
                 SavedStates& saved_states);

  std::optional<Violation> check_restored_ranges();
  // reads is sorted by invoke_time.
  std::optional<Violation> check_reads(const std::vector<ReadRecords>& reads);

 private:
  // A version is a number of applied changes.
  struct ObservedVersion {
    Duration complete_time;
    uint64_t block_index;
    size_t version;
    auto operator<=>(const ObservedVersion&) const = default;
  };

  void rewind_state();
  void advance_state(size_t version);
  // Only range of state is kept up to date.
  void apply_change(const Change& change, ByteRange range, ExtentMap& state) const;
  std::optional<size_t> find_version(SequenceNumber sequence) const;
  bool matches_read(const ExtentMap& state, ByteRange range, ReadRecords read) const;
  std::optional<Violation> check_block_read(ByteRange range, ReadRecords read);

  const DiskObservations& disk_;
  const ChangeOrder& order_;
  const PayloadCodec& codec_;
  SavedStates& saved_states_;
  ExtentMap state_;
  size_t state_version_ = 0;
  // Versions that reads saw before they were acknowledged. Once such a read is complete, no later
  // read of its block may see an older version.
  std::priority_queue<ObservedVersion, std::vector<ObservedVersion>, std::greater<>> observations_;
  absl::flat_hash_map<uint64_t, size_t> oldest_allowed_versions_;
};

}  // namespace varve::checker
