#include "history/disk_diff.h"

#include "history/history_index.h"
#include "history/history_queries.h"
#include "history/map_scanner.h"
#include "history/overlay.h"

namespace varve::history {

namespace {

constexpr uint64_t max_compared_block_count = 256 * kibibyte;
constexpr uint64_t max_replayed_update_count = 256 * kibibyte;
constexpr size_t entries_per_read = 2048;

// Returns a stack that defines the blocks which the entries in (first, last] touch, or nothing if
// they are too many or include a restore.
Task<Result<std::optional<MapStack>>> collect_touched_blocks(HistoryContext& context,
                                                             const DiskHead& head,
                                                             SequenceNumber first,
                                                             SequenceNumber last) {
  uint64_t update_count = get_value(last) - get_value(first);
  MapStack stack;
  for (SequenceNumber position = first; update_count <= max_replayed_update_count;) {
    if (position == last) co_return stack;
    const size_t count = std::min(get_value(last) - get_value(position), entries_per_read);
    VARVE_CO_ASSIGN_OR_RETURN(
        const std::vector<HistoryEntry> entries,
        co_await read_history_entries(context, head, get_next(position), count));
    for (const HistoryEntry& entry : entries) {
      if (entry.operation == Operation::restore) co_return std::nullopt;
      update_count += entry.block_hashes.size();
    }
    VARVE_CO_RETURN_IF_ERROR(co_await apply_entries(context, entries, stack));
    position = get_next(position, entries.size());
  }
  co_return std::nullopt;
}

// Returns a stack that defines every block which is defined above the common base of two stacks.
MapStack combine_unshared_parts(MapStack left, MapStack right) {
  while (!left.layers.empty() && !right.layers.empty() &&
         left.layers.back().tree == right.layers.back().tree) {
    left.layers.pop_back();
    right.layers.pop_back();
  }
  std::ranges::move(right.runs, std::back_inserter(left.runs));
  std::ranges::move(right.layers, std::back_inserter(left.layers));
  return left;
}

// Collects the addresses at which two maps may differ, up to max_compared_block_count.
class CandidateCollector {
 public:
  CandidateCollector(HistoryContext& context, const MapStack& left, const MapStack& right)
      : context_(context), stacks_{&left, &right} {}

  // Adds the blocks that changes defines, from first_block.
  Task<Status> collect(const MapStack& changes, uint64_t first_block) {
    MapScanner scanner(context_, changes, ScanMode::addresses_only, first_block);
    while (!scanner.is_done() && !is_full()) {
      VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, co_await scanner.read_batch());
      for (const Extent& extent : extents) {
        // A long zero extent can differ only where one of the maps has stored blocks.
        if (extent.is_zero && extent.get_block_count() > max_enumerated_zero_count) {
          VARVE_CO_RETURN_IF_ERROR(co_await add_stored_blocks(extent));
        } else {
          add_blocks(extent, addresses_);
        }
        if (is_full()) break;
      }
    }
    co_return Status();
  }

  bool is_full() const { return addresses_.size() >= max_compared_block_count; }
  const std::vector<uint64_t>& get_addresses() const { return addresses_; }

 private:
  static constexpr uint64_t max_enumerated_zero_count = 64;

  static void add_blocks(const Extent& extent, std::vector<uint64_t>& addresses) {
    for (uint64_t block = extent.first_block;
         block < extent.end_block && addresses.size() < max_compared_block_count; ++block) {
      addresses.push_back(block);
    }
  }

  Task<Status> add_stored_blocks(Extent range) {
    std::array<std::vector<uint64_t>, 2> stored;
    for (size_t side = 0; side < stacks_.size(); ++side) {
      MapScanner scanner(context_, *stacks_[side], ScanMode::addresses_only, range.first_block,
                         range.end_block);
      while (!scanner.is_done() && stored[side].size() < max_compared_block_count) {
        VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, co_await scanner.read_batch());
        for (const Extent& extent : extents) {
          if (!extent.is_zero) add_blocks(extent, stored[side]);
        }
      }
    }
    std::ranges::set_union(stored[0], stored[1], std::back_inserter(addresses_));
    // Past this count, a side that reached the limit may lack addresses.
    if (is_full()) addresses_.resize(max_compared_block_count);
    co_return Status();
  }

  HistoryContext& context_;
  std::array<const MapStack*, 2> stacks_;
  std::vector<uint64_t> addresses_;
};

Task<Result<std::vector<ChangedExtent>>> compare_blocks(const BlockMap& left, const BlockMap& right,
                                                        std::span<const uint64_t> addresses) {
  const uint64_t size_bytes = std::max(left.get_size_bytes(), right.get_size_bytes());
  std::vector<ChangedExtent> extents;
  while (!addresses.empty()) {
    const size_t count = std::min<size_t>(addresses.size(), 4096);
    const std::vector<uint64_t> group(addresses.begin(), addresses.begin() + count);
    addresses = addresses.subspan(count);
    VARVE_CO_ASSIGN_OR_RETURN(const auto left_hashes, co_await left.get_hashes_at(group));
    VARVE_CO_ASSIGN_OR_RETURN(const auto right_hashes, co_await right.get_hashes_at(group));
    for (size_t index = 0; index < count; ++index) {
      if (left_hashes[index] == right_hashes[index]) continue;
      const uint64_t offset = group[index] * block_size;
      if (extents.empty() || extents.back().offset + extents.back().length != offset) {
        extents.push_back({offset, 0});
      }
      extents.back().length += std::min(block_size, size_bytes - offset);
    }
  }
  co_return extents;
}

// The maps can differ only in the blocks that changes defines.
Task<Result<DiffPage>> compare_maps(HistoryContext& context, const BlockMap& left,
                                    const BlockMap& right, const MapStack& changes,
                                    uint64_t start_offset) {
  CandidateCollector candidates(context, left.get_stack(), right.get_stack());
  VARVE_CO_RETURN_IF_ERROR(co_await candidates.collect(changes, start_offset / block_size));
  DiffPage page;
  VARVE_CO_ASSIGN_OR_RETURN(page.extents,
                            co_await compare_blocks(left, right, candidates.get_addresses()));
  if (candidates.is_full()) page.next_offset = (candidates.get_addresses().back() + 1) * block_size;
  co_return page;
}

}  // namespace

Task<Result<DiffPage>> find_changed_extents(HistoryContext& context, DiskHead head,
                                            SequenceNumber from_sequence,
                                            SequenceNumber to_sequence, uint64_t start_offset) {
  const auto [first, last] = std::minmax(from_sequence, to_sequence);
  VARVE_CO_ASSIGN_OR_RETURN(const auto left, co_await open_block_map_at(context, head, first));
  VARVE_CO_ASSIGN_OR_RETURN(const auto right, co_await open_block_map_at(context, head, last));
  VARVE_CO_ASSIGN_OR_RETURN(std::optional<MapStack> changes,
                            co_await collect_touched_blocks(context, head, first, last));
  if (!changes) changes = combine_unshared_parts(left->get_stack(), right->get_stack());
  co_return co_await compare_maps(context, *left, *right, *changes, start_offset);
}

Task<Result<DiffPage>> find_changed_extents(HistoryContext& context, const BlockMap& left,
                                            const BlockMap& right, uint64_t start_offset) {
  const MapStack changes = combine_unshared_parts(left.get_stack(), right.get_stack());
  co_return co_await compare_maps(context, left, right, changes, start_offset);
}

}  // namespace varve::history
