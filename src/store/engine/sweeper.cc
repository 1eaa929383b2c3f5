#include "store/engine/sweeper.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "base/slices.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

// A range of partitions is swept with a second set of filters. It ends once they have this size.
constexpr uint64_t range_filter_bytes = mebibyte;
// The peers' filters are fetched for several ranges at once, until the local ones have this size.
constexpr uint64_t batch_filter_bytes = 4 * mebibyte;
// One scan per helper loop would follow the latency of the device.
constexpr size_t scans_per_loop = 2, min_scan_count = 4;
// A job has this many times index_scan_page_count pages of each run at most.
constexpr uint32_t steps_per_job = 16;
// The records that the store's loop handles between two yields.
constexpr size_t slice_record_count = 2048;
// A checkpoint rewrites the pack table. It bounds what a restart repeats.
constexpr uint64_t checkpoints_per_sweep = 16;
constexpr uint64_t min_objects_per_checkpoint = 1'000'000;

// Returns the first of partitions, from first on, whose filters have about max_filter_bytes.
PartitionSet select_partitions(const Subscription& subscription, const PartitionSet& partitions,
                               PartitionIndex first, uint64_t max_filter_bytes) {
  PartitionSet selection;
  uint64_t filter_bytes = 0;
  for (PartitionIndex partition = first;
       partition < partition_count && filter_bytes < max_filter_bytes; ++partition) {
    if (!partitions[partition]) continue;
    selection.set(partition);
    filter_bytes += subscription.block_counts[partition] * sizeof(BloomFilter::Block);
  }
  return selection;
}

// Unmapping the filters of a large partition would occupy the event loop.
Task<> release_filters(std::shared_ptr<const PeerFilters> filters) {
  co_await run_in_worker(
      [owned = std::move(filters)]() mutable { return std::exchange(owned, nullptr).use_count(); });
}

}  // namespace

Task<Result<SweepResult>> Sweeper::sweep(GcEpoch epoch, PeerFilterFetcher fetch_peer_filters) {
  co_await saved_marks_.wait_until_loaded();
  VARVE_CO_ASSIGN_OR_RETURN(const auto subscription, saved_marks_.get_complete_subscription(epoch));
  if (put_marks_.are_all_marked()) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "the store has lost the marks of its puts in epoch={}", epoch);
  }
  SweepResult result = subscription->sweep_progress;
  const auto save_progress = [&]() -> Task<Status> {
    VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await table_.save()));
    co_return co_await saved_marks_.save_sweep_progress(epoch, result);
  };
  const PartitionSet partitions = subscription->partitions & ~result.swept_partitions;
  if (partitions.none()) co_return result;
  const uint64_t objects_per_checkpoint =
      std::max(table_.get_live_count() / checkpoints_per_sweep, min_objects_per_checkpoint);
  uint64_t saved_object_count = result.retained_count + result.deleted_count;
  PartitionSet batch = fetch_peer_filters ? PartitionSet() : partitions;
  auto peer_filters = std::make_shared<const PeerFilters>(partition_count);
  for (PartitionIndex first = 0; first < partition_count; ++first) {
    if (!partitions[first] || result.swept_partitions[first]) continue;
    if (!batch[first]) {
      batch = select_partitions(*subscription, partitions, first, batch_filter_bytes);
      co_await release_filters(std::move(peer_filters));
      peer_filters = std::make_shared<const PeerFilters>(co_await fetch_peer_filters(batch));
    }
    // A node holds scattered partitions, and the index has next to nothing between them.
    const PartitionSet range = select_partitions(*subscription, batch, first, range_filter_bytes);
    VARVE_CO_RETURN_IF_ERROR(co_await sweep_range(subscription, peer_filters, range, result));
    const uint64_t object_count = result.retained_count + result.deleted_count;
    if (object_count < saved_object_count + objects_per_checkpoint) continue;
    saved_object_count = object_count;
    VARVE_CO_RETURN_IF_ERROR(co_await save_progress());
  }
  co_await release_filters(std::move(peer_filters));
  VARVE_CO_RETURN_IF_ERROR(co_await save_progress());
  const auto take_keys = [this](SampleKind kind) { return samples_[get_value(kind)].take_keys(); };
  result.locators = {take_keys(SampleKind::sole_locator), take_keys(SampleKind::duplicate_locator),
                     take_keys(SampleKind::duplicate_object)};
  co_return result;
}

