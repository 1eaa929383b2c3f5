#include "store/stripe/locator_scrubber.h"

#include <absl/cleanup/cleanup.h>

#include "base/safety_rule.h"
#include "base/slices.h"
#include "runtime/combinators.h"

namespace varve::store {

namespace {

// Keys are in hash order, so each check can list every group on every node, however few it has.
// A sweep checks as many duplicates at once.
constexpr size_t keys_per_check = 1024 * 1024;
constexpr size_t max_concurrent_group_count = 16;
constexpr size_t max_sampled_keys_per_partition = 16;

uint64_t get_sort_key(const FragmentId& id) {
  return get_fragment_sort_key(id.stripe_id.group_index, id.stripe_id.unix_time);
}

}  // namespace

Hash get_key_prefix(Hash key) {
  std::ranges::fill(std::span(key.bytes).subspan(key_prefix_size), 0);
  return key;
}

Task<Status> LocatorScrubber::scrub_locators() {
  if (placement_.get_table()->groups.empty()) co_return Status();
  const uint64_t initial_check_count = check_count_;
  std::vector<Hash> keys;
  std::vector<Hash> lost_keys;
  std::vector<size_t> lost_key_counts(partition_count);
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    co_await yield_if_due(Priority::scrub);
    VARVE_CO_ASSIGN_OR_RETURN(const HashPage page, co_await store_.list_locators(*cursor));
    cursor = page.next_cursor;
    keys.insert(keys.end(), page.hashes.begin(), page.hashes.end());
    if (cursor && keys.size() < keys_per_check) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const LocatorCheck check,
                              co_await check_locators(std::exchange(keys, {})));
    for (const Hash& key : check.lost_keys) {
      if (++lost_key_counts[get_partition(key)] <= max_sampled_keys_per_partition)
        lost_keys.push_back(key);
    }
  }
  lost_key_sample_ = std::move(lost_keys);
  // No local locator names these any more.
  std::erase_if(unconfirmed_fragments_, [&](const auto& fragment) {
    return fragment.second.check_count <= initial_check_count;
  });
  co_return Status();
}

Task<Result<LocatorCheck>> LocatorScrubber::check_locators(std::vector<Hash> keys,
                                                           std::vector<Hash> object_hashes) {
  absl::Cleanup count_inconclusive_check = [this] { ++inconclusive_check_count_; };
  // Restarts can revive a dropped stripe after its listing, and a put can then rely on it.
  DropCandidates candidates;
  if (is_rule_enforced("stripe.locator_put_during_check_is_kept"))
    store_.track_candidates(candidates);
  FragmentStates states;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index % 256 == 0) co_await yield_if_due(Priority::scrub);
    states[decode_locator_key(keys[index]).fragment_id] = FragmentState::unknown;
    candidates.keys.insert(keys[index]);
  }
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  co_await ask_members(*table, states);
  std::vector<std::vector<FragmentId>> absent_ids(table->groups.size());
  for (const auto& [id, state] : states) {
    if (state == FragmentState::absent_from_member)
      absent_ids[id.stripe_id.group_index].push_back(id);
  }
  (co_await attempt_each_concurrently(
       absent_ids.size(), max_concurrent_group_count,
       [&](size_t index) { return search_group(*table, absent_ids[index], states); }))
      .IgnoreError();

  ++check_count_;
  for (const auto& [id, state] : states) {
    if (state == FragmentState::readable) {
      unconfirmed_fragments_.erase(id);
    } else {
      unconfirmed_fragments_[id] = {check_count_, state == FragmentState::lost};
    }
  }
  LocatorCheck check;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index % 256 == 0) co_await yield_if_due(Priority::scrub);
    const FragmentState state = states.at(decode_locator_key(keys[index]).fragment_id);
    if (state == FragmentState::readable) check.readable_keys.push_back(keys[index]);
    if (state == FragmentState::lost) check.lost_keys.push_back(keys[index]);
    if (state == FragmentState::undecodable) check.undecodable_keys.push_back(keys[index]);
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::vector<Hash> superseded_keys,
      co_await extract_superseded_keys(check.lost_keys, states, object_hashes));
  VARVE_CO_RETURN_IF_ERROR(co_await store_.drop_candidates(superseded_keys, candidates));
  if (check.readable_keys.size() + check.lost_keys.size() + superseded_keys.size() == keys.size())
    std::move(count_inconclusive_check).Cancel();
  co_return check;
}

