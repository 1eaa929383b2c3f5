#include "history/history_index.h"

#include "history/overlay.h"
#include "history/page_tree.h"

namespace varve::history {

namespace {

// Returns the first of leaves, or the open interval if there is none.
Task<Result<std::shared_ptr<const Interval>>> load_interval(HistoryContext& context,
                                                            const DiskHead& head,
                                                            PageReferences leaves) {
  if (leaves.empty()) co_return std::make_shared<const Interval>(head.open_interval);
  co_return co_await context.load_page<Interval>(leaves.front().hash);
}

// It takes at most two round trips.
Task<Result<std::vector<StoredChunk>>> load_chunks(HistoryContext& context,
                                                   std::vector<Hash> hashes) {
  std::vector<StoredChunk> chunks;
  if (hashes.empty()) co_return chunks;
  store::ObjectStore& store = context.get_store();
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Buffer> objects,
                            co_await store.get_many(std::move(hashes), store::CachePolicy::retain));
  std::vector<Hash> page_hashes;
  for (Buffer& object : objects) {
    StoredChunk& chunk = chunks.emplace_back(StoredChunk{.object = std::move(object)});
    VARVE_CO_ASSIGN_OR_RETURN(chunk.header, ChunkHeader::decode(chunk.object));
    std::ranges::copy(chunk.header.list_page_hashes(), std::back_inserter(page_hashes));
  }
  if (page_hashes.empty()) co_return chunks;
  VARVE_CO_ASSIGN_OR_RETURN(
      std::vector<Buffer> pages,
      co_await store.get_many(std::move(page_hashes), store::CachePolicy::retain));
  auto next_page = pages.begin();
  for (StoredChunk& chunk : chunks) {
    chunk.pages.resize(chunk.header.paged_ranges.size());
    for (Buffer& page : chunk.pages) page = std::move(*next_page++);
  }
  co_return chunks;
}

Task<Result<Chunk>> decode_chunk(StoredChunk stored) {
  co_await yield_if_due(Priority::fold);
  co_return Chunk::decode(stored.header, stored.pages);
}

}  // namespace

Status validate_sequence(const DiskHead& head, SequenceNumber sequence) {
  if (sequence >= head.oldest_sequence && sequence <= head.last_sequence) return {};
  return make_error(StatusCode::kOutOfRange, "sequence {} is outside the valid range {} to {}",
                    sequence, head.oldest_sequence, head.last_sequence);
}

Task<Result<std::shared_ptr<const Interval>>> find_interval(HistoryContext& context,
                                                            const DiskHead& head,
                                                            SequenceNumber sequence) {
  VARVE_CO_RETURN_IF_ERROR(validate_sequence(head, sequence));
  VARVE_CO_ASSIGN_OR_RETURN(PageReferences leaves,
                            co_await find_leaves(context, head.index, get_value(sequence), 1));
  co_return co_await load_interval(context, head, std::move(leaves));
}

Task<Result<HistoryPosition>> find_position_at_time(HistoryContext& context, const DiskHead& head,
                                                    WallTime time) {
  if (time >= head.last_timestamp) co_return head.get_last_position();
  if (time < head.oldest_timestamp) co_return head.get_oldest_position();
  VARVE_CO_ASSIGN_OR_RETURN(PageReferences leaves,
                            co_await find_leaf_after_time(context, head.index, time));
  VARVE_CO_ASSIGN_OR_RETURN(const auto interval,
                            co_await load_interval(context, head, std::move(leaves)));
  const auto reference =
      std::ranges::upper_bound(interval->chunks, time, {}, &ChunkReference::last_timestamp);
  if (reference == interval->chunks.end()) {
    co_return make_format_error(Interval::kind, "it ends before its reference");
  }
  std::vector<Hash> hashes{reference->hash};
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<StoredChunk> stored,
                            co_await load_chunks(context, std::move(hashes)));
  VARVE_CO_ASSIGN_OR_RETURN(const Chunk chunk, co_await decode_chunk(std::move(stored.front())));
  HistoryPosition position = chunk.start;
  for (const HistoryEntry& entry : chunk.entries) {
    if (entry.timestamp > time) break;
    position.advance(entry);
  }
  co_return position;
}

Task<Result<std::vector<StoredChunk>>> read_chunks(HistoryContext& context,
                                                   const Interval& interval,
                                                   SequenceNumber after_sequence,
                                                   SequenceNumber last_sequence) {
  std::vector<Hash> hashes;
  SequenceNumber position = after_sequence;
  for (const ChunkReference& chunk : interval.chunks) {
    if (chunk.last_sequence <= position || position >= last_sequence) continue;
    hashes.push_back(chunk.hash);
    position = chunk.last_sequence;
  }
  co_return co_await load_chunks(context, std::move(hashes));
}

Task<Result<std::vector<HistoryEntry>>> decode_entries(StoredChunk stored,
                                                       SequenceNumber after_sequence,
                                                       SequenceNumber last_sequence) {
  VARVE_CO_ASSIGN_OR_RETURN(Chunk chunk, co_await decode_chunk(std::move(stored)));
  std::erase_if(chunk.entries, [&](const HistoryEntry& entry) {
    return entry.sequence <= after_sequence || entry.sequence > last_sequence;
  });
  co_return std::move(chunk.entries);
}

Task<Result<MapStack>> load_stack_at(HistoryContext& context, const DiskHead& head,
                                     SequenceNumber sequence) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto interval, co_await find_interval(context, head, sequence));
  const SequenceNumber start_sequence = interval->start.sequence;
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<StoredChunk> chunks,
                            co_await read_chunks(context, *interval, start_sequence, sequence));
  MapStack stack = MapStack::from_checkpoint(interval->checkpoint);
  for (StoredChunk& chunk : chunks) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<HistoryEntry> entries,
                              co_await decode_entries(std::move(chunk), start_sequence, sequence));
    VARVE_CO_RETURN_IF_ERROR(co_await apply_entries(context, entries, stack));
  }
  co_return stack;
}

}  // namespace varve::history
