#include "store/repair/store_scrubber.h"

#include <spdlog/spdlog.h>

#include "base/slices.h"
#include "runtime/combinators.h"
#include "store/controller/store_controller.h"

namespace varve::store {

namespace {

// How long a request waits for its scrub before responding that it is unfinished.
constexpr Duration max_poll_duration = 1s;
constexpr Duration result_retention = 1min;
constexpr size_t max_running_scrub_count = 4;
constexpr size_t max_missing_key_count = 256 * 1024;

// Omits each unconfirmed locator whose block has a confirmed record. It may be that of a dropped
// stripe, which the other owners have deleted, and so may a lost one. The keys of one block are
// adjacent.
void append_needed_keys(std::span<const Hash> keys, const LocatorScrubber& scrubber,
                        std::vector<Hash>& needed_keys) {
  const auto is_confirmed = [&](const Hash& key) { return !scrubber.is_unconfirmed(key); };
  while (!keys.empty()) {
    const auto end = std::ranges::find_if_not(keys, std::bind_front(have_same_prefix, keys[0]));
    const std::span<const Hash> block_keys(keys.begin(), end);
    const bool has_confirmed_key = std::ranges::any_of(block_keys, is_confirmed);
    std::ranges::copy_if(block_keys, std::back_inserter(needed_keys), [&](const Hash& key) {
      return has_confirmed_key ? is_confirmed(key) : !scrubber.is_lost(key);
    });
    keys = keys.subspan(block_keys.size());
  }
}

}  // namespace

void StoreScrubber::MissingRecords::add_key(const Hash& key) {
  partitions.set(get_partition(key));
  if (keys.size() < max_missing_key_count) {
    keys.insert(key);
  } else {
    overflowed_partitions.set(get_partition(key));
  }
}

bool StoreScrubber::MissingRecords::may_contain(const Hash& key) const {
  return overflowed_partitions[get_partition(key)] || keys.contains(key);
}

StoreScrubber::StoreScrubber(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                             PartitionAdmission& admission, ObjectCopier& copier,
                             StripeNode& stripes, const StoreNodeOptions& options)
    : context_(context),
      store_(store),
      placement_(placement),
      admission_(admission),
      copier_(copier),
      stripes_(stripes),
      options_(options) {}

void StoreScrubber::start(rpc::RpcServer& server) {
  server.register_message_handler<StoreScrubRequest>(
      scrub_store_method, std::bind_front(&StoreScrubber::handle_request, this));
  tasks_.spawn(scrub_periodically());
}

Task<Result<StoreScrubResponse>> StoreScrubber::handle_request(StoreScrubRequest request) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  std::erase_if(requested_scrubs_, [&](const auto& element) {
    return element.second.end_time < now - result_retention;
  });
  const uint64_t id = request.scrub_id();
  // The periodic scrub is one of tasks_.
  if (!requested_scrubs_.contains(id) && tasks_.size() <= max_running_scrub_count) {
    tasks_.spawn(run_requested_scrub(request, requested_scrubs_[id]));
  }
  do {
    const auto scrub = requested_scrubs_.find(id);
    if (scrub != requested_scrubs_.end() && scrub->second.result) co_return *scrub->second.result;
  } while (co_await has_scrub_ended_.wait_until(now + max_poll_duration));
  co_return StoreScrubResponse();
}

Task<> StoreScrubber::run_requested_scrub(StoreScrubRequest request, RequestedScrub& scrub) {
  if (request.phase() == SCRUB_PHASE_VERIFY_PACKS) {
    scrub.result = co_await verify_packs(options_.requested_scrub_bytes_per_second);
  } else if (request.phase() == SCRUB_PHASE_CHECK_LOCATORS) {
    scrub.result = co_await check_locators();
  } else {
    // As one step, so that an erasure waits for its end instead of repeating cycles.
    StoreScrubResponse response;
    const Status status = co_await stripes_.scrub_gate.run_step(check_copies(response), {});
    response.set_is_finished(true);
    scrub.result = status.ok() ? Result<StoreScrubResponse>(response) : status;
  }
  scrub.end_time = context_.runtime.get_monotonic_time();
  has_scrub_ended_.notify_all();
}

