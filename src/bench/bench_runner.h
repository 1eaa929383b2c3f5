#pragma once

#include <functional>

#include "bench/bench_context.h"
#include "bench/bench_options.h"
#include "bench/bench_result.pb.h"

namespace varve::bench {

// Called with the name of each phase as it begins.
using PhaseObserver = std::function<void(std::string)>;

// Creates the shard's disks, runs the workload, and writes the history. A disk that fails once the
// workload has begun is counted in the result; an error means that there is no measurement.
Task<Result<bench::BenchResult>> run_benchmark(BenchContext& context, BenchOptions options,
                                               PhaseObserver begin_phase);

}  // namespace varve::bench
