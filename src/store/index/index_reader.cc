#include "store/index/index_reader.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "store/index/run_scanner.h"

namespace varve::store {

namespace {

constexpr size_t max_concurrent_filter_load_count = 32, max_concurrent_group_read_count = 64;
// The hashes whose cache misses overlap.
constexpr uint32_t hashes_per_pass = 16;
// Two standard deviations of RunReader::estimate_position.
constexpr size_t prefetch_radius = 8;

void prefetch_memtables(const IndexState& state, const Hash& hash) {
  state.active_memtable->prefetch(hash);
  if (state.frozen_memtable) state.frozen_memtable->prefetch(hash);
}

}  // namespace

Task<Result<IndexReader::Locations>> IndexReader::find(std::span<const Hash> hashes,
                                                       uint32_t min_locator_time) {
  VARVE_CO_ASSIGN_OR_RETURN(const Search search,
                            co_await run_search(hashes, SearchKind::newest_copy, min_locator_time));
  co_return select_locations(search);
}

Task<Result<std::vector<IndexReader::Match>>> IndexReader::find_all_copies(
    std::span<const Hash> hashes) {
  VARVE_CO_ASSIGN_OR_RETURN(Search search, co_await run_search(hashes, SearchKind::all_copies));
  std::vector<Match>& matches = search.matches;
  std::erase_if(matches, [&](const Match& match) { return !table_.is_live(match.entry.location); });
  std::ranges::sort(matches, [](const Match& left, const Match& right) {
    return std::tie(left.hash_index, right.entry.location) <
           std::tie(right.hash_index, left.entry.location);
  });
  matches.erase(std::ranges::unique(matches, {}, &Match::entry).begin(), matches.end());
  co_return std::move(matches);
}

Task<Result<std::vector<IndexReader::Match>>> IndexReader::find_by_prefix(
    std::span<const Hash> hashes) {
  VARVE_CO_ASSIGN_OR_RETURN(Search search, co_await run_search(hashes, SearchKind::prefix));
  co_return select_prefix_matches(std::move(search));
}

std::vector<IndexReader::Match> IndexReader::find_cached_by_prefix(
    std::span<const Hash> hashes) const {
  if (state_.is_damaged || !files_.get_device_status().ok()) return {};
  Search search = search_memory(hashes, SearchKind::prefix);
  return search.uncached_pages.empty() ? select_prefix_matches(std::move(search))
                                       : std::vector<Match>();
}

std::vector<IndexReader::Match> IndexReader::select_prefix_matches(Search search) const {
  const auto is_exact = [&](const Match& match) {
    return match.entry.hash == search.hashes[match.hash_index];
  };
  std::vector<Match>& matches = search.matches;
  std::erase_if(matches, [&](const Match& match) { return !table_.is_live(match.entry.location); });
  std::ranges::sort(matches, [&](const Match& left, const Match& right) {
    if (left.hash_index != right.hash_index) return left.hash_index < right.hash_index;
    return std::tuple(is_exact(right), left.entry.hash, right.entry.location) <
           std::tuple(is_exact(left), right.entry.hash, left.entry.location);
  });
  size_t kept_count = 0;
  for (const Match& match : matches) {
    const Match* const last = kept_count == 0 ? nullptr : &matches[kept_count - 1];
    if (last == nullptr || last->hash_index != match.hash_index ||
        (!is_exact(*last) && last->entry.hash != match.entry.hash)) {
      matches[kept_count++] = match;
    }
  }
  matches.resize(kept_count);
  return std::move(matches);
}

IndexReader::Search IndexReader::search_memory(std::span<const Hash> hashes, SearchKind kind,
                                               uint32_t min_locator_time) const {
  Search search{.hashes = hashes, .kind = kind, .min_locator_time = min_locator_time};
  // A drop is the last look-up of its keys, so its pages should displace no others.
  search.bypasses_cache = kind == SearchKind::all_copies &&
                          table_.get_live_count() * sizeof(IndexEntry) > options_.index_cache_bytes;
  search.matches.reserve(hashes.size());
  // Each loop prefetches what the next one reads.
  Candidates segments, pages;
  for (uint32_t first = 0; first < hashes.size(); first += hashes_per_pass) {
    const uint32_t end = std::min<size_t>(first + hashes_per_pass, hashes.size());
    for (uint32_t index = first; index < end; ++index) {
      prefetch_memtables(state_, hashes[index]);
      list_segments(search, index, segments);
    }
    for (const auto& [run, segment_index, hash_index] : segments) {
      if (const auto& filter = (*run)->get_segment(segment_index).filter)
        filter->prefetch(get_filter_key(hashes[hash_index]));
    }
    std::bitset<hashes_per_pass> is_found;
    for (uint32_t index = first; index < end; ++index)
      is_found[index - first] = search_memtables(index, search);
    for (const Candidate& segment : segments) {
      if (!is_found[segment.hash_index - first]) list_pages(segment, search, pages);
    }
    search_cached_pages(pages, search);
    segments.clear();
    pages.clear();
  }
  return search;
}

Task<Result<IndexReader::Search>> IndexReader::run_search(std::span<const Hash> hashes,
                                                          SearchKind kind,
                                                          uint32_t min_locator_time) {
  while (true) {
    VARVE_CO_RETURN_IF_ERROR(co_await wait_until_intact());
    const uint64_t generation = state_.generation;
    Search search = search_memory(hashes, kind, min_locator_time);
    for (const auto& [run, segment_index, hash_index] : search.uncached_filters) {
      if (filter_loads_.size() >= max_concurrent_filter_load_count) break;
      if ((*run)->reserve_filter(segment_index))
        filter_loads_.spawn(load_filter(*run, segment_index));
    }
    if (search.uncached_pages.empty()) co_return search;
    const Status status = co_await search_uncached_pages(search);
    if (!accept_reads(generation, status)) continue;
    // An object may have been put, or moved by compaction, during the reads.
    for (size_t index = 0; index < hashes.size(); ++index) {
      prefetch_memtables(state_, hashes[std::min(index + hashes_per_pass, hashes.size() - 1)]);
      search_memtables(index, search);
    }
    co_return search;
  }
}

Task<Status> IndexReader::wait_until_intact() {
  while (state_.is_damaged && files_.get_device_status().ok()) co_await state_.has_changed.wait();
  co_return files_.get_device_status();
}

bool IndexReader::accept_reads(uint64_t generation, const Status& read_status) {
  if (generation != state_.generation) return false;
  state_.check_read(read_status);
  return !state_.is_damaged && files_.get_device_status().ok();
}

bool IndexReader::search_memtables(size_t hash_index, Search& search) const {
  const Hash& hash = search.hashes[hash_index];
  bool is_found = false;
  const Memtable* const active_memtable = state_.active_memtable.get();
  for (const Memtable* memtable : {active_memtable, state_.frozen_memtable.get()}) {
    if (memtable == nullptr || is_found) continue;
    memtable->visit_prefix(hash, [&](const IndexEntry& entry) {
      if (search.kind == SearchKind::prefix || entry.hash == hash)
        search.matches.push_back({hash_index, entry});
      is_found |= search.kind != SearchKind::all_copies && entry.hash == hash &&
                  table_.is_live(entry.location);
    });
  }
  return is_found;
}

void IndexReader::list_segments(const Search& search, uint32_t hash_index,
                                Candidates& segments) const {
  const Hash& hash = search.hashes[hash_index];
  for (const auto& run : state_.get_runs(get_partition(hash))) {
    if (!run->get_reader()->may_have_locators_since(search.min_locator_time)) continue;
    const PageRange range = run->get_reader()->find_segments(get_sort_key(hash));
    for (uint32_t index = range.first; index < range.end; ++index) {
      __builtin_prefetch(&run->get_segment(index));
      segments.push_back({&run, index, hash_index});
    }
  }
}

void IndexReader::list_pages(const Candidate& segment, Search& search, Candidates& pages) const {
  const Hash& hash = search.hashes[segment.hash_index];
  IndexRun& run = **segment.run;
  SegmentFilter& segment_filter = run.get_segment(segment.index);
  state_.filter_cache.count_use(segment_filter);
  if (!segment_filter.filter) {
    search.uncached_filters.push_back(segment);
  } else if (!segment_filter.filter->may_contain(get_filter_key(hash))) {
    return;
  }
  if (search.bypasses_cache) return search.uncached_pages.push_back(segment);
  const PageRange range = run.get_reader()->find_pages(get_sort_key(hash), segment.index);
  for (uint32_t index = range.first; index < range.end; ++index)
    pages.push_back({segment.run, index, segment.hash_index});
}

// Each loop prefetches what the next one reads, so that the cache misses overlap.
void IndexReader::search_cached_pages(const Candidates& pages, Search& search) {
  struct CachedPage {
    const Candidate* candidate;
    const std::vector<IndexEntry>* entries;
    size_t position = 0;  // An estimate.
  };
  absl::InlinedVector<CachedPage, 2 * hashes_per_pass> cached_pages;
  for (const Candidate& page : pages) {
    if (const auto* entries = (*page.run)->find_cached_page(page.index)) {
      __builtin_prefetch(entries);
      cached_pages.push_back({&page, entries});
    } else {
      search.uncached_pages.push_back(page);
    }
  }
  for (auto& [page, entries, position] : cached_pages) {
    position =
        (*page->run)->get_reader()->estimate_position(page->index, search.hashes[page->hash_index]);
    const size_t end = std::min(position + prefetch_radius, entries->size());
    for (size_t index = subtract_saturating(position, prefetch_radius); index < end; ++index) {
      __builtin_prefetch(&(*entries)[index]);
    }
  }
  for (const auto& [page, entries, position] : cached_pages) {
    search_page(*entries, position, search.hashes[page->hash_index], page->hash_index,
                search.kind == SearchKind::prefix, search.matches);
  }
}

Task<> IndexReader::load_filter(std::shared_ptr<IndexRun> run, uint32_t segment_index) {
  const Status status = co_await run->load_filter(segment_index);
  // A merge may have replaced the run, and its filter says nothing about the others.
  if (std::ranges::count(state_.shards[run->get_info().shard_index], run) > 0)
    state_.check_read(status);
}

Task<Status> IndexReader::search_uncached_pages(Search& search) {
  PageSearch job{.hashes = {search.hashes.begin(), search.hashes.end()},
                 .names_segments = search.bypasses_cache,
                 .matches_prefix = search.kind == SearchKind::prefix,
                 .returns_pages = !search.bypasses_cache};
  const std::vector<Candidate> pages = std::move(search.uncached_pages);
  IndexRuns runs;
  absl::flat_hash_map<const IndexRun*, uint32_t> run_indexes;
  job.lookups.reserve(pages.size());
  for (const auto& [run, page_index, hash_index] : pages) {
    const auto [position, is_new] = run_indexes.try_emplace(run->get(), runs.size());
    if (is_new) runs.push_back(*run);
    job.lookups.push_back({position->second, page_index, hash_index});
  }
  job.runs = list_readers(runs);
  auto start_job = [job = std::move(job)]() mutable {
    return read_and_search_pages(std::move(job));
  };
  auto task = pages.size() < state_.index_options.min_delegated_read_count
                  ? start_job()
                  : state_.helpers.run_job(std::move(start_job));
  VARVE_CO_ASSIGN_OR_RETURN(PageSearchResult result, co_await task);
  search.matches.insert(search.matches.end(), result.matches.begin(), result.matches.end());
  TaskGroup group_reads;
  for (auto& [run_index, page_index, entries] : result.pages) {
    IndexRun& run = *runs[run_index];
    run.cache_page(page_index, std::move(entries));
    if (group_reads.size() < max_concurrent_group_read_count && run.reserve_page_group(page_index))
      group_reads.spawn(run.cache_page_group(page_index));
  }
  co_await group_reads.wait_until_empty();
  co_return Status();
}

IndexReader::Locations IndexReader::select_locations(const Search& search) const {
  Locations locations(search.hashes.size());
  for (const auto& [hash_index, entry] : search.matches) {
    const Location& location = entry.location;
    // A sender that finds a deleted object present omits its bytes, which compaction then drops.
    if (!table_.is_live(location) && is_rule_enforced("store.deleted_is_absent")) continue;
    locations[hash_index] = std::max(locations[hash_index], std::optional(location));
  }
  return locations;
}

uint64_t IndexReader::count_memtable_entries(PartitionIndex partition) const {
  return state_.active_memtable->get_entry_count(partition) +
         (state_.frozen_memtable ? state_.frozen_memtable->get_entry_count(partition) : 0);
}

uint64_t IndexReader::estimate_entry_count(PartitionIndex partition) const {
  uint64_t entry_count = count_memtable_entries(partition);
  for (const auto& run : state_.get_runs(partition)) {
    const PageRange pages =
        run->get_reader()->find_pages(KeyRange::from_partitions(partition, partition));
    entry_count += (pages.end - pages.first) * entries_per_index_page;
  }
  return entry_count;
}

std::vector<PartitionSize> IndexReader::estimate_partition_sizes() const {
  std::vector<PartitionSize> sizes(partition_count);
  double total_count = 0;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    sizes[partition].object_count = estimate_entry_count(partition);
    total_count += sizes[partition].object_count;
  }
  for (PartitionSize& size : sizes) {
    const double share = size.object_count / std::max(total_count, 1.0);
    size = {static_cast<uint64_t>(share * table_.get_live_count()),
            static_cast<uint64_t>(share * table_.get_live_bytes())};
  }
  return sizes;
}

