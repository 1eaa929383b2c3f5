#include "store/server/stripe_repairer.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "base/slices.h"
#include "runtime/combinators.h"
#include "store/client/restart_detector.h"
#include "store/protocol/stripe_format.h"
#include "store/server/store_service.h"

namespace varve::store {

namespace {

constexpr size_t max_concurrent_group_count = 8;
// In a large cluster a node repairs one group, whose fragments may be small.
constexpr size_t max_concurrent_fragment_count = 128;
constexpr Duration recheck_interval = 5s;
constexpr Duration latency_sample_interval = 500ms;

void add_unrecoverable_fragments(const StripeGroup& group, const InventoryPage& page,
                                 NodeId member_id, std::vector<FragmentId>& ids) {
  const FragmentIndex index = std::ranges::find(group.members, member_id) - group.members.begin();
  for (const auto& [id, inventory] : page.stripes) {
    if (inventory.copies.contains({index, member_id}) || inventory.is_partial) continue;
    if (inventory.count_fragments() < group.code.data_count) ids.push_back({id, index});
  }
}

}  // namespace

StripeRepairer::StripeRepairer(meta::NodeContext context, LocalStore& store,
                               PlacementView& placement, StorePeers& peers,
                               const DropLists& drop_lists, const StoreNodeOptions& options)
    : context_(context),
      store_(store),
      placement_(placement),
      peers_(peers),
      drop_lists_(drop_lists),
      options_(options),
      fragments_(context, placement, peers),
      decoder_(context, store, placement, peers, options) {}

void StripeRepairer::restore_comparisons(const StripeReport& report) {
  for (GroupIndex index = 0; index < placement_.get_table()->groups.size(); ++index) {
    states_[index] = {.compared_version = TableVersion{report.table_version()},
                      .redundancy = Redundancy::complete,
                      .has_merged_marks = true,
                      .marks_version = TableVersion{report.table_version()},
                      .unrecoverable_ids = std::make_shared<std::vector<FragmentId>>()};
  }
  for (const auto* indexes : {&report.incomplete_groups(), &report.narrowing_groups(),
                              &report.undecodable_groups(), &report.awaiting_groups()}) {
    for (const GroupIndex index : *indexes) states_.erase(index);
  }
  for (const GroupIndex index : report.marked_groups())
    states_[index].marks_version = TableVersion{report.table_version()};
}

void StripeRepairer::start(StoreService& service, rpc::RpcServer& server) {
  decoder_.register_handlers(service, server);
  tasks_.spawn(repair_continuously());
  tasks_.spawn(sample_latency_continuously());
}

Task<> StripeRepairer::sample_latency_continuously() {
  while (true) {
    const bool is_busy = store_.is_busy();
    if (is_busy) decoder_.sample_client_latency();
    co_await sleep_for(is_busy ? latency_sample_interval : recheck_interval);
  }
}

void StripeRepairer::invalidate_group(GroupIndex group_index) {
  GroupState& state = states_[group_index];
  state = {.invalidation_count = state.invalidation_count + 1};
}

void StripeRepairer::repeat_comparison(GroupIndex group_index) {
  const std::optional<TableVersion> marks_version = states_[group_index].marks_version;
  invalidate_group(group_index);
  states_[group_index].marks_version = marks_version;
}

// A put relies on a stripe only if every member has marked its fragment, under whichever table. So
// a member that a change has not replaced needs no comparison, which any absent node would delay.
std::optional<TableVersion> StripeRepairer::find_marks_version(GroupIndex group_index) {
  observe_losses();
  const PartitionTable& table = *placement_.get_table();
  if (group_index >= table.groups.size()) return std::nullopt;
  const StripeGroup& group = table.groups[group_index];
  const size_t index = std::ranges::find(group.members, context_.node_id) - group.members.begin();
  const std::optional<TableVersion> version = states_[group_index].marks_version;
  if (index == group.members.size() || version < group.get_member_version(index))
    return std::nullopt;
  return version;
}

void StripeRepairer::observe_losses() {
  if (std::exchange(observed_loss_count_, store_.get_loss_count()) == store_.get_loss_count())
    return;
  for (const auto& [group_index, state] : states_) invalidate_group(group_index);
}

StripeRepairer::Redundancy StripeRepairer::get_redundancy(const PartitionTable& table,
                                                          GroupIndex group_index) {
  const StripeGroup& group = table.groups[group_index];
  const GroupState& state = states_[group_index];
  if (!group.has_member(context_.node_id)) {
    // A handoff can stall while a rollback has left this node's fragments without their marks.
    return state.has_merged_marks || !is_rule_enforced("stripe.former_holder_merges_marks")
               ? Redundancy::complete
               : Redundancy::incomplete;
  }
  // The loss of a former holder changes the table, but not the group. So does the return
  // of a node that makes a stripe decodable again.
  const TableVersion required_version =
      state.redundancy == Redundancy::complete && !state.has_unrecoverable_fragments()
          ? group.change_version
          : table.version;
  return state.compared_version < required_version ? Redundancy::incomplete : state.redundancy;
}

bool StripeRepairer::needs_handoff(const PartitionTable& table, GroupIndex group_index) {
  return states_[group_index].handed_off_version < table.groups[group_index].change_version;
}

std::shared_ptr<const std::vector<FragmentId>> StripeRepairer::find_unrecoverable_fragments(
    GroupIndex group_index) {
  observe_losses();
  const PartitionTable& table = *placement_.get_table();
  const bool is_synchronized = group_index < table.groups.size() &&
                               table.groups[group_index].has_member(context_.node_id) &&
                               get_redundancy(table, group_index) == Redundancy::complete;
  return is_synchronized ? states_[group_index].unrecoverable_ids : nullptr;
}

StripeReport StripeRepairer::create_report() {
  observe_losses();
  const PartitionTable& table = *placement_.get_table();
  StripeReport report;
  report.set_table_version(get_value(table.version));
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    const Redundancy redundancy = get_redundancy(table, index);
    if (redundancy == Redundancy::incomplete || states_[index].recheck_time) {
      report.add_incomplete_groups(index);
    }
    if (redundancy == Redundancy::needs_narrowing) report.add_narrowing_groups(index);
    const GroupState& state = states_[index];
    const bool is_member = table.groups[index].has_member(context_.node_id);
    const bool awaits_handoff =
        is_member && redundancy != Redundancy::incomplete && state.awaits_handoff;
    if (awaits_handoff || needs_handoff(table, index)) report.add_moving_groups(index);
    if (awaits_handoff) report.add_awaiting_groups(index);
    if (is_member && state.has_unrecoverable_fragments()) report.add_undecodable_groups(index);
    const bool is_settled = redundancy == Redundancy::complete && !state.recheck_time &&
                            !state.has_unrecoverable_fragments();
    if (!is_settled && find_marks_version(index)) report.add_marked_groups(index);
  }
  return report;
}

