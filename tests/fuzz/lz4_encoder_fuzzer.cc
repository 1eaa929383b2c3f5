#include <array>

#include "base/compression.h"
#include "base/lz4_block_encoder.h"

// Repeats the input to fill a block. Whatever an encoder makes of it, liblz4 must decode to that.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  std::array<std::byte, varve::block_size> block, encoding, decoded;
  for (size_t index = 0; index < block.size(); ++index)
    block[index] = std::byte{data[index % size]};
  for (varve::Lz4BlockEncoder* const encode_block : varve::list_lz4_block_encoders()) {
    const size_t encoded_size = encode_block(block, encoding);
    VARVE_CHECK(encoded_size == 0 ||
                    (varve::decompress_bytes(std::span(encoding).first(encoded_size), decoded) &&
                     decoded == block),
                "the encoding with size={} does not decode to its block", encoded_size);
  }
  return 0;
}
