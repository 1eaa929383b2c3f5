#include "history/history_entry.h"

namespace varve::history {

namespace {

constexpr uint64_t WriteTotals::* total_counters[] = {
    &WriteTotals::write_count, &WriteTotals::written_bytes, &WriteTotals::compressed_bytes,
    &WriteTotals::zeroed_bytes, &WriteTotals::stored_block_count};

// The blocks that an entry touches: those with hashes, around a range that it zeroes whole.
struct BlockLayout {
  uint64_t first_block = 0;
  uint64_t first_zeroed_block = 0;
  uint64_t end_zeroed_block = 0;
  uint64_t end_block = 0;
};

BlockLayout get_block_layout(Operation operation, uint64_t offset, uint64_t length) {
  if (length == 0 || (operation != Operation::write && !is_zeroing(operation))) return {};
  const uint64_t first_block = offset / block_size;
  const uint64_t end_block = divide_rounding_up(offset + length, block_size);
  if (operation == Operation::write) return {first_block, end_block, end_block, end_block};
  const uint64_t first_zeroed_block = divide_rounding_up(offset, block_size);
  return {first_block, first_zeroed_block,
          std::max(first_zeroed_block, (offset + length) / block_size), end_block};
}

}  // namespace

uint64_t get_block_hash_count(Operation operation, uint64_t offset, uint64_t length) {
  const BlockLayout layout = get_block_layout(operation, offset, length);
  return (layout.first_zeroed_block - layout.first_block) +
         (layout.end_block - layout.end_zeroed_block);
}

void append_extents(const HistoryEntry& entry, uint32_t source_index,
                    std::vector<Extent>& extents) {
  const BlockLayout layout = get_block_layout(entry.operation, entry.offset, entry.length);
  const Hash* hash = entry.block_hashes.data();
  const auto append_hashed_blocks = [&](uint64_t first_block, uint64_t end_block) {
    for (uint64_t block = first_block; block < end_block; ++block, ++hash) {
      const bool is_zero = hash->is_zero();
      if (block > first_block && extents.back().is_zero == is_zero) {
        ++extents.back().end_block;
      } else {
        extents.push_back({block, block + 1, is_zero ? nullptr : hash, source_index, is_zero});
      }
    }
  };
  append_hashed_blocks(layout.first_block, layout.first_zeroed_block);
  if (layout.first_zeroed_block < layout.end_zeroed_block) {
    extents.push_back(
        {layout.first_zeroed_block, layout.end_zeroed_block, nullptr, source_index, true});
  }
  append_hashed_blocks(layout.end_zeroed_block, layout.end_block);
}

WriteTotals WriteTotals::operator-(const WriteTotals& earlier) const {
  WriteTotals difference = *this;
  for (const auto counter : total_counters) difference.*counter -= earlier.*counter;
  return difference;
}

void HistoryPosition::advance(const HistoryEntry& entry) {
  sequence = get_next(sequence);
  timestamp = std::max(timestamp, entry.timestamp);
  if (entry.operation == Operation::write) {
    ++totals.write_count;
    totals.written_bytes += entry.length;
    totals.compressed_bytes += entry.length * entry.compressed_percent / 100;
  } else if (is_zeroing(entry.operation)) {
    totals.zeroed_bytes += entry.length;
  }
  for (const Hash& hash : entry.block_hashes) totals.stored_block_count += hash.is_zero() ? 0 : 1;
}

void write_position(ByteWriter& writer, const HistoryPosition& position) {
  writer.write_varint(get_value(position.sequence));
  write_time(writer, position.timestamp);
  for (const auto counter : total_counters) writer.write_varint(position.totals.*counter);
}

HistoryPosition read_position(ByteReader& reader) {
  HistoryPosition position;
  position.sequence = SequenceNumber{reader.read_varint()};
  position.timestamp = read_time(reader);
  for (const auto counter : total_counters) position.totals.*counter = reader.read_varint();
  return position;
}

}  // namespace varve::history
