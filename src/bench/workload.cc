#include "bench/workload.h"

#include <cmath>

namespace varve::bench {
namespace {

// A write id is a disk's index plus one, then its request number. Ids without a disk are shared:
// the passes of an upgrade, and above them the images.
constexpr int request_number_bits = 40;
constexpr uint64_t first_image_write_id = uint64_t{1} << (request_number_bits - 1);

// A partition that starts at sector 63.
constexpr uint64_t unaligned_shift = 63 * checker::sector_size % block_size;

// The fleet: one disk in 50 is hot, and the hot disks carry 60% of the requests. One in 5 runs at
// 100 times its mean for 0.5% of the time, and one in 10 is unaligned.
constexpr uint32_t disks_per_hot_disk = 50;
constexpr double hot_request_fraction = 0.6;
constexpr uint32_t disks_per_bursty_disk = 5;
constexpr double burst_factor = 100;
constexpr double burst_seconds = 0.25;
constexpr double burst_period_seconds = 50;
constexpr double off_burst_factor =
    (burst_period_seconds - burst_factor * burst_seconds) / (burst_period_seconds - burst_seconds);
constexpr uint32_t disks_per_unaligned_disk = 10;

// Pairs of size and share in per mille. The mean is 31 KiB.
constexpr std::pair<uint32_t, uint32_t> fleet_sizes[] = {
    {512, 40},           {2 * kibibyte, 30},   {4 * kibibyte, 450},
    {8 * kibibyte, 130}, {16 * kibibyte, 130}, {32 * kibibyte, 70},
    {64 * kibibyte, 70}, {128 * kibibyte, 50}, {256 * kibibyte, 18},
    {512 * kibibyte, 9}, {mebibyte, 3}};

// The production workload: one write in 5 repeats the range of its disk's previous write.
constexpr uint64_t production_extent_size = 2 * mebibyte;
constexpr uint32_t writes_per_rewrite = 5;

constexpr uint32_t database_page_size = 16 * kibibyte;
constexpr uint64_t max_commit_sector_count = 16;
constexpr uint64_t boot_run_request_count = 16;

uint64_t get_write_id(uint32_t disk_index, uint64_t request_number) {
  return uint64_t{disk_index + 1} << request_number_bits | request_number;
}

RandomEngine create_engine(uint64_t seed, uint64_t stream_index) {
  std::seed_seq sequence{seed, seed >> 32, stream_index};
  return RandomEngine(sequence);
}

uint64_t scale_random(uint64_t random, uint64_t limit) {
  return static_cast<uint64_t>(static_cast<unsigned __int128>(random) * limit >> 64);
}

// A fill has one content for the whole range, and a repeating one would make that 64 KiB of data.
checker::ContentId make_fill_content(const BenchOptions& options, uint64_t write_id) {
  const bool is_compressible = options.payload_mode == checker::PayloadMode::compressible;
  return checker::make_content_id(
      is_compressible ? checker::PayloadMode::compressible : checker::PayloadMode::incompressible,
      write_id);
}

double compute_fleet_fraction(uint32_t disk_count, uint32_t disk_index) {
  if (disk_count == 1) return 1;
  const auto hot_count = static_cast<double>(divide_rounding_up(disk_count, disks_per_hot_disk));
  // The hot disks are consecutive, so that they spread over the shards, threads and nodes.
  return disk_index < hot_count ? hot_request_fraction / hot_count
                                : (1 - hot_request_fraction) / (disk_count - hot_count);
}

}  // namespace

checker::ContentId get_prefill_content(const BenchOptions& options, uint32_t disk_index) {
  return make_fill_content(options, get_write_id(disk_index, 0));
}

checker::ContentId get_image_content(const BenchOptions& options, uint32_t image_index) {
  return make_fill_content(options, first_image_write_id + image_index);
}

FillLayout get_fill_layout(const BenchOptions& options, uint32_t disk_index) {
  if (options.workload != Workload::production) return {.extent_size = options.fill_size};
  const double fill_size = static_cast<double>(options.fill_size) * options.disk_count *
                           compute_fleet_fraction(options.disk_count, disk_index);
  const uint64_t max_extent_count = options.disk_size / production_extent_size;
  const uint64_t extent_count =
      std::clamp<uint64_t>(std::llround(fill_size / production_extent_size), 1, max_extent_count);
  return {.extent_count = extent_count,
          .extent_size = production_extent_size,
          .stride = max_extent_count / extent_count * production_extent_size};
}

RequestGenerator::RequestGenerator(const BenchOptions& options, uint32_t disk_index)
    : options_(options),
      disk_index_(disk_index),
      fill_layout_(get_fill_layout(options, disk_index)),
      random_(create_engine(*options.seed, disk_index)),
      is_unaligned_(options.workload == Workload::unaligned),
      mean_rate_(*options.rate / options.disk_count) {
  if (!has_fleet_traffic(options.workload)) return;
  mean_rate_ = *options.rate * compute_fleet_fraction(options.disk_count, disk_index);
  is_unaligned_ = draw_below(disks_per_unaligned_disk) == 0 && !options.request_size;
  const bool is_hot = uint64_t{disk_index} * disks_per_hot_disk < options.disk_count;
  if (!is_hot && draw_below(disks_per_bursty_disk) == 0)
    burst_start_seconds_ = draw_fraction() * burst_period_seconds;
}

uint64_t RequestGenerator::draw_below(uint64_t limit) { return scale_random(random_(), limit); }

double RequestGenerator::draw_fraction() { return static_cast<double>(random_() >> 11) * 0x1p-53; }

uint64_t RequestGenerator::advance_cursor(uint32_t length, uint64_t end_offset) {
  if (cursor_ + length > end_offset) {
    cursor_ = 0;
    ++pass_count_;
  }
  return std::exchange(cursor_, cursor_ + length);
}

DiskRequest RequestGenerator::generate_request() {
  DiskRequest request{.is_read = draw_below(100) < *options_.read_percent,
                      .length = static_cast<uint32_t>(options_.request_size.value_or(0))};
  uint64_t write_id = get_write_id(disk_index_, ++request_count_);
  // Reads stay within the prefix that holds data.
  const uint64_t end_offset = request.is_read ? options_.fill_size : options_.disk_size;
  switch (options_.workload) {
    case Workload::uniform:
    case Workload::unaligned:
      request.offset =
          draw_below((end_offset - (is_unaligned_ ? unaligned_shift : 0)) / request.length) *
          request.length;
      break;
    case Workload::sequential:
      request.offset = advance_cursor(request.length, end_offset);
      break;
    case Workload::upgrade:
      request.offset = advance_cursor(request.length, end_offset);
      write_id = 1 + pass_count_;
      break;
    case Workload::fleet:
      place_fleet_request(request);
      break;
    case Workload::production:
      place_production_request(request);
      break;
    case Workload::database:
      place_database_request(request);
      break;
    case Workload::boot_storm:
      place_boot_request(request);
      break;
  }
  if (is_unaligned_) request.offset += unaligned_shift;
  if (!request.is_read)
    request.content = checker::make_content_id(*options_.payload_mode, write_id);
  return request;
}

uint32_t RequestGenerator::draw_fleet_size() {
  uint64_t position = draw_below(1000);
  for (const auto& [size, share] : fleet_sizes) {
    if (position < share) return size;
    position -= share;
  }
  return block_size;
}

// Half of the writes fall into the first eighth of the disk. Reads are uniform, so most find data
// that was written long ago.
void RequestGenerator::place_fleet_request(DiskRequest& request) {
  if (request.length == 0) request.length = draw_fleet_size();
  const uint64_t end_offset = request.is_read ? options_.fill_size : options_.disk_size;
  const uint64_t block_count = (end_offset - request.length) / block_size;
  const double fraction = std::pow(draw_fraction(), request.is_read ? 1 : 3);
  request.offset =
      static_cast<uint64_t>(fraction * static_cast<double>(block_count - 1)) * block_size;
}

// Reads are uniform over the filled extents. Writes that miss those are placed as the fleet's.
void RequestGenerator::place_production_request(DiskRequest& request) {
  if (!request.is_read && last_write_.length > 0 && draw_below(writes_per_rewrite) == 0) {
    request = last_write_;
  } else if (request.is_read || draw_below(100) < options_.overwrite_percent) {
    if (request.length == 0) request.length = draw_fleet_size();
    request.offset = draw_below(fill_layout_.extent_count) * fill_layout_.stride;
    request.offset +=
        draw_below((fill_layout_.extent_size - request.length) / block_size) * block_size;
  } else {
    place_fleet_request(request);
  }
  if (!request.is_read) last_write_ = request;
}

// Four writes in five append a commit to a circular log in the first eighth of the disk. The other
// requests are for random pages after it.
void RequestGenerator::place_database_request(DiskRequest& request) {
  const uint64_t log_size = align_down(options_.fill_size / 8, block_size);
  if (!request.is_read && draw_below(5) != 0) {
    if (request.length == 0)
      request.length = (1 + draw_below(max_commit_sector_count)) * checker::sector_size;
    request.offset = advance_cursor(request.length, log_size);
    return;
  }
  request.length = database_page_size;
  request.offset = log_size + draw_below((options_.fill_size - log_size) / database_page_size) *
                                  database_page_size;
}

// Every disk follows the same sequence of short sequential runs at scattered offsets.
void RequestGenerator::place_boot_request(DiskRequest& request) {
  const uint64_t request_index = request_count_ - 1;
  const uint64_t golden_ratio = 0x9e3779b97f4a7c15;
  const uint64_t slot_count = options_.fill_size / request.length;
  const uint64_t first_slot = scale_random(
      *options_.seed + request_index / boot_run_request_count * golden_ratio, slot_count);
  request.offset =
      (first_slot + request_index % boot_run_request_count) % slot_count * request.length;
}

// A Poisson process whose rate is piecewise constant.
Duration RequestGenerator::generate_due_time() {
  // The time to the next request at the mean rate.
  double remaining_seconds = -std::log1p(-draw_fraction()) / mean_rate_;
  const double end_seconds =
      std::chrono::duration<double>(options_.warmup + options_.duration).count();
  while (burst_start_seconds_ && due_seconds_ < end_seconds) {
    const bool is_in_burst = due_seconds_ >= *burst_start_seconds_;
    const double factor = is_in_burst ? burst_factor : off_burst_factor;
    const double segment_end = *burst_start_seconds_ + (is_in_burst ? burst_seconds : 0);
    if (due_seconds_ + remaining_seconds / factor < segment_end) {
      remaining_seconds /= factor;
      break;
    }
    remaining_seconds -= (segment_end - due_seconds_) * factor;
    due_seconds_ = segment_end;
    if (is_in_burst) *burst_start_seconds_ += burst_period_seconds;
  }
  due_seconds_ = std::min(due_seconds_ + remaining_seconds, end_seconds + 1);
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(due_seconds_));
}

}  // namespace varve::bench
