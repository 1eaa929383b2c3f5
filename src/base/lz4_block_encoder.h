#pragma once

#include "base/buffer.h"
#include "base/units.h"

// An encoder of the LZ4 block format for inputs of block_size, with AVX-512. On programs and text
// it takes under half of liblz4's time, for a slightly smaller result: see
// journal/store/decisions/lz4-encoder.md.
namespace varve {

// A longer encoding saves less than an eighth of the block.
inline constexpr size_t max_block_encoding_size = block_size - block_size / 8;

// True if the processor has the instructions that encode_lz4_block needs.
bool has_lz4_block_encoder();
// Returns the size of the encoding, or zero if that exceeds max_block_encoding_size. It may
// overwrite all of output.
size_t encode_lz4_block(std::span<const std::byte, block_size> block,
                        std::span<std::byte, block_size> output);

}  // namespace varve
