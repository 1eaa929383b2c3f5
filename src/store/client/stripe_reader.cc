#include "store/client/stripe_reader.h"

#include <numeric>

#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::store {

namespace {

// The fewest ranges that cover some blocks, with gaps of at most max_gap_size.
class RangePlan {
 public:
  RangePlan(std::span<const ManifestEntry> entries, uint32_t max_gap_size)
      : entries_(entries), range_indexes_(entries.size()) {
    absl::InlinedVector<size_t, 8> order(entries.size());
    std::iota(order.begin(), order.end(), 0);
    const auto get_locator = [&](size_t index) -> auto& { return entries[index].locator; };
    if (!std::ranges::is_sorted(order, {}, get_locator)) std::ranges::sort(order, {}, get_locator);
    for (const size_t index : order) {
      const FragmentRange& locator = entries[index].locator;
      if (ranges_.empty() || ranges_.back().fragment_id != locator.fragment_id ||
          locator.offset > ranges_.back().offset + ranges_.back().size + max_gap_size) {
        ranges_.push_back(locator);
      }
      ranges_.back().size = locator.offset + locator.size - ranges_.back().offset;
      range_indexes_[index] = ranges_.size() - 1;
    }
  }

  std::span<const FragmentRange> get_ranges() const { return ranges_; }

  // results has one element per range.
  StripeReader::LoadedBlocks extract_blocks(const RangeReader::Results& results) const {
    StripeReader::LoadedBlocks loaded;
    loaded.blocks.reserve(entries_.size());
    loaded.statuses.reserve(entries_.size());
    for (const auto& [hash, locator] : entries_) {
      const size_t range_index = range_indexes_[loaded.blocks.size()];
      const Result<Buffer>& bytes = results[range_index];
      const size_t offset = locator.offset - ranges_[range_index].offset;
      const bool is_loaded = bytes.ok() && offset + locator.size <= bytes->size();
      loaded.blocks.push_back(
          {hash, is_loaded ? bytes->slice(offset, locator.size) : Buffer(), block_size});
      loaded.statuses.push_back(bytes.status());
    }
    return loaded;
  }

 private:
  std::span<const ManifestEntry> entries_;
  absl::InlinedVector<FragmentRange, 4> ranges_;
  absl::InlinedVector<size_t, 8> range_indexes_;  // One per entry.
};

}  // namespace

StripeReader::StripeReader(meta::NodeContext context, PlacementView& placement, StorePeers& peers)
    : placement_(placement),
      fragments_(context, placement, peers),
      ranges_(context.runtime, placement, peers, Priority::client) {}

Task<StripeReader::LoadedBlocks> StripeReader::load_blocks(std::span<const ManifestEntry> entries,
                                                           RangeReader::Mode mode) {
  const RangePlan plan(entries, /*max_gap_size=*/0);
  co_return plan.extract_blocks(co_await ranges_.read_ranges(plan.get_ranges(), mode));
}

Task<StripeReader::LoadedBlocks> StripeReader::recover_blocks(
    std::span<const ManifestEntry> entries) {
  const RangePlan plan(entries, max_object_size);
  std::vector<Task<Result<Buffer>>> loads;
  loads.reserve(plan.get_ranges().size());
  for (const FragmentRange& range : plan.get_ranges()) loads.push_back(recover_range(range));
  co_return plan.extract_blocks(co_await wait_for_all(std::move(loads)));
}

Task<std::vector<ManifestEntry>> StripeReader::try_read_manifest(FragmentId id) {
  auto manifest = co_await read_manifest(id, std::bind_front(&RangeReader::read_range, &ranges_));
  co_return std::move(manifest).value_or(std::vector<ManifestEntry>());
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
