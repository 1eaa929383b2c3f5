#pragma once

#include "base/result.h"
#include "base/units.h"
#include "bench/bench_result.pb.h"

namespace varve::bench {

inline constexpr uint32_t bench_result_version = 1;

void record_latency(bench::Histogram& histogram, Duration latency);
// Rounds up, by at most 1/64 or 1 microsecond. fraction is in [0, 1]; an empty histogram gives
// zero.
Duration compute_percentile(const bench::Histogram& histogram, double fraction);

// Adds the counters and histograms of source, such as those of another thread, to target.
void add_measurements(bench::BenchResult& target, const bench::BenchResult& source);
// Fails unless the results are distinct shards of one run.
Result<bench::BenchResult> merge_shard_results(const std::vector<bench::BenchResult>& results);

Status write_result_file(const bench::BenchResult& result, const std::string& path);
Result<bench::BenchResult> read_result_file(const std::string& path);

// Attributes requests to the warm-up, the measurement and its intervals. Thread: one.
class RequestRecorder {
 public:
  RequestRecorder(bench::BenchResult& result, MonotonicTime start_time, Duration duration,
                  Duration interval)
      : result_(result),
        start_time_(start_time),
        end_time_(start_time + duration),
        interval_(interval) {}

  void record_completion(bool is_read, uint64_t size, MonotonicTime due_time,
                         MonotonicTime completion_time);
  // An open-loop request that was still waiting for a queue slot at the end. Its latency so far
  // counts, so that overload cannot hide it.
  void record_unsent_request(bool is_read, MonotonicTime due_time, MonotonicTime now);
  // A period in which a disk had requests outstanding and completed none.
  void record_stall(MonotonicTime stall_start_time, MonotonicTime stall_end_time);

 private:
  bench::BenchResult& result_;
  MonotonicTime start_time_;
  MonotonicTime end_time_;
  Duration interval_;
};

}  // namespace varve::bench
