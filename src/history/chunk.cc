#include "history/chunk.h"

namespace varve::history {

namespace {

// The first byte of an entry.
constexpr uint8_t operation_mask = 0x07;
constexpr uint8_t block_units_flag = 0x08;  // offset and length count blocks.
constexpr uint8_t single_unit_flag = 0x10;  // length is one, and is not stored.

void read_entry(ByteReader& reader, const HistoryPosition& previous, HistoryEntry& entry) {
  const auto flags = reader.read<uint8_t>();
  entry.sequence = get_next(previous.sequence);
  entry.operation = Operation{static_cast<uint8_t>(flags & operation_mask)};
  entry.timestamp = read_time(reader, previous.timestamp);
  const uint64_t unit = (flags & block_units_flag) != 0 ? block_size : 1;
  const uint64_t offset = reader.read_varint();
  const uint64_t length = (flags & single_unit_flag) != 0 ? 1 : reader.read_varint();
  entry.offset = offset * unit;
  entry.length = length * unit;
  if (entry.operation == Operation::write) entry.compressed_percent = reader.read<uint8_t>();
  if (flags > (operation_mask | block_units_flag | single_unit_flag) ||
      entry.operation < Operation::write || entry.operation > Operation::resize ||
      entry.timestamp < previous.timestamp || std::max(offset, length) > max_disk_size / unit ||
      entry.offset + entry.length > max_disk_size) {
    reader.invalidate();
    return;
  }
  const ByteSpan hashes = reader.read_bytes(
      get_block_hash_count(entry.operation, entry.offset, entry.length) * sizeof(Hash));
  entry.block_hashes.resize(hashes.size() / sizeof(Hash));
  copy_bytes(hashes, reinterpret_cast<std::byte*>(entry.block_hashes.data()));
  if (entry.operation == Operation::restore) {
    entry.restored_checkpoint = std::make_shared<const Checkpoint>(read_checkpoint(reader));
  }
}

}  // namespace

Result<Chunk> Chunk::decode(ByteSpan bytes) {
  VARVE_ASSIGN_OR_RETURN(ByteReader reader, open_object(kind, bytes));
  Chunk chunk;
  chunk.start = read_position(reader);
  chunk.entries.reserve(bytes.size() / (sizeof(Hash) + 4));
  HistoryPosition position = chunk.start;
  do {
    read_entry(reader, position, chunk.entries.emplace_back());
    position.advance(chunk.entries.back());
  } while (reader.get_remaining_size() > 0);
  VARVE_RETURN_IF_ERROR(finish_object(kind, reader));
  return chunk;
}

ChunkEncoder::ChunkEncoder(const HistoryPosition& start)
    : writer_(start_object(Chunk::kind)), position_(start) {
  write_position(writer_, start);
}

void ChunkEncoder::add_entry(const HistoryEntry& entry) {
  const WallTime previous_timestamp = position_.timestamp;
  position_.advance(entry);
  const bool is_aligned = (entry.offset | entry.length) % block_size == 0;
  const int unit_shift = is_aligned ? std::countr_zero(block_size) : 0;
  const bool is_single_unit = entry.length >> unit_shift == 1;
  writer_.write_varint(get_value(entry.operation) | (is_aligned ? block_units_flag : 0) |
                       (is_single_unit ? single_unit_flag : 0));
  write_time(writer_, position_.timestamp, previous_timestamp);
  writer_.write_varint(entry.offset >> unit_shift);
  if (!is_single_unit) writer_.write_varint(entry.length >> unit_shift);
  if (entry.operation == Operation::write) writer_.write(entry.compressed_percent);
  writer_.write_bytes(std::as_bytes(std::span(entry.block_hashes)));
  if (entry.operation == Operation::restore) write_checkpoint(writer_, *entry.restored_checkpoint);
}

}  // namespace varve::history
