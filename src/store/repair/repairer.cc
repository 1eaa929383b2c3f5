#include "store/repair/repairer.h"

#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "store/placement/space_budget.h"

namespace varve::store {

namespace {

// Other holders may supply a full owner whenever it has some space. It is rare, since each attempt
// marks the objects.
constexpr Duration full_owner_retry_interval = 1min;

Task<Result<bool>> has_objects(LocalStore& store, PartitionIndex partition) {
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    VARVE_CO_ASSIGN_OR_RETURN(const HashPage page,
                              co_await store.list_partition(partition, *cursor));
    if (!page.hashes.empty()) co_return true;
    cursor = page.next_cursor;
  }
  co_return false;
}

// In a small store one index page spans many partitions, so the estimate has bytes in partitions
// that the node does not hold.
std::vector<PartitionSize> estimate_held_sizes(const LocalStore& store,
                                               const PartitionInventory& inventory) {
  std::vector<PartitionSize> sizes = store.estimate_partition_sizes();
  double held_bytes = 0;
  for (const auto& [partition, entry] : inventory) held_bytes += sizes[partition].byte_count;
  const double scale = store.get_usage().live_bytes / std::max(held_bytes, 1.0);
  for (PartitionSize& size : sizes)
    size.byte_count = static_cast<uint64_t>(size.byte_count * scale);
  return sizes;
}

std::span<const NodeId> get_receivers(const PartitionEntry& entry, size_t target) {
  const std::span<const NodeId> owners = entry.owners;
  return target == handoff_target ? owners : owners.subspan(target, 1);
}

}  // namespace

Repairer::Repairer(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                   PartitionAdmission& admission, StoreService& service, ObjectCopier& copier,
                   const StoreNodeOptions& options)
    : context_(context),
      store_(store),
      placement_(placement),
      admission_(admission),
      service_(service),
      copier_(copier),
      options_(options) {}

void Repairer::start() {
  if (store_.get_usage().object_count > 0) {
    tasks_.spawn(adopt_unlisted_partitions());
  } else {
    admission_.finish_adoption();
  }
  tasks_.spawn(repair_continuously());
}

uint64_t Repairer::estimate_remaining_bytes() const {
  double byte_count = 0;
  for (const auto& [partition, repair] : repairs_) {
    byte_count += repair.byte_count * repair.estimate_remaining_fraction();
  }
  return static_cast<uint64_t>(byte_count);
}

std::vector<PartitionIndex> Repairer::list_spread_partitions() const {
  const PartitionTable& table = *placement_.get_table();
  std::vector<PartitionIndex> partitions;
  if (!table.members.contains(context_.node_id)) return partitions;
  const std::string& own_domain = table.members.at(context_.node_id).failure_domain;
  for (const auto& [partition, repair] : repairs_) {
    const PartitionEntry& entry = table.entries[partition];
    if (repair.is_owner || repair.table_version < entry.change_version ||
        entry.has_unassigned_slot() ||
        service_.has_write_after(partition, repair.last_write_number)) {
      continue;
    }
    for (size_t target = 0; target < copy_count; ++target) {
      if (table.members.at(entry.owners[target]).failure_domain == own_domain ||
          !repair.is_done(target))
        continue;
      partitions.push_back(partition);
      break;
    }
  }
  return partitions;
}

// A crash or a rollback can undo a drop after its partition has been released.
Task<> Repairer::adopt_unlisted_partitions() {
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (admission_.get_inventory().contains(partition)) continue;
    if ((co_await has_objects(store_, partition)).value_or(admission_.has_returned_device())) {
      admission_.adopt_partition(partition);
    }
    co_await yield_if_due(Priority::repair);
  }
  admission_.finish_adoption();
}

std::vector<PartitionIndex> Repairer::list_refused_partitions() const {
  const auto is_refused = [now = context_.runtime.get_monotonic_time()](const RepairRange& range) {
    return std::ranges::max(range.space_retry_times) > now;
  };
  std::vector<PartitionIndex> partitions;
  for (const auto& [partition, repair] : repairs_) {
    if (std::ranges::any_of(repair.ranges, is_refused)) partitions.push_back(partition);
  }
  return partitions;
}

