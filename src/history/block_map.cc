#include "history/block_map.h"

#include "history/block_lookup.h"
#include "history/map_scanner.h"

namespace varve::history {

namespace {

// get_runs stops after this many extents, counting each batch as at least batch_weight.
constexpr size_t max_scanned_extent_count = 16384;
constexpr size_t batch_weight = 64;
// get_hashes_at yields between groups of this many addresses.
constexpr size_t max_addresses_per_iteration = 256;

void append_run(std::vector<BlockRun>& runs, uint64_t block_count, bool is_zero) {
  if (block_count == 0) return;
  if (runs.empty() || runs.back().is_zero != is_zero) runs.push_back({0, is_zero});
  runs.back().block_count += block_count;
}

}  // namespace

Task<Result<std::vector<Hash>>> BlockMap::get_hashes(uint64_t first_block,
                                                     uint64_t block_count) const {
  VARVE_CO_ASSIGN_OR_RETURN(auto references, co_await get_references(first_block, block_count));
  co_return std::move(references.hashes);
}

Task<Result<store::BlockReferences>> BlockMap::get_references(uint64_t first_block,
                                                              uint64_t block_count) const {
  const bool is_sequential =
      std::exchange(next_sequential_block_, first_block + block_count) == first_block;
  BlockLookup lookup(context_, stack_, block_count, is_sequential);
  for (uint64_t index = 0; index < block_count; ++index) lookup.add_block(first_block + index);
  const std::shared_ptr<LeafPreloader> preloader = preloader_;
  HistoryContext& context = context_;
  Result<std::vector<Hash>> hashes = co_await lookup.run();
  if (!is_sequential && lookup.has_missed_leaf())
    preloader->record_miss(context, lookup.get_layers());
  VARVE_CO_RETURN_IF_ERROR(hashes.status());
  co_return store::BlockReferences{*std::move(hashes), lookup.take_hints()};
}

std::optional<Hash> BlockMap::find_cached_hash(uint64_t block) const {
  BlockLookup lookup(context_, stack_, /*block_count=*/1, /*is_sequential=*/false);
  lookup.add_block(block);
  if (!lookup.try_run_cached()) return std::nullopt;
  return lookup.get_hashes().front();
}

Task<Result<std::vector<Hash>>> BlockMap::get_hashes_at(
    std::vector<uint64_t> block_addresses) const {
  HistoryContext& context = context_;
  const std::shared_ptr<const MapStack> stack = stack_;
  std::vector<Hash> hashes;
  hashes.reserve(block_addresses.size());
  for (std::span<const uint64_t> remaining = block_addresses; !remaining.empty();) {
    if (!hashes.empty()) co_await yield_if_due(Priority::fold);
    const size_t count = std::min(remaining.size(), max_addresses_per_iteration);
    BlockLookup lookup(context, stack, count, /*is_sequential=*/false);
    for (const uint64_t address : remaining.first(count)) lookup.add_block(address);
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Hash> group, co_await lookup.run());
    hashes.insert(hashes.end(), group.begin(), group.end());
    remaining = remaining.subspan(count);
  }
  co_return hashes;
}

Task<Result<std::vector<BlockRun>>> BlockMap::get_runs(uint64_t first_block, uint64_t block_count,
                                                       size_t max_run_count) const {
  MapScanner scanner(context_, *stack_, ScanMode::addresses_only, first_block,
                     first_block + block_count);
  std::vector<BlockRun> runs;
  uint64_t position = first_block;
  size_t group_count = std::min(max_run_count, MapScanner::max_batch_group_count);
  for (size_t scanned_count = 0; !scanner.is_done() && scanned_count < max_scanned_extent_count &&
                                 runs.size() <= max_run_count;) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents,
                              co_await scanner.read_batch(group_count));
    group_count = std::min(2 * group_count, MapScanner::max_batch_group_count);
    for (const Extent& extent : extents) {
      append_run(runs, extent.first_block - position, /*is_zero=*/true);
      append_run(runs, extent.get_block_count(), extent.is_zero);
      position = extent.end_block;
    }
    scanned_count += std::max(extents.size(), batch_weight);
  }
  append_run(runs, scanner.get_position() - position, /*is_zero=*/true);
  co_return runs;
}

}  // namespace varve::history
