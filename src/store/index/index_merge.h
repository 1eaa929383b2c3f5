#pragma once

#include "store/index/index_memtable.h"
#include "store/index/index_run.h"
#include "store/pack/pack_table.h"

// The sources of new runs. Each leaves out entries that are not live, and yields between slices.

namespace varve::store {

// Returns the runs of one shard that are due to be merged, or none. The result is at least three
// times as large as each input, so an entry is rewritten at most log3(entries / memtable) times.
IndexRuns select_merge_inputs(IndexRuns runs);

Task<Result<uint64_t>> count_live_entries(const IndexRuns& runs, const PackTable& table);
Task<Status> merge_runs(const IndexRuns& runs, const PackTable& table, IndexRunWriter& writer);
Task<Status> copy_memtable(const Memtable& memtable, KeyRange range, const PackTable& table,
                           IndexRunWriter& writer);

}  // namespace varve::store
