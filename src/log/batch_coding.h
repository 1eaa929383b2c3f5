#pragma once

#include "log/batch_format.h"

// The erasure code of large batches. Each member of a segment has its own fragment of a batch, and
// any two fragments determine it. A fragment has all entry records, and a piece of each payload
// that is half as large. See docs/formats/log.md.

namespace varve::log {

inline constexpr size_t data_fragment_count = 2;
inline constexpr uint32_t max_fragment_count = 5;

struct PayloadPiece {
  uint32_t fragment_index = 0;
  Buffer bytes;
};

// batch is whole and keyed. Its first buffer is the prefix, and no payload spans two buffers.
Buffer encode_fragment(const BufferChain& batch, uint32_t fragment_index);

// Returns kDataLoss unless the pieces have distinct, valid indexes and fit payload_size. The caller
// verifies the checksum of the payload.
Result<Buffer> decode_payload(const PayloadPiece& first, const PayloadPiece& second,
                              uint32_t payload_size);

// Returns the verified, whole batch of two verified fragments, or kDataLoss.
Result<Buffer> decode_batch(const Buffer& first, const Buffer& second);

}  // namespace varve::log
