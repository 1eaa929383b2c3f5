#include "history/history_statistics.h"

#include "history/history_index.h"
#include "history/history_queries.h"
#include "history/map_scanner.h"
#include "runtime/combinators.h"

namespace varve::history {

namespace {

constexpr size_t max_concurrent_reads = 16;
// A map of more extents or blocks than these is sampled: the address space is divided into strata,
// and a prefix of each is scanned.
constexpr uint64_t max_exact_extent_count = 256 * kibibyte;
constexpr uint64_t max_exact_block_count = 4 * mebibyte;
constexpr uint64_t stratum_count = 128;
constexpr size_t max_batches_per_stratum = 8;

struct LiveBlockCount {
  uint64_t count = 0;
  bool is_estimate = false;
};

Task<Status> count_live_blocks(HistoryContext& context, const MapStack& stack, uint64_t first_block,
                               uint64_t end_block, size_t max_batch_count, LiveBlockCount& total) {
  MapScanner scanner(context, stack, ScanMode::addresses_only, first_block, end_block);
  uint64_t count = 0;
  for (size_t batch_count = 0; !scanner.is_done() && batch_count < max_batch_count; ++batch_count) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, co_await scanner.read_batch());
    for (const Extent& extent : extents) {
      // A scan skips a gap of any length at no cost, so a leading one is no sample of the density.
      if (count == 0) first_block = extent.first_block;
      count += extent.is_zero ? 0 : extent.get_block_count();
    }
  }
  if (!scanner.is_done()) {
    const double scale = static_cast<double>(end_block - first_block) /
                         static_cast<double>(scanner.get_position() - first_block);
    count = static_cast<uint64_t>(static_cast<double>(count) * scale);
    total.is_estimate = true;
  }
  total.count += count;
  co_return Status();
}

}  // namespace

Task<Result<std::vector<TimelineBucket>>> read_timeline(HistoryContext& context, DiskHead head,
                                                        WallTime start_time,
                                                        Duration bucket_duration,
                                                        size_t bucket_count, WallTime end_time) {
  if (bucket_count == 0 || bucket_count > max_timeline_bucket_count || start_time < WallTime() ||
      bucket_duration <= 0ns ||
      bucket_duration > (WallTime::max() - start_time) / static_cast<int64_t>(bucket_count)) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "bucket_count={} must be 1 to {}, and buckets of bucket_duration={} ns "
                         "must be non-empty and lie between the years 1970 and 2262",
                         bucket_count, max_timeline_bucket_count, bucket_duration.count());
  }
  const auto get_boundary = [&](size_t index) {
    return std::min(end_time, start_time + bucket_duration * static_cast<int64_t>(index));
  };
  std::vector<HistoryPosition> positions(bucket_count + 1);
  const auto find_position = [&](size_t index) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(
        positions[index], co_await find_position_at_time(context, head, get_boundary(index) - 1ns));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(positions.size(), max_concurrent_reads, find_position));
  std::vector<TimelineBucket> buckets;
  for (size_t index = 0; index < bucket_count; ++index) {
    const HistoryPosition& before = positions[index];
    const HistoryPosition& after = positions[index + 1];
    buckets.push_back({get_boundary(index), get_boundary(index + 1), get_next(before.sequence),
                       after.sequence, after.totals - before.totals});
  }
  co_return buckets;
}

Task<Result<IncompressibleWrites>> sum_incompressible_writes(HistoryContext& context, DiskHead head,
                                                             TimelineBucket bucket) {
  constexpr uint64_t max_entry_count = 4096;
  IncompressibleWrites writes;
  for (SequenceNumber sequence = bucket.first_sequence; sequence <= bucket.last_sequence;) {
    const uint64_t entry_count = get_value(bucket.last_sequence) - get_value(sequence) + 1;
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<HistoryEntry> entries,
                              co_await read_history_entries(
                                  context, head, sequence, std::min(entry_count, max_entry_count)));
    for (const HistoryEntry& entry : entries) {
      if (entry.compressed_percent <= 100 * (1 - max_burst_compressibility)) continue;
      if (writes.byte_count == 0) writes.first_time = entry.timestamp;
      writes.last_time = entry.timestamp;
      writes.byte_count += entry.length;
    }
    sequence = get_next(sequence, entries.size());
    co_await yield_if_due(Priority::fold);
  }
  co_return writes;
}

Task<Result<DiskUsage>> measure_disk_usage(HistoryContext& context, DiskHead head) {
  VARVE_CO_ASSIGN_OR_RETURN(const MapStack stack,
                            co_await load_stack_at(context, head, head.last_sequence));
  uint64_t extent_count = 0;
  uint64_t stored_count = head.open_update_count;
  uint64_t shadowed_count = 0;
  for (const LayerReference& layer : stack.layers) {
    extent_count += layer.extent_count;
    stored_count += layer.stored_block_count;
    shadowed_count += std::min(layer.stored_block_count, layer.shadowed_block_count);
  }
  const bool is_small =
      extent_count <= max_exact_extent_count && stored_count <= max_exact_block_count;
  const uint64_t part_count = is_small ? 1 : stratum_count;
  const uint64_t block_count = divide_rounding_up(head.size_bytes, block_size);
  LiveBlockCount live;
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(part_count, max_concurrent_reads, [&](size_t index) {
        return count_live_blocks(context, stack, block_count * index / part_count,
                                 block_count * (index + 1) / part_count,
                                 is_small ? SIZE_MAX : max_batches_per_stratum, live);
      }));
  if (live.is_estimate) live.count = std::min(live.count, stored_count - shadowed_count);
  co_return DiskUsage{live.count * block_size, live.is_estimate,
                      (head.totals - head.oldest_totals).stored_block_count * block_size};
}

}  // namespace varve::history
