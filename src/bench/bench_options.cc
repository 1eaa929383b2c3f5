#include "bench/bench_options.h"

#include <algorithm>

namespace varve::bench {
namespace {

constexpr uint32_t max_disk_count = 1'000'000;
constexpr int64_t max_interval_count = 100'000;
constexpr uint64_t min_disk_size = 4 * mebibyte;
constexpr uint64_t production_fill_size = 8 * mebibyte;
constexpr double fleet_requests_per_disk_second = 37;

struct WorkloadDefaults {
  std::optional<uint64_t> request_size = block_size;
  uint32_t read_percent = 0;
  uint32_t queue_depth = 32;
  checker::PayloadMode payload_mode = checker::PayloadMode::incompressible;
  uint32_t image_count = 0;
};

WorkloadDefaults get_defaults(Workload workload) {
  constexpr checker::PayloadMode compressible = checker::PayloadMode::compressible;
  switch (workload) {
    case Workload::sequential:
      return {.request_size = mebibyte, .queue_depth = 4};
    case Workload::fleet:
      return {.request_size = std::nullopt,
              .read_percent = 30,
              .payload_mode = compressible,
              .image_count = 1};
    case Workload::production:
      return {.request_size = std::nullopt, .read_percent = 30, .payload_mode = compressible};
    case Workload::database:
      return {.request_size = std::nullopt,
              .read_percent = 20,
              .queue_depth = 1,
              .payload_mode = compressible};
    case Workload::boot_storm:
      return {
          .read_percent = 100, .queue_depth = 4, .payload_mode = compressible, .image_count = 1};
    case Workload::upgrade:
      return {.request_size = 128 * kibibyte,
              .queue_depth = 4,
              .payload_mode = compressible,
              .image_count = 1};
    case Workload::uniform:
    case Workload::unaligned:
      break;
  }
  return {};
}

Status validate_options(const BenchOptions& options) {
  const uint64_t request_size = options.request_size.value_or(block_size);
  const std::pair<bool, const char*> requirements[] = {
      {options.disk_count >= 1 && options.disk_count <= max_disk_count,
       "--disks must be from 1 to 1000000"},
      {options.disk_size >= min_disk_size && options.disk_size % block_size == 0,
       "--disk-size must be a multiple of 4K and at least 4M"},
      {options.fill_size >= min_disk_size && options.fill_size <= options.disk_size &&
           options.fill_size % block_size == 0,
       "--fill-size must be a multiple of 4K from 4M to --disk-size"},
      {request_size > 0 && request_size % checker::sector_size == 0 &&
           request_size <= std::min(max_payload_size, options.fill_size / 8),
       "--request-size must be a multiple of 512, at most 32M and an eighth of --disk-size and "
       "--fill-size"},
      {*options.read_percent <= 100, "--read-percent must be from 0 to 100"},
      {*options.queue_depth >= 1 && *options.queue_depth <= 4096,
       "--queue-depth must be from 1 to 4096"},
      {*options.rate >= 0 && *options.rate <= 1e8, "--rate must be from 0 to 100000000"},
      {*options.rate > 0 || !has_fleet_traffic(options.workload),
       "the fleet and production workloads need a --rate above 0"},
      {options.workload != Workload::production ||
           (*options.image_count == 0 && request_size <= mebibyte),
       "the production workload takes no --images, and a --request-size of at most 1M"},
      {options.overwrite_percent <= 100, "--overwrite-percent must be from 0 to 100"},
      {*options.image_count <= options.disk_count, "--images must be at most --disks"},
      {options.duration > 0s && options.request_timeout > 0s,
       "--duration and --request-timeout must be above 0"},
      {options.interval > 0s && options.duration / options.interval <= max_interval_count,
       "--interval must be at least 1/100000 of --duration"},
      {options.thread_count >= 1 && options.thread_count <= 256, "--threads must be from 1 to 256"},
      {options.shard_index < options.shard_count && options.shard_count <= options.disk_count,
       "--shard-index must be below --shard-count, and that at most --disks"},
  };
  for (const auto& [is_met, message] : requirements) {
    if (!is_met) return absl::InvalidArgumentError(message);
  }
  return {};
}

}  // namespace

const std::map<std::string, Workload>& get_workloads_by_name() {
  static const std::map<std::string, Workload> workloads{
      {"uniform", Workload::uniform},       {"sequential", Workload::sequential},
      {"fleet", Workload::fleet},           {"database", Workload::database},
      {"boot-storm", Workload::boot_storm}, {"upgrade", Workload::upgrade},
      {"unaligned", Workload::unaligned},   {"production", Workload::production}};
  return workloads;
}

std::string get_workload_name(Workload workload) {
  return std::ranges::find_if(get_workloads_by_name(),
                              [&](const auto& entry) { return entry.second == workload; })
      ->first;
}

Result<BenchOptions> resolve_options(BenchOptions options, uint64_t default_seed) {
  const bool has_common_start = options.start_time || !options.barrier_address.empty();
  if (options.shard_count > 1 && !(options.seed && has_common_start)) {
    return absl::InvalidArgumentError(
        "all shards need the same --seed, and --barrier or --start-time");
  }
  const WorkloadDefaults defaults = get_defaults(options.workload);
  if (!options.request_size) options.request_size = defaults.request_size;
  options.read_percent = options.read_percent.value_or(defaults.read_percent);
  options.queue_depth = options.queue_depth.value_or(defaults.queue_depth);
  options.payload_mode = options.payload_mode.value_or(defaults.payload_mode);
  options.image_count = options.image_count.value_or(defaults.image_count);
  options.rate = options.rate.value_or(has_fleet_traffic(options.workload)
                                           ? fleet_requests_per_disk_second * options.disk_count
                                           : 0);
  options.seed = options.seed.value_or(default_seed);
  if (options.workload == Workload::production) {
    options.should_prefill = true;
    if (options.fill_size == 0)
      options.fill_size = std::min(production_fill_size, options.disk_size);
  }
  if (options.fill_size == 0) options.fill_size = options.disk_size;
  options.should_keep_disks |= !options.history_path.empty();
  VARVE_RETURN_IF_ERROR(validate_options(options));
  return options;
}

}  // namespace varve::bench