std::vector<GroupIndex> StripeRepairer::list_refused_groups() const {
  std::vector<GroupIndex> indexes;
  for (const auto& [index, state] : states_) {
    if (state.lacks_space && placement_.get_table()->groups[index].has_member(context_.node_id))
      indexes.push_back(index);
  }
  return indexes;
}

RepairProgress StripeRepairer::estimate_progress() const {
  const std::vector<StripeGroup>& groups = placement_.get_table()->groups;
  uint64_t source_count = 0, handoff_bytes = 0;
  for (const auto& [index, state] : states_) {
    handoff_bytes += state.handoff_bytes;
    if (state.missing_fragment_count == 0 || !groups[index].has_member(context_.node_id)) continue;
    source_count += state.missing_fragment_count * groups[index].code.data_count;
  }
  const uint64_t mean_size = restored_fragment_count_ == 0
                                 ? max_object_size / 2
                                 : restored_bytes_ / restored_fragment_count_;
  return rate_.estimate_progress(source_count * mean_size + handoff_bytes);
}

uint64_t StripeRepairer::count_unrecoverable_fragments() const {
  uint64_t count = 0;
  for (const auto& [index, state] : states_) {
    if (state.unrecoverable_ids) count += state.unrecoverable_ids->size();
  }
  return count;
}