Task<> Repairer::repair_continuously() {
  while (true) {
    const std::shared_ptr<const PartitionTable> table = placement_.get_table();
    const uint64_t addition_count = admission_.get_addition_count();
    plan_repairs(*table, co_await service_.wait_for_earlier_writes());
    const bool had_work = !repairs_.empty() || !emptied_partitions_.empty();
    for (std::vector<RangeReference>& ranges : order_ranges(repairs_, context_.node_id)) {
      const uint64_t sent_bytes = copier_.get_sent_bytes();
      co_await repair_ranges(*table, std::move(ranges));
      if (placement_.get_table() != table) break;
      // The other holders are about to finish sending the ranges of this node's next pass.
      if (copier_.get_sent_bytes() != sent_bytes) {
        co_await placement_.wait_for_change(options_.repair_retry_interval / 4);
      }
    }
    while (placement_.get_table() == table) {
      co_await placement_.wait_for_change(options_.repair_retry_interval);
      if (had_work || admission_.get_addition_count() != addition_count) break;
    }
  }
}

void Repairer::plan_repairs(const PartitionTable& table,
                            StoreService::WriteNumber last_write_number) {
  std::vector<PartitionSize> sizes;
  for (const auto& [partition, inventory_entry] : admission_.get_inventory()) {
    const PartitionEntry& entry = table.entries[partition];
    const auto previous = repairs_.find(partition);
    if (previous != repairs_.end()) {
      if (previous->second.table_version >= entry.change_version) continue;
      repairs_.erase(previous);
    }
    const bool is_owner = entry.has_owner(context_.node_id);
    const auto emptied = emptied_partitions_.find(partition);
    const bool awaits_release = emptied != emptied_partitions_.end() &&
                                !service_.has_write_after(partition, emptied->second) &&
                                is_release_deferred(partition);
    if ((is_owner || awaits_release) && !inventory_entry.needs_synchronization(entry)) continue;
    emptied_partitions_.erase(partition);

    PartitionRepair& repair = repairs_[partition];
    repair.table_version = table.version;
    repair.last_write_number = last_write_number;
    if (inventory_entry.synchronized_version < entry.loss_version) {
      repair.lost_copy_count = std::clamp<uint32_t>(entry.lost_copy_count, 1, copy_count - 1);
      // The rate of earlier handoffs, which are small, says nothing about this repair.
      if (is_owner) rate_ = {};
    }
    if (sizes.empty()) sizes = estimate_held_sizes(store_, admission_.get_inventory());
    const PartitionSize size = sizes[partition];
    repair.byte_count = size.byte_count;
    repair.plan_ranges(partition, entry, context_.node_id, size.object_count);
  }
}

Task<> Repairer::repair_ranges(const PartitionTable& table, std::vector<RangeReference> ranges) {
  std::deque<RangeReference> queue(ranges.begin(), ranges.end());
  while (!queue.empty() && placement_.get_newest_version() == table.version) {
    const MonotonicTime start_time = context_.runtime.get_monotonic_time();
    const uint64_t initial_bytes = estimate_remaining_bytes();
    std::vector<Transfer> transfers = co_await list_step(table, queue);
    transfers = co_await run_transfers(table, std::move(transfers));
    for (const Transfer& transfer : transfers) {
      finish_partition_if_done(transfer.range.partition);
      queue.push_front(transfer.range);
    }
    const uint64_t completed_bytes = subtract_saturating(initial_bytes, estimate_remaining_bytes());
    if (completed_bytes == 0) continue;
    rate_.record_work(completed_bytes, context_.runtime.get_monotonic_time() - start_time);
  }
}

Task<std::vector<Repairer::Transfer>> Repairer::list_step(const PartitionTable& table,
                                                          std::deque<RangeReference>& queue) {
  std::vector<Transfer> transfers;
  for (size_t hash_count = 0; hash_count < options_.repair_step_hash_count && !queue.empty();) {
    std::vector<std::pair<RangeReference, Targets>> ranges;
    while (ranges.size() < options_.repair_concurrency && !queue.empty()) {
      co_await yield_if_due(Priority::repair);
      const RangeReference range = queue.front();
      queue.pop_front();
      finish_partition_if_done(range.partition);
      if (!repairs_.contains(range.partition)) continue;
      const Targets targets = select_targets(table.entries[range.partition], range);
      if (targets.any()) ranges.emplace_back(range, targets);
    }
    std::vector<Task<Result<Transfer>>> listings;
    listings.reserve(ranges.size());
    for (const auto& [range, targets] : ranges) {
      const size_t max_count =
          divide_rounding_up(options_.repair_step_hash_count - hash_count, ranges.size());
      listings.push_back(list_transfer(range, targets, max_count));
    }
    for (Result<Transfer>& transfer : co_await wait_for_all(std::move(listings))) {
      if (!transfer.ok()) continue;
      hash_count += transfer->hashes.size();
      transfers.push_back(*std::move(transfer));
    }
  }
  co_return transfers;
}

