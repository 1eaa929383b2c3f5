#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "checker/payload.h"

namespace varve::bench {

enum class Workload {
  uniform,
  sequential,
  fleet,
  production,
  database,
  boot_storm,
  upgrade,
  unaligned
};

// The parameters of a whole run. All shards get the same ones, except for shard_index and paths.
// resolve_options gives each absent value the default of the workload.
struct BenchOptions {
  Workload workload = Workload::uniform;
  uint32_t disk_count = 16;
  uint64_t disk_size = 256 * mebibyte;
  // Stays absent for the workloads that draw their own sizes.
  std::optional<uint64_t> request_size;
  std::optional<uint32_t> read_percent;
  std::optional<uint32_t> queue_depth;  // Per disk.
  std::optional<double> rate;           // Requests per second over all disks; zero is closed-loop.
  std::optional<checker::PayloadMode> payload_mode;
  // The disks are clones of this many generated images, or empty if it is zero.
  std::optional<uint32_t> image_count;
  // The prefix of each image, or with should_prefill of each disk, that holds data at the start.
  // Zero is the whole disk. For the production workload, see FillLayout.
  uint64_t fill_size = 0;
  bool should_prefill = false;
  // The share of the production workload's writes that replace filled data.
  uint32_t overwrite_percent = 25;
  ByteSpan corpus;  // See PayloadCodec.

  Duration warmup = 0s;
  Duration duration = 10s;
  Duration interval = 1s;
  // A disk that completes nothing for request_timeout reconnects; after failure_timeout it fails.
  Duration request_timeout = 10s;
  Duration failure_timeout = 2min;
  Duration drain_timeout = 1min;

  uint32_t thread_count = 4;
  std::vector<std::string> nbd_addresses;  // Empty for all nodes that are up.
  std::optional<uint64_t> seed;            // Determines the data and the disk names.
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  std::optional<WallTime> start_time;  // Of the warm-up.
  std::string barrier_address;         // Of shard 0. Excludes start_time.
  std::string history_path;
  bool should_keep_disks = false;
};

// Whether the disks have the fleet's rates, bursts, sizes and alignments.
inline bool has_fleet_traffic(Workload workload) {
  return workload == Workload::fleet || workload == Workload::production;
}

const std::map<std::string, Workload>& get_workloads_by_name();
std::string get_workload_name(Workload workload);
// Returns options with defaults applied, or kInvalidArgument naming the command-line option.
Result<BenchOptions> resolve_options(BenchOptions options, uint64_t default_seed);

}  // namespace varve::bench