Task<> StripeRepairer::recheck_unrecoverable_fragments(const PartitionTable& table,
                                                       GroupIndex group_index) {
  states_[group_index].recheck_time = context_.runtime.get_monotonic_time() + recheck_interval;
  LackingFragments lacking;
  const Result<Redundancy> redundancy =
      co_await synchronize_group(table, group_index, Scope::all_stripes, lacking);
  if (redundancy.ok() && !lacking.has_failed_node) repeat_comparison(group_index);
}

// Collection drops the remains of a stripe only on the nodes that have them.
Task<> StripeRepairer::forget_collected_fragments(const PartitionTable& table,
                                                  GroupIndex group_index) {
  GroupState& state = states_[group_index];
  state.compared_epoch = store_.get_epoch();
  const auto known_ids = state.unrecoverable_ids;
  LackingFragments lacking;
  const Result<Redundancy> redundancy =
      co_await synchronize_group(table, group_index, Scope::all_stripes, lacking);
  if (redundancy.ok() && *redundancy == Redundancy::complete && !lacking.has_failed_node &&
      lacking.unrecoverable_ids.empty() && state.unrecoverable_ids == known_ids) {
    state.unrecoverable_ids = std::make_shared<std::vector<FragmentId>>();
  }
}

Task<Status> StripeRepairer::check_group(GroupIndex group_index) {
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  if (!table->groups[group_index].has_member(context_.node_id)) co_return Status();
  LackingFragments lacking;
  co_return (co_await synchronize_group(*table, group_index, Scope::all_stripes, lacking)).status();
}

Task<> StripeRepairer::repair_continuously() {
  while (true) {
    observe_losses();
    const std::shared_ptr<const PartitionTable> table = placement_.get_table();
    last_progress_time_ = context_.runtime.get_monotonic_time();
    for (const Scope scope : {Scope::critical_stripes, Scope::all_stripes}) {
      const Status status = co_await attempt_each_concurrently(
          table->groups.size(), max_concurrent_group_count,
          [&](size_t index) { return repair_group(*table, index, scope); });
      if (!status.ok()) spdlog::debug("stripe repair is unfinished: error={}", status);
    }
    if (placement_.get_table() != table) continue;
    co_await placement_.wait_for_change(options_.repair_retry_interval);
  }
}

