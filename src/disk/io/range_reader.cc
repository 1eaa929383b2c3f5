#include "disk/io/range_reader.h"

#include "base/encoding.h"
#include "disk/fold/striped_payload.h"

namespace varve::disk {

namespace {

// Calls visit_gap(ByteRange) and visit_patch(const Patch&) for the parts of range, in order.
template <typename GapVisitor, typename PatchVisitor>
void visit_parts(ByteRange range, const std::vector<Patch>& patches, GapVisitor visit_gap,
                 PatchVisitor visit_patch) {
  uint64_t offset = range.begin;
  for (const Patch& patch : patches) {
    if (offset < patch.range.begin) visit_gap(ByteRange{offset, patch.range.begin});
    visit_patch(patch);
    offset = patch.range.end;
  }
  if (offset < range.end) visit_gap(ByteRange{offset, range.end});
}

// Returns each block of each gap and of each patch that has hashes, in address order. mapped_blocks
// covers range, unless there is no gap.
store::BlockReferences list_needed_blocks(ByteRange range,
                                          const store::BlockReferences& mapped_blocks,
                                          const std::vector<Patch>& patches) {
  store::BlockReferences blocks;
  const bool has_hints = !mapped_blocks.hints.empty();
  const auto add_gap = [&](ByteRange gap) {
    for (uint64_t block = gap.get_first_block(); block < gap.get_end_block(); ++block) {
      blocks.hashes.push_back(mapped_blocks.hashes[block - range.get_first_block()]);
      if (has_hints) blocks.hints.push_back(mapped_blocks.hints[block - range.get_first_block()]);
    }
  };
  visit_parts(range, patches, add_gap, [&](const Patch& patch) {
    if (!patch.has_hashes) return;
    for (ByteReader reader(patch.bytes); reader.get_remaining_size() > 0;)
      blocks.hashes.push_back(reader.read<Hash>());
    if (has_hints) blocks.hints.resize(blocks.hashes.size());
  });
  return blocks;
}

void append_extent(std::vector<exports::AllocationExtent>& extents, uint64_t length, bool is_zero) {
  if (extents.empty() || extents.back().is_zero != is_zero) extents.push_back({.is_zero = is_zero});
  extents.back().length += length;
}

}  // namespace

Task<Result<BufferChain>> read_range(store::ObjectStore& store, const history::BlockMap& block_map,
                                     ReadQueue::Reader& reader, ReadAhead& read_ahead,
                                     ByteRange range, std::vector<Patch> patches) {
  uint64_t patched_bytes = 0;
  for (const Patch& patch : patches) patched_bytes += patch.range.size();
  store::BlockReferences references;
  if (patched_bytes < range.size()) {
    VARVE_CO_ASSIGN_OR_RETURN(references, co_await block_map.get_references(
                                              range.get_first_block(), range.get_block_count()));
  }
  // This follows the look-up, which must see the map that patches were taken against.
  if (std::ranges::any_of(patches, has_locators))
    VARVE_CO_RETURN_IF_ERROR(co_await load_striped_patches(store, patches));
  if (!patches.empty()) references = list_needed_blocks(range, references, patches);
  const std::vector<Hash>& hashes = references.hashes;
  std::vector<Buffer> blocks;
  blocks.reserve(hashes.size());
  const auto find_held_blocks = [&](ByteRange part) {
    for (uint64_t block = part.get_first_block(); block < part.get_end_block(); ++block) {
      blocks.push_back(read_ahead.find_block(block, hashes[blocks.size()]));
    }
  };
  visit_parts(range, patches, find_held_blocks, [&](const Patch& patch) {
    if (patch.has_hashes) find_held_blocks(patch.range);
  });
  read_ahead.release_range(range);
  size_t missing_count = 0;
  for (size_t index = 0; index < blocks.size(); ++index)
    missing_count += blocks[index].empty() && !hashes[index].is_zero();
  const auto read_slice = [&](size_t first_index, size_t block_count) -> Task<Status> {
    const store::BlockReferences slice = slice_references(references, first_index, block_count);
    co_return co_await store.read_blocks(slice,
                                         std::span(blocks).subspan(first_index, block_count));
  };
  Task<Status> fetch = missing_count > 0 && reader.record_fetch(missing_count)
                           ? reader.fetch_in_slices(blocks.size(), std::cref(read_slice))
                           : store.read_blocks(references, blocks);
  VARVE_CO_RETURN_IF_ERROR(co_await fetch);

  BufferChain chain;
  chain.reserve(blocks.size() + patches.size());
  auto next_block = blocks.begin();
  const auto add_gap = [&](ByteRange gap) {
    for (uint64_t block = gap.get_first_block(); block < gap.get_end_block(); ++block) {
      const ByteRange part = gap.intersect(ByteRange::from_block(block));
      Buffer& contents = *next_block++;
      chain.push_back(part.size() == contents.size()
                          ? std::move(contents)
                          : contents.slice(part.begin % block_size, part.size()));
    }
  };
  visit_parts(range, patches, add_gap, [&](const Patch& patch) {
    if (patch.has_hashes) return add_gap(patch.range);
    chain.push_back(patch.is_zero ? Buffer::allocate_zeroed(patch.range.size()) : patch.bytes);
  });
  co_return chain;
}

Task<Result<std::vector<exports::AllocationExtent>>> read_allocation(
    const history::BlockMap& block_map, ByteRange range, std::vector<Patch> patches,
    size_t max_extent_count) {
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<history::BlockRun> runs,
                            co_await block_map.get_runs(range.get_first_block(),
                                                        range.get_block_count(), max_extent_count));
  uint64_t described_end = range.get_first_block() * block_size;
  for (const history::BlockRun& run : runs) described_end += run.block_count * block_size;
  range.end = std::min(range.end, described_end);
  std::erase_if(patches, [&](const Patch& patch) { return patch.range.begin >= range.end; });

