#include "store/repair/repairer.h"

#include "runtime/combinators.h"

namespace varve::store {

namespace {

Task<Result<bool>> has_objects(LocalStore& store, PartitionIndex partition) {
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    VARVE_CO_ASSIGN_OR_RETURN(const HashPage page,
                              co_await store.list_partition(partition, *cursor));
    if (!page.hashes.empty()) co_return true;
    cursor = page.next_cursor;
  }
  co_return false;
}

}  // namespace

Repairer::Repairer(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                   InventoryPublisher& publisher, StoreService& service, PartitionCopier& copier,
                   const StoreNodeOptions& options)
    : context_(context),
      store_(store),
      placement_(placement),
      publisher_(publisher),
      service_(service),
      copier_(copier),
      options_(options) {}

void Repairer::start() {
  if (store_.get_usage().object_count > 0) tasks_.spawn(adopt_unlisted_partitions());
  tasks_.spawn(repair_continuously());
}

// A crash or a rollback can undo a drop after its partition has been released.
Task<> Repairer::adopt_unlisted_partitions() {
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (publisher_.get_inventory().contains(partition)) continue;
    if ((co_await has_objects(store_, partition)).value_or(false)) {
      publisher_.adopt_partition(partition);
    }
    co_await context_.runtime.wait_for_next_iteration();
  }
}

Task<> Repairer::repair_continuously() {
  while (true) {
    const std::shared_ptr<const PartitionTable> table = placement_.get_table();
    const uint64_t addition_count = publisher_.get_addition_count();
    const std::vector<PartitionIndex> partitions = select_partitions(*table);
    const StoreService::WriteNumber last_write_number = co_await service_.wait_for_earlier_writes();
    const Status status = co_await for_each_concurrently(
        partitions.size(), options_.idle_repair_concurrency, [&](size_t index) {
          return repair_partition(*table, partitions[index], last_write_number);
        });
    status.IgnoreError();  // The table has changed.
    while (placement_.get_table() == table) {
      co_await placement_.wait_for_change(options_.repair_retry_interval);
      if (!partitions.empty() || publisher_.get_addition_count() != addition_count) break;
    }
  }
}

// Partitions that have lost a copy come first. Each node has an order of its own, so that two
// holders seldom send the same objects at the same time.
std::vector<PartitionIndex> Repairer::select_partitions(const PartitionTable& table) const {
  std::vector<std::tuple<bool, uint64_t, PartitionIndex>> keys;
  for (const auto& [partition, inventory_entry] : publisher_.get_inventory()) {
    const PartitionEntry& entry = table.entries[partition];
    if (entry.has_owner(context_.node_id) && !inventory_entry.needs_synchronization(entry))
      continue;
    keys.emplace_back(inventory_entry.synchronized_version >= entry.loss_version,
                      compute_rendezvous_score(partition, context_.node_id), partition);
  }
  std::ranges::sort(keys);
  std::vector<PartitionIndex> partitions;
  partitions.reserve(keys.size());
  for (const auto& key : keys) partitions.push_back(std::get<PartitionIndex>(key));
  return partitions;
}

// Returns an error only if the table has changed. After any other failure the next round retries.
Task<Status> Repairer::repair_partition(const PartitionTable& table, PartitionIndex partition,
                                        StoreService::WriteNumber last_write_number) {
  co_await context_.runtime.wait_for_next_iteration();
  if (placement_.get_newest_version() != table.version) {
    co_return make_error(StatusCode::kAborted, "table_version={} is stale", table.version);
  }
  const PartitionEntry& entry = table.entries[partition];
  PartitionState& state = states_[partition];
  if (state.change_version != entry.change_version)
    state = {.change_version = entry.change_version};

  if (can_hand_off(entry, state)) {
    const Status status = co_await copier_.hand_off_partition(table, partition);
    state.handoff_lacks_space = absl::IsResourceExhausted(status);
    if (!status.ok()) co_return Status();
    publisher_.set_synchronized_version(partition, table.version);
    if (!service_.has_write_after(partition, last_write_number) &&
        !is_release_deferred(partition)) {
      publisher_.release_partition(partition);
    }
    states_.erase(partition);
  } else if (publisher_.get_inventory().at(partition).needs_synchronization(entry) &&
             co_await copy_to_owners(table, partition, state)) {
    publisher_.set_synchronized_version(partition, table.version);
    if (entry.has_owner(context_.node_id)) states_.erase(partition);
  }
  co_return Status();
}

bool Repairer::can_hand_off(const PartitionEntry& entry, const PartitionState& state) const {
  return std::ranges::all_of(entry.owners, [&](NodeId id) {
    return id != context_.node_id && copier_.is_writable(id) &&
           !(state.handoff_lacks_space && placement_.is_node_full(id));
  });
}

bool Repairer::is_release_deferred(PartitionIndex partition) const {
  return store_.is_busy() &&
         service_.get_last_write_time(partition) >
             context_.runtime.get_monotonic_time() - options_.stand_in_release_delay;
}

Task<bool> Repairer::copy_to_owners(const PartitionTable& table, PartitionIndex partition,
                                    PartitionState& state) {
  for (size_t slot_index = 0; slot_index < copy_count; ++slot_index) {
    const NodeId id = table.entries[partition].owners[slot_index];
    CopyState& copy = state.copies[slot_index];
    copy.is_done |= id == context_.node_id || id == NodeId{};
    if (copy.is_done || !copier_.is_writable(id)) continue;
    if (copy.lacks_space && placement_.is_node_full(id)) continue;
    const Status status = co_await copier_.copy_partition(table, partition, id, copy.progress);
    copy.is_done = status.ok();
    copy.lacks_space = absl::IsResourceExhausted(status);
  }
  co_return std::ranges::all_of(state.copies, &CopyState::is_done);
}

}  // namespace varve::store
