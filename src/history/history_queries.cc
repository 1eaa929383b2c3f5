#include "history/history_queries.h"

#include <absl/time/time.h>

#include "history/history_index.h"
#include "history/layer_writer.h"

namespace varve::history {

namespace {

std::string format_timestamp(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ",
                          absl::FromUnixNanos(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

}  // namespace

Task<Result<DiskHead>> load_disk_head(HistoryContext& context, Hash head_hash) {
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer object, co_await context.get_store().get(head_hash));
  co_return DiskHead::decode(object);
}

Task<Result<SequenceNumber>> find_sequence_at_time(HistoryContext& context, DiskHead head,
                                                   WallTime time) {
  if (time < head.oldest_timestamp) {
    co_return make_error(
        StatusCode::kOutOfRange, "time {} is outside the valid range {} (sequence {}) to now",
        format_timestamp(time), format_timestamp(head.oldest_timestamp), head.oldest_sequence);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const HistoryPosition position,
                            co_await find_position_at_time(context, head, time));
  co_return position.sequence;
}

Task<Result<std::vector<HistoryEntry>>> read_history_entries(HistoryContext& context, DiskHead head,
                                                             SequenceNumber first_sequence,
                                                             size_t max_count) {
  if (first_sequence <= head.oldest_sequence || first_sequence > get_next(head.last_sequence)) {
    co_return make_error(StatusCode::kOutOfRange,
                         "sequence {} is outside the valid range of entries {} to {}",
                         first_sequence, get_next(head.oldest_sequence), head.last_sequence);
  }
  const SequenceNumber after_sequence{get_value(first_sequence) - 1};
  const SequenceNumber last_sequence =
      get_next(after_sequence, std::min<uint64_t>(max_count, get_value(head.last_sequence)));
  VARVE_CO_ASSIGN_OR_RETURN(const auto interval,
                            co_await find_interval(context, head, after_sequence));
  VARVE_CO_ASSIGN_OR_RETURN(
      std::vector<StoredChunk> chunks,
      co_await read_chunks(context, *interval, after_sequence, last_sequence));
  std::vector<HistoryEntry> entries;
  for (StoredChunk& chunk : chunks) {
    VARVE_CO_ASSIGN_OR_RETURN(
        std::vector<HistoryEntry> chunk_entries,
        co_await decode_entries(std::move(chunk), after_sequence, last_sequence));
    std::ranges::move(chunk_entries, std::back_inserter(entries));
  }
  co_return entries;
}

Task<Result<std::unique_ptr<BlockMap>>> open_block_map_at(HistoryContext& context, DiskHead head,
                                                          SequenceNumber sequence) {
  VARVE_CO_ASSIGN_OR_RETURN(MapStack stack, co_await load_stack_at(context, head, sequence));
  co_return std::make_unique<BlockMap>(context, std::move(stack));
}

Task<Result<Checkpoint>> write_checkpoint_at(HistoryContext& context, DiskHead head,
                                             SequenceNumber sequence, store::ObjectWriter& writer) {
  VARVE_CO_ASSIGN_OR_RETURN(MapStack stack, co_await load_stack_at(context, head, sequence));
  co_return co_await flush_overlay(context, std::move(stack), writer);
}

}  // namespace varve::history
