#pragma once

#include <isa-l/crc.h>

#include "base/buffer.h"

namespace varve {

// Returns the CRC32C of bytes (under 2 GiB), continuing from the CRC32C of a preceding range.
// It detects random damage only: all blocks that end in their own CRC32C have the same one.
inline uint32_t compute_crc32c(ByteSpan bytes, uint32_t preceding_checksum = 0) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~preceding_checksum);
}

// A value of Runtime::get_random that is never shown to a client.
enum class ChecksumKey : uint64_t {};

// Returns the HighwayHash of bytes, continuing from that of a preceding range. Without key, nobody
// can construct a collision, so it tells guest data from stale, misplaced or torn guest data. Any
// subset of its bits is a checksum too. See journal/log/decisions/keyed-checksums.md.
uint64_t compute_keyed_checksum(ChecksumKey key, ByteSpan bytes, uint64_t preceding_checksum = 0);

}  // namespace varve