Task<Status> StripeRepairer::repair_group(const PartitionTable& table, GroupIndex group_index,
                                          Scope scope) {
  if (placement_.get_newest_version() != table.version) co_return Status();
  GroupState& state = states_[group_index];
  const uint64_t invalidation_count = state.invalidation_count;
  Status status;
  if (get_redundancy(table, group_index) != Redundancy::complete) {
    if (scope == Scope::critical_stripes) state.missing_fragment_count = 0;
    LackingFragments lacking;
    const Result<Redundancy> redundancy =
        co_await synchronize_group(table, group_index, scope, lacking);
    if (state.invalidation_count != invalidation_count) co_return Status();
    state.compared_version = table.version;
    state.compared_epoch = store_.get_epoch();
    state.has_merged_marks |= redundancy.ok();
    state.unrecoverable_ids =
        std::make_shared<std::vector<FragmentId>>(std::move(lacking.unrecoverable_ids));
    state.recheck_time.reset();
    if (lacking.has_failed_node && state.has_unrecoverable_fragments()) {
      state.recheck_time = context_.runtime.get_monotonic_time() + recheck_interval;
    }
    state.redundancy = redundancy.value_or(Redundancy::incomplete);
    state.awaits_handoff = lacking.awaits_handoff;
    // The pass for critical stripes does not try the other fragments.
    if (scope == Scope::all_stripes || state.redundancy != Redundancy::incomplete)
      state.lacks_space = absl::IsResourceExhausted(redundancy.status());
    if (state.redundancy != Redundancy::incomplete && !lacking.awaits_handoff &&
        table.groups[group_index].has_member(context_.node_id)) {
      state.marks_version = table.version;
    }
    if (state.redundancy != Redundancy::incomplete) state.missing_fragment_count = 0;
    status = redundancy.status();
  } else if (state.recheck_time && *state.recheck_time <= context_.runtime.get_monotonic_time()) {
    co_await recheck_unrecoverable_fragments(table, group_index);
  } else if (state.has_unrecoverable_fragments() && state.compared_epoch < store_.get_epoch()) {
    co_await forget_collected_fragments(table, group_index);
  }
  if (scope == Scope::critical_stripes && needs_handoff(table, group_index) &&
      !table.groups[group_index].has_member(context_.node_id)) {
    const auto [first_key, last_key] = get_group_range(group_index);
    state.handoff_bytes = (co_await store_.sum_fragment_sizes(first_key, last_key)).value_or(0);
  }
  if (scope == Scope::all_stripes && needs_handoff(table, group_index)) {
    co_await context_.runtime.wait_for_next_iteration();
    VARVE_CO_RETURN_IF_ERROR(co_await hand_off_group(table, group_index));
    state.handoff_bytes = 0;
    if (state.invalidation_count == invalidation_count) state.handed_off_version = table.version;
  }
  co_return status;
}

Task<Result<StripeRepairer::Redundancy>> StripeRepairer::synchronize_group(
    const PartitionTable& table, GroupIndex group_index, Scope scope, LackingFragments& lacking) {
  Redundancy redundancy = Redundancy::complete;
  if (!is_rule_enforced("stripe.members_compare_inventories")) co_return redundancy;
  const StripeGroup& group = table.groups[group_index];
  const bool is_member = group.has_member(context_.node_id);
  if (!is_member) {
    const auto [first_key, last_key] = get_group_range(group_index);
    VARVE_CO_ASSIGN_OR_RETURN(const uint64_t stored_bytes,
                              co_await store_.sum_fragment_sizes(first_key, last_key));
    if (stored_bytes == 0) co_return redundancy;
  }
  Status listing_status;
  for (std::optional<InventoryRange> range = get_group_range(group_index); range;) {
    const FragmentClient::Request request{.priority = Priority::repair};
    InventoryPage page = co_await fragments_.list_stripes(request, table, *range);
    std::erase_if(page.stripes,
                  [&](const auto& item) { return drop_lists_.is_dropped(item.first); });
    // While another node is down, what can be restored is needed all the more.
    listing_status.Update(page.status);
    VARVE_CO_RETURN_IF_ERROR(co_await merge_marks(group, page));
    range = page.remaining_range;
    if (!is_member) continue;
    add_unrecoverable_fragments(group, page, context_.node_id, lacking.unrecoverable_ids);
    lacking.has_failed_node |= !page.failed_ids.empty();
    VARVE_CO_ASSIGN_OR_RETURN(const Redundancy page_redundancy,
                              co_await synchronize_page(table, group, page, scope, lacking));
    redundancy = std::max(redundancy, page_redundancy);
  }
  VARVE_CO_RETURN_IF_ERROR(listing_status);
  co_return redundancy;
}

