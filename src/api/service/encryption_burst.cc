#include "api/service/encryption_burst.h"

#include <algorithm>
#include <optional>

#include "history/history_statistics.h"

namespace varve::api {
namespace {

constexpr int64_t max_burst_gap_ns = 1s / 1ns;
// A burst has at least this many bytes, or this share of the bytes of the largest one.
constexpr uint64_t min_burst_bytes = 64 * kibibyte;
constexpr double min_burst_fraction = 0.1;

// A row of the chart can span hours, in which other writes would hide a burst.
constexpr int64_t scan_resolution_ns = 250ms / 1ns;
constexpr int64_t max_scan_bucket_count = 2048;

constexpr size_t max_zoomed_burst_count = 16;
constexpr int64_t zoom_bucket_count = 64;
constexpr int max_zoom_count = 10;
constexpr int64_t zoom_resolution_ns = 1ms / 1ns;

struct BurstCandidate {
  size_t first_bucket_index = 0;
  Burst burst;
};

bool is_incompressible(const admin::TimelineBucket& bucket) {
  return compute_compressibility(bucket) < history::max_burst_compressibility;
}

uint64_t get_incompressible_bytes(const admin::TimelineBucket& bucket) {
  return is_incompressible(bucket) ? bucket.written_bytes() : 0;
}

// Compressible writes, such as those of a log, hide no burst that is large enough by itself.
uint64_t get_burst_bytes(const admin::TimelineBucket& bucket) {
  if (is_incompressible(bucket)) return bucket.written_bytes();
  return bucket.incompressible_bytes() >= min_burst_bytes ? bucket.incompressible_bytes() : 0;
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

// Returns the first bucket of the burst, from ever shorter timelines around timeline[bucket_index].
Task<Result<admin::TimelineBucket>> find_burst_start(Timeline timeline, size_t bucket_index,
                                                     TimelineReader read_timeline) {
  for (int zoom_count = 0; zoom_count < max_zoom_count; ++zoom_count) {
    // The bucket before the incompressible ones may hold the first writes of the burst.
    size_t first_index = bucket_index;
    while (first_index > 0 && get_incompressible_bytes(timeline[first_index - 1]) > 0)
      --first_index;
    bucket_index = first_index;
    const admin::TimelineBucket& bucket = timeline[bucket_index];
    if (bucket.end_time_ns() - bucket.start_time_ns() <= zoom_resolution_ns) break;
    VARVE_CO_ASSIGN_OR_RETURN(
        Timeline zoomed_timeline,
        co_await read_timeline(timeline[bucket_index - (bucket_index > 0 ? 1 : 0)].start_time_ns(),
                               bucket.end_time_ns() - 1, zoom_bucket_count));
    const std::optional<size_t> change_index = find_change_point(zoomed_timeline);
    if (!change_index) break;
    timeline = std::move(zoomed_timeline);
    bucket_index = *change_index;
  }
  co_return timeline[bucket_index];
}

// Replaces each bucket in which other writes could hide a burst by buckets of scan_resolution_ns.
Task<Result<Timeline>> subdivide_buckets(Timeline timeline, TimelineReader read_timeline) {
  const auto may_hide_burst = [](const admin::TimelineBucket& bucket) {
    return !is_incompressible(bucket) && bucket.written_bytes() > 0 &&
           bucket.end_time_ns() - bucket.start_time_ns() > 2 * scan_resolution_ns;
  };
  constexpr int64_t max_query_duration_ns = scan_resolution_ns * max_scan_bucket_count;
  Timeline subdivided;
  for (auto first = timeline.begin(); first != timeline.end();) {
    if (!may_hide_burst(*first)) {
      subdivided.push_back(*first++);
      continue;
    }
    const auto end = std::find_if_not(first, timeline.end(), may_hide_burst);
    const int64_t end_time_ns = std::prev(end)->end_time_ns();
    for (int64_t time_ns = first->start_time_ns(); time_ns < end_time_ns;
         time_ns += max_query_duration_ns) {
      const int64_t duration_ns = std::min(max_query_duration_ns, end_time_ns - time_ns);
      VARVE_CO_ASSIGN_OR_RETURN(
          const Timeline part,
          co_await read_timeline(time_ns, time_ns + duration_ns - 1,
                                 divide_rounding_up(duration_ns, scan_resolution_ns)));
      subdivided.insert(subdivided.end(), part.begin(), part.end());
    }
    first = end;
  }
  co_return subdivided;
}

std::vector<BurstCandidate> group_incompressible_buckets(const Timeline& timeline) {
  std::vector<BurstCandidate> candidates;
  for (size_t index = 0; index < timeline.size(); ++index) {
    const admin::TimelineBucket& bucket = timeline[index];
    if (get_burst_bytes(bucket) == 0) continue;
    if (candidates.empty() ||
        bucket.start_time_ns() - candidates.back().burst.end_time_ns > max_burst_gap_ns) {
      const admin::TimelineBucket& previous = timeline[index - (index > 0 ? 1 : 0)];
      candidates.push_back({index,
                            {.start_time_ns = previous.start_time_ns(),
                             .first_sequence = previous.first_sequence()}});
    }
    candidates.back().burst.end_time_ns = bucket.end_time_ns();
    candidates.back().burst.incompressible_bytes += get_burst_bytes(bucket);
  }
  return candidates;
}

}  // namespace

double compute_compressibility(const admin::TimelineBucket& bucket) {
  if (bucket.written_bytes() == 0) return 0;
  return std::max(0.0, 1 - static_cast<double>(bucket.compressed_bytes()) / bucket.written_bytes());
}

Task<Result<std::vector<Burst>>> find_bursts(Timeline overview, TimelineReader read_timeline) {
  std::vector<Burst> bursts;
  if (overview.empty()) co_return bursts;
  const int64_t from_time_ns = overview.front().start_time_ns();
  const int64_t to_time_ns = overview.back().end_time_ns() - 1;
  const int64_t bucket_count = std::clamp((to_time_ns - from_time_ns) / scan_resolution_ns,
                                          zoom_bucket_count, max_scan_bucket_count);
  VARVE_CO_ASSIGN_OR_RETURN(Timeline timeline,
                            co_await read_timeline(from_time_ns, to_time_ns, bucket_count));
  VARVE_CO_ASSIGN_OR_RETURN(timeline,
                            co_await subdivide_buckets(std::move(timeline), read_timeline));
  std::vector<BurstCandidate> candidates = group_incompressible_buckets(timeline);
  std::ranges::sort(candidates, std::greater(), [](const BurstCandidate& candidate) {
    return candidate.burst.incompressible_bytes;
  });
  for (auto& [first_bucket_index, burst] : candidates) {
    if (burst.incompressible_bytes < min_burst_bytes &&
        burst.incompressible_bytes <
            min_burst_fraction * candidates[0].burst.incompressible_bytes) {
      break;
    }
    // Among compressible writes the change point could lie after the first write of the burst.
    if (bursts.size() < max_zoomed_burst_count && is_incompressible(timeline[first_bucket_index])) {
      VARVE_CO_ASSIGN_OR_RETURN(
          const auto start, co_await find_burst_start(timeline, first_bucket_index, read_timeline));
      burst.start_time_ns = start.start_time_ns();
      burst.first_sequence = start.first_sequence();
    }
    bursts.push_back(burst);
  }
  std::ranges::sort(bursts, {}, &Burst::start_time_ns);
  co_return bursts;
}

}  // namespace varve::api
