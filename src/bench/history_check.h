#pragma once

#include "bench/bench_context.h"
#include "checker/history_checker.h"

namespace varve::bench {

// Reads the log of every disk in history, and restore_count past states of random disks, every
// other one the latest. Then runs check_history. The clients must have stopped.
Task<Result<checker::CheckSummary>> check_recorded_history(BenchContext& context,
                                                           const checker::ClientHistory& history,
                                                           size_t restore_count,
                                                           ByteSpan corpus = {});

}  // namespace varve::bench