Task<Status> StripeRepairer::merge_marks(const StripeGroup& group, const InventoryPage& page) {
  store_.observe_epoch(page.gc_epoch);
  std::vector<Hash> used_keys;
  for (const auto& [id, inventory] : page.stripes) {
    if (!inventory.is_used || inventory.count_fragments() < group.code.data_count) continue;
    for (const auto& [index, node_id] : inventory.copies) {
      if (node_id == context_.node_id) used_keys.push_back(encode_fragment_key({id, index}));
    }
  }
  // The probe would carry the marks of an ended epoch into this one, and so keep the stripes.
  if (page.gc_epoch < store_.get_epoch()) used_keys.clear();
  // A rollback loses marks too. Rollbacks of one member after another would leave none.
  if (!used_keys.empty() && is_rule_enforced("stripe.members_merge_marks")) {
    VARVE_CO_RETURN_IF_ERROR(co_await store_.probe(std::move(used_keys), page.gc_epoch));
  }
  co_return Status();
}

Task<Result<StripeRepairer::Redundancy>> StripeRepairer::synchronize_page(
    const PartitionTable& table, const StripeGroup& group, const InventoryPage& page, Scope scope,
    LackingFragments& lacking) {
  const FragmentIndex own_index =
      std::ranges::find(group.members, context_.node_id) - group.members.begin();
  Redundancy redundancy = Redundancy::complete;
  std::vector<std::pair<size_t, StripeId>> incomplete_stripes;  // With their fragment counts.
  for (const auto& [id, inventory] : page.stripes) {
    // Such a stripe is unfinished, partly deleted or lost. No put relies on it without a probe.
    if (inventory.count_fragments() < group.code.data_count) continue;
    if (table.needs_narrowing(group))
      redundancy = std::max(redundancy, Redundancy::needs_narrowing);
    const FragmentCopies& copies = inventory.copies;
    const auto is_fallback_node = [&](const FragmentCopy& copy) {
      return copy.index == own_index &&
             std::ranges::count(copies, copy.node_id, &FragmentCopy::node_id) == 1;
    };
    if (copies.contains({own_index, context_.node_id})) continue;
    if (std::ranges::any_of(copies, is_fallback_node)) {
      redundancy = std::max(redundancy, Redundancy::awaits_handoff);
      lacking.awaits_handoff = true;
    } else if (scope == Scope::critical_stripes &&
               inventory.count_fragments() + 1 >= group.code.get_width()) {
      redundancy = Redundancy::incomplete;
      ++states_[id.group_index].missing_fragment_count;
    } else {
      if (scope == Scope::critical_stripes) ++states_[id.group_index].missing_fragment_count;
      incomplete_stripes.emplace_back(inventory.count_fragments(), id);
    }
  }
  std::ranges::sort(incomplete_stripes);
  VARVE_CO_RETURN_IF_ERROR(co_await attempt_each_concurrently(
      incomplete_stripes.size(), max_concurrent_fragment_count, [&](size_t index) {
        const StripeId& id = incomplete_stripes[index].second;
        return restore_fragment(table, {id, own_index}, page);
      }));
  co_return redundancy;
}

