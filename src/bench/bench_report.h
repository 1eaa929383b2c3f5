#pragma once

#include <nlohmann/json.hpp>

#include "bench/bench_result.pb.h"

namespace varve::bench {

// The figures that docs/benchmarking.md defines. One that the result cannot give is null.
nlohmann::ordered_json create_report(const bench::BenchResult& result);
// The same figures for a terminal; the time series is included if should_show_intervals.
std::string format_report(const nlohmann::ordered_json& report, bool should_show_intervals);

}  // namespace varve::bench
