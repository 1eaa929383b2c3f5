#include "store/client/stripe_reader.h"

#include <numeric>

#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::store {

StripeReader::StripeReader(meta::NodeContext context, PlacementView& placement, StorePeers& peers)
    : placement_(placement),
      fragments_(context, placement, peers),
      ranges_(context.runtime, placement, peers, Priority::client) {}

Task<StripeReader::LoadedBlocks> StripeReader::load_blocks(std::span<const ManifestEntry> entries,
                                                           bool is_recovery) {
  const uint32_t max_gap_size = is_recovery ? max_object_size : 0;
  absl::InlinedVector<size_t, 8> order(entries.size()), run_indexes(entries.size());
  std::iota(order.begin(), order.end(), 0);
  const auto get_locator = [&](size_t index) -> auto& { return entries[index].locator; };
  if (!std::ranges::is_sorted(order, {}, get_locator)) {
    std::ranges::sort(order, {}, get_locator);
  }
  absl::InlinedVector<FragmentRange, 4> runs;
  for (const size_t index : order) {
    const FragmentRange& locator = entries[index].locator;
    if (runs.empty() || runs.back().fragment_id != locator.fragment_id ||
        locator.offset > runs.back().offset + runs.back().size + max_gap_size) {
      runs.push_back(locator);
    }
    runs.back().size = locator.offset + locator.size - runs.back().offset;
    run_indexes[index] = runs.size() - 1;
  }

  auto load = is_recovery ? recover_ranges(runs) : ranges_.read_ranges(runs);
  const RangeReader::Results run_bytes = co_await load;

  LoadedBlocks loaded;
  loaded.blocks.reserve(entries.size());
  loaded.statuses.reserve(entries.size());
  for (const auto& [hash, locator] : entries) {
    const size_t run_index = run_indexes[loaded.blocks.size()];
    const Result<Buffer>& bytes = run_bytes[run_index];
    const size_t offset = locator.offset - runs[run_index].offset;
    const bool is_loaded = bytes.ok() && offset + locator.size <= bytes->size();
    loaded.blocks.push_back(
        {hash, is_loaded ? bytes->slice(offset, locator.size) : Buffer(), block_size});
    loaded.statuses.push_back(bytes.status());
  }
  co_return loaded;
}

Task<std::vector<ManifestEntry>> StripeReader::try_read_manifest(FragmentId id) {
  auto manifest = co_await read_manifest(id, std::bind_front(&RangeReader::read_range, &ranges_));
  co_return std::move(manifest).value_or(std::vector<ManifestEntry>());
}

Task<RangeReader::Results> StripeReader::recover_ranges(std::span<const FragmentRange> ranges) {
  std::vector<Task<Result<Buffer>>> loads;
  loads.reserve(ranges.size());
  for (const FragmentRange& range : ranges) loads.push_back(recover_range(range));
  return wait_for_all(std::move(loads));
}

Task<Result<Buffer>> StripeReader::recover_range(FragmentRange range) {
  const Semaphore::Permit slot = co_await recovery_slots_.acquire();
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  const FragmentId& id = range.fragment_id;
  VARVE_CO_ASSIGN_OR_RETURN(const StripeGroup* group, table->find_group(id));
  const FragmentClient::Request request{.priority = Priority::client};
  VARVE_CO_ASSIGN_OR_RETURN(StripeInventory inventory,
                            co_await fragments_.locate_fragment(request, *table, id));
  VARVE_CO_ASSIGN_OR_RETURN(Buffer fragment,
                            co_await fragments_.load_fragment(request, id, group->code, inventory));
  auto verify = [id, fragment] { return verify_data_fragment(id, fragment); };
  if (const Status status = co_await run_in_worker(std::move(verify)); !status.ok()) {
    inventory.copies.erase(inventory.copies.lower_bound({id.index}),
                           inventory.copies.lower_bound({id.index + 1}));
    fragment =
        (co_await fragments_.load_fragment(request, id, group->code, inventory)).value_or(fragment);
  }
  co_return fragment.slice(std::min<size_t>(range.offset, fragment.size()));
}

}  // namespace varve::store
