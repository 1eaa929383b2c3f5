#pragma once

#include <compare>
#include <optional>

#include "log/batch_format.h"

// A log file is a sequence of page-aligned frames, each written by one synced device write. The
// first frame is a manifest; the others hold batches. See docs/formats/log.md.

namespace varve::log {

inline constexpr uint32_t log_frame_magic = 0x474f4c56;  // "VLOG"
inline constexpr uint16_t log_frame_format_version = 1;
inline constexpr size_t log_frame_alignment = Buffer::direct_io_alignment;

// Orders all frames that a node has ever written, across restarts and rollbacks.
struct FramePosition {
  uint64_t start_count = 0;   // Of the process that wrote the frame.
  uint64_t frame_number = 0;  // Consecutive from 1 within that process.

  auto operator<=>(const FramePosition&) const = default;
};

enum class LogFrameKind : uint16_t { manifest = 1, batches = 2 };

struct LogFrameHeader {
  uint32_t magic = log_frame_magic;
  uint16_t version = log_frame_format_version;
  LogFrameKind kind = LogFrameKind::batches;
  // Random per node. Without it, a payload left in a recycled file could pass for a frame.
  uint64_t salt = 0;
  FramePosition position;
  uint64_t body_size = 0;
  // CRC32C of a manifest, or of the checksums of the batches in order.
  uint32_t body_checksum = 0;
  uint32_t header_checksum = 0;  // CRC32C of the preceding fields.
};
static_assert(sizeof(LogFrameHeader) == 48 && PlainData<LogFrameHeader>);

// Describes an earlier file that still holds needed batches.
struct LogManifestEntry {
  uint32_t file_index = 0;
  uint32_t batch_frame_count = 0;
  FramePosition first_position;  // Older frames in the file are left from an earlier use.
};
static_assert(sizeof(LogManifestEntry) == 24 && PlainData<LogManifestEntry>);

struct BatchExtent {
  uint64_t offset = 0;
  BatchHeader header;
};

// A verified frame.
struct LogFrame {
  LogFrameHeader header;
  std::vector<LogManifestEntry> manifest;
  std::vector<BatchExtent> batches;
};

constexpr uint64_t get_log_frame_size(uint64_t body_size) {
  return align_up(sizeof(LogFrameHeader) + body_size, log_frame_alignment);
}

// Fills destination, of get_log_frame_size(total size of parts) bytes. parts are verified batches
// or the bytes of a manifest, and may already be at their positions. Sets the size and the
// checksums of header.
void encode_log_frame(LogFrameHeader header, std::span<const ByteSpan> parts,
                      MutableByteSpan destination);

// Returns the header at the start of bytes if its magic and checksum are valid.
std::optional<LogFrameHeader> parse_log_frame_header(ByteSpan bytes);

// Returns the intact frames of a file that have salt and are at or after min_position, skipping
// torn, damaged and stale ranges. Batch offsets count from the start of file_bytes.
std::vector<LogFrame> parse_log_frames(ByteSpan file_bytes, uint64_t salt,
                                       FramePosition min_position);

}  // namespace varve::log