Repairer::Targets Repairer::select_targets(const PartitionEntry& entry,
                                           RangeReference range) const {
  const PartitionRepair& repair = repairs_.at(range.partition);
  const RepairRange& state = repair.ranges[range.range_index];
  const auto& cursors = state.cursors;
  const auto can_accept = [&](size_t target) {
    const bool ignores_space = target == handoff_target && state.refused_cursor;
    return std::ranges::all_of(get_receivers(entry, target), [&](const NodeId& id) {
      const bool lacks_space =
          state.space_retry_times[&id - entry.owners.data()] >
              context_.runtime.get_monotonic_time() &&
          (placement_.is_node_full(id) || has_departing_store_nodes(context_.membership));
      return copier_.is_writable(id) && (ignores_space || !lacks_space);
    });
  };
  Targets targets;
  if (!repair.is_owner && can_accept(handoff_target)) {
    return targets.set(handoff_target, cursors[handoff_target].has_value());
  }
  if (!admission_.get_inventory().at(range.partition).needs_synchronization(entry)) return targets;
  std::optional<uint64_t> cursor;
  for (size_t target = 0; target < copy_count; ++target) {
    if (!cursors[target] || !can_accept(target)) continue;
    if (!cursor) cursor = cursors[target];
    targets[target] = cursors[target] == cursor;
  }
  return targets;
}

Task<Result<Repairer::Transfer>> Repairer::list_transfer(RangeReference range, Targets targets,
                                                         size_t max_count) {
  const PartitionRepair& repair = repairs_.at(range.partition);
  const RepairRange& state = repair.ranges[range.range_index];
  Transfer transfer{.range = range,
                    .targets = targets,
                    .next_cursor = state.cursors[std::countr_zero(targets.to_ulong())]};
  std::optional<uint64_t>& cursor = transfer.next_cursor;
  while (cursor && transfer.hashes.size() < max_count) {
    VARVE_CO_ASSIGN_OR_RETURN(const HashPage page,
                              co_await store_.list_partition(range.partition, *cursor));
    std::ranges::copy_if(page.hashes, std::back_inserter(transfer.hashes),
                         [&](const Hash& hash) { return state.keys.contains(hash); });
    cursor = page.next_cursor > state.keys.last_key ? std::nullopt : page.next_cursor;
  }
  co_return transfer;
}

Task<std::vector<Repairer::Transfer>> Repairer::run_transfers(const PartitionTable& table,
                                                              std::vector<Transfer> transfers) {
  HashesByNode hashes;
  for (const Transfer& transfer : transfers) {
    for (size_t target = 0; target < target_count; ++target) {
      if (!transfer.targets[target]) continue;
      for (const NodeId id : get_receivers(table.entries[transfer.range.partition], target)) {
        std::ranges::copy(transfer.hashes, std::back_inserter(hashes[id]));
      }
    }
  }
  // Without this rule, a fallback node drops the third copy of an object that an owner lacks.
  if (!is_rule_enforced("store.drop_follows_marking_probes")) {
    for (auto& [id, node_hashes] : hashes) node_hashes.clear();
  }
  const GcEpoch epoch = store_.get_epoch();
  const StepOutcomes step = co_await copy_or_confirm_objects(table.version, std::move(hashes));
  for (Transfer& transfer : transfers) {
    for (size_t target = 0; target < target_count; ++target) {
      if (!transfer.targets[target]) continue;
      const bool can_continue = co_await finish_transfer(table, epoch, step, transfer, target);
      transfer.targets[target] = can_continue;
    }
  }
  std::erase_if(transfers, [](const Transfer& transfer) { return transfer.targets.none(); });
  co_return transfers;
}