KeyRange IndexReader::limit_scan_range(KeyRange range, uint32_t page_count) const {
  const PartitionIndex first = range.get_first_partition();
  const KeyRange shard_range = state_.get_shard_range(first / state_.partitions_per_shard);
  range.last_key = std::min(range.last_key, shard_range.last_key);
  range = limit_key_range(list_readers(state_.get_runs(first)), range, page_count);
  const uint64_t max_memtable_entry_count =
      std::min(page_count, 4 * options_.index_scan_page_count) * entries_per_index_page;
  uint64_t entry_count = 0;
  for (PartitionIndex index = first; index < range.get_last_partition(); ++index) {
    entry_count += count_memtable_entries(index);
    if (entry_count >= max_memtable_entry_count) {
      range.last_key = KeyRange::from_partitions(index, index).last_key;
    }
  }
  return range;
}

void IndexReader::append_memtable_entries(KeyRange range, std::vector<IndexEntry>& entries) const {
  state_.active_memtable->append_entries(range, entries);
  if (state_.frozen_memtable) state_.frozen_memtable->append_entries(range, entries);
}

Task<Result<IndexSnapshot>> IndexReader::take_snapshot(KeyRange range, uint32_t step_count) {
  VARVE_CO_RETURN_IF_ERROR(co_await wait_until_intact());
  IndexSnapshot snapshot{limit_scan_range(range, step_count * options_.index_scan_page_count),
                         list_readers(state_.get_runs(range.get_first_partition())),
                         {}};
  append_memtable_entries(snapshot.range, snapshot.memtable_entries);
  co_return snapshot;
}

Task<Result<IndexScan>> IndexReader::scan(KeyRange range) {
  while (true) {
    VARVE_CO_RETURN_IF_ERROR(co_await wait_until_intact());
    const uint64_t generation = state_.generation;
    const KeyRange prefix = limit_scan_range(range, options_.index_scan_page_count);
    RunScanner scanner(list_readers(state_.get_runs(prefix.get_first_partition())), prefix,
                       /*read_ahead_page_count=*/0);
    IndexScan scan;
    const Status status = co_await scanner.read_entries(prefix, scan.entries);
    if (!accept_reads(generation, status)) continue;
    append_memtable_entries(prefix, scan.entries);
    table_.erase_deleted(scan.entries);
    sort_entries(scan.entries);
    if (prefix.last_key < range.last_key) scan.next_key = prefix.last_key + 1;
    co_return scan;
  }
}

}  // namespace varve::store