  std::vector<exports::AllocationExtent> extents;
  auto next_run = runs.begin();
  uint64_t run_end = range.get_first_block() * block_size;
  const auto add_gap = [&](ByteRange gap) {
    while (gap.begin < gap.end) {
      while (run_end <= gap.begin) run_end += (next_run++)->block_count * block_size;
      const uint64_t length = std::min(gap.end, run_end) - gap.begin;
      append_extent(extents, length, std::prev(next_run)->is_zero);
      gap.begin += length;
    }
  };
  visit_parts(range, patches, add_gap, [&](const Patch& patch) {
    append_extent(extents, patch.range.size(), patch.is_zero);
  });
  co_return extents;
}

std::vector<exports::AllocationExtent> align_extents(
    std::span<const exports::AllocationExtent> extents, uint64_t request_length) {
  std::vector<exports::AllocationExtent> aligned_extents;
  uint64_t end = 0;
  uint64_t aligned_end = 0;
  for (const exports::AllocationExtent& extent : extents) {
    const bool is_zero = extent.is_zero;
    end += extent.length;
    const uint64_t boundary =
        is_zero && end != request_length
            ? align_down(end, exports::min_block_size)
            : std::min(align_up(end, exports::min_block_size), request_length);
    if (boundary <= aligned_end) continue;
    append_extent(aligned_extents, boundary - aligned_end, is_zero);
    aligned_end = boundary;
  }
  // The prefix ends within its first unit, whose remainder may hold data.
  if (aligned_extents.empty())
    append_extent(aligned_extents, std::min<uint64_t>(exports::min_block_size, request_length),
                  /*is_zero=*/false);
  return aligned_extents;
}

exports::AllocationExtent merge_short_holes(std::span<const exports::AllocationExtent> extents,
                                            uint64_t min_hole_length) {
  exports::AllocationExtent merged;
  for (size_t index = 0; index < extents.size(); ++index) {
    const exports::AllocationExtent& extent = extents[index];
    // The last hole may continue beyond extents.
    if (extent.is_zero && (extent.length >= min_hole_length || index + 1 == extents.size())) break;
    merged.length += extent.length;
  }
  return merged.length == 0 ? extents.front() : merged;
}

Task<Status> prefetch_range(store::ObjectStore& store, const history::BlockMap& block_map,
                            ByteRange range) {
  VARVE_CO_ASSIGN_OR_RETURN(
      store::BlockReferences blocks,
      co_await block_map.get_references(range.get_first_block(), range.get_block_count()));
  co_return co_await store.prefetch(std::move(blocks));
}

}  // namespace varve::disk
