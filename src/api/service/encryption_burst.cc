#include "api/service/encryption_burst.h"

#include <algorithm>
#include <deque>

#include "history/history_statistics.h"

namespace varve::api {
namespace {

constexpr int64_t max_burst_gap_ns = 1s / 1ns;
// A burst has at least this many bytes, or this share of the bytes of the largest one.
constexpr uint64_t min_burst_bytes = 64 * kibibyte;
constexpr double min_burst_fraction = 0.1;

// All times with writes are read at this resolution, so the bursts do not depend on the range.
constexpr int64_t scan_resolution_ns = 250ms / 1ns;
// A first pass at this resolution, or a lower one, skips the times without writes.
constexpr int64_t max_overview_resolution_ns = 2s / 1ns;
constexpr int64_t max_scan_bucket_count = 2048;

constexpr size_t max_zoomed_burst_count = 16;
constexpr int64_t zoom_bucket_count = 32;
constexpr int max_zoom_count = 4;
constexpr int64_t zoom_resolution_ns = 1ms / 1ns;

bool is_incompressible(const admin::TimelineBucket& bucket) {
  return bucket.written_bytes() > 0 &&
         compute_compressibility(bucket) < history::max_burst_compressibility;
}

uint64_t get_incompressible_bytes(const admin::TimelineBucket& bucket) {
  return is_incompressible(bucket) ? bucket.written_bytes() : bucket.incompressible_bytes();
}

struct BurstCandidate {
  Burst burst;
  int64_t first_bucket_end_time_ns = 0;  // The first write of burst precedes it.
};

// Groups buckets of at most scan_resolution_ns, which it gets in order, into bursts.
class BurstCollector {
 public:
  void add_bucket(const admin::TimelineBucket& bucket) {
    if (bucket.written_bytes() == 0) return;
    while (!window_.empty() &&
           bucket.start_time_ns() - window_.front().end_time_ns() >= scan_resolution_ns) {
      window_.pop_front();
    }
    window_.push_back(bucket);
    uint64_t window_bytes = 0;
    for (const auto& element : window_) window_bytes += get_incompressible_bytes(element);
    // Compressible writes, such as those of a log, hide no burst that is large enough by itself.
    if (window_bytes < min_burst_bytes && !is_incompressible(bucket)) return;
    for (size_t index = 0; index < window_.size(); ++index) {
      if (window_[index].start_time_ns() >= collected_time_ns_) collect_bucket(index);
    }
  }

  std::vector<BurstCandidate> take_candidates() { return std::move(candidates_); }

 private:
  void collect_bucket(size_t window_index) {
    const admin::TimelineBucket& bucket = window_[window_index];
    if (get_incompressible_bytes(bucket) == 0) return;
    // The times of the writes keep the gaps independent of the buckets' boundaries.
    const int64_t first_time_ns =
        std::max(bucket.start_time_ns(), bucket.first_incompressible_time_ns());
    if (candidates_.empty() || first_time_ns - last_write_time_ns_ > max_burst_gap_ns) {
      // A node of cluster version 2 does not count the incompressible writes of a mixed bucket.
      const admin::TimelineBucket& first = window_[window_index - (window_index > 0 ? 1 : 0)];
      candidates_.push_back(
          {{.start_time_ns = first.start_time_ns(), .first_sequence = first.first_sequence()},
           bucket.end_time_ns()});
    }
    Burst& burst = candidates_.back().burst;
    burst.end_time_ns = collected_time_ns_ = bucket.end_time_ns();
    last_write_time_ns_ = bucket.last_incompressible_time_ns() != 0
                              ? bucket.last_incompressible_time_ns()
                              : bucket.end_time_ns();
    burst.incompressible_bytes += get_incompressible_bytes(bucket);
  }

