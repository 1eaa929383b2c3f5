#include "store/engine/sweeper.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

// A range of partitions is swept with a second set of filters. It ends once they have this size.
constexpr uint64_t range_filter_bytes = mebibyte;
// The peers' filters are fetched for several ranges at once, until the local ones have this size.
constexpr uint64_t batch_filter_bytes = 4 * mebibyte;
// One scan alone would follow the latency of the device.
constexpr size_t concurrent_scan_count = 4;
// A scan reads the pages of this many steps at a time.
constexpr uint32_t steps_per_read = 4;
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
    filter_bytes += subscription.filters[partition]->get_size();
  }
  return selection;
}

// By its own filter, each owner would keep different garbage, which scrubs and repairs would copy
// to the others. Requiring all three filters would let one faulty filter delete every copy.
[[gnu::always_inline, gnu::flatten]] inline bool is_marked_by_majority(
    Mark mark, bool is_marked_locally, std::span<const MarkFilter> peer_filters) {
  if (peer_filters.size() != 2 || peer_filters[0].may_contain(mark) == is_marked_locally) {
    return is_marked_locally;
  }
  return peer_filters[1].may_contain(mark);
}

struct MarkedEntry {
  Mark mark{};
  bool is_marked = false;
};

// Sets results for entries, which belong to the partition of the filters, and adds the marks that
// filter contains to found_marks.
[[gnu::always_inline, gnu::flatten]] inline void test_marks(
    std::span<const IndexEntry> entries, GcEpoch epoch, const MarkFilter& filter,
    std::span<const MarkFilter> peer_filters, MarkFilter& found_marks,
    std::span<MarkedEntry> results) {
  for (size_t index = 0; index < entries.size(); ++index) {
    results[index].mark = compute_mark(entries[index].hash, epoch);
  }
  for (size_t index = 0; index < entries.size(); ++index) {
    if (index + prefetch_distance < entries.size()) {
      const Mark later_mark = results[index + prefetch_distance].mark;
      filter.prefetch(later_mark);
      found_marks.prefetch(later_mark);
      if (!peer_filters.empty()) peer_filters.front().prefetch(later_mark);
    }
    const Mark mark = results[index].mark;
    const bool is_marked_locally = filter.may_contain(mark);
    if (is_marked_locally) found_marks.insert(mark);
    results[index].is_marked = is_marked_by_majority(mark, is_marked_locally, peer_filters);
  }
}

