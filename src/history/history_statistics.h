#pragma once

#include "history/disk_head.h"
#include "history/history_context.h"

// Summaries of a head for administrators. The cost of most is independent of the history's length.
namespace varve::history {

inline constexpr size_t max_timeline_bucket_count = 4096;
// Compression saves less than this share of incompressible data.
inline constexpr double max_burst_compressibility = 0.15;

// The entries whose timestamps are in [start_time, end_time).
struct TimelineBucket {
  WallTime start_time;
  WallTime end_time;
  // first_sequence is last_sequence + 1 if the bucket is empty. Restoring to first_sequence - 1
  // gives the state at start_time.
  SequenceNumber first_sequence{};
  SequenceNumber last_sequence{};
  // compressed_bytes / written_bytes is near one for encrypted data.
  WriteTotals totals;
};

// Returns exact sums for bucket_count buckets of bucket_duration from start_time, reading at most
// one chunk per bucket. Times outside the retained history yield empty buckets. No bucket ends
// after end_time.
Task<Result<std::vector<TimelineBucket>>> read_timeline(HistoryContext& context, DiskHead head,
                                                        WallTime start_time,
                                                        Duration bucket_duration,
                                                        size_t bucket_count,
                                                        WallTime end_time = WallTime::max());

struct IncompressibleWrites {
  uint64_t byte_count = 0;
  WallTime first_time;
  WallTime last_time;
};

// Sums the incompressible writes in bucket. Unlike the totals, this shows them beside compressible
// ones, but it reads every entry.
Task<Result<IncompressibleWrites>> sum_incompressible_writes(HistoryContext& context, DiskHead head,
                                                             TimelineBucket bucket);

// Before deduplication, compression and replication.
struct DiskUsage {
  // The blocks of the last state that are not all zero.
  uint64_t live_bytes = 0;
  // True if the map is so fragmented that live_bytes was extrapolated from samples.
  bool is_estimate = false;
  // The block versions that the retained entries wrote.
  uint64_t history_bytes = 0;
};

Task<Result<DiskUsage>> measure_disk_usage(HistoryContext& context, DiskHead head);

}  // namespace varve::history
