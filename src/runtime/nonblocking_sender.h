#pragma once

#include "base/buffer.h"

namespace varve {

// Implemented by the kernel's sockets, to which a caller can send from a buffer that it reuses.
class NonblockingSender {
 public:
  virtual ~NonblockingSender() = default;

  // Sends a prefix of bytes, which may be empty, and returns its size. No Socket::send may be
  // pending. The Socket::send of the remainder reports any error.
  virtual size_t send_without_blocking(ByteSpan bytes) = 0;
};

}  // namespace varve
