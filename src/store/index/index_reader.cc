#include "store/index/index_reader.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "runtime/combinators.h"

namespace varve::store {

namespace {

constexpr size_t max_concurrent_read_count = 64;
constexpr size_t candidates_per_pass = 16;
// Two standard deviations of IndexRun::estimate_position.
constexpr size_t prefetch_radius = 8;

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
  return search.page_reads.empty() ? select_prefix_matches(std::move(search))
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
  search.matches.reserve(hashes.size());
  Candidates candidates;
  for (const Hash& hash : hashes.first(std::min(prefetch_distance, hashes.size())))
    prefetch(hash, min_locator_time);
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (index + prefetch_distance < hashes.size())
      prefetch(hashes[index + prefetch_distance], min_locator_time);
    if (!search_memtables(index, search)) list_candidates(search, index, candidates);
    if (candidates.size() >= candidates_per_pass) search_candidates(candidates, search);
  }
  search_candidates(candidates, search);
  return search;
}

Task<Result<IndexReader::Search>> IndexReader::run_search(std::span<const Hash> hashes,
                                                          SearchKind kind,
                                                          uint32_t min_locator_time) {
  while (true) {
    VARVE_CO_RETURN_IF_ERROR(co_await wait_until_intact());
    const uint64_t generation = state_.generation;
    Search search = search_memory(hashes, kind, min_locator_time);
    if (search.page_reads.empty()) co_return search;

    auto next_read = search.page_reads.begin();
    const Status status = co_await for_each_concurrently(
        search.page_reads.size(), max_concurrent_read_count,
        [&](size_t /*index*/) { return read_and_search_page((next_read++)->second, search); });
    if (!accept_reads(generation, status)) continue;
    // An object may have been put, or moved by compaction, during the reads.
    for (size_t index = 0; index < hashes.size(); ++index) search_memtables(index, search);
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

void IndexReader::prefetch(const Hash& hash, uint32_t min_locator_time) const {
  state_.active_memtable->prefetch(hash);
  if (state_.frozen_memtable) state_.frozen_memtable->prefetch(hash);
  for (const auto& run : state_.get_runs(get_partition(hash))) {
    if (run->may_have_locators_since(min_locator_time))
      run->get_filter().prefetch(get_filter_key(hash));
  }
}

bool IndexReader::search_memtables(size_t hash_index, Search& search) const {
  const Hash& hash = search.hashes[hash_index];
  bool is_found = false;
  for (const Memtable* memtable : {state_.active_memtable.get(), state_.frozen_memtable.get()}) {
    if (memtable == nullptr || is_found) continue;
    memtable->visit_prefix(hash, [&](const IndexEntry& entry) {
      search.add_if_matching(hash_index, entry);
      is_found |= search.kind != SearchKind::all_copies && entry.hash == hash &&
                  table_.is_live(entry.location);
    });
  }
  return is_found;
}

void IndexReader::list_candidates(const Search& search, size_t hash_index,
                                  Candidates& candidates) const {
  const Hash& hash = search.hashes[hash_index];
  for (const auto& run : state_.get_runs(get_partition(hash))) {
    if (!run->may_have_locators_since(search.min_locator_time)) continue;
    if (!run->get_filter().may_contain(get_filter_key(hash))) continue;
    const PageRange pages = run->find_pages({get_sort_key(hash), get_sort_key(hash)});
    for (uint32_t page_index = pages.first; page_index < pages.end; ++page_index) {
      if (run->may_have_locators_since(search.min_locator_time, page_index))
        candidates.push_back({&run, page_index, hash_index});
    }
  }
}

// Each loop prefetches what the next one reads, so that the candidates' cache misses overlap.
void IndexReader::search_candidates(Candidates& candidates, Search& search) {
  for (Candidate& candidate : candidates) {
    candidate.page = (*candidate.run)->find_cached_page(candidate.page_index);
    __builtin_prefetch(candidate.page);
  }
  for (auto& [run, page_index, hash_index, page, position] : candidates) {
    if (page == nullptr) continue;
    position = (*run)->estimate_position(page_index, search.hashes[hash_index]);
    const size_t end = std::min(position + prefetch_radius, page->size());
    for (size_t index = subtract_saturating(position, prefetch_radius); index < end; ++index) {
      __builtin_prefetch(&(*page)[index]);
    }
  }
  for (const auto& [run, page_index, hash_index, page, position] : candidates) {
    if (page != nullptr) {
      search_page(*page, position, hash_index, search);
      continue;
    }
    const auto [iterator, is_new] = search.page_reads.try_emplace(
        {(*run)->get_info().run_id, page_index}, PageRead{.run = *run, .page_index = page_index});
    iterator->second.hash_indexes.push_back(hash_index);
  }
  candidates.clear();
}

// A linear search from the estimated position touches fewer cache lines than a binary search.
bool IndexReader::search_page(std::span<const IndexEntry> page, size_t position, size_t hash_index,
                              Search& search) {
  const Hash& hash = search.hashes[hash_index];
  position = std::min(position, page.size());
  while (position < page.size() && get_sort_key(page[position].hash) < get_sort_key(hash))
    ++position;
  while (position > 0 && get_sort_key(page[position - 1].hash) >= get_sort_key(hash)) --position;
  const size_t earlier_match_count = search.matches.size();
  for (const IndexEntry& entry : page.subspan(position)) {
    if (get_sort_key(entry.hash) != get_sort_key(hash)) break;
    search.add_if_matching(hash_index, entry);
  }
  return search.matches.size() > earlier_match_count;
}

Task<Status> IndexReader::read_and_search_page(const PageRead& page_read, Search& search) {
  const PageRange pages{page_read.page_index, page_read.page_index + 1};
  VARVE_CO_ASSIGN_OR_RETURN(auto page, co_await page_read.run->read_pages(pages));
  bool has_match = false;
  for (const size_t hash_index : page_read.hash_indexes) {
    const size_t position =
        page_read.run->estimate_position(page_read.page_index, search.hashes[hash_index]);
    has_match |= search_page(page, position, hash_index, search);
  }
  // The false positives of new objects would fill the cache with pages that nobody reads.
  if (!has_match) co_return Status();
  page_read.run->cache_page(page_read.page_index, std::move(page));
  co_await page_read.run->cache_page_group(page_read.page_index);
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
    const PageRange pages = run->find_pages(KeyRange::from_partitions(partition, partition));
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

KeyRange IndexReader::limit_scan_range(KeyRange range) const {
  const PartitionIndex first = range.get_first_partition();
  const KeyRange shard_range = state_.get_shard_range(first / state_.partitions_per_shard);
  range.last_key = std::min(range.last_key, shard_range.last_key);
  for (const auto& run : state_.get_runs(first)) {
    const PageRange pages = run->find_pages(range);
    const uint32_t end = pages.first + options_.index_scan_page_count;
    if (end < pages.end) range.last_key = std::max(range.first_key, run->get_fence_key(end) - 1);
  }
  uint64_t entry_count = 0;
  for (PartitionIndex index = first; index < range.get_last_partition(); ++index) {
    entry_count += count_memtable_entries(index);
    if (entry_count >= options_.index_scan_page_count * entries_per_index_page) {
      range.last_key = KeyRange::from_partitions(index, index).last_key;
    }
  }
  return range;
}

Task<Status> IndexReader::read_scanned_pages(KeyRange prefix, KeyRange range,
                                             ScanReadAhead& read_ahead) {
  using RunPages = ScanReadAhead::RunPages;
  std::vector<RunPages> earlier_runs = std::exchange(read_ahead.runs, {});
  std::vector<std::pair<size_t, PageRange>> reads;
  for (const auto& run : state_.get_runs(prefix.get_first_partition())) {
    PageRange pages = run->find_pages(prefix);
    const auto earlier = std::ranges::find(earlier_runs, run, &RunPages::run);
    if (earlier != earlier_runs.end() && earlier->pages.first <= pages.first &&
        pages.end <= earlier->pages.end) {
      read_ahead.runs.push_back(std::move(*earlier));
      continue;
    }
    pages.end =
        std::clamp(pages.first + read_ahead.page_count, pages.end, run->find_pages(range).end);
    reads.emplace_back(read_ahead.runs.size(), pages);
    read_ahead.runs.push_back({.run = run});
  }
  co_return co_await for_each_concurrently(
      reads.size(), max_concurrent_read_count, [&](size_t index) -> Task<Status> {
        const auto [run_index, pages] = reads[index];
        RunPages& run_pages = read_ahead.runs[run_index];
        VARVE_CO_ASSIGN_OR_RETURN(run_pages.entries, co_await run_pages.run->read_pages(pages));
        run_pages.pages = pages;
        co_return Status();
      });
}

Task<Result<IndexScan>> IndexReader::scan(KeyRange range) {
  ScanReadAhead read_ahead;
  co_return co_await scan(range, read_ahead);
}

Task<Result<IndexScan>> IndexReader::scan(KeyRange range, ScanReadAhead& read_ahead) {
  while (true) {
    VARVE_CO_RETURN_IF_ERROR(co_await wait_until_intact());
    const uint64_t generation = state_.generation;
    const KeyRange prefix = limit_scan_range(range);
    const Status status = co_await read_scanned_pages(prefix, range, read_ahead);
    if (!accept_reads(generation, status)) continue;

    IndexScan scan;
    scan.entries.reserve(2 * options_.index_scan_page_count * entries_per_index_page);
    const auto get_key = [](const IndexEntry& entry) { return get_sort_key(entry.hash); };
    for (const auto& [run, pages, entries] : read_ahead.runs) {
      scan.entries.insert(scan.entries.end(),
                          std::ranges::lower_bound(entries, prefix.first_key, {}, get_key),
                          std::ranges::upper_bound(entries, prefix.last_key, {}, get_key));
    }
    state_.active_memtable->append_entries(prefix, scan.entries);
    if (state_.frozen_memtable) state_.frozen_memtable->append_entries(prefix, scan.entries);
    table_.erase_deleted(scan.entries);
    sort_entries(scan.entries);
    if (prefix.last_key < range.last_key) scan.next_key = prefix.last_key + 1;
    co_return scan;
  }
}

}  // namespace varve::store
