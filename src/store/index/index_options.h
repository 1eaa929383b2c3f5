#pragma once

#include <vector>

#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::store {

// Another event loop of the process. Its owner cancels tasks before it destroys the store.
struct HelperLoop {
  Runtime* runtime = nullptr;
  TaskGroup* tasks = nullptr;
};

// The processors and the memory that the index of a LocalStore may use.
struct IndexOptions {
  // They write, merge, sweep and search the runs. Without them, the store's own loop does.
  std::vector<HelperLoop> helper_loops{};
  // The page reads of one request from which a helper loop performs them.
  size_t min_delegated_read_count = 32;

  // Bounds the pack table, the memtables, fences, filters and marks, but not the page cache. If it
  // is zero, the bound follows the capacity; see compute_index_budget.
  uint64_t memory_bytes = 0;
  // A power of two. This many pages of a run share a filter, which is loaded and evicted as a unit.
  uint32_t segment_page_count = 256;
};

}  // namespace varve::store
