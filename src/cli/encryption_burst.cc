#include "cli/encryption_burst.h"

#include <algorithm>
#include <optional>

namespace varve::cli {
namespace {

// A burst saves less than this share by compression, and has at least min_burst_share of the
// incompressible bytes of the largest such bucket.
constexpr double max_burst_compressibility = 0.15;
constexpr double min_burst_share = 0.1;
constexpr int max_zoom_count = 10;
constexpr int64_t resolution_ns = 1'000'000;

uint64_t get_incompressible_bytes(const admin::TimelineBucket& bucket) {
  return compute_compressibility(bucket) < max_burst_compressibility ? bucket.written_bytes() : 0;
}

// Returns the start of the suffix in which incompressible bytes most outweigh the others.
std::optional<size_t> find_change_point(const Timeline& timeline) {
  std::optional<size_t> best_index;
  double best_excess = 0;
  double excess = 0;
  for (size_t index = timeline.size(); index-- > 0;) {
    excess += 2.0 * get_incompressible_bytes(timeline[index]) - timeline[index].written_bytes();
    if (excess <= best_excess) continue;
    best_excess = excess;
    best_index = index;
  }
  return best_index;
}

}  // namespace

double compute_compressibility(const admin::TimelineBucket& bucket) {
  if (bucket.written_bytes() == 0) return 0;
  return std::max(0.0, 1 - static_cast<double>(bucket.compressed_bytes()) / bucket.written_bytes());
}

std::vector<bool> find_bursts(const Timeline& timeline) {
  uint64_t peak_bytes = 1;
  for (const auto& bucket : timeline)
    peak_bytes = std::max(peak_bytes, get_incompressible_bytes(bucket));
  std::vector<bool> is_burst;
  is_burst.reserve(timeline.size());
  for (const auto& bucket : timeline) {
    is_burst.push_back(get_incompressible_bytes(bucket) >= min_burst_share * peak_bytes);
  }
  return is_burst;
}

Task<Result<uint64_t>> find_burst_start(Timeline timeline, size_t bucket_index,
                                        TimelineReader read_timeline) {
  for (int zoom_count = 0; zoom_count < max_zoom_count; ++zoom_count) {
    // Small buckets of the burst are not flagged, and the one before them may hold its first
    // writes.
    size_t first_index = bucket_index;
    while (first_index > 0 && get_incompressible_bytes(timeline[first_index - 1]) > 0)
      --first_index;
    bucket_index = first_index;
    const admin::TimelineBucket& bucket = timeline[bucket_index];
    if (bucket.end_time_ns() - bucket.start_time_ns() <= resolution_ns) break;
    VARVE_CO_ASSIGN_OR_RETURN(
        Timeline zoomed_timeline,
        co_await read_timeline(timeline[bucket_index - (bucket_index > 0 ? 1 : 0)].start_time_ns(),
                               bucket.end_time_ns() - 1));
    const std::optional<size_t> change_index = find_change_point(zoomed_timeline);
    if (!change_index) break;
    timeline = std::move(zoomed_timeline);
    bucket_index = *change_index;
  }
  co_return timeline[bucket_index].first_sequence();
}

}  // namespace varve::cli
