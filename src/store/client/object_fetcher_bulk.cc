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
// Decompressing and hashing this many blocks takes about one slice of the LoopScheduler.
constexpr size_t verification_step_block_count = 128;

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
    co_await yield_if_due(Priority::client);
    for (Result<Buffer>& result : decode_objects(step)) {
      contents[*next_index++] = std::move(result).value_or(Buffer());
    }
  }
}

Task<std::vector<Buffer>> ObjectFetcher::try_fetch_in_bulk(std::span<const Hash> hashes) {
  BulkFetch bulk{hashes};
  if (!placement_.get_table()->groups.empty()) co_await locate_by_manifests(bulk, false);
  co_await ask_owners_in_bulk(bulk, bulk.list_unlocated_indexes());

  std::vector<size_t> indexes;
  std::vector<ManifestEntry> entries;
  for (size_t index = 0; index < hashes.size(); ++index) {
    const std::optional<FragmentRange>& locator = bulk.locators[index];
    if (!locator) continue;
    indexes.push_back(index);
    entries.push_back({hashes[index], *locator});
  }
  const StripeReader::LoadedBlocks loaded = co_await stripes_.load_blocks(entries, false);
  count_fetched_objects(entries.size());
  co_await bulk.verify_blocks(indexes, loaded.blocks);
  co_return std::move(bulk.contents);
}

Task<> ObjectFetcher::locate_by_manifests(BulkFetch& bulk, bool should_cache) {
  LocatorCache& cache = cache_.get_locators();
  for (const Hash& hash : bulk.hashes) cache.prefetch(hash);
  for (const size_t index : bulk.list_unlocated_indexes()) {
    bulk.locators[index] = cache.find(bulk.hashes[index]);
  }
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
