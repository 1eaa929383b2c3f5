// The methods of ObjectFetcher that read blocks from stripes.

#include "store/client/object_fetcher.h"

namespace varve::store {

namespace {

constexpr size_t max_run_length = 512;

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
  FetchList run(std::move_iterator(dispatch_queue_.begin()), std::move_iterator{end});
  dispatch_queue_.erase(dispatch_queue_.begin(), end);
  tasks_.spawn(fetch_run(std::move(run)));
  return true;
}

Task<> ObjectFetcher::fetch_run(FetchList fetches) {
  std::vector<Hash> hashes(fetches.size());
  std::ranges::transform(fetches, hashes.begin(), &Fetch::hash);
  BulkFetch bulk{hashes};
  co_await locate_by_manifests(bulk, true);
  FetchList read_fetches;
  std::vector<LocatedFetch> located_fetches;
  for (size_t index = 0; index < fetches.size(); ++index) {
    if (const std::optional<FragmentRange>& locator = bulk.locators[index]) {
      located_fetches.push_back({fetches[index].get(), {*locator}});
      read_fetches.push_back(std::move(fetches[index]));
    } else if (!bulk.contents[index].empty()) {
      finish_fetch(*fetches[index], Buffer::copy_from(bulk.contents[index]));
    } else {
      enqueue_fetch(std::move(fetches[index]));
    }
  }
  release_ended_claims();
  (co_await read_located_blocks(std::move(located_fetches))).IgnoreError();
  for (std::shared_ptr<Fetch>& fetch : read_fetches) {
    if (!fetch->is_finished) enqueue_fetch(std::move(fetch));
  }
}

Task<> ObjectFetcher::cache_manifest(FragmentId id) {
  // Behind a long queue, every other read of the fragment would request its manifest again.
  if (!pending_manifest_ids_.insert(id).second) co_return;
  cache_.get_locators().insert_neighbors(co_await stripes_.try_read_manifest(id));
  pending_manifest_ids_.erase(id);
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
      auto load = is_recovery ? stripes_.recover_blocks(blocks)
                              : stripes_.load_blocks(blocks, RangeReader::Mode::decode_if_absent);
      const StripeReader::LoadedBlocks loaded = co_await load;
      count_fetched_objects(blocks.size());
      const ObjectVerifier::Contents contents = co_await verifier_.verify_objects(loaded.blocks);
      for (size_t index = 0; index < blocks.size(); ++index) {
        Fetch& fetch = *fetches[index];
        Status error = loaded.statuses[index];
        error.Update(contents[index].status());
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