  // The buckets that may have a write within scan_resolution_ns before one of the last bucket.
  std::deque<admin::TimelineBucket> window_;
  int64_t collected_time_ns_ = 0;   // The end of the last candidate.
  int64_t last_write_time_ns_ = 0;  // Of that candidate.
  std::vector<BurstCandidate> candidates_;
};

// Passes the buckets of [from_time_ns, end_time_ns) to collector.
Task<Status> scan_interval(TimelineReader read_timeline, int64_t from_time_ns, int64_t end_time_ns,
                           BurstCollector& collector) {
  constexpr int64_t max_query_duration_ns = scan_resolution_ns * max_scan_bucket_count;
  for (int64_t time_ns = from_time_ns; time_ns < end_time_ns; time_ns += max_query_duration_ns) {
    const int64_t duration_ns = std::min(max_query_duration_ns, end_time_ns - time_ns);
    VARVE_CO_ASSIGN_OR_RETURN(
        const Timeline timeline,
        co_await read_timeline(time_ns, time_ns + duration_ns - 1,
                               divide_rounding_up(duration_ns, scan_resolution_ns)));
    for (const admin::TimelineBucket& bucket : timeline) collector.add_bucket(bucket);
  }
  co_return Status();
}

// Like scan_interval, but skips the times without writes.
Task<Status> scan_written_intervals(TimelineReader read_timeline, int64_t from_time_ns,
                                    int64_t end_time_ns, BurstCollector& collector) {
  const int64_t bucket_count = std::clamp((end_time_ns - from_time_ns) / max_overview_resolution_ns,
                                          int64_t{1}, max_scan_bucket_count);
  VARVE_CO_ASSIGN_OR_RETURN(const Timeline overview,
                            co_await read_timeline(from_time_ns, end_time_ns - 1, bucket_count));
  const auto has_writes = [](const auto& bucket) { return bucket.written_bytes() > 0; };
  for (auto first = std::ranges::find_if(overview, has_writes); first != overview.end();) {
    const auto end = std::find_if_not(first, overview.end(), has_writes);
    VARVE_CO_RETURN_IF_ERROR(co_await scan_interval(read_timeline, first->start_time_ns(),
                                                    std::prev(end)->end_time_ns(), collector));
    first = std::find_if(end, overview.end(), has_writes);
  }
  co_return Status();
}

// Advances the start of candidate to its first incompressible write.
Task<Status> find_burst_start(BurstCandidate& candidate, TimelineReader read_timeline) {
  Burst& burst = candidate.burst;
  int64_t end_time_ns = candidate.first_bucket_end_time_ns;
  for (int zoom_count = 0; zoom_count < max_zoom_count; ++zoom_count) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const Timeline timeline,
        co_await read_timeline(burst.start_time_ns, end_time_ns - 1, zoom_bucket_count));
    auto first = std::ranges::find_if(timeline, get_incompressible_bytes);
    if (first == timeline.end()) break;
    end_time_ns = first->end_time_ns();
    const bool is_exact = end_time_ns - first->start_time_ns() <= zoom_resolution_ns;
    if (!is_exact && first != timeline.begin()) --first;  // As in collect_bucket.
    burst.start_time_ns = first->start_time_ns();
    burst.first_sequence = first->first_sequence();
    if (is_exact) break;
  }
  co_return Status();
}

}  // namespace

double compute_compressibility(const admin::TimelineBucket& bucket) {
  if (bucket.written_bytes() == 0) return 0;
  return std::max(0.0, 1 - static_cast<double>(bucket.compressed_bytes()) / bucket.written_bytes());
}

bool Burst::may_continue_from(int64_t time_ns) const {
  return start_time_ns - time_ns <= max_burst_gap_ns + 2 * scan_resolution_ns;
}

Task<Result<std::vector<Burst>>> find_bursts(Timeline overview, TimelineReader read_timeline) {
  std::vector<Burst> bursts;
  if (overview.empty()) co_return bursts;
  const int64_t from_time_ns = overview.front().start_time_ns();
  BurstCollector collector;
  VARVE_CO_RETURN_IF_ERROR(co_await scan_written_intervals(
      read_timeline, from_time_ns - burst_lookback.count(), from_time_ns, collector));
  VARVE_CO_RETURN_IF_ERROR(co_await scan_written_intervals(
      read_timeline, from_time_ns, overview.back().end_time_ns(), collector));
  std::vector<BurstCandidate> candidates = collector.take_candidates();
  std::erase_if(candidates, [&](const BurstCandidate& candidate) {
    return candidate.burst.end_time_ns <= from_time_ns;
  });
  std::ranges::sort(candidates, std::greater(), [](const BurstCandidate& candidate) {
    return candidate.burst.incompressible_bytes;
  });
  for (BurstCandidate& candidate : candidates) {
    const uint64_t byte_count = candidate.burst.incompressible_bytes;
    if (byte_count < min_burst_bytes &&
        byte_count < min_burst_fraction * candidates[0].burst.incompressible_bytes) {
      break;
    }
    if (bursts.size() < max_zoomed_burst_count)
      VARVE_CO_RETURN_IF_ERROR(co_await find_burst_start(candidate, read_timeline));
    bursts.push_back(candidate.burst);
  }
  std::ranges::sort(bursts, {}, &Burst::start_time_ns);
  co_return bursts;
}

}  // namespace varve::api
