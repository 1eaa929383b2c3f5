#include "history/disk_head.h"

namespace varve::history {
namespace {

// Precedes each of the optional fields that end a head, from cluster version 3 on.
enum class FieldTag : uint64_t {
  fence_session_id = 1,
  last_unordered_timestamp = 2,
  joined_writer = 3,  // Once per writer, from cluster version 4 on.
};

void read_optional_field(ByteReader& reader, DiskHead& head) {
  switch (FieldTag{reader.read_varint()}) {
    case FieldTag::fence_session_id:
      head.attachments.fence.session_id = SessionId{reader.read_varint()};
      return;
    case FieldTag::last_unordered_timestamp:
      head.last_unordered_timestamp = read_time(reader);
      return;
    case FieldTag::joined_writer: {
      const SessionId id{reader.read_varint()};
      head.attachments.joined_attachment_ids[id] = AttachmentId{reader.read_varint()};
      return;
    }
  }
  reader.invalidate();
}

}  // namespace

void DiskHead::set_last_position(const HistoryPosition& position) {
  last_sequence = position.sequence;
  last_timestamp = position.timestamp;
  totals = position.totals;
}

void DiskHead::set_oldest_position(const HistoryPosition& position) {
  oldest_sequence = position.sequence;
  oldest_timestamp = position.timestamp;
  oldest_totals = position.totals;
}

WallTime DiskHead::get_last_unordered_timestamp() const {
  return last_unordered_timestamp.value_or(last_sequence == SequenceNumber{} ? WallTime()
                                                                             : last_timestamp);
}

void DiskHead::record_floors(std::span<const HistoryEntry> entries) {
  WallTime unordered_timestamp = get_last_unordered_timestamp();
  for (const HistoryEntry& entry : entries) {
    if (entry.operation == Operation::restore || entry.operation == Operation::resize) continue;
    if (!entry.has_floor) unordered_timestamp = entry.timestamp;
    last_unordered_timestamp = entry.has_floor ? std::optional(unordered_timestamp) : std::nullopt;
  }
}

Result<DiskHead> DiskHead::decode(ByteSpan bytes) {
  VARVE_ASSIGN_OR_RETURN(ByteReader reader, open_object(kind, bytes));
  DiskHead head;
  head.size_bytes = reader.read_varint();
  head.set_last_position(read_position(reader));
  head.set_oldest_position(read_position(reader));
  const uint64_t fence_id = reader.read_varint();
  head.attachments.fence = {AttachmentId{fence_id}, SessionId{fence_id}};
  for (size_t count = read_list_length(reader, 2); count > 0; --count) {
    const SessionId id{reader.read_varint()};
    head.attachments.last_request_numbers[id] = reader.read_varint();
  }
  head.index = read_page_tree(reader);
  head.oldest_interval_end = {read_time(reader), read_duration(reader)};
  head.retention_schedule = RetentionSchedule::read(reader);
  head.open_update_count = reader.read_varint();
  head.open_uptime = read_duration(reader);
  head.open_interval = Interval::read(reader);
  while (reader.get_remaining_size() > 0) read_optional_field(reader, head);
  if (head.size_bytes > max_disk_size || head.oldest_sequence > head.open_interval.start.sequence ||
      head.last_sequence != head.open_interval.get_last_sequence()) {
    reader.invalidate();
  }
  VARVE_RETURN_IF_ERROR(finish_object(kind, reader));
  return head;
}

Buffer DiskHead::encode() const {
  ByteWriter writer = start_object(kind);
  writer.write_varint(size_bytes);
  write_position(writer, get_last_position());
  write_position(writer, get_oldest_position());
  writer.write_varint(get_value(attachments.fence.attachment_id));
  writer.write_varint(attachments.last_request_numbers.size());
  for (const auto& [id, request_number] : attachments.last_request_numbers) {
    writer.write_varint(get_value(id));
    writer.write_varint(request_number);
  }
  write_page_tree(writer, index);
  write_time(writer, oldest_interval_end.wall_time);
  write_duration(writer, oldest_interval_end.uptime);
  retention_schedule.write(writer);
  writer.write_varint(open_update_count);
  write_duration(writer, open_uptime);
  open_interval.write(writer);
  if (attachments.fence.is_joined()) {
    writer.write_varint(get_value(FieldTag::fence_session_id));
    writer.write_varint(get_value(attachments.fence.session_id));
  }
  if (last_unordered_timestamp) {
    writer.write_varint(get_value(FieldTag::last_unordered_timestamp));
    write_time(writer, *last_unordered_timestamp);
  }
  for (const auto& [session_id, attachment_id] : attachments.joined_attachment_ids) {
    writer.write_varint(get_value(FieldTag::joined_writer));
    writer.write_varint(get_value(session_id));
    writer.write_varint(get_value(attachment_id));
  }
  return writer.to_buffer();
}

}  // namespace varve::history
