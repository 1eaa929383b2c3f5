#include "store/stripe/fragment_service.h"

#include "base/safety_rule.h"
#include "base/slices.h"
#include "store/protocol/stripe_format.h"

namespace varve::store {

namespace {

// A claim lasts between one and two of these.
constexpr Duration claim_rotation_interval = 2s;
constexpr size_t max_batch_manifest_count = 24;

Result<std::vector<Hash>> parse_fragment_keys(ByteSpan payload) {
  VARVE_ASSIGN_OR_RETURN(std::vector<Hash> keys, parse_array<Hash>(payload, max_list_length));
  if (std::ranges::all_of(keys, is_fragment_key)) return keys;
  return absl::InvalidArgumentError("a key of the request is not a fragment key");
}

}  // namespace

FragmentService::FragmentService(meta::NodeContext context, LocalStore& store,
                                 PlacementView& placement, DropLists& drop_lists,
                                 StripeRepairer& repairer, LocatorDropQueue& locator_drops)
    : runtime_(context.runtime),
      membership_(context.membership),
      store_(store),
      placement_(placement),
      drop_lists_(drop_lists),
      repairer_(repairer),
      locator_drops_(locator_drops) {}

void FragmentService::register_handlers(StoreService& service, rpc::RpcServer& server) {
  const auto add_handler = [&](rpc::Method method, auto handler, auto... arguments) {
    service.register_handler(server, method, std::bind_front(handler, this, arguments...));
  };
  add_handler(find_copies_method, &FragmentService::find_copies, false);
  add_handler(find_or_claim_copies_method, &FragmentService::find_copies, true);
  add_handler(check_locators_method, &FragmentService::check_locators);
  add_handler(put_fragment_method, &FragmentService::put_fragment, true);
  add_handler(put_unused_fragment_method, &FragmentService::put_fragment, false);
  add_handler(probe_fragments_method, &FragmentService::probe_fragments);
  add_handler(discard_fragments_method, &FragmentService::discard_fragments);
  add_handler(read_ranges_method, &FragmentService::read_ranges);
  add_handler(list_fragments_method, &FragmentService::list_fragments);
  add_handler(apply_drop_lists_method, &FragmentService::apply_drop_lists);
  add_handler(drop_unused_method, &FragmentService::drop_unused, false);
  add_handler(drop_locators_method, &FragmentService::drop_unused, true);
  add_handler(list_small_objects_method, &FragmentService::list_small_objects);
}

FragmentService::Response FragmentService::find_copies(bool should_claim, Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto hashes, parse_array<Hash>(request.payload, max_list_length));
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<FoundCopy> copies, co_await store_.find_by_prefix(hashes));
  if (should_claim) claim_hashes(hashes, copies);
  co_return BufferChain{encode_array(copies)};
}

void FragmentService::claim_hashes(std::span<const Hash> hashes, std::vector<FoundCopy>& copies) {
  std::vector<bool> has_copy(hashes.size());
  for (const FoundCopy& copy : copies) has_copy[copy.hash_index] = true;
  const Duration age = runtime_.get_monotonic_time() - claim_rotation_time_;
  if (age >= claim_rotation_interval) {
    older_claims_ = std::exchange(recent_claims_, {});
    if (age >= 2 * claim_rotation_interval) older_claims_ = {};
    recent_claims_.reserve(older_claims_.size());
    claim_rotation_time_ += age;
  }
  for (uint32_t index = 0; index < hashes.size(); ++index) {
    const uint64_t claim = hashes[index].get_word(1);
    if (!has_copy[index] &&
        (older_claims_.contains(claim) || !recent_claims_.insert(claim).second)) {
      copies.push_back({index, Hash{}});
    }
  }
}