Task<Status> StripeRepairer::restore_fragment(const PartitionTable& table, FragmentId id,
                                              const InventoryPage& page) {
  const StripeInventory& inventory = page.stripes.at(id.stripe_id);
  static prometheus::Counter& restored_bytes = get_counter(
      "varve_store_restored_fragment_bytes_total", "Bytes of the fragments that repair decoded.");
  Semaphore::Permit slot = co_await transfer_window_.acquire();
  // After another loss, other stripes may come first.
  if (placement_.get_table()->members.size() < table.members.size()) {
    co_return make_error(StatusCode::kAborted, "table_version={} is stale", table.version);
  }
  VARVE_CO_RETURN_IF_ERROR(check_space_for_repair(store_, context_.membership, Priority::repair));
  const StripeCode code = table.groups[id.stripe_id.group_index].code;
  VARVE_CO_ASSIGN_OR_RETURN(const EncodedObject record,
                            co_await decoder_.decode_fragment(id, inventory));
  const Buffer& fragment = record.bytes;
  transfer_window_.record_size(fragment.size());
  // The put waits for a deferred commit, which takes longer than the transfer.
  slot = co_await unwritten_bytes_.acquire(fragment.size());
  // No put has come to rely on the stripe since the listing, because its probe would fail here.
  // The marks of an ended epoch would keep it through the next.
  const bool is_used = inventory.is_used && page.gc_epoch >= store_.get_epoch();
  Task<Status> put =
      is_used && is_rule_enforced("stripe.transfer_passes_on_mark")
          ? store_.put({record}, ObjectClass::block, store_.get_epoch(), Priority::repair)
          : store_.put_unused(record, ObjectClass::block, store_.get_epoch(), Priority::repair);
  VARVE_CO_RETURN_IF_ERROR(co_await put);
  const GroupIndex group_index = id.stripe_id.group_index;
  if (placement_.get_table()->groups[group_index].members[id.index] != context_.node_id) {
    invalidate_group(group_index);
  }
  ++restored_fragment_count_;
  restored_bytes_ += fragment.size();
  uint64_t& missing_count = states_[group_index].missing_fragment_count;
  missing_count = subtract_saturating(missing_count, 1);
  record_progress(fragment.size() * code.data_count);
  restored_bytes.Increment(static_cast<double>(fragment.size()));
  co_return Status();
}

void StripeRepairer::record_progress(uint64_t sent_bytes) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  rate_.record_work(sent_bytes, now - std::exchange(last_progress_time_, now));
}

Task<Status> StripeRepairer::hand_off_group(const PartitionTable& table, GroupIndex group_index) {
  const InventoryRange range = get_group_range(group_index);
  Status status;
  for (std::optional<uint64_t> cursor = range.first_key; cursor;) {
    VARVE_CO_ASSIGN_OR_RETURN(HashPage local_page,
                              co_await store_.list_fragments(*cursor, range.last_key));
    cursor = local_page.next_cursor;
    std::vector<FragmentId> ids;
    for (const Hash& key : local_page.hashes) {
      const FragmentId id = decode_fragment_key(key);
      if (table.groups[group_index].members.at(id.index) != context_.node_id) ids.push_back(id);
    }
    if (ids.empty()) continue;
    const auto get_key = [&](const FragmentId& id) {
      return get_fragment_sort_key(group_index, id.stripe_id.unix_time);
    };
    const FragmentClient::Request request{.priority = Priority::repair};
    InventoryPage page = co_await fragments_.list_stripes(
        request, table, InventoryRange{get_key(ids.front()), get_key(ids.back())});
    if (page.remaining_range) {
      cursor = page.remaining_range->first_key;
      std::erase_if(ids, [&](const FragmentId& id) { return get_key(id) >= cursor; });
    }
    for (const auto slice : split_into_slices(std::span(ids), max_concurrent_fragment_count)) {
      status.Update(co_await hand_off_fragments(table, slice, page));
    }
  }
  co_return status;
}

// Without this check at a drop, two nodes with different tables each drop their copy because the
// other has acknowledged it.
bool StripeRepairer::is_table_current(const PartitionTable& table) const {
  return placement_.get_newest_version() == table.version ||
         !is_rule_enforced("store.drop_checks_table_version");
}

