#include "bench/statistics.h"

#include <google/protobuf/util/json_util.h>

#include <bit>
#include <cmath>
#include <fstream>
#include <numeric>
#include <set>
#include <span>
#include <sstream>

#include "base/check.h"

namespace varve::bench {
namespace {

// Below 128 microseconds a bucket is one microsecond wide; each doubling above has 64 buckets.
constexpr int sub_bucket_bits = 6;
constexpr int max_bucket_count = 48 << sub_bucket_bits;

int get_bucket_index(uint64_t microseconds) {
  const int shift =
      std::max(0, static_cast<int>(std::bit_width(microseconds)) - sub_bucket_bits - 1);
  return (shift << sub_bucket_bits) + static_cast<int>(microseconds >> shift);
}

Duration get_bucket_end(int bucket_index) {
  const int shift = std::max(0, (bucket_index >> sub_bucket_bits) - 1);
  return std::chrono::microseconds(int64_t{bucket_index - (shift << sub_bucket_bits) + 1} << shift);
}

void add_to_bucket(bench::Histogram& histogram, int bucket_index, uint64_t count) {
  auto& counts = *histogram.mutable_bucket_counts();
  if (bucket_index >= counts.size()) counts.Resize(bucket_index + 1, 0);
  counts[bucket_index] += count;
}

void add_counts(bench::Traffic& traffic, uint64_t request_count, uint64_t byte_count) {
  traffic.set_request_count(traffic.request_count() + request_count);
  traffic.set_byte_count(traffic.byte_count() + byte_count);
}

// Message is an Interval or a BenchResult.
template <typename Message>
bench::Traffic& select_traffic(Message& message, bool is_read) {
  return is_read ? *message.mutable_reads() : *message.mutable_writes();
}

void add_traffic(bench::Traffic& target, const bench::Traffic& source) {
  add_counts(target, source.request_count(), source.byte_count());
  bench::Histogram& latency = *target.mutable_latency();
  latency.set_max_ns(std::max(latency.max_ns(), source.latency().max_ns()));
  for (int index = 0; index < source.latency().bucket_counts_size(); ++index) {
    add_to_bucket(latency, index, source.latency().bucket_counts(index));
  }
}

template <typename Message>
void add_reads_and_writes(Message& target, const Message& source) {
  add_traffic(*target.mutable_reads(), source.reads());
  add_traffic(*target.mutable_writes(), source.writes());
}

bench::Interval& get_interval(bench::BenchResult& result, int64_t interval_index) {
  while (result.intervals_size() <= interval_index) result.add_intervals();
  return *result.mutable_intervals(static_cast<int>(interval_index));
}

auto get_run_identity(const bench::BenchResult& result) {
  return std::tuple(result.seed(), result.workload(), result.shard_count(), result.duration_ns(),
                    result.interval_ns());
}

}  // namespace

void record_latency(bench::Histogram& histogram, Duration latency) {
  add_to_bucket(histogram, get_bucket_index(latency / 1us), 1);
  histogram.set_max_ns(std::max<uint64_t>(histogram.max_ns(), latency.count()));
}

Duration compute_percentile(const bench::Histogram& histogram, double fraction) {
  const auto& counts = histogram.bucket_counts();
  const uint64_t total_count = std::accumulate(counts.begin(), counts.end(), uint64_t{0});
  const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(total_count)));
  const Duration max_latency(histogram.max_ns());
  double count = 0;
  for (int index = 0; index < std::min(counts.size(), max_bucket_count); ++index) {
    count += static_cast<double>(counts[index]);
    if (count >= rank) return std::min(get_bucket_end(index), max_latency);
  }
  return max_latency;
}

