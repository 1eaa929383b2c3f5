#include "log/batch_format.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::log {
namespace {

uint32_t compute_prefix_checksum(ByteSpan prefix) {
  return compute_batch_checksum(get_checksum_key(prefix),
                                prefix.subspan(sizeof(BatchHeader::checksum)));
}

bool has_valid_payloads(ByteSpan batch, size_t prefix_size, PayloadCheck payload_check) {
  ByteReader payloads(batch.subspan(prefix_size));
  const ChecksumKey key = get_checksum_key(batch);
  const auto header = ByteReader(batch).read<BatchHeader>();
  bool is_valid = true;
  for_each_entry_record(batch, [&](const EntryRecord& record, PayloadOffsets /*offsets*/) {
    const uint32_t size = record.get_payload_size();
    const ByteSpan bytes =
        payloads.read_bytes(header.is_fragment() ? get_stored_piece_size(size) : size);
    is_valid = is_valid && record.operation >= Operation::write &&
               record.operation <= Operation::write_zeroes &&
               (payload_check == PayloadCheck::sizes ||
                is_stored_payload_valid(header, key, bytes, record.payload_checksum));
  });
  return is_valid && payloads.is_valid() && payloads.get_remaining_size() == 0;
}

}  // namespace

uint32_t compute_batch_checksum(ChecksumKey key, ByteSpan bytes) {
  return key == no_checksum_key ? compute_crc32c(bytes) : compute_keyed_checksum(key, bytes);
}

uint32_t compute_piece_checksum(ChecksumKey key, ByteSpan piece, uint32_t payload_checksum,
                                uint32_t fragment_index) {
  // Under a torn frame, a stale piece and its stale checksum must not pass for the new entry's.
  const uint32_t identity =
      is_rule_enforced("log.piece_checksum_names_entry") ? payload_checksum ^ fragment_index : 0;
  return compute_batch_checksum(key, piece) ^ identity;
}

bool is_stored_payload_valid(const BatchHeader& header, ChecksumKey key, ByteSpan bytes,
                             uint32_t payload_checksum) {
  if (!header.is_fragment() || bytes.empty())
    return compute_batch_checksum(key, bytes) == payload_checksum;
  ByteReader reader(bytes);
  const ByteSpan piece = reader.read_bytes(bytes.size() - sizeof(uint32_t));
  return compute_piece_checksum(key, piece, payload_checksum, header.fragment_index) ==
         reader.read<uint32_t>();
}

ChecksumKey get_checksum_key(ByteSpan bytes) {
  const auto header = ByteReader(bytes).read<BatchHeader>();
  if (header.version < keyed_batch_version) return no_checksum_key;
  return ByteReader(bytes.subspan(header.get_prefix_size() - sizeof(ChecksumKey)))
      .read<ChecksumKey>();
}

EntryRecord encode_entry(const EntryHeader& header, ByteSpan payload, ChecksumKey key) {
  const uint8_t flags = (header.has_reference ? EntryRecord::reference_flag : 0) |
                        (header.has_locators ? EntryRecord::locators_flag : 0) |
                        (header.has_floor ? EntryRecord::floor_flag : 0) |
                        (header.is_detachment ? EntryRecord::detachment_flag : 0) |
                        (key != no_checksum_key ? EntryRecord::keyed_checksum_flag : 0);
  const bool is_compressed = !header.has_reference && payload.size() < header.length;
  const uint16_t unit_count = is_compressed ? payload.size() / compressed_size_unit : 0;
  const EntryRecord record{.disk_id = header.disk_id,
                           .sequence = header.sequence,
                           .timestamp_ns = header.timestamp.time_since_epoch().count(),
                           .session_id = header.session_id,
                           .request_number = header.request_number,
                           .offset = header.offset,
                           .length = header.length,
                           .disk_epoch = header.disk_epoch,
                           .payload_checksum = compute_batch_checksum(key, payload),
                           .operation = header.operation,
                           .flags = flags,
                           .compressed_unit_count = unit_count};
  VARVE_CHECK(payload.size() == record.get_payload_size() && payload.size() <= max_payload_size &&
                  header.operation <= Operation::write_zeroes,
              "payload size={} is invalid for operation={} length={}", payload.size(),
              get_value(header.operation), header.length);
  return record;
}

EntryHeader decode_entry(const EntryRecord& record) {
  return {.disk_id = record.disk_id,
          .disk_epoch = record.disk_epoch,
          .operation = record.operation,
          .sequence = record.sequence,
          .timestamp = WallTime(Duration(record.timestamp_ns)),
          .session_id = record.session_id,
          .request_number = record.request_number,
          .offset = record.offset,
          .length = record.length,
          .has_reference = (record.flags & EntryRecord::reference_flag) != 0,
          .has_locators = (record.flags & EntryRecord::locators_flag) != 0,
          .has_floor = (record.flags & EntryRecord::floor_flag) != 0,
          .is_detachment = (record.flags & EntryRecord::detachment_flag) != 0};
}

EntryRecord encode_join(const EntryHeader& header, ChecksumKey key) {
  EntryRecord record = encode_entry({.disk_id = header.disk_id,
                                     .operation = Operation::trim,
                                     .offset = get_value(header.joined_attachment_id)},
                                    {}, key);
  record.flags |= EntryRecord::join_flag;
  return record;
}

void write_batch_header(BatchHeader header, const Buffer& bytes) {
  copy_bytes(get_object_bytes(header), bytes.data());
  header.checksum = compute_prefix_checksum(ByteSpan(bytes).first(header.get_prefix_size()));
  copy_bytes(get_object_bytes(header.checksum), bytes.data());
}

Buffer encode_batch_prefix(BatchHeader header, std::span<const EntryRecord> records,
                           ChecksumKey key) {
  header.version = key == no_checksum_key ? unkeyed_batch_version : keyed_batch_version;
  header.entry_count = records.size();
  header.payload_size = 0;
  for (const EntryRecord& record : records) header.payload_size += record.get_payload_size();
  Buffer prefix = Buffer::allocate(header.get_prefix_size());
  std::byte* const records_end = copy_bytes(std::as_bytes(records), prefix.data() + sizeof(header));
  if (key != no_checksum_key) copy_bytes(get_object_bytes(key), records_end);
  write_batch_header(header, prefix);
  return prefix;
}

Result<BatchHeader> verify_batch(ByteSpan bytes, PayloadCheck payload_check) {
  const auto header = ByteReader(bytes).read<BatchHeader>();
  if (header.entry_count > max_batch_entry_count || header.payload_size > max_payload_size ||
      header.get_batch_size() > bytes.size()) {
    return make_error(StatusCode::kDataLoss,
                      "batch with entry_count={} payload_size={} exceeds a limit or size={}",
                      header.entry_count, header.payload_size, bytes.size());
  }
  if (header.version < unkeyed_batch_version || header.version > fragment_version) {
    return make_error(StatusCode::kDataLoss, "batch has unsupported version={}", header.version);
  }
  if (header.checksum != compute_prefix_checksum(bytes.first(header.get_prefix_size())) ||
      !has_valid_payloads(bytes.first(header.get_batch_size()), header.get_prefix_size(),
                          payload_check)) {
    return make_error(StatusCode::kDataLoss, "batch_number={} of stream_id={} fails its checksum",
                      header.batch_number, header.stream_id);
  }
  return header;
}

}  // namespace varve::log
