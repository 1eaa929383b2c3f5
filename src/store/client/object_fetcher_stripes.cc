// The methods of ObjectFetcher that read blocks from stripes.

#include "store/client/object_fetcher.h"

namespace varve::store {

namespace {

constexpr size_t min_run_length = 32;
constexpr size_t max_run_length = max_neighbor_count;
// With fewer blocks per request, a look-up of each block is faster.
constexpr size_t min_neighbor_count = 8;

}  // namespace

bool ObjectFetcher::try_start_run() {
  if (!dispatch_queue_.front()->may_join_run || placement_.get_table()->groups.empty())
    return false;
  const Receiver* const receiver = dispatch_queue_.front()->receivers.front().first.get();
  auto end = dispatch_queue_.begin();
  size_t length = 0;
  for (; end != dispatch_queue_.end() && length < max_run_length; ++end, ++length) {
    Fetch& fetch = **end;
    if (!fetch.may_join_run || fetch.receivers.front().first.get() != receiver) break;
    fetch.may_join_run = false;
  }
  if (length < (context_.runtime.should_inject_fault("stripe.short_run") ? 1 : min_run_length)) {
    return false;
  }
  LocatorCache& cache = cache_.get_locators();
  if (cache.find(dispatch_queue_.front()->hash) && cache.find((*std::prev(end))->hash))
    return false;
  FetchList run(std::move_iterator(dispatch_queue_.begin()), std::move_iterator{end});
  dispatch_queue_.erase(dispatch_queue_.begin(), end);
  tasks_.spawn(fetch_run(std::move(run)));
  return true;
}

// Looks up the first block, and asks its holder for all that are in the same fragment.
Task<std::vector<EncodedObject>> ObjectFetcher::get_neighbors(
    std::vector<Hash> hashes, std::function<void()> handle_hedge_timeout) {
  StorePeers::Request request{.handle_hedge_timeout = std::move(handle_hedge_timeout)};
  const std::vector<Hash> first_hash{hashes.front()};
  request.node_id = select_owner({.hash = hashes.front()});
  const auto records = co_await peers_.get(request, first_hash);
  if (!records.ok() || records->empty() || records->front().hash == hashes.front())
    co_return std::vector<EncodedObject>();
  const FragmentId id = decode_locator_key(records->front().hash).fragment_id;
  const Result<const StripeGroup*> group = placement_.get_table()->find_group(id);
  request.node_id = group.ok() ? (*group)->members[id.index] : NodeId{};
  if (!peers_.is_readable(request.node_id)) co_return std::vector<EncodedObject>();
  hashes.push_back(encode_fragment_key(id));
  BufferChain payload{encode_array(hashes)};
  auto blocks =
      co_await peers_.read(request, get_neighbors_method, std::move(payload), max_get_count);
  co_return std::move(blocks).value_or(std::vector<EncodedObject>());
}

// The first request finds few blocks if the run begins at the end of a fragment.
bool ObjectFetcher::is_run_worthwhile(size_t remaining_count, size_t found_count,
                                      bool is_first_request) {
  return remaining_count >= min_neighbor_count &&
         found_count >= (is_first_request ? 1 : min_neighbor_count);
}

Task<> ObjectFetcher::fetch_run(FetchList fetches) {
  bool is_dissolved = false;
  const auto dissolve_run = [&] {
    if (std::exchange(is_dissolved, true)) return;
    for (const std::shared_ptr<Fetch>& fetch : fetches) enqueue_fetch(fetch);
  };
  for (bool is_first = true; !is_dissolved; is_first = false) {
    std::vector<Hash> hashes(fetches.size());
    std::ranges::transform(fetches, hashes.begin(), &Fetch::hash);
    std::vector<EncodedObject> blocks = co_await get_neighbors(std::move(hashes), dissolve_run);
    (co_await accept_records(NodeId{}, fetches, std::move(blocks))).IgnoreError();
    const size_t found_count = std::erase_if(fetches, std::mem_fn(&Fetch::is_finished));
    if (!is_run_worthwhile(fetches.size(), found_count, is_first)) break;
  }
  dissolve_run();
}

std::optional<FragmentRange> ObjectFetcher::take_cached_locator(Fetch& fetch) {
  if (!std::exchange(fetch.may_use_cached_locator, false) || placement_.get_table()->groups.empty())
    return std::nullopt;
  return cache_.get_locators().find(fetch.hash);
}

Task<> ObjectFetcher::read_by_cached_locators(FetchList fetches,
                                              std::vector<LocatedFetch> located_fetches) {
  (co_await read_located_blocks(std::move(located_fetches))).IgnoreError();
  for (std::shared_ptr<Fetch>& fetch : fetches) {
    if (!fetch->is_finished) enqueue_fetch(std::move(fetch));
  }
}

// Only a search uses the slow way, since another owner may know a newer locator.
Task<Status> ObjectFetcher::read_located_blocks(std::vector<LocatedFetch> located_fetches) {
  Status status;
  for (const bool is_recovery : {false, true}) {
    for (size_t rank = 0;; ++rank) {
      std::vector<Fetch*> fetches;
      std::vector<ManifestEntry> blocks;
      for (const auto& [fetch, locators] : located_fetches) {
        if (fetch->is_finished || rank >= locators.size()) continue;
        if (is_recovery && !fetch->is_searching) continue;
        fetches.push_back(fetch);
        blocks.push_back({fetch->hash, locators[rank]});
      }
      if (blocks.empty()) break;
      auto read = is_recovery ? stripes_.recover_blocks(blocks) : stripes_.read_blocks(blocks);
      const ObjectVerifier::Contents contents = co_await read;
      for (size_t index = 0; index < blocks.size(); ++index) {
        Fetch& fetch = *fetches[index];
        const Status& error = contents[index].status();
        if (error.ok()) cache_.get_locators().insert(fetch.hash, blocks[index].locator);
        if (error.ok() && !fetch.is_finished) finish_fetch(fetch, *contents[index]);
        if (absl::IsNotFound(error)) fetch.dead_locators.push_back(blocks[index].locator);
        // Compaction may have just moved the block, so even a dead locator proves nothing yet.
        if (is_recovery) status.Update(error);
      }
      release_ended_claims();
    }
  }
  co_return status;
}

}  // namespace varve::store
