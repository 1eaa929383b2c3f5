#include "store/index/page_search.h"

#include "runtime/combinators.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

constexpr size_t max_concurrent_read_count = 64;

std::vector<PageSearch::Lookup> find_pages_of_segments(const PageSearch& search) {
  std::vector<PageSearch::Lookup> lookups;
  lookups.reserve(search.lookups.size());
  for (const auto& [run_index, segment_index, hash_index] : search.lookups) {
    const PageRange pages =
        search.runs[run_index]->find_pages(get_sort_key(search.hashes[hash_index]), segment_index);
    for (uint32_t index = pages.first; index < pages.end; ++index)
      lookups.push_back({run_index, index, hash_index});
  }
  return lookups;
}

}  // namespace

// A linear search from the estimated position touches fewer cache lines than a binary search.
bool search_page(std::span<const IndexEntry> page, size_t position, const Hash& hash,
                 size_t hash_index, bool matches_prefix, std::vector<IndexMatch>& matches) {
  position = std::min(position, page.size());
  while (position < page.size() && get_sort_key(page[position].hash) < get_sort_key(hash))
    ++position;
  while (position > 0 && get_sort_key(page[position - 1].hash) >= get_sort_key(hash)) --position;
  const size_t earlier_match_count = matches.size();
  for (const IndexEntry& entry : page.subspan(position)) {
    if (get_sort_key(entry.hash) != get_sort_key(hash)) break;
    if (matches_prefix ? have_same_prefix(entry.hash, hash) : entry.hash == hash)
      matches.push_back({hash_index, entry});
  }
  return matches.size() > earlier_match_count;
}

Task<Result<PageSearchResult>> read_and_search_pages(PageSearch search) {
  if (search.names_segments) search.lookups = find_pages_of_segments(search);
  std::ranges::sort(search.lookups, {}, [](const PageSearch::Lookup& lookup) {
    return uint64_t{lookup.run_index} << 32 | lookup.page_index;
  });
  PageSearchResult result;
  std::span<const PageSearch::Lookup> rest = search.lookups;
  const auto search_remaining_pages = [&](size_t /*index*/) -> Task<Status> {
    std::vector<IndexEntry> page;
    while (!rest.empty()) {
      const uint32_t run_index = rest.front().run_index, page_index = rest.front().page_index;
      const auto end = std::ranges::find_if(rest, [&](const PageSearch::Lookup& lookup) {
        return lookup.run_index != run_index || lookup.page_index != page_index;
      });
      const std::span lookups(rest.begin(), end);
      rest = rest.subspan(lookups.size());
      const RunReader& run = *search.runs[run_index];
      page.clear();
      VARVE_CO_RETURN_IF_ERROR(co_await run.read_pages({page_index, page_index + 1}, page));
      bool has_match = false;
      for (const PageSearch::Lookup& lookup : lookups) {
        const Hash& hash = search.hashes[lookup.hash_index];
        has_match |= search_page(page, run.estimate_position(page_index, hash), hash,
                                 lookup.hash_index, search.matches_prefix, result.matches);
      }
      if (has_match && search.returns_pages)
        result.pages.push_back({run_index, page_index, std::exchange(page, {})});
    }
    co_return Status();
  };
  const size_t reader_count = std::min(rest.size(), max_concurrent_read_count);
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(reader_count, reader_count, search_remaining_pages));
  co_return result;
}

}  // namespace varve::store
