#pragma once

#include "base/buffer.h"
#include "base/units.h"

// Encoders of the LZ4 block format for inputs of block_size. On programs and text they take 0.4 to
// 0.7 times as long as liblz4, for the same size: see journal/store/decisions/lz4-encoder.md.
namespace varve {

// A longer encoding saves less than an eighth of the block.
inline constexpr size_t max_block_encoding_size = block_size - block_size / 8;

// Returns the size of the encoding, or zero if that exceeds max_block_encoding_size. It may
// overwrite all of output.
using Lz4BlockEncoder = size_t(std::span<const std::byte, block_size> block,
                               std::span<std::byte, block_size> output);

Lz4BlockEncoder encode_lz4_block_with_avx2, encode_lz4_block_with_avx512;

// Returns those that this processor can run, the fastest first.
std::vector<Lz4BlockEncoder*> list_lz4_block_encoders();

}  // namespace varve
