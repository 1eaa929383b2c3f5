#include "history/chunk.h"

namespace varve::history {

namespace {

// The first byte of an entry.
constexpr uint8_t operation_mask = 0x07;
constexpr uint8_t block_units_flag = 0x08;  // offset and length count blocks.
constexpr uint8_t single_unit_flag = 0x10;  // length is one, and is not stored.

// Bounds the fields of a PagedRange, so that their sums never overflow.
constexpr uint64_t max_range_field = UINT32_MAX;

// Yields the hashes of a chunk in order, from its pages or from its body.
class HashReader {
 public:
  // Precondition: each page has the size of its range.
  HashReader(std::span<const PagedRange> ranges, std::span<const Buffer> pages)
      : ranges_(ranges), pages_(pages) {}

  void read_hashes(ByteReader& body, uint64_t count, HistoryEntry& entry) {
    while (count > 0 && body.is_valid()) {
      const ByteSpan bytes = read_part(body, count);
      const size_t previous_count = entry.block_hashes.size();
      const size_t part_count = bytes.size() / sizeof(Hash);
      entry.block_hashes.resize(previous_count + part_count);
      copy_bytes(bytes, reinterpret_cast<std::byte*>(entry.block_hashes.data() + previous_count));
      hash_index_ += part_count;
      count -= part_count;
    }
  }
  bool has_unread_page() const { return !ranges_.empty(); }

 private:
  ByteSpan read_part(ByteReader& body, uint64_t max_count) {
    if (ranges_.empty()) return body.read_bytes(max_count * sizeof(Hash));
    const PagedRange& range = ranges_.front();
    if (hash_index_ < range.first_index) {
      return body.read_bytes(std::min(max_count, range.first_index - hash_index_) * sizeof(Hash));
    }
    const ByteSpan rest =
        ByteSpan(pages_.front()).subspan((hash_index_ - range.first_index) * sizeof(Hash));
    if (rest.size() > max_count * sizeof(Hash)) return rest.first(max_count * sizeof(Hash));
    ranges_ = ranges_.subspan(1);
    pages_ = pages_.subspan(1);
    return rest;
  }

  std::span<const PagedRange> ranges_;
  std::span<const Buffer> pages_;
  size_t hash_index_ = 0;
};

void read_entry(ByteReader& reader, HashReader& hashes, const HistoryPosition& previous,
                HistoryEntry& entry) {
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
  hashes.read_hashes(reader, get_block_hash_count(entry.operation, entry.offset, entry.length),
                     entry);
  if (entry.operation == Operation::restore) {
    entry.restored_checkpoint = std::make_shared<const Checkpoint>(read_checkpoint(reader));
  }
}

}  // namespace

Result<ChunkHeader> ChunkHeader::decode(ByteSpan bytes) {
  const bool is_paged = has_kind(ObjectKind::paged_chunk, bytes);
  const ObjectKind kind = is_paged ? ObjectKind::paged_chunk : ObjectKind::chunk;
  VARVE_ASSIGN_OR_RETURN(ByteReader reader, open_object(kind, bytes));
  ChunkHeader header;
  if (is_paged) header.paged_ranges.resize(read_list_length(reader, sizeof(Hash)));
  size_t end_index = 0;
  for (PagedRange& range : header.paged_ranges) {
    const uint64_t gap = reader.read_varint();
    range = {end_index + gap, reader.read_varint(), reader.read<Hash>()};
    if (range.hash_count == 0 || std::max(gap, range.hash_count) > max_range_field)
      reader.invalidate();
    end_index = range.get_end_index();
  }
  header.body = reader.read_bytes(reader.get_remaining_size());
  VARVE_RETURN_IF_ERROR(finish_object(kind, reader));
  return header;
}

std::vector<Hash> ChunkHeader::list_page_hashes() const {
  std::vector<Hash> hashes(paged_ranges.size());
  std::ranges::transform(paged_ranges, hashes.begin(), &PagedRange::page_hash);
  return hashes;
}

Result<Chunk> Chunk::decode(const ChunkHeader& header, std::span<const Buffer> pages) {
  const auto has_range_size = [](const Buffer& page, const PagedRange& range) {
    return page.size() == range.hash_count * sizeof(Hash);
  };
  if (!std::ranges::equal(pages, header.paged_ranges, has_range_size)) {
    return make_format_error(kind, "the size of a hash page differs from that of its range");
  }
  ByteReader reader(header.body);
  HashReader hashes(header.paged_ranges, pages);
  Chunk chunk;
  chunk.start = read_position(reader);
  chunk.entries.reserve(header.body.size() / (sizeof(Hash) + 4));
  HistoryPosition position = chunk.start;
  do {
    read_entry(reader, hashes, position, chunk.entries.emplace_back());
    position.advance(chunk.entries.back());
  } while (reader.get_remaining_size() > 0);
  if (hashes.has_unread_page()) reader.invalidate();
  VARVE_RETURN_IF_ERROR(finish_object(kind, reader));
  return chunk;
}

ChunkEncoder::ChunkEncoder(const HistoryPosition& start, std::vector<PagedRange> paged_ranges)
    : writer_(start_object(paged_ranges.empty() ? ObjectKind::chunk : ObjectKind::paged_chunk)),
      position_(start),
      paged_ranges_(std::move(paged_ranges)) {
  if (!paged_ranges_.empty()) writer_.write_varint(paged_ranges_.size());
  size_t end_index = 0;
  for (const PagedRange& range : paged_ranges_) {
    writer_.write_varint(range.first_index - end_index);
    writer_.write_varint(range.hash_count);
    writer_.write(range.page_hash);
    end_index = range.get_end_index();
  }
  write_position(writer_, start);
}

void ChunkEncoder::write_hashes(std::span<const Hash> hashes) {
  for (; !hashes.empty() && range_index_ < paged_ranges_.size(); hashes = hashes.subspan(1)) {
    const PagedRange& range = paged_ranges_[range_index_];
    if (hash_index_ < range.first_index) writer_.write(hashes.front());
    if (++hash_index_ == range.get_end_index()) ++range_index_;
  }
  writer_.write_bytes(std::as_bytes(hashes));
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
  write_hashes(entry.block_hashes);
  if (entry.operation == Operation::restore) write_checkpoint(writer_, *entry.restored_checkpoint);
}

}  // namespace varve::history
