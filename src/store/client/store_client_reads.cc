// The methods of StoreClient that read and locate objects.

#include "runtime/cross_thread.h"
#include "store/client/store_client.h"

namespace varve::store {

namespace {

// A smaller fetch costs less than waking another event loop.
constexpr size_t min_delegated_hash_count = 64;
// A smaller read is cached at once, and shares its look-ups with concurrent ones.
constexpr size_t min_bulk_block_count = 16;

}  // namespace

Task<Result<std::vector<Buffer>>> StoreClient::get_many(std::vector<Hash> hashes,
                                                        CachePolicy cache_policy) {
  if (delegate_ != nullptr && cache_policy == CachePolicy::bypass) {
    co_return co_await run_on(delegate_->context_.runtime, *delegate_tasks_,
                              [delegate = delegate_, hashes = std::move(hashes)]() mutable {
                                return delegate->get_many(std::move(hashes), CachePolicy::bypass);
                              });
  }
  std::vector<Buffer> contents(hashes.size());
  const BlockReferences objects{std::move(hashes)};
  VARVE_CO_RETURN_IF_ERROR(co_await fetcher_.fetch_missing(objects, contents, cache_policy));
  co_return contents;
}

Task<Status> StoreClient::read_blocks(const BlockReferences& blocks, std::span<Buffer> contents) {
  size_t missing_count = 0;
  for (size_t index = 0; index < contents.size(); ++index) {
    if (contents[index].empty() && !blocks.hashes[index].is_zero()) ++missing_count;
  }
  const bool is_large = missing_count >= min_bulk_block_count ||
                        context_.runtime.should_inject_fault("store.small_bulk_read");
  if (is_large && !cache_.get_scan_filter().record_and_detect_reuse(blocks.hashes)) {
    return read_in_bulk(blocks, contents);
  }
  return fetcher_.fetch_missing(blocks, contents, CachePolicy::retain);
}

Task<Status> StoreClient::read_in_bulk(const BlockReferences& blocks, std::span<Buffer> contents) {
  BlockReferences missing_blocks = blocks;
  for (size_t index = 0; index < contents.size(); ++index) {
    if (!contents[index].empty()) missing_blocks.hashes[index] = Hash{};
  }
  VARVE_CO_ASSIGN_OR_RETURN(auto fetched, co_await delegate_fetch(&StoreClient::run_bulk_fetch,
                                                                  std::move(missing_blocks)));
  for (size_t index = 0; index < contents.size(); ++index) {
    if (contents[index].empty()) contents[index] = std::move(fetched[index]);
  }
  co_return Status();
}

Task<Result<std::vector<Buffer>>> StoreClient::run_bulk_fetch(BlockReferences blocks) {
  std::vector<Buffer> contents = co_await fetcher_.try_fetch_in_bulk(blocks);
  blocks.hints.clear();
  VARVE_CO_RETURN_IF_ERROR(co_await fetcher_.fetch_missing(blocks, contents, CachePolicy::scan));
  co_return contents;
}

template <typename T>
Task<T> StoreClient::delegate_fetch(Task<T> (StoreClient::*method)(BlockReferences),
                                    BlockReferences blocks) {
  const bool is_large = blocks.hashes.size() - std::ranges::count(blocks.hashes, Hash{}) >=
                            min_delegated_hash_count ||
                        context_.runtime.should_inject_fault("store.delegate_small_prefetch");
  if (siblings_.empty() || !is_large) return (this->*method)(std::move(blocks));
  StoreClient& sibling = *siblings_[delegated_prefetch_count_++ % siblings_.size()];
  return run_on(sibling.context_.runtime, sibling.tasks_,
                [&sibling, method, blocks = std::move(blocks)]() mutable {
                  return (sibling.*method)(std::move(blocks));
                });
}

Task<Status> StoreClient::prefetch(BlockReferences blocks) {
  return delegate_fetch(&StoreClient::run_prefetch, std::move(blocks));
}

Task<Status> StoreClient::run_prefetch(BlockReferences blocks) {
  std::vector<Buffer> contents(blocks.hashes.size());
  co_return co_await fetcher_.fetch_missing(blocks, contents, CachePolicy::prefetch);
}

Task<Result<ScannedBlocks>> StoreClient::scan(BlockReferences blocks) {
  return delegate_fetch(&StoreClient::run_scan, std::move(blocks));
}

Task<Result<ScannedBlocks>> StoreClient::run_scan(BlockReferences blocks) {
  ScanFilter& filter = cache_.get_scan_filter();
  ScannedBlocks scanned{.reservation = filter.try_reserve_blocks(blocks.hashes.size())};
  // The blocks are not recorded yet, so the read that needs them counts as their first.
  if (scanned.reservation == nullptr) {
    co_return make_error(StatusCode::kResourceExhausted, "scans have no memory for block_count={}",
                         blocks.hashes.size());
  }
  if (filter.record_and_detect_reuse(blocks.hashes)) {
    scanned.reservation.reset();
    VARVE_CO_RETURN_IF_ERROR(co_await run_prefetch(std::move(blocks)));
    co_return scanned;
  }
  {
    const Semaphore::Permit permit =
        co_await scan_window_.acquire(blocks.hashes.size() * block_size);
    scanned.contents = co_await fetcher_.try_fetch_in_bulk(blocks);
  }
  blocks.hints.clear();
  VARVE_CO_RETURN_IF_ERROR(
      co_await fetcher_.fetch_missing(blocks, scanned.contents, CachePolicy::scan));
  co_return scanned;
}

std::optional<Buffer> StoreClient::find_cached(const Hash& hash) {
  return fetcher_.find_cached(hash);
}

bool StoreClient::may_store_hints() const {
  return !placement_.get_table()->groups.empty() &&
         context_.membership.has_version(meta::ClusterVersion::v3);
}

void StoreClient::find_cached_locations(std::span<const Hash> hashes,
                                        std::span<LocationHint> hints) {
  if (!may_store_hints()) return;
  cache_.get_locators().find_all(
      hashes, [&](size_t index, const FragmentRange& locator) { hints[index] = locator; });
}

// On the loop of delegate_, each request would wait behind the puts of a fast writer.
Task<Result<std::vector<LocationHint>>> StoreClient::locate_blocks(std::vector<Hash> hashes) {
  if (!may_store_hints()) co_return std::vector<LocationHint>();
  co_return co_await fetcher_.locate_runs(hashes);
}

}  // namespace varve::store
