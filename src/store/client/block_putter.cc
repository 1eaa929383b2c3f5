#include "store/client/block_putter.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>
#include <ranges>

#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "store/object_encoding.h"

namespace varve::store {

namespace {

constexpr size_t max_unconfirmed_attempt_count = 2;
constexpr size_t max_probed_locator_count = 3;
constexpr Duration min_claim_poll_interval = 2ms;
constexpr size_t cache_prefetch_distance = 16;
constexpr size_t blocks_per_claim_wait = 4096;

// Consecutive blocks mostly share their stripe, so this remembers the last answer.
class StripeFilter {
 public:
  explicit StripeFilter(const std::set<StripeId>& ids) : ids_(ids) {}

  bool operator()(const FragmentRange& locator) {
    const StripeId id = locator.fragment_id.stripe_id;
    if (std::exchange(last_id_, id) != id) is_contained_ = ids_.contains(id);
    return is_contained_;
  }

 private:
  const std::set<StripeId>& ids_;
  std::optional<StripeId> last_id_;
  bool is_contained_ = false;
};

// Adds the stripes of consecutive blocks to a set, and searches it once for each run.
class StripeInserter {
 public:
  explicit StripeInserter(std::set<StripeId>& ids) : ids_(ids) {}

  void operator()(StripeId id) {
    if (std::exchange(last_id_, id) != id) ids_.insert(id);
  }

 private:
  std::set<StripeId>& ids_;
  std::optional<StripeId> last_id_;
};

const FragmentRange* get_source(std::span<const FragmentRange> sources, size_t index) {
  return sources.empty() ? nullptr : &sources[index];
}

// True if the block has, or is about to get, a copy other than source, which may be null.
bool is_stored_elsewhere(const FragmentClient::KnownCopies& copies,
                         const std::optional<FragmentRange>& locator, const FragmentRange* source) {
  return copies.has_object || copies.is_claimed ||
         (locator && (source == nullptr || *locator != *source));
}

// Omits the stripes of which a writable member lacks its fragment. Unlike a probe, it marks none.
Task<std::set<StripeId>> omit_incomplete_stripes(FragmentClient& fragments,
                                                 FragmentClient::Request request,
                                                 std::shared_ptr<const PartitionTable> table,
                                                 absl::flat_hash_set<NodeId> writable_ids,
                                                 std::set<StripeId> ids) {
  request.table_version = table->version;
  FragmentClient::KeysByNode keys_by_node;
  for (const StripeId& id : ids | std::views::take(max_list_length)) {
    if (id.group_index >= table->groups.size()) continue;
    const StripeGroup& group = table->groups[id.group_index];
    if (!group.is_within(writable_ids)) continue;
    for (FragmentIndex index = 0; index < group.members.size(); ++index) {
      keys_by_node[group.members[index]].push_back(encode_fragment_key({id, index}));
    }
  }
  const auto responses = co_await fragments.send_keys(request, find_copies_method, keys_by_node);
  for (const auto& [node_id, keys] : keys_by_node) {
    const auto matches = parse_array<FoundCopy>(responses.at(node_id).value_or(Buffer()));
    absl::flat_hash_set<Hash> present_keys;
    for (const FoundCopy& match : matches.value_or(std::vector<FoundCopy>())) {
      present_keys.insert(match.key);
    }
    for (const Hash& key : keys) {
      if (!present_keys.contains(key)) ids.erase(decode_fragment_key(key).stripe_id);
    }
  }
  co_return ids;
}

}  // namespace

BlockPutter::BlockPutter(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                         LocatorCache& cache, DuplicateFilter& duplicates,
                         const StoreClientOptions& options, Replicator replicate)
    : runtime_(context.runtime),
      placement_(placement),
      peers_(peers),
      cache_(cache),
      duplicates_(duplicates),
      options_(options),
      replicate_(std::move(replicate)),
      fragments_(context, placement, peers),
      writer_(context, placement, peers, options) {}

Task<Status> BlockPutter::put_blocks(Request request, std::vector<EncodedObject> blocks,
                                     bool skips_lookup) {
  Put put{std::move(request), std::move(blocks), skips_lookup};
  co_return co_await run_put(put);
}

BlockPutter::Put BlockPutter::create_publication(Request request,
                                                 std::span<const ManifestEntry> blocks,
                                                 Loader load_blocks, bool keeps_duplicates) {
  Put put{.request = std::move(request),
          .blocks = {},
          .load_blocks = std::move(load_blocks),
          .keeps_duplicates = keeps_duplicates};
  put.blocks.reserve(blocks.size());
  put.sources.reserve(blocks.size());
  absl::flat_hash_map<Hash, StripeId> first_ids(blocks.size());
  std::set<StripeId> repeating_ids;
  StripeInserter add_stripe(put.publication.unused_ids);
  for (const auto& [hash, locator] : blocks) {
    const StripeId id = locator.fragment_id.stripe_id;
    add_stripe(id);
    if (const auto [first, is_new] = first_ids.try_emplace(hash, id); !is_new) {
      if (first->second != id && !keeps_duplicates) repeating_ids.insert(id);
      continue;
    }
    put.blocks.push_back({hash, {}, block_size});
    put.sources.push_back(locator);
  }
  std::ranges::set_difference(put.publication.unused_ids, repeating_ids,
                              std::inserter(put.candidate_ids, put.candidate_ids.end()));
  return put;
}

Task<Result<BlockPutter::Publication>> BlockPutter::publish_blocks(
    Request request, std::span<const ManifestEntry> blocks, Loader load_blocks) {
  Put put = create_publication(request, blocks, load_blocks, /*keeps_duplicates=*/false);
  const Status status = co_await run_put(put);
  if (status.ok()) co_return std::move(put.publication);
  if (!absl::IsResourceExhausted(status)) co_return status;
  // The writes are acknowledged, and a cycle waits for them, so they must fit into a full store.
  request.object_class = ObjectClass::metadata;
  put = create_publication(request, blocks, load_blocks, /*keeps_duplicates=*/true);
  VARVE_CO_RETURN_IF_ERROR(co_await run_put(put));
  co_return Publication{.unused_ids = {}, .lost_block_count = put.publication.lost_block_count};
}

Task<Status> BlockPutter::run_put(Put& put) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  // A concurrent put of the same blocks probably has a similar size.
  const Duration max_claim_wait =
      put.keeps_duplicates ? Duration()
                           : options_.max_claim_wait *
                                 static_cast<int>(1 + put.blocks.size() / blocks_per_claim_wait);
  for (size_t unconfirmed_count = 0; unconfirmed_count < max_unconfirmed_attempt_count;) {
    const Duration elapsed = runtime_.get_monotonic_time() - start_time;
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_unconfirmed,
                              co_await try_put_blocks(put, elapsed < max_claim_wait));
    if (put.blocks.empty()) co_return Status();
    unconfirmed_count += is_unconfirmed ? 1 : 0;
    co_await sleep_for(min_claim_poll_interval + std::min(elapsed, options_.max_claim_wait) / 4);
    co_await placement_.wait_for_newest_table();
  }
  std::vector<size_t> indexes(put.blocks.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  VARVE_CO_RETURN_IF_ERROR(co_await load_missing_blocks(put, indexes));
  std::vector<EncodedObject> objects;
  objects.reserve(indexes.size());
  for (const size_t index : indexes) objects.push_back(std::move(put.blocks[index]));
  co_return co_await replicate_(put.request, std::move(objects));
}

