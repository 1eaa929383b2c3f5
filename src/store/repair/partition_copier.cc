#include "store/repair/partition_copier.h"

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "base/slices.h"

namespace varve::store {

PartitionCopier::PartitionCopier(meta::NodeContext context, LocalStore& store,
                                 PlacementView& placement, const StoreNodeOptions& options)
    : context_(context),
      store_(store),
      placement_(placement),
      options_(options),
      peers_(context, placement, options.peers),
      batch_slots_(options.idle_repair_concurrency) {}

Task<Status> PartitionCopier::copy_partition(const PartitionTable& table, PartitionIndex partition,
                                             NodeId id, Progress& progress) {
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(const HashPage page,
                              co_await store_.list_partition(partition, progress.cursor));
    const std::span hashes(std::ranges::upper_bound(page.hashes, progress.last_hash),
                           page.hashes.end());
    for (const auto batch : split_into_slices(hashes, options_.repair_batch_hash_count)) {
      VARVE_CO_ASSIGN_OR_RETURN(
          const BatchOutcome outcome,
          co_await copy_batch({id, TrafficClass::repair, table.version}, batch));
      progress.last_hash = batch.back();
      progress.sent_object_count += outcome.sent_object_count;
    }
    if (!page.next_cursor) co_return Status();
    progress.cursor = *page.next_cursor;
  }
}

Task<Status> PartitionCopier::hand_off_partition(const PartitionTable& table,
                                                 PartitionIndex partition) {
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    VARVE_CO_ASSIGN_OR_RETURN(const HashPage page,
                              co_await store_.list_partition(partition, *cursor));
    for (const auto batch :
         split_into_slices(std::span(page.hashes), options_.repair_batch_hash_count)) {
      VARVE_CO_RETURN_IF_ERROR(co_await hand_off_batch(table, partition, batch));
    }
    cursor = page.next_cursor;
  }
  co_return Status();
}

Task<Status> PartitionCopier::hand_off_batch(const PartitionTable& table, PartitionIndex partition,
                                             std::span<const Hash> hashes) {
  const GcEpoch epoch = store_.get_epoch();
  std::vector<Hash> confirmed_hashes(hashes.begin(), hashes.end());
  for (const NodeId id : table.entries[partition].owners) {
    // Without this rule, a stand-in drops the third copy of an object that an owner lacks.
    if (!is_rule_enforced("store.drop_follows_marking_probes")) break;
    VARVE_CO_ASSIGN_OR_RETURN(
        const BatchOutcome outcome,
        co_await copy_batch({id, TrafficClass::repair, table.version}, hashes));
    // A client may put a skipped object here again before the drop.
    for (const Hash& hash : outcome.skipped_hashes) std::erase(confirmed_hashes, hash);
  }
  // Without the version check, two nodes with different tables each drop their copy because the
  // other has one. Without the epoch check, a node drops a copy that a client has just had marked,
  // in favour of copies that are unmarked in the new cycle.
  const auto is_table_current = [&] {
    return placement_.get_newest_version() == table.version ||
           !is_rule_enforced("store.drop_checks_table_version");
  };
  co_return co_await store_.drop(
      std::move(confirmed_hashes),
      is_rule_enforced("store.drop_checks_epoch") ? epoch : store_.get_epoch(), is_table_current);
}

Task<Result<PartitionCopier::BatchOutcome>> PartitionCopier::copy_batch(
    StorePeers::Request request, std::span<const Hash> hashes) {
  const bool is_busy = store_.is_busy() || peers_.is_busy(request.node_id);
  // A short batch costs clients little, so it takes a proportionally smaller share of the slots.
  const uint64_t busy_slot_count =
      divide_rounding_up(options_.idle_repair_concurrency * hashes.size(),
                         options_.busy_repair_concurrency * options_.repair_batch_hash_count);
  const Semaphore::Permit permit = co_await batch_slots_.acquire(is_busy ? busy_slot_count : 1);
  if (!peers_.is_writable(request.node_id)) {
    co_return make_error(StatusCode::kUnavailable, "store node_id={} is unresponsive",
                         request.node_id);
  }
  request.gc_epoch = store_.get_epoch();
  const MonotonicTime start_time = context_.runtime.get_monotonic_time();
  Result<BatchOutcome> outcome = co_await send_missing_objects(request, hashes);
  if (is_busy && outcome.ok())
    co_await sleep_for(context_.runtime.get_monotonic_time() - start_time);
  co_return outcome;
}

Task<Result<PartitionCopier::BatchOutcome>> PartitionCopier::send_missing_objects(
    const StorePeers::Request& request, std::span<const Hash> hashes) {
  static prometheus::Counter& repaired_bytes = get_counter(
      "varve_store_repaired_bytes_total", "Bytes sent for repair, handoff and rebalancing.");
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::vector<bool> is_present,
      co_await peers_.probe(request, std::vector(hashes.begin(), hashes.end())));
  std::vector<Hash> missing_hashes;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (!is_present[index]) missing_hashes.push_back(hashes[index]);
  }
  BatchOutcome outcome;
  // Each put costs the receiver a sync, so it combines the objects of several reads.
  std::vector<EncodedObject> objects;
  uint64_t size = 0;
  for (std::span<const Hash> rest = missing_hashes; !rest.empty();) {
    const std::span<const Hash> slice = rest.first(std::min(rest.size(), max_get_count));
    rest = rest.subspan(slice.size());
    VARVE_CO_ASSIGN_OR_RETURN(auto found_objects,
                              co_await store_.get(std::vector(slice.begin(), slice.end())));
    for (size_t index = 0; index < slice.size(); ++index) {
      if (!found_objects[index]) {
        outcome.skipped_hashes.push_back(slice[index]);
        continue;
      }
      size += found_objects[index]->bytes.size();
      objects.push_back(*std::move(found_objects[index]));
    }
    if (size < options_.peers.max_put_message_size && !rest.empty()) continue;
    VARVE_CO_RETURN_IF_ERROR(co_await peers_.put(request, std::exchange(objects, {})));
    sent_bytes_ += size;
    repaired_bytes.Increment(static_cast<double>(std::exchange(size, 0)));
  }
  outcome.sent_object_count = missing_hashes.size() - outcome.skipped_hashes.size();
  co_return outcome;
}

}  // namespace varve::store
