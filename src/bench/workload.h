#pragma once

#include <random>

#include "bench/bench_options.h"

namespace varve::bench {

// Knuth's MMIX generator: eight bytes of state per disk. Only its high bits are used.
using RandomEngine =
    std::linear_congruential_engine<uint64_t, 6364136223846793005, 1442695040888963407, 0>;

struct DiskRequest {
  bool is_read = false;
  uint64_t offset = 0;
  uint32_t length = 0;
  checker::ContentId content{};  // Of a write.
};

// The content of the filled prefix of a disk, and of an image. Both are unique within a run.
checker::ContentId get_prefill_content(const BenchOptions& options, uint32_t disk_index);
checker::ContentId get_image_content(const BenchOptions& options, uint32_t image_index);

// The extents of a disk that hold data at the start. The production workload spreads them over the
// disk, and gives a disk a share of all filled bytes that equals its share of the requests, so that
// a busy disk's data is as cold as any other. Other workloads fill one prefix.
struct FillLayout {
  uint64_t extent_count = 1;
  uint64_t extent_size = 0;
  uint64_t stride = 0;  // From the start of one extent to that of the next. The first is at zero.
};
FillLayout get_fill_layout(const BenchOptions& options, uint32_t disk_index);

// The requests of one disk, a function of the seed and disk_index. docs/benchmarking.md describes
// the workloads. options is resolved, and outlives the generator.
class RequestGenerator {
 public:
  RequestGenerator(const BenchOptions& options, uint32_t disk_index);

  DiskRequest generate_request();
  // For an open loop: returns when the next request is due, from the start of the run.
  Duration generate_due_time();

 private:
  uint64_t draw_below(uint64_t limit);
  double draw_fraction();
  uint32_t draw_fleet_size();
  uint64_t advance_cursor(uint32_t length, uint64_t end_offset);
  void place_fleet_request(DiskRequest& request);
  void place_production_request(DiskRequest& request);
  void place_database_request(DiskRequest& request);
  void place_boot_request(DiskRequest& request);

  const BenchOptions& options_;
  uint32_t disk_index_;
  FillLayout fill_layout_;
  RandomEngine random_;
  uint64_t request_count_ = 0;
  uint64_t cursor_ = 0;
  DiskRequest last_write_;
  uint64_t pass_count_ = 0;  // How often cursor_ has wrapped.
  bool is_unaligned_ = false;
  double mean_rate_ = 0;
  std::optional<double> burst_start_seconds_;  // Of the current or next burst.
  double due_seconds_ = 0;
};

}  // namespace varve::bench
