#include <algorithm>

#include "base/checksum.h"
#include "log/frame_format.h"

namespace varve::log {
namespace {

constexpr uint64_t salt = 1;

// Every batch that the parser accepts must lie within the file and verify on its own.
void check_file(ByteSpan file) {
  for (const LogFrame& frame : parse_log_frames(file, salt, {})) {
    for (const BatchExtent& extent : frame.batches) {
      const ByteSpan batch = file.subspan(extent.offset, extent.header.get_batch_size());
      VARVE_CHECK(verify_batch(batch).ok(), "the batch at offset={} is invalid", extent.offset);
      for_each_entry_record(batch, [&](const EntryRecord& record, PayloadOffsets offsets) {
        const uint32_t size = record.get_payload_size();
        const ByteSpan bytes = extent.header.is_fragment()
                                   ? batch.subspan(offsets.in_fragment, get_stored_piece_size(size))
                                   : batch.subspan(offsets.in_batch, size);
        VARVE_CHECK(is_stored_payload_valid(extent.header, get_checksum_key(batch), bytes,
                                            record.payload_checksum),
                    "the payload at offset={} is invalid", offsets.in_batch);
      });
    }
  }
}

// Builds a batch with the checksums that a fuzzer cannot guess. Its entry records come from input,
// and may have an invalid operation or a length that exceeds the payloads.
Buffer create_plausible_batch(ByteSpan input) {
  ByteReader reader(input);
  std::vector<EntryRecord> records(reader.read<uint8_t>() % 4);
  const ChecksumKey key{input.size() % 2};
  BufferChain parts(1);
  for (EntryRecord& record : records) {
    record.operation = static_cast<Operation>(reader.read<uint8_t>() % 5);
    record.length = reader.read<uint8_t>() == 0 ? reader.read<uint32_t>() : reader.read<uint8_t>();
    parts.push_back(Buffer::copy_from(reader.read_bytes(record.get_payload_size())));
    record.payload_checksum = compute_batch_checksum(key, parts.back());
  }
  parts.front() = encode_batch_prefix({}, records, key);
  return concatenate_buffers(parts);
}

void check_input(ByteSpan input) {
  check_file(input);
  const Buffer batch = create_plausible_batch(input);
  const ByteSpan body = batch;
  const Buffer file = Buffer::allocate(get_log_frame_size(body.size()));
  for (const LogFrameKind kind : {LogFrameKind::manifest, LogFrameKind::batches}) {
    encode_log_frame({.kind = kind, .salt = salt}, {&body, 1}, file.get_span());
    check_file(file);
    check_file(ByteSpan(file).first(std::min(input.size(), file.size())));
  }
}

}  // namespace
}  // namespace varve::log

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  varve::log::check_input(std::as_bytes(std::span(data, size)));
  return 0;
}
