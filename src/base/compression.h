#pragma once

#include <string>

#include "base/buffer.h"

// The encodings that the log and the block store share: an LZ4 block or, only for stored blocks and
// from cluster version 3 on, a zstd frame. No LZ4 block begins with zstd's magic number.
namespace varve {

// Returns the encoding of contents, within scratch, or nothing if it saves less than an eighth.
ByteSpan try_compress_bytes(ByteSpan contents, std::string& scratch);
// stored_bytes are the contents of a block or, if they are fewer, its encoding. Returns its zstd
// encoding, within scratch, or nothing if it has that already or if that saves less than a
// sixteenth.
ByteSpan try_recompress_block(ByteSpan stored_bytes, std::string& scratch);
// Returns false unless encoding is valid and fills destination exactly.
bool decompress_bytes(ByteSpan encoding, MutableByteSpan destination);
// From now on, this process compresses only with liblz4, whose result is equal on all processors.
void use_portable_compression();

}  // namespace varve