// Unmapping the filters of a large partition would occupy the event loop.
Task<> release_filters(PeerFilters filters) {
  co_await run_in_worker(
      [owned = std::move(filters)]() mutable { return std::exchange(owned, {}).size(); });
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
  PeerFilters peer_filters(partition_count);
  for (PartitionIndex first = 0; first < partition_count; ++first) {
    if (!partitions[first] || result.swept_partitions[first]) continue;
    if (!batch[first]) {
      batch = select_partitions(*subscription, partitions, first, batch_filter_bytes);
      co_await release_filters(std::move(peer_filters));
      peer_filters = co_await fetch_peer_filters(batch);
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
  result.locators = {sole_locators_.take_keys(), duplicate_locators_.take_keys(),
                     duplicate_objects_.take_keys()};
  co_return result;
}

Task<Status> Sweeper::sweep_range(std::shared_ptr<const Subscription> subscription,
                                  const PeerFilters& peer_filters, PartitionSet partitions,
                                  SweepResult& result) {
  PartitionIndex first = partition_count, last = 0;
  std::vector<uint64_t> block_counts(partition_count);
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (!partitions[partition]) continue;
    first = std::min(first, partition);
    last = partition;
    block_counts[partition] = subscription->filters[partition]->get_block_count();
  }
  result.swept_partitions |= partitions;
  const KeyRange range = KeyRange::from_partitions(first, last);
  MarkFilters found_marks =
      co_await allocate_filters(std::move(block_counts), subscription->get_salt());
  // The key count is a multiple of 2^52, but may be 2^64.
  const uint64_t part_size = (range.last_key - range.first_key) / concurrent_scan_count + 1;
  const auto sweep_part = [&](size_t index) {
    const uint64_t first_key = range.first_key + index * part_size;
    return sweep_keys(*subscription, peer_filters, {first_key, first_key + part_size - 1},
                      found_marks, result);
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(concurrent_scan_count, concurrent_scan_count, sweep_part));
  // A mark without an object leaves, in 99 of 100 cases, a bit that no found object sets.
  result.intact_partitions |=
      co_await run_in_worker([subscription, found = std::move(found_marks)] {
        PartitionSet intact_partitions;
        for (size_t index = 0; index < found.size(); ++index) {
          intact_partitions[index] = found[index] && found[index] == subscription->filters[index];
        }
        return intact_partitions;
      });
  co_return Status();
}

Task<Status> Sweeper::sweep_keys(const Subscription& subscription, const PeerFilters& peer_filters,
                                 KeyRange range, MarkFilters& found_marks, SweepResult& result) {
  ScanReadAhead read_ahead{.page_count = steps_per_read * options_.index_scan_page_count};
  for (std::optional<uint64_t> key = range.first_key; key;) {
    co_await yield_if_due(Priority::marking);
    VARVE_CO_ASSIGN_OR_RETURN(IndexScan scan,
                              co_await index_.scan({*key, range.last_key}, read_ahead));
    VARVE_CO_RETURN_IF_ERROR(saved_marks_.get_complete_subscription(subscription.epoch));
    supersede_older_copies(scan.entries);
    std::erase_if(scan.entries, [&](const IndexEntry& entry) {
      return is_fragment_key(entry.hash) || !found_marks[get_partition(entry.hash)];
    });
    const std::vector<Location> garbage =
        select_garbage(subscription, peer_filters, scan.entries, found_marks);
    // After a suspension here, a probe could have found an object present whose mark was checked.
    if (!is_rule_enforced("store.mark_deleted_atomically")) co_await sleep_for(1ms);
    for (const Location& location : garbage) {
      table_.mark_deleted(location);
      result.deleted_bytes += location.stored_size;
    }
    result.deleted_count += garbage.size();
    result.retained_count += scan.entries.size() - garbage.size();
    key = scan.next_key;
  }
  co_return Status();
}

std::vector<Location> Sweeper::select_garbage(const Subscription& subscription,
                                              const PeerFilters& peer_filters,
                                              std::span<const IndexEntry> entries,
                                              MarkFilters& found_marks) {
  std::vector<MarkedEntry> results(entries.size());
  for (size_t first = 0, end = 0; first < entries.size(); first = end) {
    const PartitionIndex partition = get_partition(entries[first].hash);
    while (end < entries.size() && get_partition(entries[end].hash) == partition) ++end;
    run_vectorized<test_marks>(entries.subspan(first, end - first), subscription.epoch,
                               *subscription.filters[partition], peer_filters[partition],
                               *found_marks[partition], std::span(results).subspan(first));
  }
  std::vector<Location> garbage;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (results[index].is_marked) {
      sample_record(entries, index, results[index].mark);
    } else if (!put_marks_.is_marked(entries[index].location)) {
      garbage.push_back(entries[index].location);
    }
  }
  return garbage;
}

void Sweeper::sample_record(std::span<const IndexEntry> entries, size_t index, Mark mark) {
  const Hash& key = entries[index].hash;
  const bool is_duplicate =
      (index > 0 && have_same_prefix(key, entries[index - 1].hash)) ||
      (index + 1 < entries.size() && have_same_prefix(key, entries[index + 1].hash));
  if (entries[index].location.stored_size == 0) {
    (is_duplicate ? duplicate_locators_ : sole_locators_).add_key(key, mark);
  } else if (is_duplicate) {
    duplicate_objects_.add_key(key, mark);
  }
}

// A crash during compaction leaves two copies.
void Sweeper::supersede_older_copies(std::vector<IndexEntry>& entries) {
  const auto older_copies =
      std::ranges::unique(entries, [this](const IndexEntry& newest, const IndexEntry& entry) {
        if (entry.hash != newest.hash) return false;
        table_.supersede(entry.location, newest.location);
        return true;
      });
  entries.erase(older_copies.begin(), older_copies.end());
}

}  // namespace varve::store