Task<Status> StripeRepairer::hand_off_fragments(const PartitionTable& table,
                                                std::span<const FragmentId> ids,
                                                InventoryPage& page) {
  const GcEpoch epoch = store_.get_epoch();
  const RestartDetector restarts(peers_, table);
  FragmentClient::KeysByNode sent_keys;
  Status status =
      co_await attempt_each_concurrently(ids.size(), ids.size(), [&](size_t index) -> Task<Status> {
        const FragmentId id = ids[index];
        VARVE_CO_ASSIGN_OR_RETURN(
            const bool may_drop,
            co_await send_fragment(table, epoch, id, page.stripes[id.stripe_id], page.status.ok()));
        const NodeId member_id = table.groups[id.stripe_id.group_index].members[id.index];
        if (may_drop) sent_keys[member_id].push_back(encode_fragment_key(id));
        co_return Status();
      });
  for (const auto& [member_id, keys] : sent_keys) {
    // No root's offsets cover these copies, so the member could lose them without a report.
    if (is_rule_enforced("stripe.drop_follows_published_offset")) {
      const StorePeers::Request request{member_id, Priority::repair, table.version};
      VARVE_CO_RETURN_IF_ERROR(co_await peers_.publish_durable_offset(request));
      if (restarts.has_any_restarted(std::span(&member_id, 1))) {
        co_return make_error(StatusCode::kUnavailable,
                             "store node_id={} has restarted during a handoff", member_id);
      }
    }
    const auto is_allowed = [&] { return is_table_current(table); };
    status.Update(co_await store_.drop(keys, epoch, is_allowed));
  }
  co_return status;
}

Task<Result<bool>> StripeRepairer::send_fragment(const PartitionTable& table, GcEpoch epoch,
                                                 FragmentId id, StripeInventory inventory,
                                                 bool is_inventory_complete) {
  const StripeGroup& group = table.groups[id.stripe_id.group_index];
  const NodeId member_id = group.members[id.index];
  const bool is_copied = !inventory.copies.insert({id.index, member_id}).second;
  bool may_drop = true;
  for (FragmentIndex index = 0; index < group.members.size(); ++index) {
    // Otherwise the successor, which may have lost another fragment of the stripe, can lose this
    // one too.
    may_drop &= inventory.copies.contains({index, group.members[index]}) ||
                !is_rule_enforced("stripe.drop_needs_complete_stripe");
  }
  may_drop |= is_inventory_complete && inventory.count_fragments() < group.code.data_count;
  const Status drop_status =
      may_drop ? Status() : absl::UnavailableError("a member lacks its fragment");
  if (is_copied) VARVE_CO_RETURN_IF_ERROR(drop_status);
  const Semaphore::Permit slot = co_await transfer_window_.acquire();
  if (!is_table_current(table) || !peers_.is_writable(member_id) ||
      placement_.is_node_full(member_id)) {
    co_return make_error(StatusCode::kUnavailable, "store node_id={} accepts no fragment now",
                         member_id);
  }
  const std::vector<Hash> keys{encode_fragment_key(id)};
  const StorePeers::Request request{.node_id = member_id,
                                    .priority = Priority::repair,
                                    .table_version = table.version,
                                    .gc_epoch = epoch};
  VARVE_CO_ASSIGN_OR_RETURN(const auto records,
                            co_await store_.get(keys, Verification::hash, Priority::repair));
  const std::optional<EncodedObject>& record = records.front();
  if (!record) co_return false;
  transfer_window_.record_size(record->size);
  // Even if the successor has the fragment, the put passes on its mark. This node is no member, so
  // no later probe marks it.
  VARVE_CO_ASSIGN_OR_RETURN(const auto is_used, co_await store_.find_used(keys, request.gc_epoch));
  const rpc::Method method = is_used.front() && is_rule_enforced("stripe.transfer_passes_on_mark")
                                 ? put_fragment_method
                                 : put_unused_fragment_method;
  BufferChain payload = encode_object_list({*record});
  const Result<Buffer> response =
      co_await peers_.write(request, method, std::move(payload), record->size);
  if (is_rule_enforced("stripe.drop_follows_handoff")) VARVE_CO_RETURN_IF_ERROR(response);
  uint64_t& handoff_bytes = states_[id.stripe_id.group_index].handoff_bytes;
  handoff_bytes = subtract_saturating(handoff_bytes, record->size);
  record_progress(record->size);
  get_repaired_bytes_counter().Increment(record->size);
  VARVE_CO_RETURN_IF_ERROR(drop_status);
  co_return true;
}

}  // namespace varve::store
