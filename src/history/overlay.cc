#include "history/overlay.h"

#include "history/map_scanner.h"
#include "history/merge_policy.h"

namespace varve::history {

namespace {

constexpr size_t max_run_count = 5;
constexpr uint64_t max_copied_hashes_per_slice = 4096;

// Collects ascending extents, with at most max_hash_count stored blocks, into an OverlayRun.
class RunBuilder {
 public:
  explicit RunBuilder(size_t max_hash_count) { hashes_.reserve(max_hash_count); }

  void add_extent(const Extent& extent) {
    extents_.add_extent(extent);
    if (extent.is_zero) return;
    hashes_.insert(hashes_.end(), extent.hashes, extent.hashes + extent.get_block_count());
  }
  size_t get_hash_count() const { return hashes_.size(); }

  std::shared_ptr<const OverlayRun> finish() {
    if (hashes_.size() < hashes_.capacity() / 2) hashes_.shrink_to_fit();
    return std::make_shared<const OverlayRun>(extents_.finish(), std::move(hashes_));
  }

 private:
  ExtentListBuilder extents_;
  std::vector<Hash> hashes_;
};

Task<Result<std::shared_ptr<const OverlayRun>>> merge_runs(HistoryContext& context,
                                                           MapStack inputs) {
  size_t max_hash_count = 0;
  for (const auto& run : inputs.runs) max_hash_count += run->hashes.size();
  RunBuilder builder(max_hash_count);
  size_t yielded_hash_count = 0;
  for (MapScanner scanner(context, inputs, ScanMode::with_hashes); !scanner.is_done();) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, co_await scanner.read_batch());
    for (Extent extent : extents) {
      while (extent.get_block_count() > 0) {
        const Extent part = extent.is_zero
                                ? extent
                                : extent.clip(0, extent.first_block + max_copied_hashes_per_slice);
        extent = extent.clip(part.end_block, extent.end_block);
        builder.add_extent(part);
        if (builder.get_hash_count() - yielded_hash_count < max_copied_hashes_per_slice) continue;
        yielded_hash_count = builder.get_hash_count();
        co_await yield_if_due(Priority::fold);
      }
    }
  }
  co_return builder.finish();
}

Task<Status> reduce_run_count(HistoryContext& context, MapStack& stack) {
  std::vector<uint64_t> sizes;
  sizes.reserve(stack.runs.size());
  for (const auto& run : stack.runs) {
    sizes.push_back(run->hashes.size() + run->extents.get_extent_count());
  }
  const IndexRange range = choose_merge_range(sizes);
  const auto first = stack.runs.begin() + range.first_index;
  VARVE_CO_ASSIGN_OR_RETURN(*first,
                            co_await merge_runs(context, {.runs = {first, first + range.count}}));
  stack.runs.erase(first + 1, first + range.count);
  co_return Status();
}

}  // namespace

Task<Status> apply_entries(HistoryContext& context, std::span<const HistoryEntry> entries,
                           MapStack& stack) {
  std::vector<Extent> extents;
  extents.reserve(entries.size());
  size_t max_hash_count = 0;
  auto source_index = static_cast<uint32_t>(entries.size());
  for (const HistoryEntry& entry : entries) {
    if (entry.operation == Operation::restore) {
      stack = MapStack::from_checkpoint(*entry.restored_checkpoint);
      extents.clear();
    }
    if (entry.operation == Operation::resize) stack.size_bytes = entry.length;
    append_extents(entry, --source_index, extents);
    max_hash_count += entry.block_hashes.size();
  }
  if (extents.empty()) co_return Status();
  co_await yield_if_due(Priority::fold);
  std::ranges::sort(extents, {}, &Extent::first_block);
  RunBuilder builder(max_hash_count);
  for (const Extent& extent : resolve_overlaps(extents)) builder.add_extent(extent);
  stack.runs.insert(stack.runs.begin(), builder.finish());
  if (stack.runs.size() <= max_run_count) co_return Status();
  co_return co_await reduce_run_count(context, stack);
}

}  // namespace varve::history