// Three copies of its survivors can take more space than a stripe frees, and they stay live. They
// would use up the reserves of a full cluster, after which no stripe could ever be compacted.
bool BlockPutter::needs_stripes(const Request& request) const {
  if (request.priority != Priority::compaction || !placement_.has_full_nodes()) return false;
  const absl::flat_hash_set<NodeId> ids = peers_.list_writable_nodes();
  const auto has_space = [&](NodeId id) { return !placement_.is_node_full(id); };
  return std::cmp_less(std::ranges::count_if(ids, has_space), copy_count) &&
         !list_usable_groups(*placement_.get_table(), ids).empty();
}

Task<Result<bool>> BlockPutter::try_put_blocks(Put& put, bool respects_claims) {
  const Request& request = put.request;
  std::vector<EncodedObject>& blocks = put.blocks;
  const std::vector<Hash> hashes = collect_hashes(blocks);
  std::vector<KnownCopies> copies;
  if (put.skips_lookup) {
    copies.resize(hashes.size());
  } else {
    copies = co_await fragments_.find_copies(
        request, respects_claims ? find_or_claim_copies_method : find_copies_method, hashes);
  }
  const RestartDetector restarts(peers_, *placement_.get_table());
  Locators locators = co_await select_locators(request, hashes, copies);
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (is_stored_elsewhere(copies[index], locators[index], get_source(put.sources, index)))
      duplicates_.insert(hashes[index]);
  }
  co_await adopt_stripes(put, copies, locators);

  // This attempt sends the bytes of these blocks, in stripes or as copies.
  std::vector<size_t> sent_indexes;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!locators[index] && !copies[index].is_claimed) sent_indexes.push_back(index);
  }
  std::vector<bool> is_finished(blocks.size());
  for (const size_t index : sent_indexes) is_finished[index] = true;
  VARVE_CO_RETURN_IF_ERROR(co_await load_missing_blocks(put, sent_indexes));
  std::vector<size_t> new_indexes;
  std::ranges::copy_if(sent_indexes, std::back_inserter(new_indexes), [&](size_t index) {
    return !copies[index].has_object && blocks[index].size == block_size;
  });
  VARVE_CO_RETURN_IF_ERROR(co_await write_new_blocks(put, new_indexes, locators));

  std::vector<EncodedObject> objects;
  for (const size_t index : sent_indexes) {
    is_finished[index] = !locators[index];
    if (!locators[index]) objects.push_back(std::move(blocks[index]));
  }
  for (size_t index = 0; index < put.sources.size(); ++index) {
    const bool continues_stripe = index > 0 && locators[index] && locators[index - 1] &&
                                  locators[index]->fragment_id == locators[index - 1]->fragment_id;
    if (locators[index] && !continues_stripe)
      put.publication.unused_ids.erase(locators[index]->fragment_id.stripe_id);
  }
  VARVE_CO_RETURN_IF_ERROR(
      co_await commit_locators(request, hashes, locators, std::move(objects), restarts));

  size_t remaining_count = 0;
  bool is_unconfirmed = false;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (is_finished[index] || locators[index]) continue;
    is_unconfirmed |= !copies[index].is_claimed;
    if (!put.sources.empty()) put.sources[remaining_count] = put.sources[index];
    std::swap(blocks[remaining_count++], blocks[index]);
  }
  blocks.resize(remaining_count);
  if (!put.sources.empty()) put.sources.resize(remaining_count);
  co_return is_unconfirmed;
}