Task<> StoreScrubber::scrub_periodically() {
  // The random phase spreads the nodes' scrubs, and gives one that restarts often its share.
  const Duration interval = options_.scrub_interval;
  MonotonicTime start_time = context_.runtime.get_monotonic_time() +
                             Duration(context_.runtime.get_random() % interval.count());
  while (true) {
    co_await sleep_until(start_time);
    start_time = context_.runtime.get_monotonic_time() + interval;
    const uint64_t required_rate =
        store_.get_usage().stored_bytes / std::max<uint64_t>(interval / 2s, 1);
    Result<StoreScrubResponse> result =
        co_await verify_packs(std::max(required_rate, options_.periodic_scrub_bytes_per_second));
    // Before the check of the copies, which would bring back what other owners have yet to drop.
    if (result.ok()) result = co_await check_locators();
    Status status = result.status();
    StoreScrubResponse response;
    if (status.ok()) status = co_await check_copies_across_sweep(response);
    spdlog::info("periodic scrub ended: node_id={} restored_copy_count={} status={}",
                 context_.node_id, response.restored_copy_count(), status);
  }
}

Task<Result<StoreScrubResponse>> StoreScrubber::verify_packs(uint64_t bytes_per_second) {
  const StoreUsage usage = store_.get_usage();
  const uint64_t initial_damaged_count = admission_.get_damaged_copy_count();
  VARVE_CO_ASSIGN_OR_RETURN(const LossReport report, co_await store_.scrub(bytes_per_second));
  admission_.report_losses(report);
  StoreScrubResponse response;
  response.set_is_finished(true);
  response.set_verified_object_count(usage.object_count);
  response.set_verified_bytes(usage.live_bytes);
  response.set_damaged_copy_count(admission_.get_damaged_copy_count() - initial_damaged_count);
  co_await restore_damaged_copies(response);
  co_return response;
}

// Every node has found its damaged fragments by now, so the owners find the same locators lost.
Task<Result<StoreScrubResponse>> StoreScrubber::check_locators() {
  VARVE_CO_RETURN_IF_ERROR(co_await stripes_.locator_scrubber.scrub_locators());
  StoreScrubResponse response;
  response.set_is_finished(true);
  co_return response;
}

// Repair would restore them too, but only by comparing their whole partitions.
Task<> StoreScrubber::restore_damaged_copies(StoreScrubResponse& response) {
  HashesByPartition hashes(partition_count);
  for (const Hash& hash : admission_.get_damaged_hashes(response.damaged_copy_count())) {
    hashes[get_partition(hash)].push_back(hash);
  }
  std::vector<std::span<Hash>> batches;
  for (std::vector<Hash>& partition_hashes : hashes) {
    std::ranges::copy(split_into_slices(std::span(partition_hashes), max_get_count),
                      std::back_inserter(batches));
  }
  const auto restore_batch = [&](size_t index) -> Task<Status> {
    std::vector<Hash> batch(batches[index].begin(), batches[index].end());
    const uint64_t restored_count = co_await copier_.restore_objects(std::move(batch));
    response.set_restored_copy_count(response.restored_copy_count() + restored_count);
    co_return Status();
  };
  (co_await for_each_concurrently(batches.size(), options_.repair_concurrency, restore_batch))
      .IgnoreError();
}

Task<Status> StoreScrubber::check_fragments(Duration gate_timeout, StoreScrubResponse& response) {
  const uint64_t initial_fragment_count = stripes_.repairer.get_restored_fragment_count();
  Status first_error = co_await stripes_.scrubber.scrub_fragments(response);
  for (GroupIndex index = 0; index < placement_.get_table()->groups.size(); ++index) {
    first_error.Update(
        co_await stripes_.scrub_gate.run_step(stripes_.repairer.check_group(index), gate_timeout));
  }
  response.set_restored_copy_count(stripes_.repairer.get_restored_fragment_count() -
                                   initial_fragment_count);
  co_return first_error;
}

Task<Status> StoreScrubber::for_each_needed_key(PartitionSet partitions, Duration gate_timeout,
                                                KeyListHandler handle_keys) {
  std::vector<Hash> keys;
  const auto run_step = [&] {
    return stripes_.scrub_gate.run_step(handle_keys(std::exchange(keys, {})), gate_timeout);
  };
  Status first_error;
  for (const PartitionIndex partition : admission_.get_held_partitions()) {
    if (!partitions[partition]) continue;
    for (std::optional<uint64_t> cursor = 0; cursor;) {
      co_await context_.runtime.wait_for_next_iteration();
      VARVE_CO_ASSIGN_OR_RETURN(const HashPage page,
                                co_await store_.list_partition(partition, *cursor));
      append_needed_keys(page.hashes, stripes_.locator_scrubber, keys);
      cursor = page.next_cursor;
      if (keys.size() >= options_.repair_step_hash_count) first_error.Update(co_await run_step());
    }
  }
  first_error.Update(co_await run_step());
  co_return first_error;
}