void add_measurements(bench::BenchResult& target, const bench::BenchResult& source) {
  add_reads_and_writes(target, source);
  add_reads_and_writes(*target.mutable_all_requests(), source.all_requests());
  for (int index = 0; index < source.intervals_size(); ++index) {
    add_reads_and_writes(get_interval(target, index), source.intervals(index));
  }
  target.set_disk_count(target.disk_count() + source.disk_count());
  target.set_start_time_ns(std::max(target.start_time_ns(), source.start_time_ns()));
  target.set_attach_ns(std::max(target.attach_ns(), source.attach_ns()));
  target.set_longest_stall_ns(std::max(target.longest_stall_ns(), source.longest_stall_ns()));
  target.set_unsent_request_count(target.unsent_request_count() + source.unsent_request_count());
  target.set_verified_read_count(target.verified_read_count() + source.verified_read_count());
  target.set_reconnect_count(target.reconnect_count() + source.reconnect_count());
  target.set_failed_disk_count(target.failed_disk_count() + source.failed_disk_count());
  if (target.first_error().empty()) target.set_first_error(source.first_error());
  if (source.has_cost()) *target.mutable_cost() = source.cost();
}

Result<bench::BenchResult> merge_shard_results(const std::vector<bench::BenchResult>& results) {
  bench::BenchResult merged = results.at(0);
  std::set<uint32_t> shard_indexes(merged.shard_indexes().begin(), merged.shard_indexes().end());
  for (const bench::BenchResult& result : std::span(results).subspan(1)) {
    if (get_run_identity(result) != get_run_identity(merged)) {
      return make_error(StatusCode::kInvalidArgument,
                        "the results with seed={} and seed={} differ in seed, workload, shard "
                        "count, duration or interval",
                        merged.seed(), result.seed());
    }
    for (const uint32_t shard_index : result.shard_indexes()) {
      if (!shard_indexes.insert(shard_index).second) {
        return make_error(StatusCode::kInvalidArgument, "shard_index={} occurs twice", shard_index);
      }
      merged.add_shard_indexes(shard_index);
    }
    add_measurements(merged, result);
  }
  return merged;
}

Status write_result_file(const bench::BenchResult& result, const std::string& path) {
  std::string text;
  VARVE_CHECK(google::protobuf::util::MessageToJsonString(result, &text).ok(),
              "cannot encode a BenchResult");
  if (std::ofstream(path) << text << std::flush) return {};
  return make_error(StatusCode::kInternal, "cannot write the result file path={}", path);
}

Result<bench::BenchResult> read_result_file(const std::string& path) {
  std::ostringstream text;
  if (!(text << std::ifstream(path).rdbuf())) {
    return make_error(StatusCode::kNotFound, "cannot read the result file path={}", path);
  }
  bench::BenchResult result;
  if (!google::protobuf::util::JsonStringToMessage(text.str(), &result).ok() ||
      result.version() != bench_result_version || result.duration_ns() == 0 ||
      result.interval_ns() == 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "path={} is not a version {} file from `varve bench --output`", path,
                      bench_result_version);
  }
  return result;
}

void RequestRecorder::record_completion(bool is_read, uint64_t size, MonotonicTime due_time,
                                        MonotonicTime completion_time) {
  add_counts(select_traffic(*result_.mutable_all_requests(), is_read), 1, size);
  if (completion_time < start_time_) return;
  bench::Traffic& traffic = select_traffic(result_, is_read);
  if (due_time >= start_time_)
    record_latency(*traffic.mutable_latency(), completion_time - due_time);
  if (completion_time >= end_time_) return;
  add_counts(traffic, 1, size);
  bench::Traffic& interval =
      select_traffic(get_interval(result_, (completion_time - start_time_) / interval_), is_read);
  add_counts(interval, 1, size);
  record_latency(*interval.mutable_latency(), completion_time - due_time);
}

void RequestRecorder::record_unsent_request(bool is_read, MonotonicTime due_time,
                                            MonotonicTime now) {
  if (due_time < start_time_) return;
  result_.set_unsent_request_count(result_.unsent_request_count() + 1);
  record_latency(*select_traffic(result_, is_read).mutable_latency(), now - due_time);
}

void RequestRecorder::record_stall(MonotonicTime stall_start_time, MonotonicTime stall_end_time) {
  if (stall_end_time < start_time_) return;
  const auto stall_ns = static_cast<uint64_t>((stall_end_time - stall_start_time).count());
  result_.set_longest_stall_ns(std::max(result_.longest_stall_ns(), stall_ns));
}

}  // namespace varve::bench