Task<> LocatorScrubber::erase_keys_with_other_records(std::vector<Hash>& keys) {
  absl::flat_hash_set<Hash> erased_keys;
  for (const std::span<Hash> slice : split_into_slices(std::span(keys), max_list_length)) {
    std::vector<Hash> prefixes(slice.size());
    std::ranges::transform(slice, prefixes.begin(), get_key_prefix);
    FragmentClient::KeysByNode prefixes_by_node;
    for (const NodeId id : peers_.list_writable_nodes()) prefixes_by_node[id] = prefixes;
    const FragmentClient::Request request{.priority = Priority::scrub};
    const auto responses =
        co_await fragments_.send_keys(request, find_copies_method, prefixes_by_node);
    for (const auto& [id, response] : responses) {
      const auto copies = parse_array<FoundCopy>(response.value_or(Buffer()));
      for (const auto& [index, key] : copies.value_or(std::vector<FoundCopy>())) {
        if (index < slice.size() && key != slice[index]) erased_keys.insert(slice[index]);
      }
    }
  }
  std::erase_if(keys, [&](const Hash& key) { return erased_keys.contains(key); });
}

bool LocatorScrubber::is_lost(const Hash& key) const {
  const auto fragment = unconfirmed_fragments_.find(decode_locator_key(key).fragment_id);
  return fragment != unconfirmed_fragments_.end() && fragment->second.is_lost;
}

Task<Result<std::vector<Hash>>> LocatorScrubber::extract_superseded_keys(
    std::vector<Hash>& lost_keys, const FragmentStates& states,
    std::span<const Hash> object_hashes) {
  std::vector<Hash> superseded_keys;
  if (lost_keys.empty()) co_return superseded_keys;
  std::vector<Hash> prefixes(lost_keys.size());
  std::ranges::transform(lost_keys, prefixes.begin(), get_key_prefix);
  VARVE_CO_ASSIGN_OR_RETURN(const auto matches,
                            co_await store_.find_by_prefix(std::move(prefixes)));
  absl::flat_hash_set<Hash> readable_prefixes;
  for (const Hash& hash : object_hashes) readable_prefixes.insert(get_key_prefix(hash));
  for (const auto& [index, key] : matches) {
    const auto state = states.find(decode_locator_key(key).fragment_id);
    if (state != states.end() && state->second == FragmentState::readable)
      readable_prefixes.insert(get_key_prefix(key));
  }
  const auto is_superseded = [&](const Hash& key) {
    return readable_prefixes.contains(get_key_prefix(key));
  };
  std::ranges::copy_if(lost_keys, std::back_inserter(superseded_keys), is_superseded);
  std::erase_if(lost_keys, is_superseded);
  co_return superseded_keys;
}

Task<> LocatorScrubber::ask_members(const PartitionTable& table, FragmentStates& states) {
  absl::flat_hash_set<NodeId> responsive_ids = peers_.list_writable_nodes();
  for (auto next = states.begin(); next != states.end();) {
    FragmentClient::KeysByNode keys_by_node;
    for (size_t count = 0; count < max_list_length && next != states.end(); ++count, ++next) {
      const Result<const StripeGroup*> group = table.find_group(next->first);
      if (!group.ok()) continue;
      const NodeId member_id = (*group)->members[next->first.index];
      if (!table.members.contains(member_id)) {
        next->second = FragmentState::absent_from_member;
      } else if (responsive_ids.contains(member_id)) {
        keys_by_node[member_id].push_back(encode_fragment_key(next->first));
      }
    }
    const FragmentClient::Request request{.priority = Priority::scrub};
    const auto responses = co_await fragments_.send_keys(request, find_copies_method, keys_by_node);
    for (const auto& [node_id, keys] : keys_by_node) {
      const Result<Buffer>& response = responses.at(node_id);
      const auto copies = parse_array<FoundCopy>(response.value_or(Buffer()));
      if (!response.ok() || !copies.ok()) {
        responsive_ids.erase(node_id);
        continue;
      }
      absl::flat_hash_set<Hash> present_keys;
      for (const FoundCopy& copy : *copies) present_keys.insert(copy.key);
      for (const Hash& key : keys) {
        states[decode_fragment_key(key)] = present_keys.contains(key)
                                               ? FragmentState::readable
                                               : FragmentState::absent_from_member;
      }
    }
  }
}

Task<Status> LocatorScrubber::search_group(const PartitionTable& table,
                                           std::span<const FragmentId> ids,
                                           FragmentStates& states) {
  const FragmentClient::Request request{.priority = Priority::scrub};
  while (!ids.empty()) {
    const InventoryRange range{get_sort_key(ids.front()), get_sort_key(ids.back())};
    InventoryPage page = co_await fragments_.list_stripes(request, table, range);
    VARVE_CO_RETURN_IF_ERROR(page.status);
    const uint64_t last_key =
        page.remaining_range ? page.remaining_range->first_key - 1 : range.last_key;
    for (; !ids.empty() && get_sort_key(ids.front()) <= last_key; ids = ids.subspan(1)) {
      const auto& [stripe_id, index] = ids.front();
      FragmentState& state = states[ids.front()];
      if (page.stripes[stripe_id].can_yield_fragment(index,
                                                     table.groups[stripe_id.group_index].code)) {
        state = FragmentState::readable;
      } else {
        state = page.proves_absence ? FragmentState::lost : FragmentState::undecodable;
      }
    }
  }
  co_return Status();
}

}  // namespace varve::store