FragmentService::Response FragmentService::check_locators(Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto pairs, parse_array<LocatedHash>(request.payload));
  std::map<FragmentId, std::vector<size_t>> indexes_by_fragment;
  for (size_t index = 0; index < pairs.size(); ++index) {
    indexes_by_fragment[decode_locator_key(pairs[index].locator_key).fragment_id].push_back(index);
  }
  std::vector<bool> is_listed(pairs.size());
  std::vector<FragmentId> ids;
  ids.reserve(indexes_by_fragment.size());
  for (const auto& [id, indexes] : indexes_by_fragment) ids.push_back(id);
  for (const auto batch : split_into_slices(std::span(ids), max_batch_manifest_count)) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto manifests,
                              co_await read_manifests(batch, request.header.priority));
    for (size_t position = 0; position < batch.size(); ++position) {
      const FragmentManifest& manifest = manifests[position];
      for (const size_t index : indexes_by_fragment[batch[position]]) {
        const FragmentRange locator = decode_locator_key(pairs[index].locator_key);
        const auto entry = std::ranges::lower_bound(manifest, locator, {}, &ManifestEntry::locator);
        is_listed[index] = entry != manifest.end() && entry->locator == locator &&
                           entry->hash == pairs[index].hash;
      }
    }
  }
  co_return BufferChain{encode_presence_list(is_listed)};
}

bool FragmentService::has_group_changed(const Hash& key, TableVersion version) const {
  const std::vector<StripeGroup>& groups = placement_.get_table()->groups;
  const GroupIndex index = decode_fragment_key(key).stripe_id.group_index;
  return index < groups.size() && groups[index].change_version > version;
}

Status FragmentService::check_routing(const Request& request, std::span<const Hash> keys) const {
  // Otherwise a stripe can be completed on the former members after a new one has listed the group.
  if (!is_rule_enforced("stripe.stale_table_is_refused")) return {};
  const TableVersion version = request.header.table_version;
  for (const Hash& key : keys) {
    if (!has_group_changed(key, version)) continue;
    return make_error(StatusCode::kFailedPrecondition, "table_version={} is stale", version);
  }
  return {};
}

FragmentService::Response FragmentService::put_fragment(bool is_used, Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(auto records, parse_object_list(std::exchange(request.payload, {})));
  const std::vector<Hash> keys = collect_hashes(records);
  if (keys.size() != 1 || !is_fragment_key(keys.front()) ||
      records.front().bytes.size() <= fragment_trailer_size) {
    co_return absl::InvalidArgumentError("the request does not have exactly one fragment");
  }
  VARVE_CO_RETURN_IF_ERROR(check_routing(request, keys));
  const StoreRequestHeader& header = request.header;
  VARVE_CO_RETURN_IF_ERROR(check_space_for_repair(store_, membership_, header.priority));
  Task<Status> put = is_used
                         ? store_.put(std::move(records), header.get_object_class(),
                                      header.gc_epoch, header.priority)
                         : store_.put_unused(std::move(records.front()), header.get_object_class(),
                                             header.gc_epoch, header.priority);
  VARVE_CO_RETURN_IF_ERROR(co_await put);
  // A comparison under the new table may have missed the fragment, and cleared this node's debt.
  if (const Status status = check_routing(request, keys); !status.ok()) {
    repairer_.repeat_comparison(decode_fragment_key(keys.front()).stripe_id.group_index);
    co_return status;
  }
  co_return BufferChain();
}

FragmentService::Response FragmentService::probe_fragments(Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto keys, parse_fragment_keys(request.payload));
  const auto is_retired = [this](const Hash& key) {
    return drop_lists_.is_retired(decode_fragment_key(key).stripe_id) &&
           is_rule_enforced("stripe.retired_fragment_fails_probe");
  };
  // A mark on a retired fragment would keep the next cycle from dropping it too.
  std::vector<Hash> unretired_keys = keys;
  for (Hash& key : unretired_keys) key = is_retired(key) ? Hash{} : key;
  VARVE_CO_ASSIGN_OR_RETURN(
      std::vector<bool> is_present,
      co_await store_.probe(std::move(unretired_keys), request.header.gc_epoch));
  // Both checks follow the marking, so a later listing sees the marks.
  VARVE_CO_RETURN_IF_ERROR(check_routing(request, keys));
  for (size_t index = 0; index < keys.size(); ++index) {
    if (is_retired(keys[index])) is_present[index] = false;
  }
  co_return BufferChain{encode_presence_list(is_present)};
}

