// The methods of ObjectFetcher that locate and fetch many blocks without any state per block.

#include <absl/cleanup/cleanup.h>

#include "base/slices.h"
#include "runtime/combinators.h"
#include "store/client/object_fetcher.h"
#include "store/object_encoding.h"

namespace varve::store {

namespace {

// The second round covers small stripes and the ends of large ones.
constexpr std::array<size_t, 2> sample_distances{64, 16};
// The lanes of compute_hashes. The blocks are hashed while they are in the processor's cache.
constexpr size_t verification_step_block_count = 16;

// Where two samples are in one stripe, the blocks between and around them are likely to be too.
std::set<FragmentId> select_fragments(std::span<const std::optional<FragmentRange>> locators,
                                      std::span<const size_t> sample_indexes) {
  std::set<FragmentId> ids;
  std::map<StripeId, FragmentId> first_ids;
  for (const size_t index : sample_indexes) {
    const std::optional<FragmentRange>& locator = locators[index];
    if (!locator) continue;
    const FragmentId& last_id = locator->fragment_id;
    const auto [first, is_new] = first_ids.emplace(last_id.stripe_id, last_id);
    for (FragmentId id = first->second; !is_new && id <= last_id; ++id.index) ids.insert(id);
  }
  return ids;
}

}  // namespace

std::vector<size_t> ObjectFetcher::BulkFetch::list_unlocated_indexes() const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (!locators[index] && contents[index].empty() && !hashes[index].is_zero()) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

Task<> ObjectFetcher::BulkFetch::verify_blocks(std::span<const size_t> indexes,
                                               std::span<const EncodedObject> blocks) {
  auto next_index = indexes.begin();
  for (const auto step : split_into_slices(blocks, verification_step_block_count)) {
    if (next_index != indexes.begin()) co_await yield_if_due(Priority::client);
    for (Buffer& result : decode_blocks(step)) contents[*next_index++] = std::move(result);
  }
}

Task<std::vector<Buffer>> ObjectFetcher::try_fetch_in_bulk(const BlockReferences& blocks) {
  BulkFetch bulk{blocks.hashes};
  find_cached_locators(bulk);
  std::vector<size_t> hinted_indexes;
  if (!blocks.hints.empty()) hinted_indexes = bulk.list_unlocated_indexes();
  std::erase_if(hinted_indexes, [&](size_t index) { return blocks.hints[index].size == 0; });
  if (!hinted_indexes.empty() && should_follow_hint(blocks.hints[hinted_indexes.front()])) {
    for (const size_t index : hinted_indexes) bulk.locators[index] = blocks.hints[index];
    co_await locate_and_read(bulk, RangeReader::Mode::trust_absence);
    const auto is_read = [&](size_t index) { return !bulk.contents[index].empty(); };
    record_hint_result(blocks.hints[hinted_indexes.front()], is_read(hinted_indexes.front()));
    if (std::ranges::all_of(hinted_indexes, is_read)) co_return std::move(bulk.contents);
  }
  co_await locate_and_read(bulk, RangeReader::Mode::decode_if_absent);
  co_return std::move(bulk.contents);
}

Task<> ObjectFetcher::locate_and_read(BulkFetch& bulk, RangeReader::Mode mode) {
  if (!bulk.list_unlocated_indexes().empty()) {
    if (!placement_.get_table()->groups.empty()) co_await locate_by_manifests(bulk, false);
    co_await ask_owners_in_bulk(bulk, bulk.list_unlocated_indexes());
  }
  std::vector<size_t> indexes;
  std::vector<ManifestEntry> entries;
  indexes.reserve(bulk.hashes.size());
  entries.reserve(bulk.hashes.size());
  for (size_t index = 0; index < bulk.hashes.size(); ++index) {
    const std::optional<FragmentRange> locator = std::exchange(bulk.locators[index], std::nullopt);
    if (!locator) continue;
    indexes.push_back(index);
    entries.push_back({bulk.hashes[index], *locator});
  }
  const StripeReader::LoadedBlocks loaded = co_await stripes_.load_blocks(entries, mode);
  count_fetched_objects(std::ranges::count_if(loaded.statuses, &Status::ok));
  co_await bulk.verify_blocks(indexes, loaded.blocks);
}

Task<std::vector<LocationHint>> ObjectFetcher::locate_runs(std::span<const Hash> hashes) {
  BulkFetch bulk{hashes};
  co_await locate_by_manifests(bulk, false);
  std::vector<LocationHint> hints;
  hints.reserve(hashes.size());
  for (const auto& locator : bulk.locators) hints.push_back(locator.value_or(LocationHint()));
  co_return hints;
}

void ObjectFetcher::find_cached_locators(BulkFetch& bulk) {
  if (placement_.get_table()->groups.empty()) return;
  cache_.get_locators().find_all(bulk.hashes, [&](size_t index, const FragmentRange& locator) {
    bulk.locators[index] = locator;
  });
}

Task<> ObjectFetcher::locate_by_manifests(BulkFetch& bulk, bool should_cache) {
  for (const size_t sample_distance : sample_distances) {
    const std::vector<size_t> indexes = bulk.list_unlocated_indexes();
    if (indexes.size() < min_run_length) break;
    std::vector<size_t> sample_indexes;
    for (size_t position = 0; position + 1 < indexes.size(); position += sample_distance) {
      sample_indexes.push_back(indexes[position]);
    }
    sample_indexes.push_back(indexes.back());
    co_await ask_owners_in_bulk(bulk, sample_indexes);
    std::set<FragmentId> fragment_ids = select_fragments(bulk.locators, sample_indexes);
    if (fragment_ids.empty()) break;
    co_await search_manifests(bulk, std::move(fragment_ids), should_cache);
  }
}

Task<> ObjectFetcher::search_manifests(BulkFetch& bulk, std::set<FragmentId> fragment_ids,
                                       bool should_cache) {
  std::vector<Task<std::vector<ManifestEntry>>> loads;
  loads.reserve(fragment_ids.size());
  for (const FragmentId& id : fragment_ids) loads.push_back(stripes_.try_read_manifest(id));
  const auto manifests = co_await wait_for_all(std::move(loads));

  absl::flat_hash_map<uint64_t, const FragmentRange*> locators(2 * bulk.hashes.size());
  for (const std::vector<ManifestEntry>& manifest : manifests) {
    if (should_cache) cache_.get_locators().insert_neighbors(manifest);
    for (const auto& [hash, locator] : manifest) locators[hash.get_word(0)] = &locator;
  }
  for (const size_t index : bulk.list_unlocated_indexes()) {
    const auto entry = locators.find(bulk.hashes[index].get_word(0));
    if (entry != locators.end()) bulk.locators[index] = *entry->second;
  }
}

Task<> ObjectFetcher::ask_owners_in_bulk(BulkFetch& bulk, std::vector<size_t> indexes) {
  // A remote block costs half as much again as a local one, whatever the loads are.
  ++slice_number_;
  get_rank(context_.node_id);
  node_queues_[context_.node_id].rank.load = 0;
  std::map<NodeId, std::vector<size_t>> indexes_by_owner;
  Fetch new_fetch;
  for (const size_t index : indexes) {
    new_fetch.hash = bulk.hashes[index];
    indexes_by_owner[select_owner(new_fetch)].push_back(index);
  }
  indexes_by_owner.erase(NodeId{});
  TaskGroup requests;
  for (const auto& [id, owned_indexes] : indexes_by_owner) {
    for (const auto batch : split_into_slices(std::span(owned_indexes), max_get_count)) {
      requests.spawn(ask_owner_in_bulk(id, bulk, batch));
    }
  }
  while (bulk.awaited_count > 0) co_await bulk.is_done.wait();
}

Task<> ObjectFetcher::ask_owner_in_bulk(NodeId id, BulkFetch& bulk,
                                        std::span<const size_t> indexes) {
  bool is_awaited = true;
  const auto stop_awaiting = [&] {
    if (std::exchange(is_awaited, false) && --bulk.awaited_count == 0) bulk.is_done.notify_all();
  };
  ++bulk.awaited_count;
  std::vector<Hash> hashes(indexes.size());
  std::ranges::transform(indexes, hashes.begin(), [&](size_t index) { return bulk.hashes[index]; });
  std::vector<EncodedObject> records;
  {
    node_queues_[id].load += indexes.size();
    const absl::Cleanup remove_load = [&] { node_queues_[id].load -= indexes.size(); };
    StorePeers::Request request{.node_id = id, .handle_hedge_timeout = stop_awaiting};
    auto response = co_await peers_.get(std::move(request), std::move(hashes));
    if (response.ok()) records = *std::move(response);
  }

  std::vector<size_t> block_indexes;  // One for each block that is moved to the front of records.
  auto record = records.begin();
  for (const size_t index : indexes) {
    const Hash& hash = bulk.hashes[index];
    if (record != records.end() && record->hash == hash) {
      std::swap(records[block_indexes.size()], *record++);
      block_indexes.push_back(index);
      continue;
    }
    for (; record != records.end() && have_same_prefix(record->hash, hash); ++record) {
      bulk.locators[index] =
          std::max(bulk.locators[index], std::optional(decode_locator_key(record->hash)));
    }
  }
  records.resize(block_indexes.size());
  count_fetched_objects(records.size());
  co_await bulk.verify_blocks(block_indexes, records);
  stop_awaiting();
}

}  // namespace varve::store
