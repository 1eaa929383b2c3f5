#include "store/stripe/survivor_reader.h"

#include "runtime/cross_thread.h"

namespace varve::store {

namespace {

// Sending this much garbage costs about as much as another range.
constexpr uint32_t min_skipped_size = 8 * kibibyte;

// Returns at most max_get_count ranges that cover entries.
std::vector<RecordRange> plan_ranges(const StripeManifest& entries) {
  const Hash key = encode_fragment_key(entries.front().locator.fragment_id);
  for (uint32_t skipped_size = min_skipped_size;; skipped_size *= 2) {
    std::vector<RecordRange> ranges;
    for (const auto& [hash, locator] : entries) {
      if (ranges.empty() ||
          locator.offset - ranges.back().offset - ranges.back().size >= skipped_size) {
        ranges.push_back({key, locator.offset, 0});
      }
      ranges.back().size = locator.offset + locator.size - ranges.back().offset;
    }
    if (ranges.size() <= max_get_count) return ranges;
  }
}

}  // namespace

Task<Result<std::vector<EncodedObject>>> SurvivorReader::read_blocks(StripeManifest entries,
                                                                     StripeCode code,
                                                                     StripeInventory inventory) {
  const FragmentId id = entries.front().locator.fragment_id;
  const auto holder = std::ranges::find(inventory.copies, id.index, &FragmentCopy::index);
  if (holder != inventory.copies.end()) {
    Result<std::vector<EncodedObject>> blocks = co_await read_from_holder(entries, holder->node_id);
    if (blocks.ok()) co_return blocks;
    // A holder finds damage only in a read of the whole record. Otherwise it would fail again.
    if (!absl::IsDataLoss(blocks.status())) inventory.copies.erase(holder);
  }
  VARVE_CO_ASSIGN_OR_RETURN(Buffer fragment,
                            co_await fragments_.load_fragment(request_, id, code, inventory));
  auto extract = [fragment = std::move(fragment), entries = std::move(entries)] {
    return extract_blocks(fragment, entries);
  };
  co_return co_await run_in_worker(std::move(extract));
}

Task<Result<std::vector<EncodedObject>>> SurvivorReader::read_from_holder(
    const StripeManifest& entries, NodeId holder_id) {
  std::vector<RecordRange> ranges = plan_ranges(entries);
  FragmentClient::Request request = request_;
  request.node_id = holder_id;
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<EncodedObject> parts,
                            co_await peers_.read_ranges(std::move(request), ranges));
  if (parts.size() != ranges.size()) {
    co_return make_error(StatusCode::kDataLoss, "node_id={} sent part_count={} for range_count={}",
                         holder_id, parts.size(), ranges.size());
  }
  std::vector<EncodedObject> blocks;
  blocks.reserve(entries.size());
  for (size_t index = 0; const auto& [hash, locator] : entries) {
    if (locator.offset >= ranges[index].offset + ranges[index].size && index + 1 < ranges.size())
      ++index;
    blocks.push_back(
        slice_block(hash, parts[index].bytes, locator.offset - ranges[index].offset, locator.size));
  }
  co_return co_await run_in_worker(
      [blocks = std::move(blocks)]() mutable { return verify_blocks(std::move(blocks)); });
}

}  // namespace varve::store
