#pragma once

#include <string>

#include "base/buffer.h"

// The LZ4 block encoding that the log and the block store share.
namespace varve {

// Returns the encoding of contents, within scratch, or nothing if it saves less than an eighth.
ByteSpan try_compress_bytes(ByteSpan contents, std::string& scratch);
// Returns false unless encoding is valid and fills destination exactly.
bool decompress_bytes(ByteSpan encoding, MutableByteSpan destination);
// From now on, this process compresses only with liblz4, whose result is equal on all processors.
void use_portable_compression();

}  // namespace varve