Task<> BlockPutter::adopt_stripes(Put& put, std::span<const KnownCopies> copies,
                                  Locators& locators) {
  if (put.candidate_ids.empty()) co_return;
  std::set<StripeId> ids = put.candidate_ids;
  // A stripe remains a candidate only if this attempt stores none of its blocks. The claims on all
  // of them may be those of a publication of the same stripe that has failed.
  std::set<StripeId> decided_ids;
  StripeInserter add_stripe(decided_ids);
  for (size_t index = 0; index < put.sources.size(); ++index) {
    if (!copies[index].is_claimed) add_stripe(put.sources[index].fragment_id.stripe_id);
  }
  for (const StripeId& id : decided_ids) put.candidate_ids.erase(id);
  for (size_t index = 0; index < put.sources.size() && !put.keeps_duplicates; ++index) {
    if (is_stored_elsewhere(copies[index], locators[index], &put.sources[index]))
      ids.erase(put.sources[index].fragment_id.stripe_id);
  }
  if (ids.empty()) co_return;
  if (is_rule_enforced("stripe.put_probes_every_fragment"))
    ids = co_await fragments_.probe_stripes(put.request, ids);
  StripeFilter is_adopted(ids);
  for (size_t index = 0; index < put.sources.size(); ++index) {
    if (!locators[index] && is_adopted(put.sources[index])) locators[index] = put.sources[index];
  }
}

Task<Status> BlockPutter::load_missing_blocks(Put& put, std::vector<size_t>& indexes) {
  if (put.sources.empty()) co_return Status();
  const auto lacks_bytes = [&](size_t index) { return put.blocks[index].bytes.empty(); };
  std::vector<ManifestEntry> entries;
  for (const size_t index : indexes) {
    if (lacks_bytes(index)) entries.push_back({put.blocks[index].hash, put.sources[index]});
  }
  if (entries.empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(auto objects, co_await put.load_blocks(std::move(entries)));
  auto next_object = objects.begin();
  for (const size_t index : indexes) {
    if (lacks_bytes(index)) put.blocks[index] = std::move(*next_object++);
  }
  put.publication.lost_block_count += std::erase_if(indexes, lacks_bytes);
  co_return Status();
}

Task<Status> BlockPutter::write_new_blocks(const Put& put, std::span<const size_t> indexes,
                                           Locators& locators) {
  const size_t min_block_count = needs_stripes(put.request) ? 1 : options_.min_stripe_block_count;
  if (indexes.size() < min_block_count || placement_.get_table()->layout != BlockLayout::stripes)
    co_return Status();
  std::vector<EncodedObject> selected_blocks;
  if (indexes.size() < put.blocks.size()) {
    selected_blocks.reserve(indexes.size());
    for (const size_t index : indexes) selected_blocks.push_back(put.blocks[index]);
  }
  Status error;
  const Locators new_locators = co_await writer_.write_blocks(
      put.request, selected_blocks.empty() ? put.blocks : selected_blocks, &error);
  if (!std::ranges::all_of(new_locators, &std::optional<FragmentRange>::has_value) &&
      needs_stripes(put.request)) {
    if (is_transient_error(error))
      co_return make_error(StatusCode::kUnavailable, "no group has stored a stripe: {}", error);
    co_return absl::ResourceExhaustedError("the store is full, and no group accepts a stripe");
  }
  for (size_t position = 0; position < indexes.size(); ++position)
    locators[indexes[position]] = new_locators[position];
  co_return Status();
}

Task<Result<BlockPutter::UnconfirmedHashes>> BlockPutter::retain_blocks(Request request,
                                                                        std::vector<Hash> hashes) {
  auto copies = co_await fragments_.find_copies(request, find_copies_method, hashes);
  std::vector<bool> is_striped(hashes.size());
  for (size_t index = 0; index < hashes.size(); ++index)
    is_striped[index] = !copies[index].locators.empty() && !copies[index].has_object;
  const RestartDetector restarts(peers_, *placement_.get_table());
  Locators locators = co_await select_locators(request, hashes, copies);
  if (is_rule_enforced("stripe.found_locator_is_replicated")) {
    VARVE_CO_RETURN_IF_ERROR(co_await commit_locators(request, hashes, locators, {}, restarts));
  }
  UnconfirmedHashes unconfirmed;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (locators[index]) continue;
    (is_striped[index] ? unconfirmed.striped_blocks : unconfirmed.other_objects)
        .push_back(hashes[index]);
  }
  co_return unconfirmed;
}

