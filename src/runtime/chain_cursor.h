#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>

#include "base/buffer.h"

namespace varve {

// Walks a BufferChain in the steps of partial gathering writes.
class ChainCursor {
 public:
  // Skips size bytes of chain, which is the same in every call. Returns the next pieces, as many as
  // one system call takes, and none at the end. They are valid until the next call.
  std::span<iovec> advance(std::span<const Buffer> chain, size_t size) {
    piece_offset_ += size;
    while (piece_index_ < chain.size() && piece_offset_ >= chain[piece_index_].size()) {
      piece_offset_ -= chain[piece_index_++].size();
    }
    vectors_.resize(std::min<size_t>(chain.size() - piece_index_, IOV_MAX));
    for (size_t index = 0; index < vectors_.size(); ++index) {
      const Buffer& piece = chain[piece_index_ + index];
      const size_t offset = index == 0 ? piece_offset_ : 0;
      vectors_[index] = {piece.data() + offset, piece.size() - offset};
    }
    return vectors_;
  }

 private:
  size_t piece_index_ = 0;
  size_t piece_offset_ = 0;
  absl::InlinedVector<iovec, 8> vectors_;
};

}  // namespace varve
