#include "store/engine/sweep_job.h"

#include <algorithm>

#include "store/engine/key_sample.h"
#include "store/index/run_scanner.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

// A job reads the pages of this many steps at a time.
constexpr uint32_t steps_per_read = 4;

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
  bool is_marked_locally = false;
  bool is_marked = false;
};

// Sets results for entries, which belong to the partition of the filters.
[[gnu::always_inline, gnu::flatten]] inline void test_marks(
    std::span<const IndexEntry> entries, GcEpoch epoch, const MarkFilter& filter,
    std::span<const MarkFilter> peer_filters, std::span<MarkedEntry> results) {
  for (size_t index = 0; index < entries.size(); ++index) {
    results[index].mark = compute_mark(entries[index].hash, epoch);
  }
  for (size_t index = 0; index < entries.size(); ++index) {
    if (index + prefetch_distance < entries.size()) {
      const Mark later_mark = results[index + prefetch_distance].mark;
      filter.prefetch(later_mark);
      if (!peer_filters.empty()) peer_filters.front().prefetch(later_mark);
    }
    MarkedEntry& result = results[index];
    result.is_marked_locally = filter.may_contain(result.mark);
    result.is_marked = is_marked_by_majority(result.mark, result.is_marked_locally, peer_filters);
  }
}

[[gnu::always_inline, gnu::flatten]] inline void insert_found_marks(
    std::span<const MarkedEntry> results, MarkFilter& found_marks) {
  for (size_t index = 0; index < results.size(); ++index) {
    found_marks.prefetch(results[std::min(index + 2 * prefetch_distance, results.size() - 1)].mark);
    if (results[index].is_marked_locally) found_marks.insert(results[index].mark);
  }
}

std::optional<SampleKind> find_sample_kind(std::span<const IndexEntry> entries, size_t index) {
  const Hash& key = entries[index].hash;
  const bool is_duplicate =
      (index > 0 && have_same_prefix(key, entries[index - 1].hash)) ||
      (index + 1 < entries.size() && have_same_prefix(key, entries[index + 1].hash));
  if (entries[index].location.stored_size == 0)
    return is_duplicate ? SampleKind::duplicate_locator : SampleKind::sole_locator;
  return is_duplicate ? std::optional(SampleKind::duplicate_object) : std::nullopt;
}

// Leaves the newest copy of each record that the sweep covers.
void select_swept_entries(std::vector<IndexEntry>& entries, const MarkFilters& found_marks,
                          SweepFindings& findings) {
  const auto older_copies =
      std::ranges::unique(entries, [&](const IndexEntry& newest, const IndexEntry& entry) {
        if (entry.hash != newest.hash) return false;
        if (entry != newest) findings.duplicates.push_back({entry.location, newest.location});
        return true;
      });
  entries.erase(older_copies.begin(), older_copies.end());
  std::erase_if(entries, [&](const IndexEntry& entry) {
    return is_fragment_key(entry.hash) || !found_marks[get_partition(entry.hash)];
  });
}

}  // namespace

void examine_entries(std::vector<IndexEntry>& entries, SweepFilters& filters,
                     const SampleRankLimits& rank_limits, SweepFindings& findings) {
  select_swept_entries(entries, filters.found_marks, findings);
  findings.record_count += entries.size();
  std::vector<MarkedEntry> results(entries.size());
  for (size_t first = 0, end = 0; first < entries.size(); first = end) {
    const PartitionIndex partition = get_partition(entries[first].hash);
    while (end < entries.size() && get_partition(entries[end].hash) == partition) ++end;
    const std::span partition_results = std::span(results).subspan(first, end - first);
    run_vectorized<test_marks>(std::span(entries).subspan(first, end - first),
                               filters.subscription->epoch, filters.get_own_filter(partition),
                               (*filters.peer_filters)[partition], partition_results);
    const std::lock_guard lock(
        filters.found_marks_mutexes[partition % filters.found_marks_mutexes.size()]);
    run_vectorized<insert_found_marks>(partition_results, *filters.found_marks[partition]);
  }
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!results[index].is_marked) {
      findings.unmarked_locations.push_back(entries[index].location);
    } else if (const auto kind = find_sample_kind(entries, index);
               kind && KeySample::get_rank(results[index].mark) < rank_limits[get_value(*kind)]) {
      findings.samples[get_value(*kind)].emplace_back(entries[index].hash, results[index].mark);
    }
  }
}

Task<Result<SweepFindings>> run_sweep_job(SweepJob job, const PackTable& table) {
  auto& [range, runs, memtable_entries] = job.snapshot;
  sort_entries(memtable_entries);
  auto next_entry = memtable_entries.begin();
  RunScanner scanner(runs, range, steps_per_read * job.step_page_count);
  SweepFindings findings;
  std::vector<IndexEntry> entries;
  for (KeyRange rest = range;;) {
    co_await yield_if_due(Priority::marking);
    const KeyRange part = limit_key_range(runs, rest, job.step_page_count);
    entries.clear();
    VARVE_CO_RETURN_IF_ERROR(co_await scanner.read_entries(part, entries));
    while (next_entry != memtable_entries.end() && part.contains(next_entry->hash))
      entries.push_back(*next_entry++);
    table.erase_deleted(entries);
    sort_entries(entries);
    examine_entries(entries, *job.filters, job.rank_limits, findings);
    if (part.last_key == range.last_key) co_return findings;
    rest.first_key = part.last_key + 1;
  }
}

}  // namespace varve::store