// If one refusal failed a whole step, full nodes would wait for each other's surplus copies to go.
Task<Repairer::StepOutcomes> Repairer::copy_or_confirm_objects(TableVersion version,
                                                               HashesByNode hashes) {
  StepOutcomes step{.outcomes = co_await copier_.copy_objects(version, hashes)};
  for (auto& [id, outcome] : step.outcomes) {
    if (!absl::IsResourceExhausted(outcome.status())) continue;
    step.full_node_ids.insert(id);
    outcome = co_await copier_.confirm_objects(id, version, hashes.at(id));
  }
  co_return step;
}

Task<bool> Repairer::finish_transfer(const PartitionTable& table, GcEpoch epoch,
                                     const StepOutcomes& step, Transfer& transfer, size_t target) {
  const PartitionEntry& entry = table.entries[transfer.range.partition];
  RepairRange& range = repairs_.at(transfer.range.partition).ranges[transfer.range.range_index];
  std::vector<Hash> confirmed_hashes = transfer.hashes;
  bool is_refused = false;
  for (const NodeId& id : get_receivers(entry, target)) {
    if (transfer.hashes.empty()) break;
    const Result<CopyOutcome>& outcome = step.outcomes.at(id);
    if (!outcome.ok()) co_return false;
    const auto is_skipped = [&](const Hash& hash) {
      return outcome->skipped_hashes.contains(hash);
    };
    // Also if this node lacks a skipped object, since a client may put it here before the drop.
    std::erase_if(confirmed_hashes, is_skipped);
    if (!step.full_node_ids.contains(id) || std::ranges::none_of(transfer.hashes, is_skipped)) {
      continue;
    }
    is_refused = true;
    range.space_retry_times[&id - entry.owners.data()] =
        context_.runtime.get_monotonic_time() + full_owner_retry_interval;
  }
  std::optional<uint64_t>& cursor = range.cursors[target];
  if (target != handoff_target) {
    if (!is_refused) cursor = transfer.next_cursor;
    co_return !is_refused;
  }
  const Status status = co_await drop_copies(table, epoch, std::move(confirmed_hashes));
  co_await yield_if_due(Priority::repair);
  if (!status.ok()) co_return false;
  if (is_refused && !range.refused_cursor) range.refused_cursor = cursor;
  cursor = transfer.next_cursor;
  if (cursor || !range.refused_cursor) co_return true;
  cursor = std::exchange(range.refused_cursor, std::nullopt);
  co_return false;
}

Task<Status> Repairer::drop_copies(const PartitionTable& table, GcEpoch epoch,
                                   std::vector<Hash> hashes) {
  // Without the version check, two nodes with different tables each drop their copy because the
  // other has one. Without the epoch check, a node drops a copy that a client has just had marked,
  // in favour of copies that are unmarked in the new cycle.
  const auto is_table_current = [&] {
    return placement_.get_newest_version() == table.version ||
           !is_rule_enforced("store.drop_checks_table_version");
  };
  co_return co_await store_.drop(
      std::move(hashes), is_rule_enforced("store.drop_checks_epoch") ? epoch : store_.get_epoch(),
      is_table_current);
}

void Repairer::finish_partition_if_done(PartitionIndex partition) {
  const auto position = repairs_.find(partition);
  if (position == repairs_.end()) return;
  const PartitionRepair& repair = position->second;
  const bool is_handed_off = !repair.is_owner && repair.is_done(handoff_target);
  for (size_t target = 0; target < copy_count && !is_handed_off; ++target) {
    if (!repair.is_done(target)) return;
  }
  admission_.set_synchronized_version(partition, repair.table_version);
  if (is_handed_off && !service_.has_write_after(partition, repair.last_write_number)) {
    if (is_release_deferred(partition)) {
      emptied_partitions_[partition] = repair.last_write_number;
    } else {
      admission_.release_partition(partition);
    }
  }
  repairs_.erase(position);
}

bool Repairer::is_release_deferred(PartitionIndex partition) const {
  return store_.is_busy() &&
         service_.get_last_write_time(partition) >
             context_.runtime.get_monotonic_time() - options_.fallback_release_delay;
}

}  // namespace varve::store