FragmentService::Response FragmentService::discard_fragments(Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(auto keys, parse_fragment_keys(request.payload));
  VARVE_CO_RETURN_IF_ERROR(
      co_await store_.drop(std::move(keys), store_.get_epoch(), [] { return true; }));
  if (store_.get_usage().is_nearly_full) store_.request_cleanup();
  co_return BufferChain();
}

Task<Result<std::vector<Buffer>>> FragmentService::read_local_ranges(
    std::span<const FragmentRange> ranges, Priority priority) {
  std::vector<RecordRange> record_ranges;
  record_ranges.reserve(ranges.size());
  for (const auto& [id, offset, size] : ranges) {
    record_ranges.push_back({encode_fragment_key(id), offset, size});
  }
  return store_.read_ranges(std::move(record_ranges), priority);
}

Task<Result<std::vector<FragmentService::FragmentManifest>>> FragmentService::read_manifests(
    std::span<const FragmentId> ids, Priority priority) {
  std::vector<FragmentRange> ranges;
  ranges.reserve(ids.size());
  for (const FragmentId& id : ids) ranges.push_back({id, 0, typical_manifest_size});
  VARVE_CO_ASSIGN_OR_RETURN(const auto prefixes, co_await read_local_ranges(ranges, priority));
  std::vector<FragmentManifest> manifests(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    const auto read_range = [&](FragmentRange range) -> Task<Result<Buffer>> {
      if (range == ranges[index]) co_return prefixes[index];
      VARVE_CO_ASSIGN_OR_RETURN(auto buffers,
                                co_await read_local_ranges(std::span(&range, 1), priority));
      co_return std::move(buffers.front());
    };
    manifests[index] =
        (co_await read_manifest(ids[index], read_range)).value_or(FragmentManifest());
  }
  co_return manifests;
}

FragmentService::Response FragmentService::read_ranges(Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(auto ranges, parse_array<RecordRange>(request.payload, max_get_count));
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::vector<Buffer> buffers,
      co_await store_.read_ranges(std::move(ranges), request.header.priority));
  std::vector<EncodedObject> records;
  records.reserve(buffers.size());
  for (const Buffer& bytes : buffers) {
    records.push_back({.bytes = bytes, .size = static_cast<uint32_t>(bytes.size())});
  }
  co_return encode_object_list(std::move(records));
}

FragmentService::Response FragmentService::list_fragments(Request& request) {
  ByteReader reader(request.payload);
  const auto range = reader.read<InventoryRange>();
  if (!reader.is_valid() || range.first_key > range.last_key) {
    co_return absl::InvalidArgumentError("the request does not have a range of keys");
  }
  // Only a collector appends this. The reader yields zero past its end.
  const auto drop_list_revision = reader.read<meta::Revision>();
  co_await placement_.wait_for_newest_table();
  if (placement_.get_table()->version < request.header.table_version) {
    co_return make_error(StatusCode::kUnavailable, "store node_id={} lacks table_version={}",
                         request.header.node_id, request.header.table_version);
  }
  const GroupIndex group_index = range.first_key / get_fragment_sort_key(1, 0);
  const std::vector<StripeGroup>& groups = placement_.get_table()->groups;
  if (group_index < groups.size() && groups[group_index].has_member(request.header.node_id))
    VARVE_CO_RETURN_IF_ERROR(co_await drop_lists_.load_group(group_index, drop_list_revision));
  store_.observe_epoch(request.header.gc_epoch);
  InventoryHeader header{.gc_epoch = store_.get_epoch()};
  const auto unrecoverable_ids = repairer_.find_unrecoverable_fragments(group_index);
  const std::optional<TableVersion> marks_version = repairer_.find_marks_version(group_index);
  const uint64_t loss_count = store_.get_loss_count();
  VARVE_CO_ASSIGN_OR_RETURN(const HashPage page,
                            co_await store_.list_fragments(range.first_key, range.last_key));
  header.last_key = page.next_cursor ? *page.next_cursor - 1 : range.last_key;
  VARVE_CO_ASSIGN_OR_RETURN(const auto is_used,
                            co_await store_.find_used(page.hashes, header.gc_epoch));
  if (unrecoverable_ids &&
      unrecoverable_ids == repairer_.find_unrecoverable_fragments(group_index)) {
    header.member_state = MemberState::synchronized;
  } else if (marks_version && marks_version == repairer_.find_marks_version(group_index) &&
             loss_count == store_.get_loss_count() &&
             membership_.has_version(meta::ClusterVersion::v3)) {
    header.member_state = MemberState::has_all_marks;
  }
  ByteWriter writer;
  writer.write(header);
  for (size_t index = 0; index < page.hashes.size(); ++index) {
    writer.write(ListedFragment{page.hashes[index],
                                is_used[index] ? ListedState::used : ListedState::unused});
  }
  for (size_t index = 0; unrecoverable_ids && index < unrecoverable_ids->size(); ++index) {
    const FragmentId& id = (*unrecoverable_ids)[index];
    const uint64_t key = get_fragment_sort_key(group_index, id.stripe_id.unix_time);
    if (key < range.first_key || key > header.last_key) continue;
    writer.write(ListedFragment{encode_fragment_key(id), ListedState::unrecoverable});
  }
  co_return BufferChain{writer.to_buffer()};
}

