#include "store/client/fragment_client.h"

#include <absl/container/flat_hash_map.h>

#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "store/protocol/erasure_code.h"

namespace varve::store {

namespace {

// A look-up can cost the node a page read, so each key is charged far more than its size.
constexpr uint64_t window_bytes_per_key = 512;
// Per request. Each locator can cost the node the read of a manifest.
constexpr size_t max_checked_locator_count = 1024;

Status create_unavailable_error(const FragmentId& id) {
  return make_error(StatusCode::kUnavailable, "no responsive store node has fragment_key={}",
                    format_hash(encode_fragment_key(id)));
}

// The hashes for which one writable node is asked.
struct Lookup {
  bool is_node_full = false;
  std::vector<uint32_t> indexes;
};

// All writers ask the same owner, so that they see each other's claims. A full one lacks the new
// locators, and the probe of an obsolete one would keep its stripe for another cycle.
Lookup* select_lookup(absl::flat_hash_map<NodeId, Lookup>& lookups, const PartitionEntry& entry) {
  Lookup* full_lookup = nullptr;
  for (const NodeId id : entry.owners) {
    const auto lookup = lookups.find(id);
    if (lookup == lookups.end()) continue;
    if (!lookup->second.is_node_full) return &lookup->second;
    if (full_lookup == nullptr) full_lookup = &lookup->second;
  }
  return full_lookup;
}

void find_partial_stripes(const StripeGroup& group, InventoryPage& page) {
  for (FragmentIndex index = 0; index < group.members.size(); ++index) {
    const FragmentCopy copy{index, group.members[index]};
    if (!page.synchronized_ids.contains(copy.node_id)) continue;
    for (auto& [id, stripe] : page.stripes) {
      const bool is_lost = stripe.unrecoverable_copies.contains(copy) &&
                           is_rule_enforced("stripe.unrecoverable_stripe_is_kept");
      stripe.is_partial |= !stripe.copies.contains(copy) && !is_lost;
    }
  }
}

}  // namespace

size_t StripeInventory::count_fragments() const {
  uint64_t index_bits = 0;
  for (const FragmentCopy& copy : copies) index_bits |= uint64_t{1} << copy.index;
  return std::popcount(index_bits);
}

Task<FragmentClient::ResponsesByNode> FragmentClient::send_keys(Request request, rpc::Method method,
                                                                const KeysByNode& keys_by_node) {
  ResponsesByNode responses;
  Condition has_response;
  const auto add_response = [&](NodeId id, Result<Buffer> response) {
    responses.insert_or_assign(id, std::move(response));
    has_response.notify_all();
  };
  const auto send_to_node = [&](Request node_request, const std::vector<Hash>& keys) -> Task<> {
    BufferChain payload{encode_array(keys)};
    auto call = !is_background(request.priority)
                    ? peers_.write(node_request, method, std::move(payload),
                                   keys.size() * window_bytes_per_key)
                    : peers_.exchange_messages(node_request, method, std::move(payload));
    add_response(node_request.node_id, co_await call);
  };
  TaskGroup calls;
  for (const auto& [id, keys] : keys_by_node) {
    request.node_id = id;
    request.handle_hedge_timeout =
        std::bind_front(add_response, id, absl::DeadlineExceededError("hedge timeout"));
    calls.spawn(send_to_node(request, keys));
  }
  while (responses.size() < keys_by_node.size()) co_await has_response.wait();
  calls.cancel_all();
  co_return responses;
}

Task<std::vector<FragmentClient::KnownCopies>> FragmentClient::find_copies(
    Request request, rpc::Method method, std::span<const Hash> hashes) {
  std::vector<KnownCopies> copies(hashes.size());
  for (size_t next_index = 0; next_index < hashes.size();) {
    const PartitionTable& table = *placement_.get_table();
    request.table_version = table.version;
    absl::flat_hash_map<NodeId, Lookup> lookups;
    for (const NodeId id : peers_.list_writable_nodes())
      lookups[id].is_node_full = placement_.is_node_full(id);
    for (bool has_full_request = false; next_index < hashes.size() && !has_full_request;
         ++next_index) {
      Lookup* const lookup = select_lookup(lookups, table.get_entry(hashes[next_index]));
      if (lookup == nullptr) continue;
      lookup->indexes.push_back(next_index);
      has_full_request = lookup->indexes.size() == max_list_length;
    }
    KeysByNode hashes_by_node;
    for (const auto& [id, lookup] : lookups) {
      if (lookup.indexes.empty()) continue;
      std::vector<Hash>& node_hashes = hashes_by_node[id];
      node_hashes.reserve(lookup.indexes.size());
      for (const uint32_t index : lookup.indexes) node_hashes.push_back(hashes[index]);
    }
    const auto responses = co_await send_keys(request, method, hashes_by_node);
    for (const auto& [id, response] : responses) {
      const auto found_copies = parse_array<FoundCopy>(response.value_or(Buffer()));
      const std::vector<Hash>& node_hashes = hashes_by_node[id];
      const std::vector<uint32_t>& indexes = lookups[id].indexes;
      for (const auto& [index, key] : found_copies.value_or(std::vector<FoundCopy>())) {
        if (index >= node_hashes.size()) continue;
        KnownCopies& result = copies[indexes[index]];
        if (key.is_zero()) {
          result.is_claimed = true;
        } else if (key == node_hashes[index]) {
          result.has_object = true;
        } else {
          result.locators.push_back(decode_locator_key(key));
          std::ranges::sort(result.locators, std::greater());
        }
      }
    }
  }
  co_return copies;
}

Task<> FragmentClient::check_locators(Request request, std::span<const Hash> hashes,
                                      std::span<KnownCopies> copies) {
  // Two blocks with the same prefix can be constructed, at a cost of about 2^64 hashes.
  if (!is_rule_enforced("stripe.duplicate_matches_whole_hash")) co_return;
  for (size_t next_index = 0; next_index < copies.size();) {
    const PartitionTable& table = *placement_.get_table();
    request.table_version = table.version;
    const absl::flat_hash_set<NodeId> writable_ids = peers_.list_writable_nodes();
    KeysByNode pairs_by_node;  // The fields of LocatedHash.
    std::map<NodeId, std::vector<size_t>> indexes_by_node;
    for (bool has_full_request = false; next_index < copies.size() && !has_full_request;
         ++next_index) {
      if (copies[next_index].locators.empty()) continue;
      const Hash& hash = hashes[next_index];
      for (const FragmentRange& locator : std::exchange(copies[next_index].locators, {})) {
        const Result<const StripeGroup*> group = table.find_group(locator.fragment_id);
        if (!group.ok()) continue;
        const NodeId id = (*group)->members[locator.fragment_id.index];
        if (!writable_ids.contains(id)) continue;
        pairs_by_node[id].insert(pairs_by_node[id].end(),
                                 {hash, encode_locator_key(hash, locator)});
        indexes_by_node[id].push_back(next_index);
        has_full_request |= indexes_by_node[id].size() >= max_checked_locator_count;
      }
    }
    const auto responses = co_await send_keys(request, check_locators_method, pairs_by_node);
    for (const auto& [id, indexes] : indexes_by_node) {
      const auto is_listed =
          parse_presence_list(responses.at(id).value_or(Buffer()), indexes.size());
      for (size_t position = 0; is_listed.ok() && position < indexes.size(); ++position) {
        if (!(*is_listed)[position]) continue;
        auto& locators = copies[indexes[position]].locators;
        locators.push_back(decode_locator_key(pairs_by_node[id][2 * position + 1]));
        std::ranges::sort(locators, std::greater());
      }
    }
  }
}

Task<std::set<StripeId>> FragmentClient::probe_stripes(Request request,
                                                       const std::set<StripeId>& ids) {
  const PartitionTable& table = *placement_.get_table();
  request.table_version = table.version;
  const absl::flat_hash_set<NodeId> writable_ids = peers_.list_writable_nodes();
  std::set<StripeId> confirmed_ids;
  KeysByNode keys_by_node;
  for (const StripeId& id : ids) {
    if (id.group_index >= table.groups.size() || confirmed_ids.size() == max_list_length) continue;
    const StripeGroup& group = table.groups[id.group_index];
    if (table.needs_narrowing(group) || !group.is_within(writable_ids)) continue;
    confirmed_ids.insert(id);
    for (FragmentIndex index = 0; index < group.members.size(); ++index) {
      keys_by_node[group.members[index]].push_back(encode_fragment_key({id, index}));
    }
  }
  const auto responses = co_await send_keys(request, probe_fragments_method, keys_by_node);
  for (const auto& [node_id, keys] : keys_by_node) {
    const auto is_present =
        parse_presence_list(responses.at(node_id).value_or(Buffer()), keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
      if (is_present.ok() && (*is_present)[index]) continue;
      confirmed_ids.erase(decode_fragment_key(keys[index]).stripe_id);
    }
  }
  co_return confirmed_ids;
}

Task<InventoryPage> FragmentClient::list_stripes(Request request, const PartitionTable& table,
                                                 InventoryRange range,
                                                 meta::Revision drop_list_revision) {
  request.table_version = table.version;
  InventoryPage page;
  InventoryRange listed_range = range;
  std::set<NodeId>& failed_ids = page.failed_ids;
  std::vector<NodeId> ids;
  const auto ask_node = [&](size_t index) -> Task<Status> {
    if (failed_ids.contains(ids[index]) || !table.members.contains(ids[index])) co_return Status();
    request.node_id = ids[index];
    Status status = co_await add_inventory(request, listed_range, drop_list_revision, page);
    if (!status.ok()) failed_ids.insert(ids[index]);
    co_return status;
  };
  for (const auto& [id, member] : table.members) ids.push_back(id);
  page.status = co_await attempt_each_concurrently(ids.size(), ids.size(), ask_node);
  // One round can miss a fragment that moves: the member responds before it has the fragment, and
  // the former holder after dropping it. The member then keeps it until the table changes.
  const StripeGroup& group = table.groups[range.first_key / get_fragment_sort_key(1, 0)];
  if (is_rule_enforced("stripe.inventory_needs_two_rounds")) {
    ids = group.members;
    page.status.Update(co_await attempt_each_concurrently(ids.size(), ids.size(), ask_node));
  }
  const bool may_omit_other_nodes =
      page.synchronized_ids.size() >= std::max<size_t>(group.code.data_count, copy_count) ||
      !is_rule_enforced("stripe.partial_listing_needs_synchronized_members");
  const auto has_failed = [&](NodeId id) { return failed_ids.contains(id); };
  if (may_omit_other_nodes && std::ranges::none_of(group.members, has_failed)) page.status = {};
  page.has_mark_quorum = page.marked_ids.size() >= group.code.data_count ||
                         !is_rule_enforced("stripe.absent_member_needs_synchronized_quorum");
  find_partial_stripes(group, page);
  // The recovery of a member also changes the table. Otherwise each could respond to both rounds
  // between a rollback and its repair, and an intact stripe would look lost.
  if (table.version < placement_.get_newest_version() &&
      is_rule_enforced("stripe.listing_needs_newest_table")) {
    page.status.Update(
        make_error(StatusCode::kUnavailable, "table_version={} is stale", table.version));
    page.has_mark_quorum = false;
  }
  const auto has_excluded_device = [&](const auto& member) {
    return peers_.has_excluded_device(member.first);
  };
  page.proves_absence =
      page.status.ok() && failed_ids.empty() &&
      std::ranges::none_of(table.members, has_excluded_device) &&
      (list_possible_holders(table, context_.membership).size() == table.members.size() ||
       !is_rule_enforced("stripe.absence_needs_every_node"));
  if (listed_range.last_key < range.last_key) {
    page.remaining_range = {listed_range.last_key + 1, range.last_key};
    std::erase_if(page.stripes, [&](const auto& stripe) {
      const StripeId& id = stripe.first;
      return get_fragment_sort_key(id.group_index, id.unix_time) > listed_range.last_key;
    });
  }
  co_return page;
}

Task<Result<StripeInventory>> FragmentClient::locate_fragment(Request request,
                                                              const PartitionTable& table,
                                                              FragmentId id) {
  VARVE_CO_ASSIGN_OR_RETURN(const StripeGroup* group, table.find_group(id));
  const uint64_t key = get_fragment_sort_key(id.stripe_id.group_index, id.stripe_id.unix_time);
  InventoryPage early_page;
  const auto can_yield = [&] {
    return early_page.stripes[id.stripe_id].can_yield_fragment(id.index, group->code);
  };
  {
    // A complete listing waits for the timeout of each paused node, but only absence needs that.
    constexpr Duration poll_interval = 250ms;
    size_t pending_count = table.members.size();
    Condition have_all_responded;
    const auto ask_node = [&](NodeId node_id) -> Task<> {
      Request node_request = request;
      node_request.node_id = node_id;
      node_request.table_version = table.version;
      InventoryRange range{key, key};
      (co_await add_inventory(node_request, range, {}, early_page)).IgnoreError();
      if (--pending_count == 0) have_all_responded.notify_all();
    };
    TaskGroup requests;
    for (const auto& [node_id, member] : table.members) requests.spawn(ask_node(node_id));
    while (pending_count > 0) {
      if (!co_await have_all_responded.wait_for(poll_interval) && can_yield()) break;
    }
  }
  if (can_yield()) co_return std::move(early_page.stripes[id.stripe_id]);
  InventoryPage page = co_await list_stripes(request, table, InventoryRange{key, key});
  StripeInventory& inventory = page.stripes[id.stripe_id];
  if (!page.proves_absence || inventory.can_yield_fragment(id.index, group->code)) {
    co_return std::move(inventory);
  }
  co_return make_error(StatusCode::kNotFound, "no store node has fragment_key={}",
                       format_hash(encode_fragment_key(id)));
}

// Shortens range to what the node has listed.
Task<Status> FragmentClient::add_inventory(Request request, InventoryRange& range,
                                           meta::Revision drop_list_revision, InventoryPage& page) {
  const meta::NodeRecord* const record = context_.membership.find_node(request.node_id);
  if (record == nullptr || record->state() != meta::NODE_STATE_UP) {
    co_return make_error(StatusCode::kUnavailable, "store node_id={} is down", request.node_id);
  }
  BufferChain payload{Buffer::copy_from(get_object_bytes(range))};
  if (drop_list_revision != meta::Revision{})
    payload.push_back(Buffer::copy_from(get_object_bytes(drop_list_revision)));
  VARVE_CO_ASSIGN_OR_RETURN(
      const Buffer response,
      co_await peers_.exchange_messages(request, list_fragments_method, std::move(payload)));
  ByteReader reader(response);
  const auto header = reader.read<InventoryHeader>();
  if (!reader.is_valid() || header.last_key < range.first_key) {
    co_return make_error(StatusCode::kInvalidArgument, "inventory of size={} has an invalid header",
                         response.size());
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries,
                            parse_array<ListedFragment>(response.slice(sizeof(header))));
  range.last_key = std::min(range.last_key, header.last_key);
  if (header.gc_epoch > page.gc_epoch) {
    page.gc_epoch = header.gc_epoch;
    for (auto& [id, stripe] : page.stripes) stripe.is_used = false;
  }
  for (const ListedFragment& entry : entries) {
    const FragmentId id = decode_fragment_key(entry.fragment_key);
    StripeInventory& stripe = page.stripes[id.stripe_id];
    (entry.state == ListedState::unrecoverable ? stripe.unrecoverable_copies : stripe.copies)
        .insert({id.index, request.node_id});
    stripe.is_used |= entry.state == ListedState::used && header.gc_epoch == page.gc_epoch;
  }
  if (header.member_state == MemberState::synchronized)
    page.synchronized_ids.insert(request.node_id);
  if (header.member_state != MemberState::unknown) page.marked_ids.insert(request.node_id);
  co_return Status();
}

Task<Result<Buffer>> FragmentClient::get_fragment(Request request, FragmentId id,
                                                  const StripeInventory& inventory) {
  const std::vector<Hash> keys{encode_fragment_key(id)};
  for (const FragmentCopy& copy : inventory.copies) {
    if (copy.index != id.index) continue;
    request.node_id = copy.node_id;
    const auto records = co_await peers_.get(request, keys);
    if (!records.ok() || records->empty()) continue;
    if (is_fragment_intact(keys.front(), records->front().bytes)) co_return records->front().bytes;
  }
  co_return create_unavailable_error(id);
}

Task<Result<Buffer>> FragmentClient::load_fragment(Request request, FragmentId id, StripeCode code,
                                                   const StripeInventory& inventory) {
  Result<Buffer> fragment = co_await get_fragment(request, id, inventory);
  if (fragment.ok()) co_return fragment;
  // A random order spreads the reads over all members. This node's own fragment comes first.
  std::vector<FragmentIndex> indexes(code.get_width());
  const uint64_t first_index = context_.runtime.get_random() % indexes.size();
  for (size_t step = 0; step < indexes.size(); ++step) {
    indexes[step] = (first_index + step) % indexes.size();
    if (inventory.copies.contains({indexes[step], context_.node_id})) {
      std::swap(indexes[step], indexes.front());
    }
  }
  const FragmentGetter get_source = [&](FragmentId source_id) {
    return get_fragment(request, source_id, inventory);
  };
  co_return co_await decode_from_sources(id, code, std::move(indexes), get_source);
}

Task<Result<Buffer>> decode_from_sources(FragmentId id, StripeCode code,
                                         std::vector<FragmentIndex> source_indexes,
                                         FragmentGetter get_source) {
  FragmentMap sources;
  std::set<FragmentIndex> tried_indexes{id.index};
  const auto add_source = [&](size_t /*source_index*/) -> Task<Status> {
    for (const FragmentIndex index : source_indexes) {
      if (!tried_indexes.insert(index).second) continue;
      const FragmentId source_id{id.stripe_id, index};
      Result<Buffer> source = co_await get_source(source_id);
      if (!source.ok()) continue;
      sources[index] = *std::move(source);
      co_return Status();
    }
    co_return create_unavailable_error(id);
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(code.data_count, code.data_count, add_source));
  co_return co_await run_in_worker([code, id, sources = std::move(sources)] {
    return compute_fragment(code, sources, id.index);
  });
}

}  // namespace varve::store
