#include "store/stripe/stripe_reader.h"

#include <numeric>

#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::store {

StripeReader::StripeReader(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                           ObjectVerifier& verifier)
    : placement_(placement),
      verifier_(verifier),
      fragments_(context, placement, peers),
      ranges_(context.runtime, placement, peers, Priority::client) {}

Task<ObjectVerifier::Contents> StripeReader::read_blocks(std::span<const ManifestEntry> blocks) {
  return read_runs(blocks, 0, std::bind_front(&RangeReader::read_range, &ranges_));
}

Task<ObjectVerifier::Contents> StripeReader::recover_blocks(std::span<const ManifestEntry> blocks) {
  return read_runs(blocks, max_object_size, std::bind_front(&StripeReader::recover_range, this));
}

Task<ObjectVerifier::Contents> StripeReader::read_runs(std::span<const ManifestEntry> blocks,
                                                       uint32_t max_gap_size,
                                                       RangeLoader load_range) {
  std::vector<size_t> order(blocks.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return blocks[index].locator; });
  std::vector<FragmentRange> runs;
  std::vector<size_t> run_indexes(blocks.size());
  for (const size_t index : order) {
    const FragmentRange& locator = blocks[index].locator;
    if (runs.empty() || runs.back().fragment_id != locator.fragment_id ||
        locator.offset > runs.back().offset + runs.back().size + max_gap_size) {
      runs.push_back(locator);
    }
    runs.back().size = locator.offset + locator.size - runs.back().offset;
    run_indexes[index] = runs.size() - 1;
  }

  std::vector<Task<Result<Buffer>>> loads;
  loads.reserve(runs.size());
  for (const FragmentRange& run : runs) loads.push_back(load_range(run));
  const std::vector<Result<Buffer>> run_bytes = co_await wait_for_all(std::move(loads));

  std::vector<EncodedObject> objects;
  objects.reserve(blocks.size());
  for (const auto& [hash, locator] : blocks) {
    const size_t run_index = run_indexes[objects.size()];
    const Result<Buffer>& bytes = run_bytes[run_index];
    const size_t offset = locator.offset - runs[run_index].offset;
    const bool is_loaded = bytes.ok() && offset + locator.size <= bytes->size();
    objects.push_back(
        {hash, is_loaded ? bytes->slice(offset, locator.size) : Buffer(), block_size});
  }
  ObjectVerifier::Contents contents = co_await verifier_.verify_objects(objects);
  for (size_t index = 0; index < blocks.size(); ++index) {
    const Status& status = run_bytes[run_indexes[index]].status();
    if (!status.ok()) contents[index] = status;
  }
  co_return contents;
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
    std::erase_if(inventory.copies,
                  [&](const FragmentCopy& copy) { return copy.index == id.index; });
    fragment =
        (co_await fragments_.load_fragment(request, id, group->code, inventory)).value_or(fragment);
  }
  co_return fragment.slice(std::min<size_t>(range.offset, fragment.size()));
}

}  // namespace varve::store
