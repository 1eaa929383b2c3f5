#include "log/frame_format.h"

#include <algorithm>

#include "base/checksum.h"

namespace varve::log {
namespace {

uint32_t compute_header_checksum(const LogFrameHeader& header) {
  return compute_crc32c(get_object_bytes(header).first(offsetof(LogFrameHeader, header_checksum)));
}

// A batch starts with a checksum that covers it, so its payloads need no second pass.
uint32_t extend_body_checksum(LogFrameKind kind, ByteSpan part, uint32_t checksum) {
  return compute_crc32c(
      kind == LogFrameKind::batches ? part.first(sizeof(BatchHeader::checksum)) : part, checksum);
}

bool parse_manifest(ByteSpan body, LogFrame& frame) {
  if (body.size() % sizeof(LogManifestEntry) != 0) return false;
  for (ByteReader reader(body); reader.get_remaining_size() > 0;) {
    frame.manifest.push_back(reader.read<LogManifestEntry>());
  }
  return extend_body_checksum(LogFrameKind::manifest, body, 0) == frame.header.body_checksum;
}

bool parse_batches(ByteSpan body, uint64_t body_offset, LogFrame& frame) {
  uint32_t checksum = 0;
  for (size_t offset = 0; offset < body.size();) {
    const Result<BatchHeader> header = verify_batch(body.subspan(offset));
    if (!header.ok()) return false;
    checksum = extend_body_checksum(LogFrameKind::batches, body.subspan(offset), checksum);
    frame.batches.push_back({body_offset + offset, *header});
    offset += header->get_batch_size();
  }
  return checksum == frame.header.body_checksum;
}

std::optional<LogFrame> parse_log_frame(ByteSpan file_bytes, uint64_t offset,
                                        const LogFrameHeader& header) {
  const uint64_t body_offset = offset + sizeof(LogFrameHeader);
  if (header.body_size > file_bytes.size() - body_offset) return std::nullopt;
  const ByteSpan body = file_bytes.subspan(body_offset, header.body_size);
  LogFrame frame{.header = header};
  if ((header.kind == LogFrameKind::manifest && parse_manifest(body, frame)) ||
      (header.kind == LogFrameKind::batches && parse_batches(body, body_offset, frame))) {
    return frame;
  }
  return std::nullopt;
}

}  // namespace

void encode_log_frame(LogFrameHeader header, std::span<const ByteSpan> parts,
                      MutableByteSpan destination) {
  std::byte* body_end = destination.data() + sizeof(LogFrameHeader);
  for (const ByteSpan part : parts) {
    if (part.data() != body_end) copy_bytes(part, body_end);
    body_end += part.size();
    header.body_size += part.size();
    header.body_checksum = extend_body_checksum(header.kind, part, header.body_checksum);
  }
  std::fill(body_end, destination.data() + destination.size(), std::byte{0});
  header.header_checksum = compute_header_checksum(header);
  copy_bytes(get_object_bytes(header), destination.data());
}

std::optional<LogFrameHeader> parse_log_frame_header(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read<LogFrameHeader>();
  if (!reader.is_valid() || header.magic != log_frame_magic ||
      header.header_checksum != compute_header_checksum(header)) {
    return std::nullopt;
  }
  return header;
}

std::vector<LogFrame> parse_log_frames(ByteSpan file_bytes, uint64_t salt,
                                       FramePosition min_position) {
  std::vector<LogFrame> frames;
  for (uint64_t offset = 0; offset < file_bytes.size();) {
    const std::optional<LogFrameHeader> header = parse_log_frame_header(file_bytes.subspan(offset));
    std::optional<LogFrame> frame;
    if (header && header->version == log_frame_format_version && header->salt == salt &&
        header->position >= min_position) {
      frame = parse_log_frame(file_bytes, offset, *header);
    }
    offset += frame ? get_log_frame_size(header->body_size) : log_frame_alignment;
    if (frame) frames.push_back(std::move(*frame));
  }
  return frames;
}

}  // namespace varve::log
