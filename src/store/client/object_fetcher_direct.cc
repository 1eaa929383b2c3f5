// The methods of ObjectFetcher that a call runs itself: it searches the cache, and reads the blocks
// whose locators it knows. Only the remaining objects get a Fetch.

#include "base/metrics.h"
#include "store/client/object_fetcher.h"

namespace varve::store {

namespace {

// The most hashes that a call processes without yielding the event loop.
constexpr size_t max_slice_hash_count = 1024;
constexpr size_t locator_prefetch_distance = 8;
// More blocks may be worth a worker.
constexpr size_t max_inline_verification_count = 64;

}  // namespace

// The blocks of one slice of a call that are read without a look-up.
struct ObjectFetcher::DirectFetch {
  static constexpr size_t inline_count = 4;

  DirectFetch(ObjectCache& object_cache, CachePolicy policy)
      : cache(object_cache), cache_policy(policy) {}
  DirectFetch(const DirectFetch&) = delete;
  ~DirectFetch() { release_claims(); }

  void release_claims() {
    if (!claims.empty()) cache.release_claims(claims);
    claims.clear();
  }

  ObjectCache& cache;
  const CachePolicy cache_policy;
  absl::InlinedVector<ManifestEntry, inline_count> blocks;
  absl::InlinedVector<size_t, inline_count> indexes;  // Of blocks, among the call's contents.
  absl::InlinedVector<Hash, inline_count> claims;
  std::optional<bool> follows_hints;
  std::optional<size_t> first_hinted_position;  // In blocks.
};

Task<Status> ObjectFetcher::fetch_missing(const BlockReferences& blocks, std::span<Buffer> contents,
                                          CachePolicy cache_policy) {
  std::shared_ptr<Receiver> receiver;
  const auto fetch_object = [&](size_t index) {
    if (receiver == nullptr) receiver = std::make_shared<Receiver>(contents.size());
    start_fetch(blocks.hashes[index], cache_policy, receiver, index);
  };
  for (size_t first = 0; first < contents.size(); first += max_slice_hash_count) {
    if (first > 0) co_await context_.runtime.wait_for_next_iteration();
    DirectFetch direct(cache_, cache_policy);
    for (size_t index = first; index < std::min(first + max_slice_hash_count, contents.size());
         ++index) {
      if (!contents[index].empty()) continue;
      const Hash& hash = blocks.hashes[index];
      if (cache_policy != CachePolicy::verify || hash.is_zero()) {
        contents[index] =
            find_cached(hash, cache_policy != CachePolicy::prefetch).value_or(Buffer());
      }
      if (contents[index].empty() && !try_add_block(direct, blocks, index)) fetch_object(index);
    }
    if (direct.blocks.empty()) continue;

    const StripeReader::LoadedBlocks loaded = co_await stripes_.load_blocks(
        direct.blocks, direct.first_hinted_position ? RangeReader::Mode::trust_absence
                                                    : RangeReader::Mode::decode_if_absent);
    ObjectVerifier::Contents verified;
    if (loaded.blocks.size() <= max_inline_verification_count) {
      verified = ObjectVerifier::verify_at_once(loaded.blocks);
    } else {
      verified = co_await verifier_.verify_objects(loaded.blocks);
    }
    accept_blocks(direct, std::move(verified), contents);
    for (const size_t index : direct.indexes) {
      if (contents[index].empty()) fetch_object(index);
    }
  }
  if (receiver == nullptr) co_return Status();
  while (receiver->missing_count > 0 && receiver->status.ok()) co_await receiver->is_done.wait();
  VARVE_CO_RETURN_IF_ERROR(receiver->status);
  for (size_t index = 0; index < contents.size(); ++index) {
    if (contents[index].empty()) contents[index] = std::move(receiver->contents[index]);
  }
  co_return Status();
}

bool ObjectFetcher::try_add_block(DirectFetch& direct, const BlockReferences& blocks,
                                  size_t index) {
  if (placement_.get_table()->groups.empty()) return false;
  LocatorCache& locators = cache_.get_locators();
  const size_t prefetch_end = std::min(index + 1 + locator_prefetch_distance, blocks.hashes.size());
  for (size_t later_index = direct.blocks.empty() ? index + 1 : index + locator_prefetch_distance;
       later_index < prefetch_end; ++later_index) {
    locators.prefetch(blocks.hashes[later_index]);
  }

  const Hash& hash = blocks.hashes[index];
  std::optional<FragmentRange> locator = locators.find(hash);  // A hint is no newer.
  const bool is_hinted = !locator;
  if (is_hinted) {
    locator = blocks.get_hint(index);
    if (locator->size == 0) return false;
    if (!direct.follows_hints) direct.follows_hints = should_follow_hint(*locator);
    if (!*direct.follows_hints) return false;
  }
  if (should_cache(direct.cache_policy)) {
    if (!cache_.try_claim(hash)) return false;
    direct.claims.push_back(hash);
  }
  if (is_hinted && !direct.first_hinted_position)
    direct.first_hinted_position = direct.blocks.size();
  direct.blocks.push_back({hash, *locator});
  direct.indexes.push_back(index);
  return true;
}

void ObjectFetcher::accept_blocks(DirectFetch& direct, ObjectVerifier::Contents verified,
                                  std::span<Buffer> contents) {
  if (const std::optional<size_t> position = direct.first_hinted_position)
    record_hint_result(direct.blocks[*position].locator, verified[*position].ok());
  count_fetched_objects(std::ranges::count_if(verified, &Result<Buffer>::ok));
  for (size_t position = 0; position < verified.size(); ++position) {
    if (!verified[position].ok()) continue;
    if (should_cache(direct.cache_policy)) {
      cache_.insert(direct.blocks[position].hash, *verified[position],
                    direct.cache_policy != CachePolicy::prefetch);
    }
    contents[direct.indexes[position]] = *std::move(verified[position]);
  }
  direct.release_claims();
}

void ObjectFetcher::record_hint_result(const LocationHint& hint, bool is_valid) {
  static prometheus::Counter& hinted_reads =
      get_counter("varve_store_hinted_reads_total", "Reads that followed location hints.");
  static prometheus::Counter& stale_reads = get_counter(
      "varve_store_stale_hint_reads_total", "Reads that had to look up a block after its hint.");
  hinted_reads.Increment();
  if (!is_valid) stale_reads.Increment();
  hint_policy_.record_result(hint, context_.runtime.get_wall_time(), is_valid);
}

}  // namespace varve::store
