#pragma once

#include "history/history_context.h"
#include "meta/meta_store.h"

namespace varve::control {

// Estimates what the folded data of all disks and images would occupy without deduplication,
// compression and replication. A disk counts with the larger of its live data and its retained
// writes, which overlap. With more than a few dozen disks, it extrapolates from a sample.
Task<Result<uint64_t>> estimate_referenced_bytes(meta::MetaStore& meta,
                                                 history::HistoryContext& history,
                                                 uint64_t approximate_disk_count);

}  // namespace varve::control
