#include "store/repair/object_copier.h"

#include "base/safety_rule.h"
#include "base/slices.h"
#include "runtime/combinators.h"
#include "store/object_encoding.h"

namespace varve::store {

ObjectCopier::ObjectCopier(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                           const StoreNodeOptions& options)
    : context_(context),
      store_(store),
      placement_(placement),
      options_(options),
      peers_(context, placement, options.peers),
      batch_slots_(options.repair_concurrency) {}

StorePeers::Request ObjectCopier::create_request(NodeId id, TableVersion table_version) const {
  return {id, Priority::repair, table_version, store_.get_epoch()};
}

Task<CopyOutcomes> ObjectCopier::copy_objects(TableVersion table_version, HashesByNode hashes,
                                              SweepPolicy sweep_policy) {
  std::vector<Task<Result<CopyOutcome>>> copies;
  copies.reserve(hashes.size());
  for (const auto& [id, node_hashes] : hashes) {
    copies.push_back(
        copy_to_node(id, table_version, node_hashes, sweep_policy, /*sends_objects=*/true));
  }
  std::vector<Result<CopyOutcome>> results = co_await wait_for_all(std::move(copies));
  CopyOutcomes outcomes;
  for (const auto& [id, node_hashes] : hashes) {
    outcomes.emplace(id, std::move(results[outcomes.size()]));
  }
  co_return outcomes;
}

Task<Result<CopyOutcome>> ObjectCopier::copy_to_node(NodeId id, TableVersion table_version,
                                                     std::span<const Hash> hashes,
                                                     SweepPolicy sweep_policy, bool sends_objects) {
  CopyOutcome outcome;
  if (hashes.empty()) co_return outcome;
  const auto batches = split_into_slices(hashes, options_.repair_batch_hash_count);
  while (true) {
    const uint64_t restart_count = peers_.get_restart_count(id);
    // The receiver's index is read in hash order, and this node's packs in file order.
    std::vector<Hash> missing_hashes;
    VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
        batches.size(), options_.repair_concurrency, [&](size_t index) {
          return probe_batch(id, table_version, batches[index], missing_hashes);
        }));
    if (!sends_objects) {
      outcome.skipped_hashes.insert(missing_hashes.begin(), missing_hashes.end());
      missing_hashes.clear();
    }
    if (sweep_policy == SweepPolicy::wait && !missing_hashes.empty())
      co_await store_.wait_for_sweep();
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto groups, co_await store_.group_by_location(std::move(missing_hashes),
                                                             options_.peers.max_put_message_size));
    VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
        groups.size(), options_.repair_concurrency,
        [&](size_t index) { return send_batch(id, table_version, groups[index], outcome); }));
    // No root's offsets cover these copies, so the receiver could lose them without a report.
    if (!is_rule_enforced("store.repair_awaits_published_mark")) co_return outcome;
    VARVE_CO_RETURN_IF_ERROR(
        co_await peers_.publish_durable_offset(create_request(id, table_version)));
    if (peers_.get_restart_count(id) == restart_count) co_return outcome;
  }
}

// A probe keeps its object through the current cycle, so only the marks that this node has are
// passed on. Otherwise frequent repairs would keep all garbage. A handoff marks every object, since
// a client may mark it here before the drop.
Task<Result<std::vector<Hash>>> ObjectCopier::find_missing_hashes(StorePeers::Request request,
                                                                  std::span<const Hash> hashes) {
  const std::vector<bool> is_marked =
      (co_await store_.find_used({hashes.begin(), hashes.end()}, request.gc_epoch))
          .value_or(std::vector(hashes.size(), true));
  std::map<GcEpoch, std::vector<Hash>> hashes_by_epoch;
  for (size_t index = 0; index < hashes.size(); ++index) {
    const bool is_owner =
        placement_.get_table()->get_entry(hashes[index]).has_owner(context_.node_id);
    hashes_by_epoch[is_marked[index] || !is_owner ? request.gc_epoch : GcEpoch{}].push_back(
        hashes[index]);
  }
  std::vector<Hash> missing_hashes;
  for (const auto& [epoch, probed_hashes] : hashes_by_epoch) {
    request.gc_epoch = epoch;
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<bool> is_present,
                              co_await peers_.probe(request, probed_hashes));
    for (size_t index = 0; index < probed_hashes.size(); ++index) {
      if (!is_present[index]) missing_hashes.push_back(probed_hashes[index]);
    }
  }
  co_return missing_hashes;
}

Task<Status> ObjectCopier::probe_batch(NodeId id, TableVersion table_version,
                                       std::span<const Hash> hashes,
                                       std::vector<Hash>& missing_hashes) {
  if (!peers_.is_writable(id)) {
    co_return make_error(StatusCode::kUnavailable, "store node_id={} is unresponsive", id);
  }
  const Semaphore::Permit permit = co_await batch_slots_.acquire();
  probed_object_count_ += hashes.size();
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::vector<Hash> found_hashes,
      co_await find_missing_hashes(create_request(id, table_version), hashes));
  missing_hashes.insert(missing_hashes.end(), found_hashes.begin(), found_hashes.end());
  co_return Status();
}

Task<Status> ObjectCopier::send_batch(NodeId id, TableVersion table_version,
                                      const std::vector<Hash>& hashes, CopyOutcome& outcome) {
  const Semaphore::Permit permit = co_await batch_slots_.acquire();
  VARVE_CO_ASSIGN_OR_RETURN(auto found_objects,
                            co_await store_.get(hashes, Verification::hash, Priority::repair));
  uint64_t size = 0;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (found_objects[index]) {
      outcome.example_key = hashes[index];
      outcome.example_size = found_objects[index]->bytes.size();
      size += outcome.example_size;
    } else {
      outcome.skipped_hashes.insert(hashes[index]);
    }
  }
  std::vector<EncodedObject> objects = collect_present_objects(std::move(found_objects));
  const size_t object_count = objects.size();
  VARVE_CO_RETURN_IF_ERROR(
      co_await peers_.put(create_request(id, table_version), std::move(objects)));
  outcome.sent_object_count += object_count;
  sent_bytes_ += size;
  repaired_records_.Increment(static_cast<double>(object_count));
  repaired_bytes_.Increment(static_cast<double>(size));
  co_return Status();
}

Task<uint64_t> ObjectCopier::restore_objects(std::vector<Hash> hashes) {
  const PartitionEntry entry = placement_.get_table()->get_entry(hashes.front());
  std::vector<EncodedObject> objects;
  for (const NodeId id : entry.owners) {
    if (hashes.empty() || !peers_.is_readable(id)) continue;
    const auto copies = co_await peers_.get(create_request(id, {}), hashes);
    if (!copies.ok()) continue;
    const std::vector<bool> is_intact = verify_hashes(*copies);
    for (size_t index = 0; index < copies->size(); ++index) {
      const EncodedObject& copy = (*copies)[index];
      if (is_intact[index] && std::erase(hashes, copy.hash) > 0) objects.push_back(copy);
    }
  }
  // Through the node's own service, which keeps the partition in its inventory. Reporting the
  // damage changes the table at about this time.
  Status status;
  do {
    status = co_await peers_.put(create_request(context_.node_id, placement_.get_table()->version),
                                 objects);
  } while (absl::IsFailedPrecondition(status));
  co_return status.ok() ? objects.size() : 0;
}

}  // namespace varve::store
