#include "bench/bench_report.h"

#include "base/parse.h"
#include "bench/statistics.h"

namespace varve::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::pair<const char*, double> percentiles[] = {
    {"p50_ms", 0.5}, {"p90_ms", 0.9}, {"p99_ms", 0.99}, {"p999_ms", 0.999}, {"max_ms", 1}};

double convert_to_seconds(auto nanoseconds) { return static_cast<double>(nanoseconds) / 1e9; }
double convert_to_milliseconds(auto nanoseconds) { return static_cast<double>(nanoseconds) / 1e6; }

Json compute_ratio(auto numerator, auto denominator) {
  if (denominator == 0) return nullptr;
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}

Json describe_traffic(const bench::Traffic& traffic, uint64_t duration_ns) {
  Json description = {
      {"count", traffic.request_count()},
      {"per_second", compute_ratio(traffic.request_count(), convert_to_seconds(duration_ns))},
      {"bytes_per_second", compute_ratio(traffic.byte_count(), convert_to_seconds(duration_ns))}};
  for (const auto& [name, fraction] : percentiles) {
    description[name] =
        convert_to_milliseconds(compute_percentile(traffic.latency(), fraction).count());
  }
  return description;
}

// An interval without completions has no entry in result if no later one has any either.
Json describe_intervals(const bench::BenchResult& result) {
  constexpr int max_interval_count = 100'001;
  Json intervals = Json::array();
  uint64_t start_ns = 0;
  for (int index = 0; start_ns < result.duration_ns() && index < max_interval_count;
       ++index, start_ns += result.interval_ns()) {
    const bench::Interval& interval = index < result.intervals_size()
                                          ? result.intervals(index)
                                          : bench::Interval::default_instance();
    const uint64_t duration_ns = std::min(result.interval_ns(), result.duration_ns() - start_ns);
    intervals.push_back({{"start_seconds", convert_to_seconds(start_ns)},
                         {"reads", describe_traffic(interval.reads(), duration_ns)},
                         {"writes", describe_traffic(interval.writes(), duration_ns)}});
  }
  return intervals;
}

Json describe_backlog(const bench::ClusterCost& cost) {
  if (cost.backlog().empty()) return nullptr;
  Json samples = Json::array();
  for (const bench::BacklogSample& sample : cost.backlog()) {
    samples.push_back(
        {{"seconds", convert_to_seconds(sample.time_ns())}, {"bytes", sample.unfolded_bytes()}});
  }
  return {{"start_bytes", samples.front()["bytes"]},
          {"end_bytes", samples.back()["bytes"]},
          {"max_bytes", std::ranges::max(cost.backlog(), {}, &bench::BacklogSample::unfolded_bytes)
                            .unfolded_bytes()},
          {"is_drained", cost.is_drained()},
          {"drain_seconds", convert_to_seconds(cost.drain_ns())},
          {"samples", samples}};
}

// The cost is the whole cluster's, so it needs the requests of every shard.
Json describe_cost(const bench::BenchResult& result) {
  if (!result.has_cost() || std::cmp_not_equal(result.shard_indexes_size(), result.shard_count()))
    return nullptr;
  const bench::ClusterCost& cost = result.cost();
  const bench::Traffic& reads = result.all_requests().reads();
  const bench::Traffic& writes = result.all_requests().writes();
  const double cpu_seconds = cost.node_cpu_seconds() + cost.etcd_cpu_seconds();
  return {
      {"node_cpu_seconds", cost.node_cpu_seconds()},
      {"etcd_cpu_seconds", cost.has_etcd_cpu_seconds() ? Json(cost.etcd_cpu_seconds()) : Json()},
      {"writes_per_cpu_second", compute_ratio(writes.request_count(), cpu_seconds)},
      {"reads_per_cpu_second", compute_ratio(reads.request_count(), cpu_seconds)},
      {"bytes_per_cpu_second",
       compute_ratio(reads.byte_count() + writes.byte_count(), cpu_seconds)},
      {"cpu_microseconds_per_write", compute_ratio(cpu_seconds * 1e6, writes.request_count())},
      {"device_bytes_per_client_byte",
       compute_ratio(cost.device_bytes_written(), writes.byte_count())}};
}

std::string format_number(const Json& value, int precision, double unit = 1) {
  return value.is_null() ? "-" : fmt::format("{:.{}f}", value.get<double>() / unit, precision);
}

