#include "control/diff_cache.h"

namespace varve::control {
namespace {

constexpr size_t max_cached_bytes = 64 * mebibyte;
constexpr size_t max_entry_count = 1024;
// Only a forced recovery of etcd can give a sequence another state.
constexpr Duration entry_lifetime = 1min;

std::string get_states_key(admin::HistoryCursor cursor) {
  cursor.clear_head();
  cursor.clear_offset();
  return cursor.SerializeAsString();
}

history::DiffPage slice_page(const history::DiffPage& page, uint64_t offset,
                             size_t max_extent_count) {
  const auto first = std::ranges::upper_bound(
      page.extents, offset, {}, [](const auto& extent) { return extent.offset + extent.length; });
  const auto end = first + std::min<size_t>(max_extent_count, page.extents.end() - first);
  history::DiffPage slice{{first, end}, end == page.extents.end() ? page.next_offset : end->offset};
  if (first != end && first->offset < offset)
    slice.extents.front() = {offset, first->offset + first->length - offset};
  return slice;
}

}  // namespace

std::optional<history::DiffPage> DiffCache::find_page(const admin::HistoryCursor& cursor,
                                                      size_t max_extent_count, MonotonicTime now) {
  entries_.remove_if(
      [&](const Entry& entry) { return now - entry.creation_time > entry_lifetime; });
  const std::string states_key = get_states_key(cursor);
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.states_key == states_key && candidate.start_offset <= cursor.offset() &&
           cursor.offset() < candidate.page.next_offset.value_or(UINT64_MAX);
  });
  if (entry == entries_.end()) return std::nullopt;
  entries_.splice(entries_.begin(), entries_, entry);
  return slice_page(entry->page, cursor.offset(), max_extent_count);
}

history::DiffPage DiffCache::add_page(const admin::HistoryCursor& cursor, history::DiffPage page,
                                      size_t max_extent_count, MonotonicTime now) {
  if (page.extents.size() <= max_extent_count) return page;
  history::DiffPage slice = slice_page(page, cursor.offset(), max_extent_count);
  page.extents.shrink_to_fit();
  entries_.push_front({get_states_key(cursor), cursor.offset(), std::move(page), now});
  size_t cached_bytes = 0;
  size_t entry_count = 0;
  entries_.remove_if([&](const Entry& entry) {
    cached_bytes += entry.page.extents.size() * sizeof(history::ChangedExtent);
    return cached_bytes > max_cached_bytes || ++entry_count > max_entry_count;
  });
  return slice;
}

}  // namespace varve::control
