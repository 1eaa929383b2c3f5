#pragma once

#include "store/index/index_memtable.h"
#include "store/index/index_run.h"
#include "store/index/run_writer.h"
#include "store/pack/pack_table.h"

// The sources of new runs. Each leaves out entries that are not live, and yields between slices.
// They may run on any event loop.

namespace varve::store {

// Returns the runs of one shard that are due to be merged, or none. The result is at least three
// times as large as each input, so an entry is rewritten at most log3(entries / memtable) times.
IndexRuns select_merge_inputs(IndexRuns runs);

Task<Status> merge_runs(const RunReaders& runs, const PackTable& table, RunWriter& writer);
Task<Status> copy_memtable(const Memtable& memtable, KeyRange range, const PackTable& table,
                           RunWriter& writer);

}  // namespace varve::store