std::string format_traffic_row(std::string_view label, const Json& traffic) {
  if (traffic["max_ms"] == 0) return "";
  std::string row = fmt::format("{:<16}{:>10}{:>9}", label, format_number(traffic["per_second"], 0),
                                format_number(traffic["bytes_per_second"], 1, mebibyte));
  for (const auto& [name, fraction] : percentiles)
    row += fmt::format("{:>10}", format_number(traffic[name], 3));
  return row + "\n";
}

std::string format_cost(const Json& cost) {
  if (cost.is_null()) return "";
  return fmt::format(
      "server CPU      {} s in nodes, {} s in etcd; {} us per write\n"
      "per CPU second  {} writes, {} reads, {} MiB\n"
      "device writes   {} bytes per client byte\n",
      format_number(cost["node_cpu_seconds"], 2), format_number(cost["etcd_cpu_seconds"], 2),
      format_number(cost["cpu_microseconds_per_write"], 1),
      format_number(cost["writes_per_cpu_second"], 0),
      format_number(cost["reads_per_cpu_second"], 0),
      format_number(cost["bytes_per_cpu_second"], 1, mebibyte),
      format_number(cost["device_bytes_per_client_byte"], 2));
}

std::string format_backlog(const Json& backlog) {
  if (backlog.is_null()) return "";
  return fmt::format("backlog         {} at the start, {} at the end, at most {}; {} after {} s\n",
                     format_size(backlog["start_bytes"]), format_size(backlog["end_bytes"]),
                     format_size(backlog["max_bytes"]),
                     backlog["is_drained"] == true ? "drained" : "NOT drained",
                     format_number(backlog["drain_seconds"], 1));
}

}  // namespace

Json create_report(const bench::BenchResult& result) {
  return {{"workload", result.workload()},
          {"seed", result.seed()},
          {"disks", result.disk_count()},
          {"shards", result.shard_indexes_size()},
          {"shard_count", result.shard_count()},
          {"duration_seconds", convert_to_seconds(result.duration_ns())},
          {"start_unix_seconds", convert_to_seconds(result.start_time_ns())},
          {"attach_seconds", convert_to_seconds(result.attach_ns())},
          {"reads", describe_traffic(result.reads(), result.duration_ns())},
          {"writes", describe_traffic(result.writes(), result.duration_ns())},
          {"longest_stall_ms", convert_to_milliseconds(result.longest_stall_ns())},
          {"unsent_requests", result.unsent_request_count()},
          {"verified_reads", result.verified_read_count()},
          {"reconnects", result.reconnect_count()},
          {"failed_disks", result.failed_disk_count()},
          {"first_error", result.first_error().empty() ? Json() : Json(result.first_error())},
          {"cost", describe_cost(result)},
          {"backlog", describe_backlog(result.cost())},
          {"intervals", describe_intervals(result)}};
}

std::string format_report(const Json& report, bool should_show_intervals) {
  const auto get_count = [&](const char* name) { return report[name].get<uint64_t>(); };
  std::string text = fmt::format(
      "{} on {} disks for {} s; seed {}, {} of {} shards, attached in {} s\n\n",
      report["workload"].get<std::string>(), get_count("disks"),
      format_number(report["duration_seconds"], 1), get_count("seed"), get_count("shards"),
      get_count("shard_count"), format_number(report["attach_seconds"], 2));
  text += fmt::format("{:>26}{:>9}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "requests/s", "MiB/s",
                      "p50 ms", "p90 ms", "p99 ms", "p99.9 ms", "max ms");
  for (const Json& interval : should_show_intervals ? report["intervals"] : Json::array()) {
    for (const char* kind : {"writes", "reads"}) {
      text += format_traffic_row(
          fmt::format("{:>7} {}", format_number(interval["start_seconds"], 2), kind),
          interval[kind]);
    }
  }
  text +=
      format_traffic_row("writes", report["writes"]) + format_traffic_row("reads", report["reads"]);
  text += fmt::format("\nlongest stall   {} ms; {} reconnects, {} unsent requests\n",
                      format_number(report["longest_stall_ms"], 1), get_count("reconnects"),
                      get_count("unsent_requests"));
  text += format_backlog(report["backlog"]) + format_cost(report["cost"]);
  return text + fmt::format("verification    {} reads correct, {} disks failed",
                            get_count("verified_reads"), get_count("failed_disks"));
}

}  // namespace varve::bench