Task<Status> Sweeper::sweep_range(std::shared_ptr<const Subscription> subscription,
                                  std::shared_ptr<const PeerFilters> peer_filters,
                                  PartitionSet partitions, SweepResult& result) {
  PartitionIndex first = partition_count, last = 0;
  std::vector<uint64_t> block_counts(partition_count);
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (!partitions[partition]) continue;
    first = std::min(first, partition);
    last = partition;
    block_counts[partition] = subscription->block_counts[partition];
  }
  result.swept_partitions |= partitions;
  auto filters = std::make_shared<SweepFilters>();
  VARVE_CO_ASSIGN_OR_RETURN(filters->loaded_filters,
                            co_await saved_marks_.load_paged_filters(subscription, partitions));
  filters->found_marks =
      co_await allocate_filters(std::move(block_counts), subscription->get_salt());
  filters->subscription = std::move(subscription);
  filters->peer_filters = std::move(peer_filters);

  // A job misses a record that is moved or replaced after its snapshot, which would then look lost.
  std::vector<IndexEntry> new_entries;
  index_state_.observe_insertion = [&](const IndexEntry& entry) {
    if (partitions[get_partition(entry.hash)] && is_rule_enforced("store.sweep_sees_moved_records"))
      new_entries.push_back(entry);
  };
  absl::Cleanup end_observation = [this] { index_state_.observe_insertion = nullptr; };
  const KeyRange range = KeyRange::from_partitions(first, last);
  const size_t scan_count = std::bit_ceil(
      std::max(scans_per_loop * index_state_.helpers.get_concurrency(), min_scan_count));
  // The key count is a multiple of 2^52, but may be 2^64.
  const uint64_t part_size = (range.last_key - range.first_key) / scan_count + 1;
  const auto sweep_part = [&](size_t index) {
    const uint64_t first_key = range.first_key + index * part_size;
    return sweep_keys(filters, {first_key, first_key + part_size - 1}, result);
  };
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(scan_count, scan_count, sweep_part));
  VARVE_CO_RETURN_IF_ERROR(co_await sweep_new_entries(new_entries, *filters, result));
  std::move(end_observation).Invoke();

  // A mark without an object leaves, in 99 of 100 cases, a bit that no found object sets.
  result.intact_partitions |= co_await run_in_worker([owned = std::move(filters)]() mutable {
    const std::shared_ptr<const SweepFilters> swept = std::move(owned);
    PartitionSet intact_partitions;
    for (PartitionIndex index = 0; index < partition_count; ++index) {
      const std::optional<MarkFilter>& found = swept->found_marks[index];
      intact_partitions[index] = found && *found == swept->get_own_filter(index);
    }
    return intact_partitions;
  });
  co_return Status();
}

Task<Status> Sweeper::sweep_keys(std::shared_ptr<SweepFilters> filters, KeyRange range,
                                 SweepResult& result) {
  while (true) {
    co_await yield_if_due(Priority::marking);
    SweepJob job{.filters = filters, .step_page_count = options_.index_scan_page_count};
    VARVE_CO_ASSIGN_OR_RETURN(job.snapshot, co_await index_.take_snapshot(range, steps_per_job));
    std::ranges::transform(samples_, job.rank_limits.begin(), &KeySample::get_rank_limit);
    const uint64_t generation = index_state_.generation;
    const uint64_t last_key = job.snapshot.range.last_key;
    const Result<SweepFindings> findings = co_await index_state_.helpers.run_job(
        [job = std::move(job), table = table_.shared_from_this()]() mutable {
          return run_sweep_job(std::move(job), *table);
        });
    // The next snapshot waits for the rebuild of the damaged index.
    if (generation == index_state_.generation) index_state_.check_read(findings.status());
    if (absl::IsDataLoss(findings.status())) continue;
    VARVE_CO_RETURN_IF_ERROR(findings);
    VARVE_CO_ASSIGN_OR_RETURN(
        const uint64_t deleted_count,
        co_await apply_findings(*findings, filters->subscription->epoch, result));
    result.retained_count += findings->record_count - deleted_count;
    if (last_key == range.last_key) co_return Status();
    range.first_key = last_key + 1;
  }
}

Task<Status> Sweeper::sweep_new_entries(std::vector<IndexEntry>& entries, SweepFilters& filters,
                                        SweepResult& result) {
  while (!entries.empty()) {
    co_await yield_if_due(Priority::marking);
    const size_t remaining_count = subtract_saturating(entries.size(), slice_record_count);
    std::vector<IndexEntry> slice(entries.begin() + remaining_count, entries.end());
    entries.resize(remaining_count);
    table_.erase_deleted(slice);
    sort_entries(slice);
    SweepFindings findings;
    examine_entries(slice, filters, /*rank_limits=*/{}, findings);
    VARVE_CO_RETURN_IF_ERROR(
        co_await apply_findings(findings, filters.subscription->epoch, result));
  }
  co_return Status();
}

Task<Result<uint64_t>> Sweeper::apply_findings(const SweepFindings& findings, GcEpoch epoch,
                                               SweepResult& result) {
  VARVE_CO_RETURN_IF_ERROR(saved_marks_.get_complete_subscription(epoch));
  for (const auto& [older, newest] : findings.duplicates) {
    // The newest copy may have been found damaged since the job saw it.
    if (table_.is_live(newest)) table_.supersede(older, newest);
  }
  for (size_t kind = 0; kind < sample_kind_count; ++kind) {
    for (const auto& [key, mark] : findings.samples[kind]) samples_[kind].add_key(key, mark);
  }
  uint64_t deleted_count = 0;
  for (const auto slice :
       split_into_slices(std::span(findings.unmarked_locations), slice_record_count)) {
    co_await yield_if_due(Priority::marking);
    VARVE_CO_RETURN_IF_ERROR(saved_marks_.get_complete_subscription(epoch));
    std::vector<Location> garbage;
    for (const Location& location : slice) {
      if (table_.is_live(location) && !put_marks_.is_marked(location)) garbage.push_back(location);
    }
    // After a suspension here, a probe could have found an object present whose mark was checked.
    if (!is_rule_enforced("store.mark_deleted_atomically")) co_await sleep_for(1ms);
    for (const Location& location : garbage) {
      table_.mark_deleted(location);
      result.deleted_bytes += location.stored_size;
    }
    deleted_count += garbage.size();
  }
  result.deleted_count += deleted_count;
  co_return deleted_count;
}

}  // namespace varve::store