FragmentService::Response FragmentService::apply_drop_lists(Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto groups, parse_array<DropListRequest>(request.payload));
  for (const auto& [revision, index] : groups) {
    const auto group_index = static_cast<GroupIndex>(index);
    VARVE_CO_RETURN_IF_ERROR(co_await drop_lists_.load_group(group_index, revision));
    VARVE_CO_RETURN_IF_ERROR(co_await drop_lists_.apply_verdicts(group_index));
  }
  co_return BufferChain();
}

FragmentService::Response FragmentService::list_small_objects(Request& request) {
  constexpr size_t min_hash_count = 1024, max_page_count = 64;
  constexpr int partition_shift = 64 - partition_bit_count;
  ByteReader reader(request.payload);
  const auto range = reader.read<InventoryRange>();
  if (!reader.is_valid() || range.first_key > range.last_key)
    co_return absl::InvalidArgumentError("the request does not have a range of keys");
  SmallObjectListHeader header{.record_count = store_.get_usage().object_count};
  std::vector<Hash> hashes;
  size_t page_count = 0;
  for (uint64_t key = range.first_key;
       hashes.size() < min_hash_count && page_count < max_page_count; key = header.last_key + 1) {
    const PartitionIndex partition = key >> partition_shift;
    header.last_key = key | UINT64_MAX >> partition_bit_count;
    const NodeId owner_id =
        placement_.get_table()->entries[partition].owners[partition % copy_count];
    if (owner_id == request.header.node_id) {
      co_await yield_if_due(Priority::marking);
      VARVE_CO_ASSIGN_OR_RETURN(const HashPage page,
                                co_await store_.list_small_objects(partition, key));
      ++page_count;
      hashes.insert(hashes.end(), page.hashes.begin(), page.hashes.end());
      if (page.next_cursor) header.last_key = *page.next_cursor - 1;
    }
    if (header.last_key >= range.last_key) break;
  }
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<bool> is_used,
                            co_await store_.find_used(hashes, request.header.gc_epoch));
  ByteWriter writer;
  writer.write(header);
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (!is_used[index]) writer.write(hashes[index]);
  }
  co_return BufferChain{writer.to_buffer()};
}

FragmentService::Response FragmentService::drop_unused(bool may_defer, Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(auto keys, parse_array<Hash>(request.payload));
  if (std::ranges::any_of(keys, is_fragment_key))
    co_return absl::InvalidArgumentError("a key of the request is a fragment key");
  const GcEpoch epoch = request.header.gc_epoch;
  Task<Status> drop = may_defer ? locator_drops_.add_keys(std::move(keys), epoch)
                                : store_.drop_unused(std::move(keys), epoch);
  const Status status = co_await drop;
  // An error would make the sender avoid this node.
  if (!absl::IsAborted(status)) VARVE_CO_RETURN_IF_ERROR(status);
  co_return BufferChain();
}

}  // namespace varve::store
