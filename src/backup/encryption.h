#pragma once

#include <array>

#include "base/buffer.h"
#include "base/result.h"

// Frames, the unit of compression and encryption: see docs/formats/backup.md. Thread-safe.
namespace varve::backup {

using Key = std::array<std::byte, 32>;
using Salt = std::array<uint64_t, 2>;

// What encryption adds to a compressed frame: its size before it, and the tag after it.
inline constexpr size_t frame_overhead = 4 + 16;

Key generate_master_key();
// The text of a key file is 64 hexadecimal digits.
std::string format_key(const Key& key);
Result<Key> parse_key(std::string_view text);

// A pack's name has 128 random bits, so it needs no salt.
Key derive_key(const Key& master_key, std::string_view object_key, Salt salt = {});

Buffer compress_frame(ByteSpan contents);
// The nonce is offset, so each key encrypts at most one frame at one offset. destination has
// compressed.size() + frame_overhead bytes.
void encrypt_frame(const Key& key, uint64_t offset, ByteSpan compressed, std::byte* destination);
// Returns the size of the frame that starts bytes, or zero if bytes has only a part of it.
size_t get_frame_size(ByteSpan bytes);
// Decrypts and decompresses. Returns kDataLoss unless key has encrypted frame at offset.
Result<Buffer> decode_frame(const Key& key, uint64_t offset, ByteSpan frame);

// An object with a header and one frame.
Buffer encode_object(const Key& master_key, std::string_view object_key, Salt salt,
                     ByteSpan contents);
// Returns kUnauthenticated for another master key, and kDataLoss for a damaged or renamed object.
Result<Buffer> decode_object(const Key& master_key, std::string_view object_key, ByteSpan object);

}  // namespace varve::backup
