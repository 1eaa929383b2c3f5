#include "store/client/block_putter.h"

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

Task<Status> BlockPutter::put_blocks(Request request, std::vector<EncodedObject> blocks) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  // A concurrent put of the same blocks probably has a similar size.
  const Duration max_claim_wait =
      options_.max_claim_wait * (1 + blocks.size() / blocks_per_claim_wait);
  for (size_t unconfirmed_count = 0; unconfirmed_count < max_unconfirmed_attempt_count;) {
    const Duration elapsed = runtime_.get_monotonic_time() - start_time;
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_unconfirmed,
                              co_await try_put_blocks(request, blocks, elapsed < max_claim_wait));
    if (blocks.empty()) co_return Status();
    unconfirmed_count += is_unconfirmed ? 1 : 0;
    co_await sleep_for(min_claim_poll_interval + std::min(elapsed, options_.max_claim_wait) / 4);
    co_await placement_.wait_for_newest_table();
  }
  co_return co_await replicate_(request, std::move(blocks));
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

Task<Result<bool>> BlockPutter::try_put_blocks(const Request& request,
                                               std::vector<EncodedObject>& blocks,
                                               bool respects_claims) {
  const std::vector<Hash> hashes = collect_hashes(blocks);
  auto copies = co_await fragments_.find_copies(
      request, respects_claims ? find_or_claim_copies_method : find_copies_method, hashes);
  const RestartDetector restarts(peers_, *placement_.get_table());
  Locators locators = co_await select_locators(request, hashes, copies);

  std::vector<size_t> new_indexes;
  std::vector<EncodedObject> new_blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (locators[index] || copies[index].has_object || copies[index].is_claimed) {
      duplicates_.insert(hashes[index]);
      continue;
    }
    if (blocks[index].size != block_size) continue;
    new_indexes.push_back(index);
    new_blocks.push_back(blocks[index]);
  }
  const size_t min_block_count = needs_stripes(request) ? 1 : options_.min_stripe_block_count;
  if (new_blocks.size() >= min_block_count &&
      placement_.get_table()->layout == BlockLayout::stripes) {
    const Locators new_locators = co_await writer_.write_blocks(request, new_blocks);
    if (!std::ranges::all_of(new_locators, &std::optional<FragmentRange>::has_value) &&
        needs_stripes(request)) {
      co_return absl::ResourceExhaustedError("the store is full, and no group accepts a stripe");
    }
    for (size_t position = 0; position < new_indexes.size(); ++position) {
      locators[new_indexes[position]] = new_locators[position];
    }
  }

  std::vector<EncodedObject> objects;
  std::vector<bool> is_replicated(blocks.size());
  for (size_t index = 0; index < blocks.size(); ++index) {
    is_replicated[index] = !locators[index] && !copies[index].is_claimed;
    if (is_replicated[index]) objects.push_back(std::move(blocks[index]));
  }
  VARVE_CO_RETURN_IF_ERROR(
      co_await commit_locators(request, hashes, locators, std::move(objects), restarts));

  std::vector<EncodedObject> remaining_blocks;
  bool is_unconfirmed = false;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (is_replicated[index] || locators[index]) continue;
    is_unconfirmed |= !copies[index].is_claimed;
    remaining_blocks.push_back(std::move(blocks[index]));
  }
  blocks = std::move(remaining_blocks);
  co_return is_unconfirmed;
}

Task<Result<std::vector<Hash>>> BlockPutter::retain_blocks(Request request,
                                                           std::vector<Hash> hashes) {
  auto copies = co_await fragments_.find_copies(request, find_copies_method, hashes);
  const RestartDetector restarts(peers_, *placement_.get_table());
  Locators locators = co_await select_locators(request, hashes, copies);
  if (is_rule_enforced("stripe.found_locator_is_replicated")) {
    VARVE_CO_RETURN_IF_ERROR(co_await commit_locators(request, hashes, locators, {}, restarts));
  }
  std::vector<Hash> unconfirmed_hashes;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (!locators[index]) unconfirmed_hashes.push_back(hashes[index]);
  }
  co_return unconfirmed_hashes;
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
  objects.reserve(hashes.size());
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (index + cache_prefetch_distance < hashes.size())
      cache_.prefetch(hashes[index + cache_prefetch_distance]);
    const std::optional<FragmentRange>& locator = locators[index];
    if (!locator) continue;
    ids.insert(locator->fragment_id.stripe_id);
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
  for (std::optional<FragmentRange>& locator : locators) {
    if (locator && !confirmed_ids->contains(locator->fragment_id.stripe_id)) locator.reset();
  }
  co_return Status();
}

}  // namespace varve::store
