#include "history/interval.h"

namespace varve::history {

Interval Interval::read(ByteReader& reader) {
  Interval interval;
  interval.start = read_position(reader);
  interval.checkpoint = read_checkpoint(reader);
  interval.last_uptime = read_duration(reader);
  const size_t chunk_count = read_list_length(reader, sizeof(Hash));
  interval.chunks.reserve(chunk_count);
  while (interval.chunks.size() < chunk_count) {
    const ChunkReference chunk{reader.read<Hash>(),
                               get_next(interval.get_last_sequence(), reader.read_varint()),
                               read_time(reader, interval.get_last_timestamp())};
    if (chunk.last_sequence <= interval.get_last_sequence() ||
        chunk.last_timestamp < interval.get_last_timestamp()) {
      reader.invalidate();
    }
    interval.chunks.push_back(chunk);
  }
  return interval;
}

void Interval::write(ByteWriter& writer) const {
  write_position(writer, start);
  write_checkpoint(writer, checkpoint);
  write_duration(writer, last_uptime);
  writer.write_varint(chunks.size());
  ChunkReference previous{.last_sequence = start.sequence, .last_timestamp = start.timestamp};
  for (const ChunkReference& chunk : chunks) {
    writer.write(chunk.hash);
    writer.write_varint(get_value(chunk.last_sequence) - get_value(previous.last_sequence));
    write_time(writer, chunk.last_timestamp, previous.last_timestamp);
    previous = chunk;
  }
}

Result<Interval> Interval::decode(ByteSpan bytes) {
  VARVE_ASSIGN_OR_RETURN(ByteReader reader, open_object(kind, bytes));
  Interval interval = read(reader);
  if (interval.chunks.empty()) reader.invalidate();
  VARVE_RETURN_IF_ERROR(finish_object(kind, reader));
  return interval;
}

Buffer Interval::encode() const {
  ByteWriter writer = start_object(kind);
  write(writer);
  return writer.to_buffer();
}

size_t Interval::get_memory_size() const {
  return chunks.capacity() * sizeof(ChunkReference) +
         checkpoint.layers.capacity() * sizeof(LayerReference);
}

}  // namespace varve::history