Task<Status> StoreScrubber::check_copies(StoreScrubResponse& response) {
  Status first_error = co_await check_fragments(/*gate_timeout=*/{}, response);
  const auto copy_keys = [&](std::vector<Hash> keys) {
    return copy_to_owners(std::move(keys), response);
  };
  first_error.Update(co_await for_each_needed_key(~PartitionSet(), /*gate_timeout=*/{}, copy_keys));
  co_return first_error;
}

Task<Status> StoreScrubber::check_copies_across_sweep(StoreScrubResponse& response) {
  // The timeout ends the wait for an erasure that has been abandoned.
  const Duration gate_timeout = options_.scrub_interval;
  Status first_error = co_await check_fragments(gate_timeout, response);
  MissingRecords missing;
  const auto probe_keys = [&](std::vector<Hash> keys) {
    return find_missing_records(std::move(keys), missing);
  };
  first_error.Update(co_await for_each_needed_key(~PartitionSet(), gate_timeout, probe_keys));
  if (missing.partitions.none()) co_return first_error;

  const auto copy_missing_keys = [&](std::vector<Hash> keys) {
    std::erase_if(keys, [&](const Hash& key) { return !missing.may_contain(key); });
    return copy_to_owners(std::move(keys), response);
  };
  // Before the first cycle, no owner has deleted anything.
  const GcEpoch epoch = store_.get_epoch();
  PartitionSet urgent_partitions = missing.partitions;
  if (epoch != GcEpoch{}) urgent_partitions &= co_await read_incomplete_partitions();
  first_error.Update(
      co_await for_each_needed_key(urgent_partitions, gate_timeout, copy_missing_keys));
  const PartitionSet deferred_partitions = missing.partitions & ~urgent_partitions;
  if (deferred_partitions.none()) co_return first_error;

  const MonotonicTime deadline =
      context_.runtime.get_monotonic_time() + options_.scrub_interval / 2;
  while (swept_epoch_ <= epoch && co_await has_sweep_ended_.wait_until(deadline)) continue;
  first_error.Update(co_await stripes_.locator_scrubber.scrub_locators());
  first_error.Update(
      co_await for_each_needed_key(deferred_partitions, gate_timeout, copy_missing_keys));
  co_return first_error;
}

Task<PartitionSet> StoreScrubber::read_incomplete_partitions() {
  const Result<StoreStatus> status = co_await get_store_status(context_);
  PartitionSet partitions;
  if (!status.ok()) co_return ~partitions;
  for (const auto& [id, node] : status->nodes) {
    for (const uint32_t partition : node.report.incomplete_partitions()) {
      if (partition < partition_count) partitions.set(partition);
    }
  }
  co_return partitions;
}

Task<Status> StoreScrubber::find_missing_records(std::vector<Hash> keys, MissingRecords& missing) {
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  const HashesByNode keys_by_owner = group_by_other_owners(*table, keys);
  const auto probe_owner = [&](size_t index) -> Task<Status> {
    const auto& [id, owner_keys] = *std::next(keys_by_owner.begin(), static_cast<ptrdiff_t>(index));
    const auto outcome = co_await copier_.confirm_objects(id, table->version, owner_keys);
    // After a failure, the copying repeats the probe and reports the error.
    for (const Hash& key : owner_keys) {
      if (!outcome.ok() || outcome->skipped_hashes.contains(key)) missing.add_key(key);
    }
    co_return Status();
  };
  co_return co_await for_each_concurrently(keys_by_owner.size(), options_.repair_concurrency,
                                           probe_owner);
}

HashesByNode StoreScrubber::group_by_other_owners(const PartitionTable& table,
                                                  std::span<const Hash> hashes) const {
  HashesByNode hashes_by_owner;
  for (const Hash& hash : hashes) {
    for (const NodeId id : table.get_entry(hash).owners) {
      if (id != context_.node_id && id != NodeId{}) hashes_by_owner[id].push_back(hash);
    }
  }
  return hashes_by_owner;
}

