#include "log/batch_format.h"

#include <algorithm>

namespace varve::log {
namespace {

uint32_t compute_prefix_checksum(ByteSpan prefix) {
  return compute_batch_checksum(get_checksum_key(prefix),
                                prefix.subspan(sizeof(BatchHeader::checksum)));
}

bool has_valid_payloads(ByteSpan batch, size_t prefix_size) {
  ByteReader payloads(batch.subspan(prefix_size));
  const ChecksumKey key = get_checksum_key(batch);
  bool is_valid = true;
  for_each_entry_record(batch, [&](const EntryRecord& record, uint32_t /*payload_offset*/) {
    const ByteSpan payload = payloads.read_bytes(record.get_payload_size());
    is_valid = is_valid && record.operation >= Operation::write &&
               record.operation <= Operation::write_zeroes &&
               compute_batch_checksum(key, payload) == record.payload_checksum;
  });
  return is_valid && payloads.is_valid() && payloads.get_remaining_size() == 0;
}

}  // namespace

uint32_t compute_batch_checksum(ChecksumKey key, ByteSpan bytes) {
  return key == no_checksum_key ? compute_crc32c(bytes) : compute_keyed_checksum(key, bytes);
}

ChecksumKey get_checksum_key(ByteSpan bytes) {
  const auto header = ByteReader(bytes).read<BatchHeader>();
  if (header.version != keyed_batch_version) return no_checksum_key;
  return ByteReader(bytes.subspan(header.get_prefix_size() - sizeof(ChecksumKey)))
      .read<ChecksumKey>();
}

EntryRecord encode_entry(const EntryHeader& header, ByteSpan payload, ChecksumKey key) {
  const uint8_t flags = (header.has_reference ? EntryRecord::reference_flag : 0) |
                        (key != no_checksum_key ? EntryRecord::keyed_checksum_flag : 0);
  const bool is_compressed = !header.has_reference && payload.size() < header.length;
  const uint16_t unit_count = is_compressed ? payload.size() / compressed_size_unit : 0;
  const EntryRecord record{.disk_id = header.disk_id,
                           .sequence = header.sequence,
                           .timestamp_ns = header.timestamp.time_since_epoch().count(),
                           .attachment_id = header.attachment_id,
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
          .attachment_id = record.attachment_id,
          .request_number = record.request_number,
          .offset = record.offset,
          .length = record.length,
          .has_reference = (record.flags & EntryRecord::reference_flag) != 0};
}

Buffer encode_batch_prefix(BatchHeader header, std::span<const EntryRecord> records,
                           ChecksumKey key) {
  header.version = key == no_checksum_key ? unkeyed_batch_version : keyed_batch_version;
  header.entry_count = records.size();
  header.payload_size = 0;
  for (const EntryRecord& record : records) header.payload_size += record.get_payload_size();
  Buffer prefix = Buffer::allocate(header.get_prefix_size());
  std::byte* const records_end =
      copy_bytes(std::as_bytes(records), copy_bytes(get_object_bytes(header), prefix.data()));
  if (key != no_checksum_key) copy_bytes(get_object_bytes(key), records_end);
  const uint32_t checksum = compute_prefix_checksum(prefix);
  copy_bytes(get_object_bytes(checksum), prefix.data());
  return prefix;
}

Result<BatchHeader> verify_batch(ByteSpan bytes) {
  const auto header = ByteReader(bytes).read<BatchHeader>();
  if (header.entry_count > max_batch_entry_count || header.payload_size > max_payload_size ||
      header.get_batch_size() > bytes.size()) {
    return make_error(StatusCode::kDataLoss,
                      "batch with entry_count={} payload_size={} exceeds a limit or size={}",
                      header.entry_count, header.payload_size, bytes.size());
  }
  if (header.version != unkeyed_batch_version && header.version != keyed_batch_version) {
    return make_error(StatusCode::kDataLoss, "batch has unsupported version={}", header.version);
  }
  if (header.checksum != compute_prefix_checksum(bytes.first(header.get_prefix_size())) ||
      !has_valid_payloads(bytes.first(header.get_batch_size()), header.get_prefix_size())) {
    return make_error(StatusCode::kDataLoss, "batch_number={} of stream_id={} fails its checksum",
                      header.batch_number, header.stream_id);
  }
  return header;
}

}  // namespace varve::log
