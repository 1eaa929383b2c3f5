#pragma once

#include <list>

#include "control/admin.pb.h"
#include "history/disk_diff.h"

namespace varve::control {

// Keeps the pages of diffs that were too long for one response, so that the following responses do
// not compare the same blocks again. Thread: one event loop.
class DiffCache {
 public:
  // Returns the extents from cursor.offset() between the states of cursor, up to max_extent_count.
  std::optional<history::DiffPage> find_page(const admin::HistoryCursor& cursor,
                                             size_t max_extent_count, MonotonicTime now);
  // page starts at cursor.offset(). Returns its first max_extent_count extents.
  history::DiffPage add_page(const admin::HistoryCursor& cursor, history::DiffPage page,
                             size_t max_extent_count, MonotonicTime now);

 private:
  struct Entry {
    std::string states_key;
    uint64_t start_offset = 0;
    history::DiffPage page;
    MonotonicTime creation_time;
  };

  std::list<Entry> entries_;  // The most recently used one first.
};

}  // namespace varve::control
