#pragma once

#include <optional>

#include "history/block_map.h"
#include "history/disk_head.h"
#include "history/history_context.h"

namespace varve::history {

struct ChangedExtent {
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const ChangedExtent&) const = default;
};

struct DiffPage {
  // Ascending and not adjacent, although the last may touch the first of the next page.
  std::vector<ChangedExtent> extents;
  // The start_offset of the next page; absent on the last. A page may be empty and have one.
  std::optional<uint64_t> next_offset;
};

// Returns the blocks from start_offset whose contents differ between the states at two sequences,
// in either order. Blocks past the end of the smaller state count as zero. One call does bounded
// work; the total follows the entries between the states, or the layers that they do not share.
Task<Result<DiffPage>> find_changed_extents(HistoryContext& context, DiskHead head,
                                            SequenceNumber from_sequence,
                                            SequenceNumber to_sequence, uint64_t start_offset = 0);
// Likewise for any two maps, even of different disks. The total follows their unshared layers.
Task<Result<DiffPage>> find_changed_extents(HistoryContext& context, const BlockMap& left,
                                            const BlockMap& right, uint64_t start_offset);

}  // namespace varve::history