// A probe keeps its stripe for the rest of the cycle, so a block's locators are tried one by one.
Task<BlockPutter::Locators> BlockPutter::select_locators(const Request& request,
                                                         std::span<const Hash> hashes,
                                                         std::span<KnownCopies> copies) {
  co_await fragments_.check_locators(request, hashes, copies);
  Locators locators(copies.size());
  for (size_t rank = 0; rank < max_probed_locator_count; ++rank) {
    std::vector<size_t> indexes;
    std::set<StripeId> ids;
    for (size_t index = 0; index < copies.size(); ++index) {
      const KnownCopies& known = copies[index];
      if (locators[index] || known.has_object || rank >= known.locators.size()) continue;
      indexes.push_back(index);
      ids.insert(known.locators[rank].fragment_id.stripe_id);
    }
    if (ids.empty()) break;
    if (is_rule_enforced("stripe.put_probes_every_fragment")) {
      // An older locator may name a dropped stripe, of which a lost node has brought back a part.
      if (rank > 0) {
        ids = co_await omit_incomplete_stripes(fragments_, request, placement_.get_table(),
                                               peers_.list_writable_nodes(), std::move(ids));
      }
      ids = co_await fragments_.probe_stripes(request, ids);
    }
    for (const size_t index : indexes) {
      const FragmentRange& locator = copies[index].locators[rank];
      if (ids.contains(locator.fragment_id.stripe_id)) locators[index] = locator;
    }
  }
  co_return locators;
}

// For a new stripe, the probe reveals a member that has lost its fragment since acknowledging it,
// and whose repair found too few of the others. For an old one it is the second, and reveals a
// retirement that has overtaken the first.
Task<Status> BlockPutter::commit_locators(const Request& request, std::span<const Hash> hashes,
                                          Locators& locators, std::vector<EncodedObject> objects,
                                          const RestartDetector& restarts) {
  std::set<StripeId> ids;
  StripeInserter add_stripe(ids);
  objects.reserve(hashes.size());
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (index + cache_prefetch_distance < hashes.size())
      cache_.prefetch(hashes[index + cache_prefetch_distance]);
    const std::optional<FragmentRange>& locator = locators[index];
    if (!locator) continue;
    add_stripe(locator->fragment_id.stripe_id);
    cache_.insert(hashes[index], *locator);
    objects.push_back(create_record(encode_locator_key(hashes[index], *locator)));
  }
  std::optional<std::set<StripeId>> confirmed_ids;
  Condition is_probed;
  TaskGroup probe;
  if (ids.empty() || !is_rule_enforced("stripe.put_probes_every_fragment") ||
      !is_rule_enforced("stripe.probe_follows_all_acknowledgements")) {
    confirmed_ids = ids;
  } else {
    probe.spawn(store_result(fragments_.probe_stripes(request, ids), confirmed_ids, is_probed));
  }
  VARVE_CO_RETURN_IF_ERROR(co_await replicate_(request, std::move(objects)));
  while (!confirmed_ids) co_await is_probed.wait();
  // All members must have had the mark at one moment. Otherwise each can lose it in a rollback,
  // and compare its marks, before the next one has it.
  std::erase_if(*confirmed_ids, [&](const StripeId& id) {
    return restarts.has_member_restarted(placement_.get_table()->groups[id.group_index]) &&
           is_rule_enforced("stripe.put_spans_no_restart");
  });
  StripeFilter is_confirmed(*confirmed_ids);
  for (std::optional<FragmentRange>& locator : locators) {
    if (locator && !is_confirmed(*locator)) locator.reset();
  }
  co_return Status();
}

}  // namespace varve::store