Task<uint64_t> StoreScrubber::check_swept_locators(SweepResult& sweep,
                                                   LiveBlockFinder find_live_blocks) {
  const GcEpoch epoch = store_.get_epoch();
  LocatorScrubber& scrubber = stripes_.locator_scrubber;
  // An interrupted put or compaction leaves a record on only some owners, and so does garbage that
  // one owner keeps for longer. No later put completes it if that uses another copy of the block.
  // The next sweep repeats what fails here.
  std::vector<Hash> keys = std::move(sweep.locators.object_hashes);
  const auto duplicates =
      co_await scrubber.check_locators(std::move(sweep.locators.duplicate_keys), keys);
  if (duplicates.ok()) std::ranges::copy(duplicates->readable_keys, std::back_inserter(keys));
  StoreScrubResponse response;
  (co_await copy_to_owners(std::move(keys), response)).IgnoreError();
  // The sweep may have deleted the locators of the last sample, and left other lost ones.
  if (!scrubber.get_lost_key_sample().empty()) (co_await scrubber.scrub_locators()).IgnoreError();
  std::ranges::copy(scrubber.get_lost_key_sample(), std::back_inserter(sweep.locators.sole_keys));
  const auto check = co_await scrubber.check_locators(std::move(sweep.locators.sole_keys));
  if (check.ok()) {
    const auto lost_keys = co_await select_required_locators(check->lost_keys, find_live_blocks);
    for (const Hash& key : lost_keys) sweep.intact_partitions.reset(get_partition(key));
  }
  record_sweep(epoch, sweep);
  if (!check.ok()) co_return 0;
  auto undecodable_keys =
      co_await select_required_locators(check->undecodable_keys, find_live_blocks);
  // Compaction puts no new locator on a full owner or a fallback node, which may keep the old one.
  co_await scrubber.erase_keys_with_other_records(undecodable_keys);
  co_return undecodable_keys.size();
}

void StoreScrubber::record_sweep(GcEpoch epoch, const SweepResult& sweep) {
  incomplete_partitions_ = sweep.swept_partitions & ~sweep.intact_partitions;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (!placement_.get_table()->entries[partition].has_owner(context_.node_id))
      incomplete_partitions_.reset(partition);
  }
  get_counter("varve_gc_incomplete_partitions_total",
              "Partitions in which a sweep found that this owner lacks a referenced object")
      .Increment(static_cast<double>(incomplete_partitions_.count()));
  swept_epoch_ = epoch;
  has_sweep_ended_.notify_all();
}

// A restarted node's sweep overlaps the collection of stripes, which may have dropped the stripe of
// a sampled locator: after copying its block, or because that was a false positive of the sweep.
Task<std::vector<Hash>> StoreScrubber::select_required_locators(
    std::vector<Hash> keys, const LiveBlockFinder& find_live_blocks) {
  if (keys.empty()) co_return keys;
  std::vector<Hash> prefixes(keys.size());
  std::ranges::transform(keys, prefixes.begin(), get_key_prefix);
  std::vector<bool> is_required = co_await find_live_blocks(prefixes);
  if (const auto matches = co_await store_.find_by_prefix(std::move(prefixes)); matches.ok()) {
    for (const auto& [index, key] : *matches) {
      if (key != keys[index] && !stripes_.locator_scrubber.is_lost(key)) is_required[index] = false;
    }
  }
  std::vector<Hash> required_keys;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (is_required[index]) required_keys.push_back(keys[index]);
  }
  co_return required_keys;
}

Task<Status> StoreScrubber::copy_to_owners(std::vector<Hash> hashes, StoreScrubResponse& response) {
  while (true) {
    const std::shared_ptr<const PartitionTable> table = placement_.get_table();
    const CopyOutcomes outcomes = co_await copier_.copy_objects(
        table->version, group_by_other_owners(*table, hashes), SweepPolicy::wait);
    Status status;
    for (const auto& [id, outcome] : outcomes) {
      status.Update(outcome.status());
      if (!outcome.ok() || outcome->sent_object_count == 0) continue;
      spdlog::info("restored missing copies: node_id={} count={} example_key={} stored_size={}", id,
                   outcome->sent_object_count, format_hash(outcome->example_key),
                   outcome->example_size);
      response.set_restored_copy_count(response.restored_copy_count() + outcome->sent_object_count);
    }
    if (status.ok() || placement_.get_newest_version() == table->version) co_return status;
    if (placement_.get_table() == table) {
      co_await placement_.wait_for_change(options_.repair_retry_interval);
    }
  }
}

}  // namespace varve::store
