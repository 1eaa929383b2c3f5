#include "store/index/page_search.h"

#include "runtime/combinators.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

constexpr size_t max_concurrent_read_count = 64;
constexpr uint32_t max_pages_per_read = 32;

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

// Removes from lookups, which are sorted, those that share the read of the first, and returns them.
std::span<const PageSearch::Lookup> take_nearby_lookups(
    std::span<const PageSearch::Lookup>& lookups) {
  size_t count = 1;
  while (count < lookups.size() && lookups[count].run_index == lookups.front().run_index &&
         lookups[count].page_index <= lookups[count - 1].page_index + 1 + max_skipped_page_count &&
         lookups[count].page_index < lookups.front().page_index + max_pages_per_read) {
    ++count;
  }
  return std::exchange(lookups, lookups.subspan(count)).first(count);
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
      const std::span<const PageSearch::Lookup> lookups = take_nearby_lookups(rest);
      const uint32_t run_index = lookups.front().run_index;
      const RunReader& run = *search.runs[run_index];
      const PageRange pages{lookups.front().page_index, lookups.back().page_index + 1};
      VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await run.read_page_bytes(pages));
      for (auto lookup = lookups.begin(); lookup != lookups.end();) {
        const uint32_t page_index = lookup->page_index;
        page.clear();
        VARVE_CO_RETURN_IF_ERROR(run.decode_page(bytes, pages, page_index, page));
        bool has_match = false;
        for (; lookup != lookups.end() && lookup->page_index == page_index; ++lookup) {
          const Hash& hash = search.hashes[lookup->hash_index];
          has_match |= search_page(page, run.estimate_position(page_index, hash), hash,
                                   lookup->hash_index, search.matches_prefix, result.matches);
        }
        if (has_match && search.returns_pages)
          result.pages.push_back({run_index, page_index, std::exchange(page, {})});
      }
    }
    co_return Status();
  };
  const size_t reader_count = std::min(rest.size(), max_concurrent_read_count);
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(reader_count, reader_count, search_remaining_pages));
  co_return result;
}

}  // namespace varve::store
