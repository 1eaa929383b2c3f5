#include <array>

#include "base/compression.h"
#include "base/lz4_block_encoder.h"

// Repeats the input to fill a block. Whatever the encoder makes of it, liblz4 must decode to that.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0 || !varve::has_lz4_block_encoder()) return 0;
  std::array<std::byte, varve::block_size> block, encoding, decoded;
  for (size_t index = 0; index < block.size(); ++index)
    block[index] = std::byte{data[index % size]};
  const size_t encoded_size = varve::encode_lz4_block(block, encoding);
  VARVE_CHECK(encoded_size == 0 ||
                  (varve::decompress_bytes(std::span(encoding).first(encoded_size), decoded) &&
                   decoded == block),
              "the encoding with size={} does not decode to its block", encoded_size);
  return 0;
}
