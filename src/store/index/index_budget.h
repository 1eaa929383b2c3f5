#pragma once

#include <algorithm>

#include "store/index/index_options.h"
#include "store/pack/pack_table.h"

namespace varve::store {

// The division of the index's RAM. journal/store/decisions/index-memory.md derives it.
struct IndexBudget {
  uint64_t index_bytes = 0;  // The pack table, the memtables, fences and run filters.
  uint64_t mark_bytes = 0;   // Mark filters, and the marks that wait for their file.
};

inline uint64_t get_capacity_bytes(const LocalStoreOptions& options, const StoreFiles& files) {
  const uint64_t capacity_bytes = files.get_total_space().capacity_bytes;
  return options.capacity_limit_bytes == 0 ? capacity_bytes
                                           : std::min(capacity_bytes, options.capacity_limit_bytes);
}

// The default is 0.7 GB per TB, which suits a full node of blocks that compress to a half. A store
// of smaller records gets as much per record as that node.
inline IndexBudget compute_index_budget(const IndexOptions& options, uint64_t capacity_bytes,
                                        uint64_t record_count) {
  constexpr uint64_t min_bytes = 512 * mebibyte, mark_percent = 29;
  const uint64_t total_bytes =
      options.memory_bytes != 0
          ? options.memory_bytes
          : std::max({min_bytes, capacity_bytes / 10'000 * 7, record_count / 100 * 109});
  const uint64_t mark_bytes = total_bytes * mark_percent / 100;
  return {.index_bytes = total_bytes - mark_bytes, .mark_bytes = mark_bytes};
}

}  // namespace varve::store
