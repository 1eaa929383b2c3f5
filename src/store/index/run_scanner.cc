#include "store/index/run_scanner.h"

#include <algorithm>

#include "runtime/combinators.h"

namespace varve::store {

KeyRange limit_key_range(const RunReaders& runs, KeyRange range, uint32_t page_count) {
  for (const auto& run : runs) {
    const PageRange pages = run->find_pages(range);
    const uint32_t end = pages.first + page_count;
    if (end < pages.end) range.last_key = std::max(range.first_key, run->get_fence_key(end) - 1);
  }
  return range;
}

Task<Status> RunScanner::read_entries(KeyRange part, std::vector<IndexEntry>& entries) {
  std::vector<size_t> stale_indexes;
  for (size_t index = 0; index < runs_.size(); ++index) {
    const PageRange pages = runs_[index]->find_pages(part);
    RunBuffer& buffer = buffers_[index];
    if (buffer.pages.first <= pages.first && pages.end <= buffer.pages.end) continue;
    buffer.pages = {pages.first, std::clamp(pages.first + read_ahead_page_count_, pages.end,
                                            runs_[index]->find_pages(range_).end)};
    buffer.entries.clear();
    stale_indexes.push_back(index);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      stale_indexes.size(), stale_indexes.size(), [&](size_t position) {
        RunBuffer& buffer = buffers_[stale_indexes[position]];
        return runs_[stale_indexes[position]]->read_pages(buffer.pages, buffer.entries);
      }));
  const auto get_key = [](const IndexEntry& entry) { return get_sort_key(entry.hash); };
  for (const RunBuffer& buffer : buffers_) {
    entries.insert(entries.end(),
                   std::ranges::lower_bound(buffer.entries, part.first_key, {}, get_key),
                   std::ranges::upper_bound(buffer.entries, part.last_key, {}, get_key));
  }
  co_return Status();
}

}  // namespace varve::store
