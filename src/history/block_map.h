#pragma once

#include "history/history_context.h"
#include "history/history_entry.h"
#include "history/leaf_preloader.h"
#include "history/map_stack.h"

namespace varve::history {

// A range of blocks that are all stored, or all zero.
struct BlockRun {
  uint64_t block_count = 0;
  bool is_zero = false;
};

// Maps block addresses to hashes: a checkpoint plus the overlay of the entries after it. Each
// look-up reads the state at the moment at which its task starts, and tolerates updates and the
// destruction of the BlockMap while it is suspended. Thread: one event loop.
class BlockMap {
 public:
  BlockMap(HistoryContext& context, MapStack stack) : context_(context) {
    set_stack(std::move(stack));
  }

  const MapStack& get_stack() const { return *stack_; }
  void set_stack(MapStack stack) { stack_ = std::make_shared<const MapStack>(std::move(stack)); }

  uint64_t get_size_bytes() const { return stack_->size_bytes; }
  // Returns one Hash per block; the zero Hash for an all-zero block.
  Task<Result<std::vector<Hash>>> get_hashes(uint64_t first_block, uint64_t block_count) const;
  // Like get_hashes, with the location hints that the map has.
  Task<Result<store::BlockReferences>> get_references(uint64_t first_block,
                                                      uint64_t block_count) const;
  // Returns the Hash of one block if that takes no I/O.
  std::optional<Hash> find_cached_hash(uint64_t block) const;
  // Like get_hashes, for scattered addresses, in ascending order.
  Task<Result<std::vector<Hash>>> get_hashes_at(std::vector<uint64_t> block_addresses) const;
  // Describes a non-empty prefix of the range. The cost follows the stored blocks, not block_count,
  // and the scan ends soon after max_run_count runs.
  Task<Result<std::vector<BlockRun>>> get_runs(uint64_t first_block, uint64_t block_count,
                                               size_t max_run_count = SIZE_MAX) const;

 private:
  HistoryContext& context_;
  std::shared_ptr<const MapStack> stack_;
  // Where the previous get_hashes ended. One that starts here prefetches pages.
  mutable uint64_t next_sequential_block_ = UINT64_MAX;
  // Shared with the look-ups, which can outlive this object.
  std::shared_ptr<LeafPreloader> preloader_ = std::make_shared<LeafPreloader>();
};

}  // namespace varve::history
